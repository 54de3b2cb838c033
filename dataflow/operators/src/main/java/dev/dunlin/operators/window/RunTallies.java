package dev.dunlin.operators.window;

import static dev.dunlin.store.RowStore.NONE;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.dunlin.plan.WindowCall;
import dev.dunlin.store.SortedRows;
import java.util.List;

/**
 * Adds up any run of positions for some calls, in time that follows the tree's depth. The tallies
 * of a subtree are kept only if its node is among the highest eighth, so the others are walked: a
 * few rows each.
 */
final class RunTallies implements PartitionTrees.Observer {
  private static final int KEPT_ONE_IN = 8;
  private static final int TALLY_BYTES = 80;

  private final PartitionTrees trees;
  private final List<WindowCall> calls;
  private final IntObjectHashMap<Tally[]> ofOld = new IntObjectHashMap<>();
  private final IntObjectHashMap<Tally[]> ofDrafts = new IntObjectHashMap<>();

  RunTallies(PartitionTrees trees, List<WindowCall> calls) {
    this.trees = trees;
    this.calls = calls;
    trees.observe(this);
  }

  /** One empty tally for each call. */
  Tally[] empty() {
    Tally[] tallies = new Tally[calls.size()];
    for (int call = 0; call < tallies.length; call++) {
      tallies[call] = Tally.of(calls.get(call), trees.rows);
    }
    return tallies;
  }

  /** Adds the copies from position {@code from} up to {@code to - 1} of a subtree. */
  void add(int node, long from, long to, boolean isNew, Tally[] into) {
    if (node == NONE || to <= Math.max(0, from)) {
      return;
    }
    if (from <= 0 && to >= trees.size(node, isNew)) {
      addWhole(node, isNew, into);
      return;
    }
    long start = trees.size(trees.lower(node), isNew);
    long end = start + trees.copies(node, isNew);
    if (from < start) {
      add(trees.lower(node), from, to, isNew, into);
    }
    addRow(node, Math.min(to, end) - Math.max(from, start), into);
    add(trees.higher(node), from - end, to - end, isNew, into);
  }

  long bytes() {
    return (long) ofOld.size() * TALLY_BYTES * calls.size();
  }

  @Override
  public void forget(int node) {
    if (isKept(node)) {
      ofOld.remove(node);
    }
  }

  @Override
  public void settle(int node) {
    if (isKept(node)) {
      Tally[] draft = ofDrafts.remove(node);
      if (draft == null) {
        ofOld.remove(node);
      } else {
        ofOld.put(node, draft);
      }
    }
  }

  private static boolean isKept(int node) {
    return SortedRows.isAmongHighest(node, KEPT_ONE_IN);
  }

  private void addWhole(int node, boolean isNew, Tally[] into) {
    if (node == NONE) {
      return;
    }
    if (!isKept(node)) {
      addParts(node, isNew, into);
      return;
    }
    IntObjectHashMap<Tally[]> known = isNew && trees.isDraft(node) ? ofDrafts : ofOld;
    Tally[] whole = known.get(node);
    if (whole == null) {
      whole = empty();
      addParts(node, isNew, whole);
      known.put(node, whole);
    }
    for (int call = 0; call < into.length; call++) {
      into[call].addRun(whole[call]);
    }
  }

  private void addParts(int node, boolean isNew, Tally[] into) {
    addWhole(trees.lower(node), isNew, into);
    addRow(node, trees.copies(node, isNew), into);
    addWhole(trees.higher(node), isNew, into);
  }

  private static void addRow(int node, long copies, Tally[] into) {
    if (copies > 0) {
      for (Tally tally : into) {
        tally.addRow(node, copies);
      }
    }
  }
}
