package dev.dunlin.sim;

import dev.dunlin.sim.check.TinyLimits;
import dev.dunlin.sim.client.Workload;
import dev.dunlin.sim.fault.Fault;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Rosters;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One run: a cluster, its clients and its faults, all drawn from one seed. */
public final class Simulation {
  /** Now and then long enough for nodes to let go of old versions while data flows. */
  private static final Delay WORK = new Delay(1_200_000, 15, 8_000_000);

  /** Long enough for nodes to let go of the changes that they keep for subscribers. */
  private static final long LULL_MICROS = 400_000_000;

  /** Mostly the last write or epoch, which nothing else shows to be missing. */
  private static final Delay ROLLBACK_AGE = new Delay(15_000, 4, 3_000_000);

  private static final long ROLLBACK_MICROS_MIN = 5_000;

  private static final int OUTAGE_NODES_MIN = 5;

  /** The wide logs of every fifth seed commit on five of nine. */
  private static final int OTHER_LOG_QUORUM = 5;

  /** From here on, two seeds in seven have one or two runners for a shard, this and the next. */
  static final long FIRST_SEED_WITH_RESERVES = Fault.FIRST_SEED_OF_ALL_KINDS + 1_004;

  /** Nodes of odd seeds have only so much room for caches. */
  private static final List<Long> CACHE_BYTES = List.of(1L, 20_000L, 60_000L);

  // No fault begins after this many events, so that a few long runs don't take most of the time.
  private static final long LIGHT_EVENTS_MAX = 250_000;
  private static final long HEAVY_EVENTS_MAX = 1_000_000;

  /** What a run that passed did. Equal fingerprints mean equal runs. */
  public record Report(long fingerprint, Map<String, Long> tallies) {}

  /**
   * What the caller may choose.
   *
   * @param kinds the faults to draw from. If absent, the seed chooses them
   * @param trace hears of faults, rosters and the nodes' log lines. It does not change the run
   * @param clients if absent, the seed chooses a light or a heavy load
   * @param hasGuests whether most nodes own no shard
   */
  public record Options(
      Optional<List<Fault>> kinds,
      Optional<Consumer<String>> trace,
      Optional<Workload.Mix> clients,
      boolean hasGuests) {
    public static final Options DEFAULT =
        new Options(Optional.empty(), Optional.empty(), Optional.empty());

    public Options(
        Optional<List<Fault>> kinds,
        Optional<Consumer<String>> trace,
        Optional<Workload.Mix> clients) {
      this(kinds, trace, clients, false);
    }
  }

  private final SplittableRandom random;
  private final long eventsMax;
  private final Stage stage;
  private final List<Fault> kinds;

  /** Draws the processes' limits, in the seeds in which those are tiny. */
  private final Optional<SplittableRandom> limits;

  private Simulation(long seed, Options options) {
    random = new SplittableRandom(seed);
    boolean isLight = random.nextInt(8) > 0;
    eventsMax = isLight ? LIGHT_EVENTS_MAX : HEAVY_EVENTS_MAX;
    Workload.Mix usual = isLight ? Workload.Mix.LIGHT : Workload.Mix.HEAVY;
    Workload.Mix mix = options.clients().orElse(usual);
    Layout layout =
        options.hasGuests()
            ? Layout.drawWithGuests(random)
            : mix == Workload.Mix.STREAMING
                ? Layout.drawWithSeveralHops(random)
                : Layout.draw(random);
    int logQuorum = seed % 5 == 4 ? OTHER_LOG_QUORUM : layout.settings().logQuorum();
    int runnerCount =
        seed < FIRST_SEED_WITH_RESERVES || seed % 7 < 5
            ? layout.settings().runnerCount()
            : (int) (seed % 7) - 4;
    stage =
        new Stage(
            layout.with(layout.settings().withLogQuorum(logQuorum).withRunnerCount(runnerCount)),
            mix,
            random.split(),
            options.trace());
    kinds = options.kinds().orElse(drawKinds(seed, random.split()));
    if (kinds.contains(Fault.UPGRADE)) {
      stage.cluster.foundWithOldRelease();
    }
    limits = Optional.of(new SplittableRandom(~seed)).filter(_ -> seed % 3 == 2);
    if (seed % 5 < 2) {
      stage.cluster.limitRelays();
    }
    if (seed % 2 != 0) {
      stage.cluster.limitCaches(CACHE_BYTES.get(Math.floorMod(seed / 2, CACHE_BYTES.size())));
    }
  }

  public static Report run(long seed) {
    return run(seed, Options.DEFAULT);
  }

  /**
   * Runs a seed.
   *
   * @throws AssertionError that names the seed, if an invariant broke here or in the engine
   */
  public static Report run(long seed, Options options) {
    Simulation simulation = new Simulation(seed, options);
    try {
      return simulation.run();
    } catch (RuntimeException | AssertionError | StackOverflowError failure) {
      throw new AssertionError(
          "seed %s failed at %s ms on %s nodes with %s: %s"
              .formatted(
                  seed,
                  simulation.stage.scheduler.nowMicros() / 1000,
                  simulation.stage.cluster.layout().nodes(),
                  simulation.kinds.size() > 3 ? "many faults" : simulation.kinds,
                  Objects.toString(failure.getMessage(), failure.toString())),
          failure);
    }
  }

  /** Few kinds meet each other more often than all kinds do. */
  private static List<Fault> drawKinds(long seed, RandomGenerator random) {
    List<Fault> all = new ArrayList<>(Fault.of(seed));
    Collections.shuffle(all, random);
    return all.subList(0, List.of(1, 3, 6, all.size()).get(random.nextInt(4)));
  }

  private Report run() {
    for (int rounds = random.nextInt(1, 5); rounds > 0 && hasTime(); rounds--) {
      workUndisturbed();
      // The later faults of a burst fall in the recovery from the earlier ones.
      for (int burst = kinds.isEmpty() ? 0 : random.nextInt(1, random.nextInt(5) == 0 ? 12 : 5);
          burst > 0;
          burst--) {
        inject(kinds.get(random.nextInt(kinds.size())));
        awaitNextFault();
        if (!hasTime()) {
          break;
        }
      }
    }
    if (kinds.contains(Fault.UPGRADE)) {
      stage.finishUpgrade();
    }
    workUndisturbed();
    stage.finish();
    return new Report(stage.scheduler.fingerprint(), stage.checker.tallies());
  }

  private boolean hasTime() {
    return stage.scheduler.eventCount() < eventsMax;
  }

  /** Half the faults come just after a new roster, when most is under way. */
  private void awaitNextFault() {
    if (random.nextBoolean()) {
      stage.scheduler.runFor(random.nextLong(random.nextBoolean() ? 200_000 : 1_500_000));
      return;
    }
    Rosters rosters = stage.cluster.rosters();
    long number = rosters.newest().number();
    stage.scheduler.runUntil(() -> rosters.newest().number() > number, 1_500_000);
    stage.scheduler.runFor(random.nextLong(random.nextBoolean() ? 5_000 : 60_000));
  }

  private void workUndisturbed() {
    stage.awaitService();
    limits.ifPresent(draws ->
        stage.cluster.processes().forEach(process -> process.setMeters(TinyLimits.unseen(draws))));
    if (stage.cluster.machines().size() <= 6 && random.nextInt(200) == 0) {
      stage.lull(LULL_MICROS);
    }
    stage.scheduler.runFor(WORK.draw(random) / 2);
    stage.faults.backUp();
    stage.scheduler.runFor(WORK.draw(random) / 2);
  }

  private void inject(Fault fault) {
    switch (fault) {
      case OUTAGE -> rideOutAnOutage();
      case ROLL_BACK_TWO -> stage.rollBackTwo(ROLLBACK_MICROS_MIN + ROLLBACK_AGE.draw(random));
      case ROLL_BACK_GROWN -> stage.rollBackGrown();
      case LOSE_QUORUM -> stage.loseQuorum();
      default -> stage.inject(fault);
    }
  }

  private void rideOutAnOutage() {
    stage.awaitCalm();
    List<Machine> machines = stage.cluster.machines();
    if (machines.size() >= OUTAGE_NODES_MIN) {
      stage.checker.tally("faults of kind " + Fault.OUTAGE);
      Machine victim = machines.get(random.nextInt(machines.size()));
      Runnable undo = stage.faults.disable(victim);
      stage.awaitServiceWithout(victim);
      undo.run();
    }
  }
}
