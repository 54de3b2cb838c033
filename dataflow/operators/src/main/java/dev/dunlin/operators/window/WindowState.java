package dev.dunlin.operators.window;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.operators.PartitionedState;
import dev.dunlin.operators.order.SortColumns;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.WindowCall;
import dev.dunlin.store.Cells;
import dev.dunlin.store.RowIndex;
import dev.dunlin.store.SortedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * One shard's partitions of a {@link Rel.Window}. It stores the input and no results: a row's old
 * results are computed again, beside its new ones, when a change reaches its frame.
 */
public final class WindowState implements PartitionedState {
  private static final int STEP_ROWS = 16_384;

  private final int width;
  private final List<Integer> partition;
  private final List<Type> resultTypes;
  private final SortColumns sorting;
  private final PartitionTrees trees;
  private final List<RunTallies> runs = new ArrayList<>();
  private final int[] callOrder;
  private final boolean countsRows;
  private final Version before;
  private final Version after;

  /** Whether any row's first term has been an error. Until then no partition looks for one. */
  private boolean hasSeenErrors;

  public WindowState(
      List<Type> inputTypes, List<Integer> partition, List<SortKey> order, List<WindowCall> calls) {
    this.partition = partition;
    width = inputTypes.size();
    resultTypes = calls.stream().map(WindowCall::type).toList();
    sorting =
        new SortColumns(
            inputTypes,
            order,
            calls.stream().flatMap(call -> call.expressions().stream()).toList());
    trees =
        new PartitionTrees(
            partition.stream().map(inputTypes::get).toList(), sorting.types(), sorting.order());

    List<WindowCall> stored = calls.stream().map(call -> call.map(sorting::column)).toList();
    List<Frame> frames = stored.stream().map(WindowCall::frame).distinct().toList();
    for (Frame frame : frames) {
      runs.add(
          new RunTallies(
              trees, stored.stream().filter(call -> call.frame().equals(frame)).toList()));
    }
    callOrder =
        IntStream.range(0, stored.size())
            .boxed()
            .sorted(Comparator.comparingInt(call -> frames.indexOf(stored.get(call).frame())))
            .mapToInt(Integer::intValue)
            .toArray();
    countsRows = frames.stream().anyMatch(Frame::countsRows);
    FrameEdges edges = new FrameEdges(trees, sorting.order(), order);
    before = version(false, frames, edges);
    after = version(true, frames, edges);
  }

  @Override
  public void add(Batch changes) {
    Batch rows = sorting.widen(changes);
    Cells cells = Cells.of(rows.columns());
    for (int row = 0; row < rows.size() && !hasSeenErrors; row++) {
      hasSeenErrors = sorting.order().leadingError(cells, row) != Marks.VALUE;
    }
    trees.add(changes.columns(partition), rows);
  }

  @Override
  public void flush(Consumer<Batch> out) {
    WindowOutput output = new WindowOutput(trees.rows, width, resultTypes, callOrder, out);
    ChangeWalk walk = new ChangeWalk(trees, before, after, countsRows, output);
    trees.forEachTouched(root -> walk.giveChanges(root, hasSeenErrors));
    output.emit();
    trees.settle();
  }

  @Override
  public void reportGrowthTo(LongConsumer listener) {
    runs.forEach(tallies -> tallies.reportGrowthTo(listener));
  }

  @Override
  public void load(Batch changes) {
    add(changes);
    trees.settle();
  }

  @Override
  public Steps snapshot() {
    int[] roots = trees.roots();
    return new Steps() {
      private int done;
      private long position;

      @Override
      public boolean advance(Consumer<Batch> out) {
        WindowOutput output = new WindowOutput(trees.rows, width, resultTypes, callOrder, out);
        ChangeWalk walk = new ChangeWalk(trees, before, after, countsRows, output);
        for (long left = STEP_ROWS; left > 0 && done < roots.length; ) {
          long size = trees.size(roots[done], true);
          long end = Math.min(size, position + left);
          left -= end - position;
          end = Math.max(end, walk.giveBetween(roots[done], position, end, hasSeenErrors));
          position = end < size ? end : 0;
          done += end < size ? 0 : 1;
        }
        output.emit();
        return done < roots.length;
      }
    };
  }

  @Override
  public RowIndex partitions() {
    return trees.partitionIndex;
  }

  @Override
  public SortedRows sorted() {
    return trees.sorted;
  }

  @Override
  public long bytes() {
    return trees.bytes() + runs.stream().mapToLong(RunTallies::bytes).sum();
  }

  private Version version(boolean isNew, List<Frame> frames, FrameEdges edges) {
    FrameCursor[] cursors = new FrameCursor[frames.size()];
    Arrays.setAll(cursors, at -> new FrameCursor(frames.get(at), isNew, edges, runs.get(at)));
    return new Version(trees, sorting.order(), isNew, cursors, countsRows);
  }
}
