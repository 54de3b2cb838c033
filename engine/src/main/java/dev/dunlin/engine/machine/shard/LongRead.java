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
import dev.dunlin.plan.Rel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A shard's part of a one-off query. The worker only scans, a slice at a time. The query runs over
 * each slice in the background, where it takes turns with other queries and can be canceled. So
 * epochs go on meanwhile, however slow it is. Its version is kept until it is done.
 */
final class LongRead {
  /** A read of so few rows is tried on the worker first, which saves two changes of thread. */
  private static final int BRIEF_ROWS_MAX = 4_096;

  /** Every shard of a node holds a slice at once, and rows may be wide. */
  private static final long SLICE_BYTES = 512 << 10;

  private static final int TURN_STEPS_MAX = 4;

  private static final long BRIEF_NANOS = 2_000_000;

  /** A slice is longer than a few milliseconds only if it cannot be cut, as one partition. */
  private static final long SCAN_NANOS_MAX = 700_000_000;

  /** The rows of a table or view at the read's version. */
  interface Slices {
    /** Gives the next slice, and says whether more are left. */
    boolean advance(Consumer<Batch> rows);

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
  private long scannedRows;
  private long pieceRows;
  private long pieceBytes;
  private int scanning;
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

  /** Takes the next slice of rows, on the worker. Throws an error for the client. */
  void scan() {
    // A step may read many rows and give none, as while it sorts a partition.
    for (int step = 0;
        step < TURN_STEPS_MAX
            && !isScanned()
            && pieceRows <= BRIEF_ROWS_MAX
            && pieceBytes <= SLICE_BYTES;
        step++) {
      List<Batch> rows = new ArrayList<>();
      boolean more =
          meter
              .stepWithin(SCAN_NANOS_MAX, () -> scanInto(rows))
              .orElseThrow(LongRead::tooLongAtOnce);
      pieces.add(new Piece(scanning, rows, !more));
      scanning += more ? 0 : 1;
    }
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

  /** Runs the query over what has been scanned, on any thread. Throws an error for the client. */
  void evaluate() {
    give(meter.step(this::runPieces));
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

  /** A slice of the rows takes about a turn. */
  long turnsHad() {
    return scannedRows / BRIEF_ROWS_MAX;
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
    scannedRows += batch.size();
    pieceBytes += bytes;
    meter.charge(bytes);
    meter.check();
  }

  private List<Tagged> runPieces() {
    slowWork.forEach(Runnable::run);
    slowWork.clear();
    List<Tagged> result = new ArrayList<>();
    for (Piece piece : pieces) {
      PiecewiseRun run = runs.get(piece.fragment());
      Consumer<Batch> out = rows -> encode(piece.fragment(), rows, result);
      run.add((_, rows) -> piece.rows().forEach(rows), out);
      if (piece.isLast()) {
        run.finish(out);
      }
    }
    return result;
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
