package dev.dunlin.operators.window;

import static dev.dunlin.store.RowStore.NONE;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.WindowCall;
import dev.dunlin.store.SortedRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Adds up any run of positions for some calls, in time that follows the tree's depth. The tallies
 * of a subtree are kept only if its node is among the highest eighth, so the others are walked: a
 * few rows each. Large tallies are kept for fewer nodes, so that they take a bounded amount for a
 * row.
 */
final class RunTallies implements PartitionTrees.Observer {
  private static final int KEPT_ONE_IN_MIN = 8;
  private static final int TALLY_BYTES = 80;
  private static final int ROW_BYTES_MAX = 128;

  private final PartitionTrees trees;
  private final List<WindowCall> calls;

  /** The calls that have a tally of their own. */
  private final List<WindowCall> tallied = new ArrayList<>();

  private final int[] tallyByCall;
  private final long nodeBytes;
  private final int keptOneIn;
  private final IntObjectHashMap<Tally[]> ofOld = new IntObjectHashMap<>();
  private final IntObjectHashMap<Tally[]> ofDrafts = new IntObjectHashMap<>();
  private LongConsumer growth = _ -> {};

  /** Calls for places that are counted alike share the tally of the furthest. */
  private record Counting(Expr counts, boolean fromEnd) {}

  RunTallies(PartitionTrees trees, List<WindowCall> calls) {
    this.trees = trees;
    this.calls = calls;
    Map<Counting, Integer> shared = new HashMap<>();
    tallyByCall = calls.stream().mapToInt(call -> assignTally(call, shared)).toArray();
    nodeBytes =
        tallied.stream()
            .mapToLong(call -> TALLY_BYTES + (long) Integer.BYTES * distanceOf(call))
            .sum();
    keptOneIn = (int) Math.max(KEPT_ONE_IN_MIN, nodeBytes / ROW_BYTES_MAX);
    trees.observe(this);
  }

  private int assignTally(WindowCall call, Map<Counting, Integer> shared) {
    WindowCall.Nth nth = call.nth();
    int at =
        nth == null
            ? tallied.size()
            : shared.computeIfAbsent(
                new Counting(nth.counts(), nth.place() < 0), _ -> tallied.size());
    if (at == tallied.size()) {
      tallied.add(call);
    } else if (distanceOf(call) > distanceOf(tallied.get(at))) {
      tallied.set(at, call);
    }
    return at;
  }

  private static int distanceOf(WindowCall call) {
    WindowCall.Nth nth = call.nth();
    return nth == null ? 0 : Math.abs(nth.place());
  }

  /** The tallies of no rows. */
  Tally[] empty() {
    Tally[] tallies = new Tally[tallied.size()];
    for (int at = 0; at < tallies.length; at++) {
      tallies[at] = Tally.of(tallied.get(at), trees.rows);
    }
    return tallies;
  }

  /** One for each call. They follow the tallies as those change. */
  CallResult[] resultsOf(Tally[] tallies) {
    CallResult[] results = new CallResult[calls.size()];
    for (int call = 0; call < results.length; call++) {
      Tally tally = tallies[tallyByCall[call]];
      results[call] = tally instanceof NthTally nth ? nth.resultOf(calls.get(call)) : tally;
    }
    return results;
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

  void reportGrowthTo(LongConsumer listener) {
    growth = listener;
  }

  long bytes() {
    return ofOld.size() * nodeBytes;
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

  private boolean isKept(int node) {
    return SortedRows.isAmongHighest(node, keptOneIn);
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
      growth.accept(nodeBytes);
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
