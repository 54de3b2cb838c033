package dev.dunlin.operators.window;

import static dev.dunlin.core.Invariants.check;
import static dev.dunlin.store.RowStore.NONE;
import static dev.dunlin.store.SortedRows.HIGHER;
import static dev.dunlin.store.SortedRows.LOWER;
import static dev.dunlin.store.SortedRows.WEIGHT;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Type;
import dev.dunlin.store.RowIndex;
import dev.dunlin.store.RowStore;
import dev.dunlin.store.SortedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Sorted partitions in which a row can be found by its <em>position</em>: how many copies of rows
 * come before it. Until an epoch is settled they can be read in two versions, as they were and as
 * they are. The nodes above the epoch's changes are <em>drafts</em>, and only those differ.
 *
 * <p>What is known of a subtree is worked out when it is first asked for, so a load only inserts.
 */
final class PartitionTrees {
  /** Keeps something about each subtree, as the trees themselves keep its size. */
  interface Observer {
    /** Something under this node has come, gone or moved. */
    void forget(int node);

    /** The node's new version becomes its old one. */
    void settle(int node);
  }

  private static final int ROOT = 0;
  private static final int TOUCHED = ROOT + SortedRows.OWNER_NUMBERS;

  private static final int CHANGE = WEIGHT + 1;

  /** The subtree's old size plus one, or 0 if that is not known. */
  private static final int SIZE = WEIGHT + 2;

  /** A link to the node's place in {@link #drafts}. */
  private static final int DRAFT = WEIGHT + 3;

  final RowStore rows;
  private final RowStore partitions;
  final RowIndex partitionIndex;
  final SortedRows sorted;
  private final List<Observer> observers = new ArrayList<>();

  private final IntArrayList touchedPartitions = new IntArrayList(0);
  private final IntArrayList drafts = new IntArrayList(0);

  /** As {@link #SIZE}, for the new version of each draft. */
  private final LongArrayList draftSizes = new LongArrayList(0);

  /** Pairs of a partition and a row whose weight has been zero in this epoch. */
  private final IntArrayList emptied = new IntArrayList(0);

  private boolean removing;

  PartitionTrees(List<Type> partitionTypes, List<Type> rowTypes, SortedRows.Order order) {
    partitions = new RowStore(partitionTypes, TOUCHED + 1);
    partitionIndex = new RowIndex(partitions, partitionTypes.size());
    sorted = new SortedRows(rowTypes, DRAFT - WEIGHT, order, partitions, ROOT);
    sorted.watch(this::changedUnder);
    rows = sorted.rows();
  }

  void observe(Observer observer) {
    observers.add(observer);
  }

  /** Adds changes to the new version. */
  void add(List<Column> partition, Batch changes) {
    int[] owners = partitionIndex.findOrAdd(partition, changes.size());
    int[] ids = sorted.findOrAdd(owners, changes);
    for (int row = 0; row < ids.length; row++) {
      long change = rows.addNumber(ids[row], CHANGE, changes.weights()[row]);
      if (rows.number(ids[row], WEIGHT) + change == 0) {
        emptied.add(owners[row], ids[row]);
      }
      if (partitions.number(owners[row], TOUCHED) == 0) {
        partitions.setNumber(owners[row], TOUCHED, 1);
        touchedPartitions.add(owners[row]);
      }
    }
  }

  /** Gives the root of each partition that has changed. */
  void forEachTouched(IntConsumer roots) {
    for (int i = 0; i < touchedPartitions.size(); i++) {
      roots.accept(partitions.link(touchedPartitions.get(i), ROOT));
    }
  }

  int[] roots() {
    check(drafts.isEmpty(), "a snapshot of a window in the middle of an epoch");
    IntArrayList roots = new IntArrayList();
    partitions.scan(
        owners -> Arrays.stream(owners).forEach(owner -> roots.add(partitions.link(owner, ROOT))));
    return roots.toArray();
  }

  /** Makes the new version the old one. */
  void settle() {
    // A row may have been emptied twice, or filled again. Its draft link says that it is unseen.
    IntArrayList gone = new IntArrayList(emptied.size());
    for (int i = 0; i < emptied.size(); i += 2) {
      int node = emptied.get(i + 1);
      if (isDraft(node) && rows.number(node, WEIGHT) + rows.number(node, CHANGE) == 0) {
        rows.setLink(node, DRAFT, NONE);
        gone.add(emptied.get(i), node);
      }
    }
    for (int draft = 0; draft < drafts.size(); draft++) {
      int node = drafts.get(draft);
      rows.addNumber(node, WEIGHT, rows.number(node, CHANGE));
      rows.setNumber(node, CHANGE, 0);
      rows.setNumber(node, SIZE, draftSizes.get(draft));
      rows.setLink(node, DRAFT, NONE);
      for (int i = 0; i < observers.size(); i++) {
        observers.get(i).settle(node);
      }
    }
    removing = true;
    for (int i = 0; i < gone.size(); i += 2) {
      sorted.remove(gone.get(i), gone.get(i + 1));
    }
    removing = false;
    for (int i = 0; i < touchedPartitions.size(); i++) {
      int owner = touchedPartitions.get(i);
      partitions.setNumber(owner, TOUCHED, 0);
      if (partitions.link(owner, ROOT) == NONE) {
        partitionIndex.delete(owner);
      }
    }
    touchedPartitions.release();
    drafts.release();
    draftSizes.release();
    emptied.release();
  }

  long bytes() {
    return partitions.bytes() + partitionIndex.bytes() + rows.bytes();
  }

  int lower(int node) {
    return rows.link(node, LOWER);
  }

  int higher(int node) {
    return rows.link(node, HIGHER);
  }

  boolean isDraft(int node) {
    return rows.number(node, DRAFT) != 0;
  }

  /** How many copies of one row there are. */
  long copies(int node, boolean isNew) {
    return Math.max(0, rows.number(node, WEIGHT) + (isNew ? rows.number(node, CHANGE) : 0));
  }

  /** How many copies of rows there are in a subtree, which may be {@link RowStore#NONE}. */
  long size(int node, boolean isNew) {
    if (node == NONE) {
      return 0;
    }
    int draft = isNew ? rows.link(node, DRAFT) : NONE;
    long known = draft == NONE ? rows.number(node, SIZE) : draftSizes.get(draft);
    if (known != 0) {
      return known - 1;
    }
    long size = size(lower(node), isNew) + copies(node, isNew) + size(higher(node), isNew);
    if (draft == NONE) {
      rows.setNumber(node, SIZE, size + 1);
    } else {
      draftSizes.set(draft, size + 1);
    }
    return size;
  }

  /** The row that has a copy at a position, which is below the partition's size. */
  int find(int root, long position, boolean isNew) {
    int node = root;
    long first = 0;
    while (true) {
      long start = first + size(lower(node), isNew);
      long end = start + copies(node, isNew);
      if (position < start) {
        node = lower(node);
      } else if (position < end) {
        return node;
      } else {
        first = end;
        node = higher(node);
      }
    }
  }

  /** The position of the first row that fails a test, which all earlier rows pass. */
  long countWhile(int root, boolean isNew, IntPredicate test) {
    long count = 0;
    int node = root;
    while (node != NONE) {
      if (test.test(node)) {
        count += size(lower(node), isNew) + copies(node, isNew);
        node = higher(node);
      } else {
        node = lower(node);
      }
    }
    return count;
  }

  private void changedUnder(int node) {
    if (isDraft(node)) {
      return;
    }
    rows.setNumber(node, SIZE, 0);
    for (int i = 0; i < observers.size(); i++) {
      observers.get(i).forget(node);
    }
    if (!removing) {
      rows.setLink(node, DRAFT, drafts.size());
      drafts.add(node);
      draftSizes.add(0);
    }
  }
}
