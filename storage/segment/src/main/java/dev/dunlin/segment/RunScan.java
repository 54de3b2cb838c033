package dev.dunlin.segment;

import org.jspecify.annotations.Nullable;

/** Goes through a run in steps, and reads each of its blocks once. */
final class RunScan {
  final Run run;
  private final long start;
  private int nextBlock = -1;

  /** The block in which the last step ended, and the first of its rows that is left. */
  private @Nullable Block last;

  private int nextRow;

  RunScan(Run run, long start) {
    this.run = run;
    this.start = start;
  }

  /** Says that {@link #readTo} will soon be called. */
  void prefetch(long to) {
    if (run.isCold() && firstUnread() < endBlock(to)) {
      run.prefetch(firstUnread(), endBlock(to));
    }
  }

  /** Gives the rows from where the last step ended up to a position. */
  void readTo(long to, Run.Rows out) {
    int end = endBlock(to);
    if (firstUnread() < end) {
      run.read(
          nextBlock,
          end,
          block -> {
            boolean isFirst = last == null;
            give(Positions.END, out);
            last = block;
            nextRow = isFirst && start > 0 ? block.firstAtOrAfter(start, 0) : 0;
          });
      nextBlock = end;
    }
    give(to, out);
  }

  private void give(long to, Run.Rows out) {
    Block block = last;
    if (block != null && nextRow < block.rowCount) {
      int end = to == Positions.END ? block.rowCount : block.firstAtOrAfter(to, nextRow);
      if (nextRow < end) {
        out.accept(block, nextRow, end);
      }
      nextRow = end;
    }
  }

  private int firstUnread() {
    nextBlock = nextBlock < 0 ? run.firstBlock(start) : nextBlock;
    return nextBlock;
  }

  private int endBlock(long to) {
    return to == Positions.END ? run.blockCount() : run.endBlock(to);
  }
}
