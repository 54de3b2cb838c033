package dev.dunlin.segment;

import static dev.dunlin.core.Invariants.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjLongConsumer;

/**
 * Makes the rows of some stores expire by time, with no retraction. Each version has a {@link
 * Cutoff}, and a read leaves out the rows that have expired by its version.
 *
 * <p>Each checkpoint records the cutoff of its cut, and merges then drop those rows, mostly as
 * whole runs that they never read. Replicas merge at their own pace, so below the cutoff one may
 * have a row and another only its retraction. No read sees either.
 *
 * <p>The cutoff of each epoch must be the same on every owner of the shard.
 */
public final class StoreHorizon {
  private record Step(long epoch, Cutoff cutoff) {}

  /** The horizon in the columns of one store. */
  final class OfStore {
    private final Layout layout;
    private final IntUnaryOperator placeOf;
    private boolean isRecorded;

    private OfStore(Layout layout, IntUnaryOperator placeOf) {
      this.layout = layout;
      this.placeOf = placeOf;
    }

    Cutoff cutoffAt(long version) {
      return placed(at(version));
    }

    /** Gives each cutoff that has been given up after the files' cut, with the epoch of that. */
    void forEachEnded(long filesCut, long version, ObjLongConsumer<Cutoff> out) {
      if (!ended.isEmpty()) {
        ended.removeIf(step -> step.epoch() <= filesCut);
        ended.stream()
            .filter(step -> step.epoch() <= version)
            .forEach(step -> out.accept(placed(step.cutoff()), step.epoch()));
      }
    }

    private Cutoff placed(Cutoff cutoff) {
      int place = cutoff.isNone() ? Layout.NO_TIME : placeOf.applyAsInt(cutoff.column());
      return place == Layout.NO_TIME ? Cutoff.NONE : new Cutoff(place, cutoff.time());
    }
  }

  private final LsmTree tree;
  private final Map<Long, OfStore> stores = new TreeMap<>();

  /** Oldest first, back to the one that the earliest readable version has. */
  private final List<Step> steps = new ArrayList<>(List.of(new Step(0, Cutoff.NONE)));

  /** The cutoffs that were given up in some epoch, until the files have them. */
  private final List<Step> ended = new ArrayList<>(0);

  StoreHorizon(LsmTree tree) {
    this.tree = tree;
  }

  /** As {@link LsmTree#open}. Only the stores that have been opened here free their disk. */
  public RowSet open(long store, Layout layout) {
    return open(store, layout, column -> column);
  }

  /**
   * The same for a store with other columns than the cutoffs name.
   *
   * @param placeOf where it has each of those, or {@link Layout#NO_TIME}, which lets no row expire
   */
  public RowSet open(long store, Layout layout, IntUnaryOperator placeOf) {
    OfStore own = new OfStore(layout, placeOf);
    stores.put(store, own);
    return new RowSet(tree, store, layout, true, own);
  }

  /**
   * Sets the cutoff from an epoch's version on. The caller adds no row that has expired by it.
   *
   * <p>A cutoff that does not cover the last brings no row back, but lets older ones be added
   * again. It must be set before its epoch adds any row, and after all earlier epochs have.
   */
  public void moveTo(long epoch, Cutoff cutoff) {
    if (epoch <= tree.filesCut()) {
      // The tree has just started from those files, which have all earlier cutoffs.
      steps.clear();
      steps.add(new Step(0, cutoff));
      return;
    }
    Cutoff last = latest();
    if (cutoff.equals(last)) {
      return;
    }
    check(epoch >= steps.getLast().epoch(), "a horizon is moved in a past epoch");
    if (!cutoff.covers(last)) {
      stores.forEach((store, own) -> {
        tree.expiryReadAhead().forget(store, epoch);
        if (record(store, own, epoch, last)) {
          tree.closeMemtable(store, epoch);
        }
      });
      ended.add(new Step(epoch, last));
    }
    steps.add(new Step(epoch, cutoff));
    while (steps.size() > 1 && steps.get(1).epoch() <= tree.earliestVersionInUse()) {
      steps.removeFirst();
    }
  }

  public Cutoff at(long version) {
    int place = steps.size() - 1;
    while (place > 0 && steps.get(place).epoch() > version) {
      place--;
    }
    return steps.get(place).cutoff();
  }

  public Cutoff latest() {
    return steps.getLast().cutoff();
  }

  /** Whether rows may expire in an epoch. */
  public boolean risesIn(long epoch) {
    Cutoff before = at(epoch - 1);
    return !before.covers(at(epoch));
  }

  /** Its stores are dropped. Checkpoints from this epoch on need nothing of it. */
  public void close(long epoch) {
    tree.closeHorizon(this, epoch);
  }

  /**
   * All rows from one cut up to the next have been added. Most operators have stores that stay
   * empty, and those need no cutoff. A store's first rows get one even if it has not moved, since
   * merges keep only such stores in slices of time.
   */
  void recordAt(long lastCut, long cut) {
    Cutoff cutoff = at(cut);
    if (cutoff.isNone()) {
      return;
    }
    boolean hasMoved = !at(lastCut).covers(cutoff);
    stores.forEach((store, own) -> {
      if ((hasMoved || !own.isRecorded) && tree.hasRows(store)) {
        own.isRecorded = true;
        var _ = record(store, own, cut, cutoff);
      }
    });
  }

  /** Returns false if the store lacks the cutoff's column. */
  private boolean record(long store, OfStore own, long epoch, Cutoff cutoff) {
    Cutoff placed = own.placed(cutoff);
    if (!placed.isNone()) {
      tree.memtable(store, own.layout.withTime(placed.column()), epoch)
          .discardBefore(placed.time());
    }
    return !placed.isNone();
  }
}
