package dev.dunlin.operators.join;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Hashing;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One shard's part of a join. It keeps nothing but caches of its two sides.
 *
 * <p>An epoch's left changes meet the right side as it was before, and its right changes meet the
 * left side as it is after, so each pair counts once. A row that can show on its own (padded with
 * NULLs, or in a semi or anti join) has no stored count of its matches. When a change matches it,
 * its other matches are counted, but only until it is clear whether the change shows or hides it.
 */
public final class JoinState {
  private final JoinSpec spec;
  private final Arrangement left;
  private final Arrangement right;
  private final boolean triesAllPairs;
  private final Deque<Task> tasks = new ArrayDeque<>(0);
  private List<Batch> changes = List.of();
  private Reach reach = (rows, _) -> rows;
  private long epoch;
  private long pairsTried;
  private long pairsGained;

  /** Rules out left rows that can match no right row of a version, to spare the read. */
  public interface Reach {
    Batch mayMatch(Batch leftRows, long version);
  }

  /** Work that is done a slice at a time. What it puts in front of itself is done first. */
  private interface Task {
    /** Says whether it has more to do. */
    boolean advance(Consumer<Batch> out);
  }

  /**
   * @param triesAllPairs whether {@link #pairsTried} must not depend on the order of stored rows
   */
  public JoinState(JoinSpec spec, Arrangement left, Arrangement right, boolean triesAllPairs) {
    this.spec = spec;
    this.left = left;
    this.right = right;
    this.triesAllPairs = triesAllPairs;
  }

  public void limitTo(Reach known) {
    reach = known;
  }

  /** Of some right changes, those that may matter in an epoch that has no left ones. */
  public Batch withLeftPartners(Batch rightChanges) {
    return spec.right.standsAlone()
        ? rightChanges
        : left.withPartners(rightChanges, spec.right.key());
  }

  /** Tells the caches of some of an epoch's changes, which have been stored. */
  public void stored(long epoch, boolean isLeft, Batch rows) {
    (isLeft ? left : right).changed(epoch, rows);
  }

  /**
   * Starts on an epoch, and {@link #advance} does the work. The changes may leave out what cancels
   * in all columns that matter.
   */
  public void begin(long epoch, Batch leftChanges, Batch rightChanges) {
    this.epoch = epoch;
    changes = List.of(leftChanges, rightChanges);
    left.advanceTo(epoch);
    right.advanceTo(epoch - 1);
    join(spec.left, leftChanges);
    if (spec.givesPairs()) {
      join(spec.right, rightChanges);
    }
    revise(spec.left, rightChanges);
    revise(spec.right, leftChanges);
  }

  /** Does a bounded slice of the work, and says whether any is left. */
  public boolean advance(Consumer<Batch> out) {
    Task task = tasks.peekFirst();
    if (task != null && !task.advance(out)) {
      tasks.remove(task);
    }
    if (tasks.isEmpty()) {
      right.advanceTo(epoch);
      changes = List.of();
    }
    return !tasks.isEmpty();
  }

  /**
   * Starts, between epochs, to give the joined rows whose keys of one side hash onto an arc. Only
   * an inner join can go by its right side.
   */
  public void beginSnapshot(long version, Arc arc, boolean byLeft) {
    rest(version);
    snapshot(byLeft ? spec.left : spec.right, (byLeft ? left : right).scan(arc), spec.givesPairs());
    List<Column> padding = Batch.nulls(spec.left.types(), 1);
    if (spec.right.standsAlone()
        && arc.holds(Hashing.hash(spec.left.key().stream().map(padding::get).toList(), 1)[0])) {
      snapshot(spec.right, right.scan(Arc.WHOLE), false);
    }
  }

  /**
   * The same for the joined rows that go with those of a side that expire in an epoch. The other
   * side's rows never show alone. Right rows go like any right change, so the epoch's left changes
   * must have been {@link #stored}.
   */
  public void beginExpiring(long expiryEpoch, boolean isLeft, Iterator<Batch> expiring) {
    rest(expiryEpoch - 1);
    if (!isLeft) {
      left.advanceTo(expiryEpoch);
    }
    snapshot(isLeft ? spec.left : spec.right, expiring, spec.givesPairs());
  }

  private void rest(long version) {
    check(tasks.isEmpty(), "a snapshot of a join in the middle of an epoch");
    epoch = version;
    left.advanceTo(version);
    right.advanceTo(version);
  }

  /** How many pairs its changes have tried. */
  public long pairsTried() {
    return pairsTried;
  }

  /** The same, but each pair that a deleted row tried counts as minus one. */
  public long pairsGained() {
    return pairsGained;
  }

  /** The changes of the epoch that is under way, and the stored rows that have their keys. */
  public long rowsInvolved() {
    long count = 0;
    for (int place = 0; place < changes.size(); place++) {
      JoinSide side = place == 0 ? spec.left : spec.right;
      count += changes.get(place).size();
      for (Iterator<Batch> rows = partnersOf(side, changes.get(place)); rows.hasNext(); ) {
        count += rows.next().size();
      }
    }
    return count;
  }

  private void snapshot(JoinSide side, Iterator<Batch> stored, boolean givesPairs) {
    forEach(
        stored,
        rows -> {
          Probe probe = givesPairs ? probe(side, rows) : firstMatches(side, rows);
          run(probe, givesPairs, false, out -> spec.emitShown(side, rows, probe.matches, out));
        });
  }

  /** Gives all that a side's changed rows make with the other side's stored ones. */
  private void join(JoinSide side, Batch changed) {
    if (changed.isEmpty()) {
      return;
    }
    forEach(
        Iterators.slices(changed, Probe.PAIRS_MAX),
        rows -> {
          Probe probe =
              spec.givesPairs() || (triesAllPairs && spec.condition != null)
                  ? probe(side, rows)
                  : firstMatches(side, rows);
          run(
              probe,
              spec.givesPairs(),
              true,
              out -> spec.emitShown(side, rows, probe.matches, out));
        });
  }

  /** Shows or hides the stored rows of a side that gain their first match, or lose their last. */
  private void revise(JoinSide side, Batch otherChanges) {
    if (!side.standsAlone() || otherChanges.isEmpty()) {
      return;
    }
    JoinSide other = spec.other(side);
    Batch deciding = Folding.consolidate(other.deciding(other.matchable(otherChanges)));
    forEach(
        Iterators.lazily(() -> {
          Batch flipping = other.conditionColumns().isEmpty() ? flips(other, deciding) : deciding;
          Partners changed = new IndexedBatch(flipping, other.key());
          return Iterators.map(
              partnersOf(other, flipping),
              rows -> new Probe(spec, side, rows, List.of(changed).iterator()));
        }),
        gains -> run(gains, false, !spec.givesPairs(), _ -> recount(side, gains)));
  }

  /** Counts the other matches of the rows that have gained or lost some. */
  private void recount(JoinSide side, Probe gains) {
    int[] changed =
        IntStream.range(0, gains.rows.size()).filter(row -> gains.matches[row] != 0).toArray();
    long[] gained = Arrays.stream(changed).mapToLong(row -> gains.matches[row]).toArray();
    Batch rows = gains.rows.gather(changed, 0, changed.length);
    JoinSide other = spec.other(side);
    Probe probe =
        probe(side, rows)
            .stoppingAt(Arrays.stream(gained).map(gain -> enough(other, gain)).toArray());
    run(
        probe,
        false,
        false,
        out -> {
          long[] weights = new long[changed.length];
          for (int row = 0; row < weights.length; row++) {
            if (probe.matches[row] < enough(other, gained[row])) {
              weights[row] = spec.showsAlone(Math.max(0, gained[row])) ? 1 : -1;
              weights[row] *= rows.weights()[row];
            }
          }
          spec.emitAlone(
              side, new Batch(rows.columns(), weights).where(row -> weights[row] != 0), out);
        });
  }

  /**
   * Of changes that each have a key of their own, those that give it its first row or take its
   * last. This spares a walk over all partners of the others.
   */
  private Batch flips(JoinSide side, Batch changed) {
    long[] lacking = Arrays.stream(changed.weights()).map(gain -> enough(side, gain)).toArray();
    Iterator<Partners> sets = arrangement(side).find(changed.columns(side.key()), changed.size());
    while (Arrays.stream(lacking).anyMatch(weight -> weight > 0) && sets.hasNext()) {
      Partners stored = sets.next();
      int[] heads = side.headsIn(stored, changed);
      for (int row = 0; row < heads.length; row++) {
        for (int id = heads[row]; id != Partners.NONE && lacking[row] > 0; id = stored.next(id)) {
          lacking[row] -= stored.weight(id);
        }
      }
    }
    return changed.where(row -> lacking[row] > 0);
  }

  /**
   * The weight of a side's stored matches which shows that there are some both before and after a
   * change. The left side is read with its changes, and the right side without.
   */
  private static long enough(JoinSide side, long gain) {
    return 1 + Math.max(0, side.isLeft() ? gain : -gain);
  }

  private Probe probe(JoinSide side, Batch rows) {
    Batch keyed = side.matchable(side.isLeft() ? reach.mayMatch(rows, right.version()) : rows);
    return new Probe(
        spec,
        side,
        rows,
        arrangement(spec.other(side)).find(keyed.columns(side.key()), keyed.size()));
  }

  private Probe firstMatches(JoinSide side, Batch rows) {
    return probe(side, rows).stoppingAt(Batch.inserts(List.of(), rows.size()).weights());
  }

  /** The other side's stored rows that have the keys of these. */
  private Iterator<Batch> partnersOf(JoinSide side, Batch rows) {
    Batch keyed = side.matchable(rows);
    return arrangement(spec.other(side)).rowsOf(keyed.columns(side.key()), keyed.size());
  }

  private Arrangement arrangement(JoinSide side) {
    return side.isLeft() ? left : right;
  }

  /** Queues an action for each item. The next item is taken when the action's tasks are done. */
  private <T> void forEach(Iterator<T> items, Consumer<T> action) {
    tasks.addLast(_ -> {
      boolean more = items.hasNext();
      if (more) {
        action.accept(items.next());
      }
      return more;
    });
  }

  /** Puts a probe before all other tasks. */
  private void run(Probe probe, boolean givesPairs, boolean counts, Consumer<Consumer<Batch>> end) {
    tasks.addFirst(out -> {
      if (probe.hasMore()) {
        int tried = probe.nextSlice();
        pairsTried += counts ? tried : 0;
        if (givesPairs) {
          probe.emitPairs(out);
        }
      }
      boolean more = probe.hasMore();
      if (!more) {
        pairsGained += counts ? probe.pairsGained() : 0;
        end.accept(out);
      }
      return more;
    });
  }
}
