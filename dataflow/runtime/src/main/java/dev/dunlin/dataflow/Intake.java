package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows that entered one shard's operators in some epochs. An operator's state is the sum of its
 * input, so these are all that a checkpoint needs. Each part of each operator's input is a
 * <em>store</em>, whose number is the same on every node and is never used twice.
 *
 * <p>Adding only keeps a reference. The work is done by {@link #advance}, when the shard has time.
 */
public final class Intake {
  private static final int PART_BITS = 24;

  /** The part of a halted operator that holds the first epoch which it lacks. */
  static final int HALT_PART = (1 << PART_BITS) - 1;

  private static final int JOIN_ROWS = 8192;

  /** A family's rows wait until each member has about this many, within limits. */
  private static final int ROWS_PER_OPERATOR = 32;

  private static final int SHRINK_FACTOR = 4;

  private static final int GIVE_ROWS_MIN = 16_384;
  private static final int GIVE_ROWS_MAX = 131_072;

  /** Takes some rows of a store, which {@link Folding#fold} may merge with any others of it. */
  public interface Sink {
    void accept(long store, int sumCount, Batch rows);
  }

  private static final class Lane {
    final Inlet inlet;
    final int part;
    final int sumCount;
    final List<Batch> batches = new ArrayList<>();
    long newRows;
    long bytes;
    boolean queued;

    Lane(Inlet inlet, Section first) {
      this.inlet = inlet;
      part = inlet instanceof Inlet.JoinSide side ? side.side() : first.lane() - inlet.firstLane();
      sumCount = first.sumCount() == Section.NO_FOLD ? 0 : first.sumCount();
    }
  }

  private final Sink sink;
  private final Map<Integer, Lane> lanes = new LinkedHashMap<>();
  private final Deque<Lane> due = new ArrayDeque<>();
  private long giveRows = GIVE_ROWS_MIN;
  private long bytes;

  public Intake(Sink sink) {
    this.sink = sink;
  }

  static int operatorOf(long store) {
    return (int) (store >>> PART_BITS);
  }

  /** A halt has no hash, so both halves of a shard keep it. */
  public static boolean isHalt(long store) {
    return partOf(store) == HALT_PART;
  }

  static int partOf(long store) {
    return (int) store & ((1 << PART_BITS) - 1);
  }

  /**
   * The number of a store in the state tree, where the top byte tells operators' from the others.
   */
  static long inTree(int operator, int part) {
    return 3L << 56 | store(operator, part);
  }

  private static long store(long operator, int part) {
    return operator << PART_BITS | part;
  }

  void add(Inlet inlet, Section section, int operatorCount) {
    giveRows = Math.clamp((long) operatorCount * ROWS_PER_OPERATOR, GIVE_ROWS_MIN, GIVE_ROWS_MAX);
    Lane lane = lanes.get(section.lane());
    if (lane == null) {
      lane = new Lane(inlet, section);
      lanes.put(section.lane(), lane);
    }
    hold(lane, section.rows());
    lane.newRows += section.rows().size();
    if (lane.newRows >= (inlet instanceof Inlet.JoinSide ? JOIN_ROWS : giveRows)) {
      enqueue(lane);
    }
  }

  void addHalt(int operator, long firstEpoch) {
    sink.accept(store(operator, HALT_PART), 0, Halts.row(firstEpoch));
  }

  /** Nothing more will be added, so {@link #advance} is to give all rows. */
  public void end() {
    giveRows = 0;
    lanes.values().forEach(this::enqueue);
  }

  /** Of the rows that it has not given yet. */
  public long bytes() {
    return bytes;
  }

  public boolean hasWork() {
    return !due.isEmpty();
  }

  /** Folds or gives the rows of one lane, and says how many those were. */
  public long advance() {
    Lane lane = due.removeFirst();
    lane.queued = false;
    if (lane.batches.isEmpty()) {
      return 0;
    }
    Batch all = Batch.concat(lane.batches);
    boolean mayMerge = lane.inlet instanceof Inlet.Partials || all.hasDeletes();
    Batch rows = mayMerge && lane.newRows > 0 ? Folding.fold(all, lane.sumCount) : all;
    lane.batches.clear();
    bytes -= lane.bytes;
    lane.bytes = 0;
    lane.newRows = 0;
    // Rows are folded again only if they have shrunk so much that it costs little.
    if (giveRows > 0 && rows.size() * SHRINK_FACTOR < all.size()) {
      hold(lane, rows);
    } else if (lane.inlet instanceof Inlet.JoinSide side) {
      sink.accept(store(side.join(), lane.part), lane.sumCount, rows);
    } else {
      Family.forEachMember(
          rows,
          _ -> true,
          (operator, own) -> sink.accept(store(operator, lane.part), lane.sumCount, own));
    }
    return all.size();
  }

  private void hold(Lane lane, Batch rows) {
    long more = RowBytes.onHeap(rows);
    lane.batches.add(rows);
    lane.bytes += more;
    bytes += more;
  }

  private void enqueue(Lane lane) {
    if (!lane.queued) {
      lane.queued = true;
      due.addLast(lane);
    }
  }
}
