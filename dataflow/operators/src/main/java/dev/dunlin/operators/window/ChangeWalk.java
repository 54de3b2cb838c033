package dev.dunlin.operators.window;

import static dev.dunlin.store.RowStore.NONE;

import dev.dunlin.core.Marks;

/**
 * Finds what an epoch has done to the results of a partition. It goes through the changed rows in
 * order. Between two of them lies a <em>stretch</em> of rows that are the same in both versions. It
 * walks into each stretch from both ends, and stops where no frame further in can differ because of
 * the change at that end: the frames have left it behind, or have taken it in and agree anyway.
 */
final class ChangeWalk {
  private final PartitionTrees trees;
  private final Version before;
  private final Version after;
  private final boolean countsRows;
  private final WindowOutput out;

  private int root;

  /** The old position just after the last change, or 0. */
  private long stretchStart;

  private boolean followsChange;

  /** How far the rows after the last change have moved. */
  private long shift;

  private long givenEnd;

  ChangeWalk(
      PartitionTrees trees, Version before, Version after, boolean countsRows, WindowOutput out) {
    this.trees = trees;
    this.before = before;
    this.after = after;
    this.countsRows = countsRows;
    this.out = out;
  }

  void giveChanges(int partitionRoot, boolean mayHaveErrors) {
    before.enter(partitionRoot, mayHaveErrors);
    after.enter(partitionRoot, mayHaveErrors);
    if (before.error() != after.error()) {
      giveAll(before, false, partitionRoot, 0);
      giveAll(after, true, partitionRoot, 0);
      return;
    }
    root = partitionRoot;
    stretchStart = 0;
    followsChange = false;
    shift = 0;
    visitChanges(root, 0);
    if (followsChange) {
      walkStretch(trees.size(root, false), false);
    }
  }

  /**
   * Gives the rows whose first copy is at a position from one up to another. Steps go in order.
   * Returns the position after the last copy that it gave.
   */
  long giveBetween(int partitionRoot, long from, long to, boolean mayHaveErrors) {
    givenEnd = from;
    if (from == 0) {
      after.enter(partitionRoot, mayHaveErrors);
    }
    giveBetween(partitionRoot, 0, from, to);
    return givenEnd;
  }

  private void giveBetween(int node, long first, long from, long to) {
    if (node == NONE || first >= to || first + trees.size(node, true) <= from) {
      return;
    }
    giveBetween(trees.lower(node), first, from, to);
    long position = first + trees.size(trees.lower(node), true);
    if (from <= position && position < to) {
      after.giveRow(node, position, out);
      givenEnd = position + trees.copies(node, true);
    }
    giveBetween(trees.higher(node), position + trees.copies(node, true), from, to);
  }

  /** Returns the position after the subtree, which starts at {@code first}. */
  private long giveAll(Version version, boolean isNew, int node, long first) {
    if (node == NONE) {
      return first;
    }
    long position = giveAll(version, isNew, trees.lower(node), first);
    version.giveRow(node, position, out);
    return giveAll(version, isNew, trees.higher(node), position + trees.copies(node, isNew));
  }

  /** Every changed row is a draft, and so is every node above one. */
  private void visitChanges(int node, long first) {
    if (node == NONE || !trees.isDraft(node)) {
      return;
    }
    visitChanges(trees.lower(node), first);
    long position = first + trees.size(trees.lower(node), false);
    long copies = trees.copies(node, false);
    long growth = trees.copies(node, true) - copies;
    if (growth != 0) {
      walkStretch(position, true);
      before.giveRow(node, position, out);
      after.giveRow(node, position + shift, out);
      stretchStart = position + copies;
      followsChange = true;
      shift += growth;
    }
    visitChanges(trees.higher(node), position + copies);
  }

  private void walkStretch(long stretchEnd, boolean endsAtChange) {
    if (before.error() != Marks.VALUE) {
      return;
    }
    long from = stretchStart;
    long step = followsChange ? 1 : 0;
    while (from < stretchEnd && step > 0) {
      step = revise(from, stretchStart, true);
      from += step;
    }
    long to = stretchEnd;
    step = endsAtChange ? 1 : 0;
    while (to > from && step > 0) {
      step = revise(to - 1, stretchEnd, false);
      to -= step;
    }
  }

  /**
   * Gives the change in the results at an old position, and returns how many copies that covers. It
   * returns 0, and gives nothing, if the change at {@code boundary} reaches no further.
   */
  private long revise(long position, long boundary, boolean forward) {
    int node = trees.find(root, position, false);
    before.moveTo(node, position);
    after.moveTo(node, position + shift);
    if (isOutOfReach(boundary, forward)) {
      return 0;
    }
    long copies = countsRows ? 1 : trees.copies(node, false);
    for (int frame = 0; frame < before.frames.length; frame++) {
      if (!before.frames[frame].agreesWith(after.frames[frame])) {
        before.give(node, copies, out);
        after.give(node, copies, out);
        break;
      }
    }
    return copies;
  }

  private boolean isOutOfReach(long boundary, boolean forward) {
    for (int frame = 0; frame < before.frames.length; frame++) {
      FrameCursor old = before.frames[frame];
      FrameCursor now = after.frames[frame];
      boolean left = old.hasLeft(boundary, forward) && now.hasLeft(boundary + shift, forward);
      if (!left
          && !(old.hasSwallowed(boundary, forward)
              && now.hasSwallowed(boundary + shift, forward)
              && old.agreesWith(now))) {
        return false;
      }
    }
    return true;
  }
}
