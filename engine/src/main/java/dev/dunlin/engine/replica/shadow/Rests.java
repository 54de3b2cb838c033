package dev.dunlin.engine.replica.shadow;

import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;

/**
 * Says when a node is to stop running its spare, which is then only kept warm from checkpoints. It
 * affects only speed.
 *
 * <p>A spare that the shard's other spare has left behind hides no delay. It also takes CPU time
 * and network from the runners on its machine that do, so it rests. The quicker spare of a shard
 * goes on however busy its machine is, since the owner's death would otherwise stop all results.
 *
 * <p>All nodes of a machine see the same load. Each waits a random time before it acts on that, so
 * they stop and start one by one, and as many run as the machine has room for.
 */
final class Rests {
  /** Loads are parts of the machine, with what its host takes. Epochs grow at a far lower one. */
  private static final double CROWDED_LOAD = 0.85;

  /** A spare that starts again needs more CPU time than usual, to catch up. */
  private static final double ROOMY_LOAD = 0.7;

  /**
   * A spare rests once it has been left behind for so long, and for up to as long again at random.
   * Time in which it has kept up is taken off at half its length.
   */
  private static final long PATIENCE_MILLIS = 2_000;

  /** It bears so many times as much on a machine with cores to spare. */
  private static final int ROOMY_FACTOR = 2;

  /** There it may also take this long to catch up after its start. */
  private static final long CATCH_UP_MILLIS = 15_000;

  /** By then a new process has heard from the other spare, if that runs. */
  private static final long HEARING_MILLIS = 1_500;

  private static final long SAMPLE_MILLIS = 500;

  /** Spares return within so many samples. */
  private static final int RETURN_SAMPLES = 30;

  /** One pause makes one tick late. A loop that falls behind gets ever longer ones. */
  private static final int LATE_TICKS_MIN = 3;

  private static final double LATE_FACTOR = 1.5;

  /** It rests if all ticks of its event loop, which follows the log, have been late for so long. */
  private static final long LATE_MILLIS = 1_000;

  private static final long LATE_MILLIS_OF_LAST = 10_000;

  /** Each rest is twice as long as the last, between these bounds. */
  private static final long REST_MILLIS_MIN = 15_000;

  private static final long REST_MILLIS_MAX = 120_000;

  /** A spare that has run for so long was not the cause of the next shortage. */
  private static final long RUN_LONG_MILLIS = 60_000;

  /**
   * How things stand with the spare's shard.
   *
   * @param isLast whether no other spare runs it
   * @param isOpen whether this one has its state
   * @param isLeftBehind whether the other is well ahead of it
   */
  record Standing(boolean isLast, boolean isOpen, boolean isLeftBehind, boolean isSurplus) {}

  private final DoubleSupplier machineLoad;
  private final RandomGenerator random;
  private final long tickMillis;
  private final Consumer<String> log;
  private OptionalLong sampledAtMillis = OptionalLong.empty();
  private OptionalLong tickedAtMillis = OptionalLong.empty();
  private int lateTicks;
  private long onTimeAtMillis;

  private double load;
  private long openedAtMillis;
  private long debtMillis;
  private long patienceMillis = PATIENCE_MILLIS;

  /** How many samples in a row have called for its return, and the random wait for that. */
  private int streak;

  private int randomSamples;
  private long restMillis;
  private long changedAtMillis;
  private boolean isResting;
  private boolean isBenched;

  /**
   * Whether it rests only because another spare does the work, and not for a failure of its own.
   */
  private boolean yields;

  Rests(DoubleSupplier machineLoad, RandomGenerator random, long tickMillis, Consumer<String> log) {
    this.tickMillis = tickMillis;
    this.machineLoad = machineLoad;
    this.random = random;
    this.log = log;
  }

  boolean isResting() {
    return isResting;
  }

  /** Call at each tick, on a node that has a shard to run as a spare. */
  void review(Standing standing, long nowMillis) {
    boolean isLate =
        nowMillis - tickedAtMillis.orElse(nowMillis) > LATE_FACTOR * (double) tickMillis;
    lateTicks = isLate ? lateTicks + 1 : 0;
    onTimeAtMillis = isLate ? onTimeAtMillis : nowMillis;
    tickedAtMillis = OptionalLong.of(nowMillis);
    if (lateTicks >= LATE_TICKS_MIN
        && nowMillis - onTimeAtMillis >= (standing.isLast() ? LATE_MILLIS_OF_LAST : LATE_MILLIS)) {
      begin("its event loop keeps being late", nowMillis);
    }

    if (sampledAtMillis.isEmpty() || nowMillis - sampledAtMillis.getAsLong() >= SAMPLE_MILLIS) {
      sampledAtMillis = OptionalLong.of(nowMillis);
      load = machineLoad.getAsDouble();
      if (isResting && !standing.isSurplus()) {
        reviewReturn(standing, nowMillis);
      }
    }
    reviewLag(standing, nowMillis);
    if (standing.isSurplus() && !isResting) {
      log.accept("it only keeps its shard warm, because the shard has enough runners");
      change(nowMillis);
      isBenched = true;
    } else if (isBenched && !standing.isSurplus()) {
      log.accept("it runs its shard as a spare again");
      change(nowMillis);
    }
  }

  private void reviewLag(Standing standing, long nowMillis) {
    if (!standing.isOpen()) {
      openedAtMillis = nowMillis;
      debtMillis = 0;
      patienceMillis = random.nextLong(PATIENCE_MILLIS, 2 * PATIENCE_MILLIS);
      return;
    }
    boolean isCrowded = load > CROWDED_LOAD;
    boolean counts =
        standing.isLeftBehind() && (isCrowded || nowMillis - openedAtMillis > CATCH_UP_MILLIS);
    debtMillis = Math.max(0, debtMillis + (counts ? tickMillis : -tickMillis / 2));
    if (counts && debtMillis >= patienceMillis * (isCrowded ? 1 : ROOMY_FACTOR)) {
      begin(
          "the other spare stays ahead of it. Its machine is %d%% busy"
              .formatted(Math.round(100 * load)),
          nowMillis);
      yields = true;
    }
  }

  private void reviewReturn(Standing standing, long nowMillis) {
    boolean mayReturn =
        (load < ROOMY_LOAD || standing.isLast())
            && lateTicks < LATE_TICKS_MIN
            && nowMillis - changedAtMillis >= restMillis;
    streak = mayReturn ? streak + 1 : 0;
    if (streak == 1) {
      randomSamples = random.nextInt(RETURN_SAMPLES);
    }
    boolean isNeeded = yields && standing.isLast() && nowMillis - changedAtMillis >= HEARING_MILLIS;
    if (streak > randomSamples || isNeeded) {
      log.accept("it runs its shard as a spare again");
      change(nowMillis);
    }
  }

  /**
   * A new process first loads the catalog and compiles its code, which takes a core or two. Its
   * spare begins once its machine has room, like one that has rested.
   */
  void beginAsNew(long nowMillis) {
    change(nowMillis);
    yields = true;
  }

  /** The spare is to rest now. One that has long run well starts again with the shortest rest. */
  void begin(String why, long nowMillis) {
    if (!isResting) {
      log.accept("it only keeps its shard warm for a while, because " + why);
      boolean hasRunLong = nowMillis - changedAtMillis > RUN_LONG_MILLIS;
      restMillis = Math.clamp(hasRunLong ? 0 : 2 * restMillis, REST_MILLIS_MIN, REST_MILLIS_MAX);
      change(nowMillis);
    }
  }

  private void change(long nowMillis) {
    isResting = !isResting;
    yields = false;
    isBenched = false;
    changedAtMillis = nowMillis;
    streak = 0;
  }
}
