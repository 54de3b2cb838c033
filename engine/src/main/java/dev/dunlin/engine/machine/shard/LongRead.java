package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.core.meter.StatementMeter;
import dev.dunlin.engine.machine.protocol.Allowance;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.operators.PiecewiseRun;
import dev.dunlin.operators.SplitQuery;
import dev.dunlin.plan.Rel;
import dev.dunlin.segment.PinnedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A shard's part of a one-off query. It goes a slice at a time, in the background, where it takes
 * turns with other queries and can be canceled. The worker only takes the slices of views, and
 * answers what is brief. A scan has {@linkplain PinnedSlices pinned} its own rows, so neither
 * epochs nor writes wait for it, however slow it is.
 */
final class LongRead {
  /** A read of so few rows is tried on the worker first, which saves two changes of thread. */
  private static final int BRIEF_ROWS_MAX = 4_096;

  /** Every shard of a node holds a slice at once, and rows may be wide. */
  private static final long SLICE_BYTES = 512 << 10;

  private static final int TURN_STEPS_MAX = 4;

  private static final int BACKGROUND_SLICES_MAX = 16;
  private static final long BRIEF_NANOS = 2_000_000;

  /** A slice is longer than a few milliseconds only if it cannot be cut, as one partition. */
  private static final long SCAN_NANOS_MAX = 700_000_000;

  /** The rows of a table or view at the read's version. */
  interface Slices extends AutoCloseable {
    /** Gives the next slice, and says whether more are left. */
    boolean advance(Consumer<Batch> rows);

    /** Any thread may call, also more than once, and during a slice that is not on the worker. */
    @Override
    default void close() {}

    /**
     * The rows of another version, less these. Both come in the order of their hashes, so most
     * cancel soon if neither gets far ahead.
     */
    default Batch changesTo(Slices later, List<Type> types) {
      List<Batch> held = new ArrayList<>(List.of(Batch.empty(types)));
      boolean hasMore = true;
      boolean laterHasMore = true;
      while (hasMore || laterHasMore) {
        if (!laterHasMore || (hasMore && Arrays.stream(held.getFirst().weights()).sum() > 0)) {
          hasMore = advance(rows -> held.add(rows.negate()));
        } else {
          laterHasMore = later.advance(held::add);
        }
        Batch left = Folding.consolidate(Batch.concat(held));
        held.clear();
        held.add(left);
      }
      return held.getFirst();
    }
  }

  /** Rows for one fragment. All changes of a row are in one piece. */
  private record Piece(int fragment, List<Batch> rows, boolean isLast) {}

  final Message.Ask ask;

  /** Of the relations that it reads. */
  final List<RelationId> origins;

  final List<Tagged> answer = new ArrayList<>();

  private final List<Rel> fragments;
  private final List<Slices> inputs;
  private final Allowance allowance;
  private final List<Piece> pieces = new ArrayList<>();

  /** What gives the pieces the rest of their rows. */
  private final List<Runnable> slowWork = new ArrayList<>();

  private final StatementMeter meter;
  private List<PiecewiseRun> runs;
  private long sliceCount;
  private long pieceRows;
  private long pieceBytes;
  private boolean hasChargedPins;
  private volatile int scanning;

  /** Whether the shard has forgotten its version, so that only it holds the pinned rows. */
  private volatile boolean hasOutlivedVersion;

  private volatile boolean isCanceled;

  /** Whether a background thread has it. Till that is done, the worker may only cancel it. */
  boolean isAway;

  /** How many parts of the answer have been sent, and how many of them the gateway has put away. */
  int partsSent;

  int partsTaken;

  /** There is one input for each fragment. */
  LongRead(
      Message.Ask ask,
      List<RelationId> origins,
      List<Rel> fragments,
      List<Slices> inputs,
      Allowance allowance) {
    this.ask = ask;
    this.origins = origins;
    this.fragments = fragments;
    this.inputs = inputs;
    this.allowance = allowance;
    meter = new StatementMeter(() -> isCanceled, allowance.workingBytes());
    runs = newRuns();
  }

  /**
   * Takes the next slice of rows, on the worker, unless the background can. Throws an error for the
   * client.
   */
  void scan() {
    sliceCount++;
    // A step may read many rows and give none, as while it sorts a partition.
    for (int step = 0;
        step < TURN_STEPS_MAX
            && !isScanned()
            && pieceRows <= BRIEF_ROWS_MAX
            && pieceBytes <= SLICE_BYTES
            && (!isDetached() || (sliceCount == 1 && isBrief(inputs.get(scanning))));
        step++) {
      add(meter.stepWithin(SCAN_NANOS_MAX, this::nextPiece).orElseThrow(LongRead::tooLongAtOnce));
    }
  }

  /** The shard wants to forget the versions before this one. Says whether this read minds. */
  boolean needsBefore(long version) {
    if (ask.version() >= version) {
      return false;
    }
    hasOutlivedVersion = true;
    return !isCanceled
        && !inputs.subList(scanning, inputs.size()).stream()
            .allMatch(PinnedSlices.class::isInstance);
  }

  boolean isScanned() {
    return scanning == inputs.size();
  }

  /** After the first scan, answers the whole read if that takes next to no time. */
  boolean tryToFinish() {
    if (!isScanned() || pieceRows > BRIEF_ROWS_MAX || !slowWork.isEmpty()) {
      return false;
    }
    Optional<List<Tagged>> rows = meter.stepWithin(BRIEF_NANOS, this::runPieces);
    if (rows.isPresent()) {
      give(rows.get());
    } else {
      runs = newRuns();
    }
    return rows.isPresent();
  }

  /**
   * Runs the query over what has been scanned, and over some more slices if it can take those, on
   * any thread. Throws an error for the client.
   */
  void evaluate() {
    chargePins();
    give(meter.step(this::runPieces));
    for (int slice = 0; slice < BACKGROUND_SLICES_MAX && isDetached() && !hasPart(); slice++) {
      sliceCount++;
      add(meter.step(this::nextPiece));
      give(meter.step(this::runPieces));
    }
  }

  /** Whether the rows so far should be sent on their own. */
  boolean hasPart() {
    return answer.stream().mapToLong(Tagged::heapBytes).sum()
        >= ((Question.Rows) ask.question()).partBytes();
  }

  List<Tagged> takePart() {
    List<Tagged> part = List.copyOf(answer);
    answer.clear();
    for (Tagged rows : part) {
      allowance.giveBack(rows);
      meter.charge(-rows.heapBytes());
    }
    return part;
  }

  /** A slice takes about a turn. */
  long turnsHad() {
    return Math.max(0, sliceCount - 1);
  }

  boolean isSmall() {
    return meter.isSmall();
  }

  void cancel() {
    isCanceled = true;
  }

  boolean isCanceled() {
    return isCanceled;
  }

  void close() {
    meter.close();
    inputs.forEach(Slices::close);
  }

  private boolean isDetached() {
    return !isScanned() && inputs.get(scanning) instanceof PinnedSlices input && input.isDetached();
  }

  private static boolean isBrief(Slices input) {
    return input instanceof PinnedSlices pinned && pinned.rowCount() <= BRIEF_ROWS_MAX;
  }

  private Piece nextPiece() {
    List<Batch> rows = new ArrayList<>();
    boolean hasMore = scanInto(rows);
    return new Piece(scanning, rows, !hasMore);
  }

  private void add(Piece piece) {
    pieces.add(piece);
    if (piece.isLast()) {
      endFragment(piece.fragment());
    }
  }

  private void endFragment(int fragment) {
    scanning = Math.max(scanning, fragment + 1);
  }

  private void chargePins() {
    if (hasOutlivedVersion && !hasChargedPins) {
      hasChargedPins = true;
      meter.charge(
          inputs.stream()
              .flatMap(input ->
                  input instanceof PinnedSlices pinned ? pinned.pins().stream() : Stream.empty())
              .distinct()
              .mapToLong(PinnedRows::heapBytes)
              .sum());
    }
  }

  /** A scan may bring a view's state up to date, so no expression in it is ever stopped. */
  private boolean scanInto(List<Batch> rows) {
    Meter postponing =
        new Meter() {
          @Override
          public void runSlow(Batch input, Runnable work) {
            hold(input);
            slowWork.add(work);
          }

          @Override
          public void charge(long bytes) {
            meter.charge(bytes);
          }
        };
    return postponing.during(() ->
        inputs
            .get(scanning)
            .advance(batch -> {
              hold(batch);
              rows.add(batch);
            }));
  }

  private void hold(Batch batch) {
    long bytes = RowBytes.onHeap(batch);
    pieceRows += batch.size();

    pieceBytes += bytes;
    meter.charge(bytes);
    meter.check();
  }

  private List<Tagged> runPieces() {
    slowWork.forEach(Runnable::run);
    slowWork.clear();
    List<Tagged> result = new ArrayList<>();
    int ended = -1;
    for (Piece piece : pieces) {
      if (piece.fragment() == ended) {
        continue;
      }
      PiecewiseRun run = runs.get(piece.fragment());
      Consumer<Batch> out = rows -> encode(piece.fragment(), rows, result);
      run.add((_, rows) -> piece.rows().forEach(rows), out);
      if (piece.isLast() || (run.hasEnough() && mayEndEarly(inputs.get(piece.fragment())))) {
        run.finish(out);
        ended = piece.fragment();
        endFragment(ended);
      }
    }
    return result;
  }

  /** A small relation is read whole, so that a LIMIT gives the same rows of it every time. */
  private static boolean mayEndEarly(Slices input) {
    return input instanceof PinnedSlices pinned && pinned.rowCount() > SplitQuery.TIDY_ROWS_MAX;
  }

  /** Rows that share their texts may be far longer once encoded, so they are charged as they go. */
  private void encode(int fragment, Batch rows, List<Tagged> into) {
    int from = 0;
    do {
      int to = RowBytes.endOfRun(rows, from, SLICE_BYTES);
      into.add(Tagged.of(fragment, rows.slice(from, to)));
      meter.charge(into.getLast().heapBytes());
      from = to;
    } while (from < rows.size());
  }

  private void give(List<Tagged> result) {
    meter.charge(-pieceBytes);
    pieces.clear();
    pieceRows = 0;
    pieceBytes = 0;
    for (Tagged rows : result) {
      allowance.take(rows);
      answer.add(rows);
    }
  }

  private List<PiecewiseRun> newRuns() {
    return fragments.stream().map(PiecewiseRun::new).toList();
  }

  private static SqlException tooLongAtOnce() {
    return new SqlException(
            SqlState.LIMIT_EXCEEDED, "the view cannot be read: one partition has too many rows")
        .withDetail("Give its window functions a finer PARTITION BY.");
  }
}
