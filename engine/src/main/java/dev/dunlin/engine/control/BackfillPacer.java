package dev.dunlin.engine.control;

import dev.dunlin.core.Loop;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Scan;
import dev.dunlin.dataflow.Survey;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.shard.ReadAheadReport;
import dev.dunlin.engine.machine.shard.StepBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the steps of all scans. A step grows while it keeps to the {@link StepBudget}, and
 * shrinks when it does not. It also stays so small that its rows take a fraction of what a pass may
 * hold. Each step costs two epochs of its own, so steps come no more often than the live epochs do.
 *
 * <p>One step is under way at a time, so there are fewer when epochs queue up. But in a large
 * cluster an epoch mostly waits for messages. A second step may then follow before the first has
 * finished, for as long as both end in time.
 *
 * <p>Where all shards have read a table ahead, a step counts only the rows that its builds want. So
 * a selective build goes as fast as the slowest shard reads, in a few steps.
 */
final class BackfillPacer {
  private static final double SCALE_MIN = 1.0 / 4;
  private static final double SCALE_MAX = 512;

  /** A scan that is read ahead may read this much in a step's epoch, however few rows it wants. */
  private static final double UNREAD_SCALE = 16;

  /**
   * A move with more rows than this left gives way to builds, by steps of the second size. Its rows
   * are so costly that its steps may also shrink that far for the live stream.
   */
  private static final double LONG_SCALE = 16;

  private static final double GIVING_WAY_SCALE = 1.0 / 64;

  /** Nothing says beforehand what a view's expressions cost, so its first step is a small one. */
  private static final double FIRST_SCALE = 1.0 / 16;

  /** Nothing says beforehand how many pairs a row makes in a join that multiplies. */
  private static final double AMPLIFIED_SCALE_MIN = 1.0 / 1024;

  /** A step may come to nothing, if one build takes another's place meanwhile. */
  private static final int GOVERNS_WITHIN_EPOCHS = 3;

  /** A build goes on slowly even if the live views alone keep memory or CPU time tight. */
  private static final long TIGHT_GAP_MILLIS = 1_000;

  /** A step is to fill about this share of what a pass may hold, at most. */
  private static final double LOAD_MAX = 1.0 / 3;

  /** How many times the rows of a step the next may take, if that one has cost next to nothing. */
  private static final double GROWTH_MAX = 32;

  /** The same for a build that has flooded, or whose rows multiply. */
  private static final double WARY_GROWTH_MAX = 8;

  /** To send, store and encode a step's rows takes about as long again as its operators do. */
  private static final double CPU_FACTOR = 2;

  /** However late its epochs are, a step may keep a worker busy for this part of its allowance. */
  private static final double LEAST_PART = 1.0 / 8;

  /**
   * After so long with no write, only reads can wait for a step, and it may take so much longer.
   */
  private static final long QUIET_MILLIS = 2_000;

  private static final double QUIET_FACTOR = 3;

  /** The part of their allowance that steps have while a selective build needs the spare time. */
  private static final double SHARED_PART = 0.5;

  /** Steps may overlap where one would take this long even with no rows. */
  private static final double OVERLAP_MILLIS_MIN = 250;

  /** Each flood of a build makes its steps so many times smaller. */
  private static final double SHRINKING = 3;

  /**
   * A scan that has flooded takes at least this many steps, times {@link #SHRINKING} for each
   * flood. This node's memory may allow all of it at once, while another's is what runs out.
   */
  private static final double FLOODED_STEPS_MIN = 4;

  /** How much of what earlier steps have cost still counts after the next. */
  private static final double KEPT_PART = 0.75;

  /** Nothing says beforehand how wide a table's rows are, or how many views take each. */
  private static final double FIRST_ROWS = 32;

  /**
   * A new build makes the steps of its scan start small again. After so many such restarts in quick
   * succession, the next ones only cap the steps, or a stream of query changes would let no build
   * end.
   */
  private static final int RESTARTS_MAX = 2;

  /**
   * That cap, if the new builds' expressions are sure to be cheap. With a change at every step, it
   * sets how many steps a build takes. See journal/definitions-in-a-large-catalog.md.
   */
  private static final double CHEAP_SCALE = 8;

  /** So many steps with no new build end a succession. */
  private static final int CALM_STEPS = 8;

  private static final int QUICK_STEPS = 3;

  /** A step that has been logged, with the sizes that it was given. */
  private static final class Step {
    final double rows;
    final double scale;
    final long loggedAtMillis;

    /** Known once it governs. */
    long epoch = Long.MAX_VALUE;

    // Known once it has finished.
    long addedMillis;

    Step(double rows, double scale, long loggedAtMillis) {
      this.rows = rows;
      this.scale = scale;
      this.loggedAtMillis = loggedAtMillis;
    }
  }

  private final BuildSettings settings;
  private final Loop clock;
  private final long epochMillis;
  private final StepBudget budget = new StepBudget();

  /** When each unfinished epoch was known to be closed. */
  private final Deque<Long> closedAtMillis = new ArrayDeque<>();

  private long closed;
  private long finished;
  private long lastOrdinaryMillis;
  private long inputBytes;
  private long lastInputAtMillis;

  private Set<Long> readAheadTags = Set.of();
  private Precedence precedence = Precedence.NONE;
  private double scale = 1;

  /** A further bound on the scans of joins that multiply, which need not slow down the others. */
  private double amplifiedScale = SCALE_MAX;

  /** Some steps are long however small they are, so they do not shrink for ever. */
  private double scaleMin = SCALE_MIN;

  /** The most rows of a shard that the next step may take, going by their bytes. */
  private double rowsMax = Double.POSITIVE_INFINITY;

  /** Those that have yet to be weighed, oldest first. */
  private final Deque<Step> steps = new ArrayDeque<>();

  /** Whether the last finished step was in time, and the scans need no special care. */
  private boolean mayOverlap;

  private boolean isWary;
  private boolean hasOnlyLongMoves;
  private boolean sharesWithReading;
  private double lastRows;
  private double triedRows;
  private double weighedRows;
  private double weighedLoad;
  private long weighedEpoch;
  private int floods;
  private int restarts;
  private long calmSteps;

  private @Nullable Plan observed;

  /** The last plan that was found to lack a logged step. */
  private @Nullable Plan unmoved;

  private Map<Integer, Long> ends = Map.of();
  private List<BuildOrder.Move> unapplied = List.of();

  /** The epoch of the last step, once that is known. */
  private long stepEpoch;

  private long loggedAfter;
  private long loggedAtMillis;

  /** {@code epochMillis} is about how long an epoch stays open under load. */
  BackfillPacer(BuildSettings settings, Loop clock, long epochMillis) {
    this.epochMillis = epochMillis;
    this.settings = settings;
    this.clock = clock;
    lastInputAtMillis = clock.nowMillis();
  }

  /**
   * To be called whenever an epoch may have closed or finished. {@code plan} governs {@code
   * current}.
   */
  void observe(Plan plan, long current, long finishedNow) {
    observed = plan;
    if (!unapplied.isEmpty() && (current > loggedAfter + GOVERNS_WITHIN_EPOCHS || hasMoved(plan))) {
      unapplied = List.of();
      stepEpoch = current;
      steps.getLast().epoch = current;
    }
    if (closed == 0) {
      closed = finishedNow;
      finished = finishedNow;
    }
    for (; closed < Math.max(current - 1, finishedNow); closed++) {
      closedAtMillis.add(clock.nowMillis());
    }
    while (finished < finishedNow) {
      judge(++finished, clock.nowMillis() - closedAtMillis.removeFirst());
    }
  }

  /** A step's rows stay in memory until a cut is safe, and must not crowd out live input. */
  boolean mayStep(boolean isTight) {
    return unapplied.isEmpty()
        && steps.stream().filter(step -> step.epoch > finished).count()
            <= (mayOverlap && !isTight ? 1 : 0)
        && (!isTight || clock.nowMillis() - loggedAtMillis >= TIGHT_GAP_MILLIS);
  }

  /** How long the next step is to wait. The first few only find out what rows cost, and do not. */
  long restMillis() {
    return ends.isEmpty() || calmSteps < QUICK_STEPS || settings.slices() > 1
        ? 0
        : Math.max(0, loggedAtMillis + epochMillis - clock.nowMillis());
  }

  /**
   * Takes how often a build under way has had to start over. After the first time, a scan starts
   * with one row, and only the smallest moves. A join then has all of its small side before the
   * large one comes, so that no row brings millions of others.
   */
  void setFloods(int count) {
    floods = count;
  }

  /** Takes a running total of this node's input. */
  void noteInput(long bytes) {
    lastInputAtMillis = bytes == inputBytes ? lastInputAtMillis : clock.nowMillis();
    inputBytes = bytes;
  }

  /** Takes what the last finished step has cost some shards. */
  void weigh(List<Survey.ScanStep> costs) {
    costs.stream()
        .filter(cost -> cost.epoch() > weighedEpoch)
        .max(Comparator.comparingDouble(Survey.ScanStep::load))
        .ifPresent(cost -> {
          weighedEpoch = cost.epoch();
          steps.stream()
              .filter(step -> step.epoch >= cost.epoch())
              .findFirst()
              .ifPresent(step -> weigh(step, cost.load(), (double) cost.cpuNanos() / 1e6));
        });
    steps.removeIf(step -> step.epoch <= finished);
  }

  private void weigh(Step step, double load, double cpuMillis) {
    // One step may have had few rows on this node by chance, and a few say little about many.
    weighedRows = KEPT_PART * weighedRows + step.rows;
    weighedLoad = KEPT_PART * weighedLoad + load;
    double fitting = weighedLoad > 0 ? weighedRows * LOAD_MAX / weighedLoad : Double.MAX_VALUE;
    // A step that has had to wait for the reading says nothing against the larger ones before it.
    triedRows = isWary ? step.rows : Math.max(triedRows, step.rows);
    double grown = (isWary ? WARY_GROWTH_MAX : GROWTH_MAX) * Math.max(1, triedRows);
    rowsMax = Math.max(1, Math.min(fitting / Math.pow(SHRINKING, floods), grown));
    // An epoch's length is too noisy to show that a step has cost next to nothing. CPU time can.
    double allowedMillis = allowedMillis();
    double stepScale = step.rows / (double) settings.sliceRows();
    double growth = allowedMillis / Math.max((double) step.addedMillis, CPU_FACTOR * cpuMillis);
    if (!isWary && growth > WARY_GROWTH_MAX) {
      scale = Math.max(scale, Math.min(growth, GROWTH_MAX) * stepScale);
    }
    // A step that is not very short shows how many rows would fill the allowance.
    if (cpuMillis > allowedMillis / GROWTH_MAX) {
      double filling = stepScale * allowedMillis / cpuMillis;
      scale = Math.clamp(scale, isWary ? 0 : LEAST_PART * filling, filling);
    }
  }

  /**
   * The next step.
   *
   * @param tableRows those of one shard
   * @param readAhead by a scan's tag, how far the slowest shard has read
   * @param awaited the operators of the views that are being built
   */
  List<BuildOrder.Move> step(
      List<Scan> all,
      Map<RelationId, Long> tableRows,
      Map<Long, ReadAheadReport> readAhead,
      Set<Integer> awaited) {
    Precedence now = Precedence.of(all, awaited, scan -> isLong(scan, tableRows));
    if (finished < stepEpoch
        && (!readAhead.keySet().equals(readAheadTags)
            || !endsOf(all).equals(ends)
            || all.stream().anyMatch(scan -> resumes(scan, now)))) {
      // The unfinished step says nothing of these scans, and must not be taken for their first.
      return List.of();
    }
    if (!readAhead.keySet().containsAll(readAheadTags)) {
      // The scale has counted wanted rows, and is about to count all.
      scale = Math.min(scale, UNREAD_SCALE);
    }
    readAheadTags = Set.copyOf(readAhead.keySet());
    List<Scan> scans =
        floods > 0
            ? all.stream().min(Comparator.comparingLong(scan -> rowsOf(scan, tableRows))).stream()
                .toList()
            : all;
    boolean amplified = scans.stream().anyMatch(Scan::amplified);
    List<Scan> joined =
        scans.stream()
            .filter(
                scan -> scan.end() > ends.getOrDefault(scan.operator(), 0L) || resumes(scan, now))
            .toList();
    precedence = now;
    calmSteps = joined.isEmpty() ? calmSteps + 1 : 0;
    restarts =
        scans.isEmpty() || calmSteps >= CALM_STEPS
            ? 0
            : Math.min(restarts + (joined.isEmpty() ? 0 : 1), RESTARTS_MAX + 1);
    isWary = amplified || floods > 0 || settings.slices() > 1;
    boolean isCrowded = restarts > RESTARTS_MAX && floods == 0;
    for (Scan scan : joined) {
      if (scan.amplified()) {
        amplifiedScale = AMPLIFIED_SCALE_MIN;
      }
      if (isCrowded) {
        // A view over a small table takes that many rows with no first step either.
        boolean areCheap =
            observed != null
                && observed.haveOnlyCheapReadersJoined(
                    scan.operator(), ends.getOrDefault(scan.operator(), 0L));
        scale = Math.min(scale, areCheap ? CHEAP_SCALE : 1);
      } else {
        scale = Math.min(scale, scan.amplified() ? AMPLIFIED_SCALE_MIN : FIRST_SCALE);
        scaleMin = FIRST_SCALE;
        rowsMax = floods > 0 ? 1 : Math.min(rowsMax, FIRST_ROWS);
        triedRows = 0;
        weighedRows = 0;
        weighedLoad = 0;
      }
    }
    hasOnlyLongMoves =
        !scans.isEmpty()
            && now.equals(Precedence.NONE)
            && scans.stream().allMatch(scan -> isLong(scan, tableRows));
    double least = hasOnlyLongMoves ? GIVING_WAY_SCALE : scaleMin;
    scale = Math.clamp(scale, amplified && !isCrowded ? AMPLIFIED_SCALE_MIN : least, SCALE_MAX);
    scaleMin = Math.clamp(scale, scaleMin, SCALE_MIN);
    sharesWithReading =
        scans.stream().anyMatch(scan -> onlyReads(scan, readAhead))
            && scans.stream().anyMatch(scan -> scan.ownFeeds().isEmpty() && !now.givesWay(scan));
    ends = endsOf(scans);
    lastRows = 0;
    unapplied = moves(scans, tableRows, floods == 0 ? readAhead : Map.of());

    if (scans.isEmpty()) {
      mayOverlap = false;
      scale = 1;
      rowsMax = Double.POSITIVE_INFINITY;
    } else {
      loggedAfter = closed;
      loggedAtMillis = clock.nowMillis();
      steps.add(new Step(lastRows, scale, loggedAtMillis));
    }
    return unapplied;
  }

  private boolean isLong(Scan scan, Map<RelationId, Long> tableRows) {
    return (double) rowsOf(scan, tableRows) * (double) (scan.end() - scan.cursor()) / Scan.TURN
        > LONG_SCALE * (double) settings.sliceRows();
  }

  /** Whether it has gone ahead and wants so few rows that it only waits for them to be read. */
  private boolean onlyReads(Scan scan, Map<Long, ReadAheadReport> readAhead) {
    return !scan.ownFeeds().isEmpty()
        && scan.ofTable()
            .map(of -> readAhead.get(of.tag()))
            .filter(ahead -> ahead.wantedRows() <= UNREAD_SCALE * (double) settings.sliceRows())
            .isPresent();
  }

  /** The steps that were sized while a scan gave way say nothing of what its own rows cost. */
  private boolean resumes(Scan scan, Precedence now) {
    return precedence.givesWay(scan) && !now.givesWay(scan);
  }

  private static Map<Integer, Long> endsOf(List<Scan> scans) {
    return scans.stream().collect(Collectors.toMap(Scan::operator, Scan::end, Math::max));
  }

  private static long rowsOf(Scan scan, Map<RelationId, Long> tableRows) {
    return scan.tables().stream()
        .mapToLong(table -> tableRows.getOrDefault(table, 0L))
        .reduce(1, Math::max);
  }

  /**
   * An operator's shared scan comes before those that have gone ahead, and never overtakes them.
   */
  private List<BuildOrder.Move> moves(
      List<Scan> scans, Map<RelationId, Long> tableRows, Map<Long, ReadAheadReport> readAhead) {
    List<BuildOrder.Move> moves = new ArrayList<>();
    Map<Integer, Long> sharedCursors = new HashMap<>();
    for (Scan scan : scans) {
      Optional<ReadAheadReport> ahead = scan.ofTable().map(of -> readAhead.get(of.tag()));
      long to = nextCursor(scan, rowsOf(scan, tableRows), ahead);
      if (scan.ownFeeds().isEmpty()) {
        sharedCursors.put(scan.operator(), to);
        moves.add(new BuildOrder.Move(scan.operator(), to));
        List<Integer> leaving =
            precedence.givesWay(scan)
                ? precedence.feedsLeaving(scan)
                : ahead.map(ReadAheadReport::cheapFeeds).orElse(List.of());
        if (!leaving.isEmpty()) {
          moves.add(new BuildOrder.Move(scan.operator(), to + 1, leaving));
        }
      } else {
        long least = sharedCursors.getOrDefault(scan.operator(), 0L) + 1;
        moves.add(new BuildOrder.Move(scan.operator(), Math.max(to, least), scan.ownFeeds()));
      }
    }
    return moves;
  }

  private long nextCursor(Scan scan, long rows, Optional<ReadAheadReport> ahead) {
    double wanted =
        Math.min((double) rows, ahead.map(ReadAheadReport::wantedRows).orElse((double) rows));
    double allowed =
        Math.min(
            rowsMax,
            (scan.amplified() ? Math.min(scale, amplifiedScale) : scale)
                * (double) settings.sliceRows());
    double share =
        settings.slices() > 1
            ? Math.min(rowsMax / wanted, 1.0 / settings.slices())
            : allowed / wanted;

    if (ahead.isPresent() && settings.slices() <= 1) {
      // The more of its rows are wanted, the less does reading them add to applying them.
      double unreadRows =
          Math.max(
              Math.min(allowed, UNREAD_SCALE * (double) settings.sliceRows()),
              allowed * wanted / (double) rows);
      double readShare = (double) (ahead.get().readTo() - scan.cursor()) / Scan.TURN;
      share = Math.min(share, Math.max(readShare, unreadRows / (double) rows));
    }
    if (floods > 0) {
      double stepsMin = FLOODED_STEPS_MIN * Math.pow(SHRINKING, floods);
      share = Math.min(share, 1 / Math.min(stepsMin, (double) rows));
    }
    if (precedence.givesWay(scan)) {
      share =
          Math.min(share, Math.max(1, GIVING_WAY_SCALE * (double) settings.sliceRows()) / wanted);
    }
    lastRows = Math.max(lastRows, Math.min(share, 1) * wanted);
    long length = (long) Math.ceil(Math.min(share, 1) * Scan.TURN);
    return Math.min(scan.end(), scan.cursor() + length);
  }

  @SuppressWarnings("ReferenceEquality") // A plan is the same object until it changes.
  private boolean hasMoved(Plan plan) {
    boolean hasMoved = plan != unmoved && plan.scans().stream().noneMatch(this::awaitsMove);
    unmoved = hasMoved ? null : plan;
    return hasMoved;
  }

  private boolean awaitsMove(Scan scan) {
    return unapplied.stream()
        .anyMatch(move ->
            move.operator() == scan.operator()
                && move.feeds().equals(scan.ownFeeds())
                && move.cursor() > scan.cursor());
  }

  private void judge(long epoch, long millis) {
    Step step = steps.stream().filter(each -> each.epoch == epoch).findFirst().orElse(null);
    if (step == null) {
      // The smallest steps delay nothing, so the epochs between them show what is usual by now.
      boolean isAmongSteps =
          !ends.isEmpty() && !isWary && scale > (hasOnlyLongMoves ? GIVING_WAY_SCALE : SCALE_MIN);
      budget.noteOrdinary((double) millis, isAmongSteps);
      lastOrdinaryMillis = isAmongSteps ? lastOrdinaryMillis : millis;
      return;
    }
    double extraMillis = budget.extraMillis((double) millis);
    step.addedMillis = millis - lastOrdinaryMillis;
    double cost = extraMillis / allowedMillis();
    scale = adjusted(step.scale, cost);
    amplifiedScale = Math.clamp(adjusted(amplifiedScale, cost), AMPLIFIED_SCALE_MIN, SCALE_MAX);
    double waitedMillis = (double) (clock.nowMillis() - step.loggedAtMillis) - extraMillis;
    mayOverlap = cost <= 2 && !isWary && waitedMillis >= OVERLAP_MILLIS_MIN;
  }

  private double allowedMillis() {
    boolean isQuiet = clock.nowMillis() - lastInputAtMillis >= QUIET_MILLIS;
    return (isQuiet ? QUIET_FACTOR : 1)
        * (sharesWithReading ? SHARED_PART : 1)
        * budget.allowedMillis((double) epochMillis);
  }

  /** {@code cost} is the time that a step has added, as a share of what it may add. */
  private static double adjusted(double scale, double cost) {
    return scale / Math.clamp(cost, 0.25, 2);
  }
}
