package dev.dunlin.operators.window;

import dev.dunlin.core.Marks;
import dev.dunlin.operators.order.RowOrder;

/** One partition as it was or as it is, with a cursor for each frame. */
final class Version {
  final FrameCursor[] frames;
  private final PartitionTrees trees;
  private final RowOrder order;
  private final boolean isNew;
  private final boolean countsRows;

  /** The error that stands for every result of the partition, or {@link Marks#VALUE}. */
  private byte error;

  Version(
      PartitionTrees trees,
      RowOrder order,
      boolean isNew,
      FrameCursor[] frames,
      boolean countsRows) {
    this.trees = trees;
    this.order = order;
    this.isNew = isNew;
    this.frames = frames;
    this.countsRows = countsRows;
  }

  byte error() {
    return error;
  }

  void enter(int root, boolean mayHaveErrors) {
    for (FrameCursor frame : frames) {
      frame.enter(root);
    }
    error =
        mayHaveErrors && trees.size(root, isNew) > 0
            ? order.leadingError(trees.rows, trees.find(root, 0, isNew))
            : Marks.VALUE;
  }

  void moveTo(int node, long position) {
    for (FrameCursor frame : frames) {
      frame.moveTo(node, position);
    }
  }

  /** Gives all copies of a row, the first of which is at a position. */
  void giveRow(int node, long position, WindowOutput out) {
    long copies = trees.copies(node, isNew);
    if (error != Marks.VALUE && copies > 0) {
      out.addError(node, error, isNew ? copies : -copies);
      return;
    }
    long step = countsRows ? 1 : copies;
    for (long copy = 0; copy < copies; copy += step) {
      moveTo(node, position + copy);
      give(node, step, out);
    }
  }

  /** Gives the row in hand. */
  void give(int node, long copies, WindowOutput out) {
    out.add(node, frames, isNew ? copies : -copies);
  }
}
