package dev.dunlin.operators;

import static dev.dunlin.core.Invariants.check;
import static dev.dunlin.store.RowStore.NONE;
import static dev.dunlin.store.SortedRows.WEIGHT;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.operators.order.SortColumns;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.plan.Rel.RankKind;
import dev.dunlin.plan.SortKey;
import dev.dunlin.store.RowIndex;
import dev.dunlin.store.RowStore;
import dev.dunlin.store.SortedRows;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * One shard's partitions of a ranking. Each partition is a sorted set, in which a row keeps its old
 * weight and its change until the epoch ends. So one walk from the top numbers the rows both as
 * they were and as they are, and no places are stored. Rows whose first term is an error sort
 * first, so the walk knows of them before it gives a place.
 */
public final class RankState implements PartitionedState {
  private static final int WARM_PARTITIONS = 32;
  private static final int ROOT = 0;

  /** How many of a partition's rows this epoch has touched. */
  private static final int TOUCHED_COUNT = ROOT + SortedRows.OWNER_NUMBERS;

  private static final int CHANGE = WEIGHT + 1;
  private static final int TOUCHED = WEIGHT + 2;

  final RankKind kind;
  final int width;
  private final List<Integer> partition;
  final long placeMax;
  final SortColumns sorting;
  private final RowStore partitions;
  private final RowIndex partitionIndex;
  private final SortedRows sorted;
  private final RowStore rows;

  private final IntArrayList touchedPartitions = new IntArrayList(0);

  /** Pairs of a partition and a row. */
  private final IntArrayList touchedRows = new IntArrayList(0);

  public RankState(
      List<Type> inputTypes,
      RankKind kind,
      List<Integer> partition,
      List<SortKey> order,
      long placeMax) {
    this.kind = kind;
    this.partition = partition;
    this.placeMax = placeMax;
    width = inputTypes.size();
    sorting = new SortColumns(inputTypes, order);
    partitions = new RowStore(partition.stream().map(inputTypes::get).toList(), TOUCHED_COUNT + 1);
    partitionIndex = new RowIndex(partitions, partition.size());
    sorted = new SortedRows(sorting.types(), 2, sorting.order(), partitions, ROOT);
    rows = sorted.rows();
  }

  @Override
  public void add(Batch changes) {
    int[] owners = partitionIndex.findOrAdd(changes.columns(partition), changes.size());
    int[] ids = sorted.findOrAdd(owners, sorting.widen(changes));
    for (int row = 0; row < ids.length; row++) {
      int id = ids[row];
      rows.addNumber(id, CHANGE, changes.weights()[row]);
      if (rows.number(id, TOUCHED) == 0) {
        rows.setNumber(id, TOUCHED, 1);
        touchedRows.add(owners[row], id);
        if (partitions.addNumber(owners[row], TOUCHED_COUNT, 1) == 1) {
          touchedPartitions.add(owners[row]);
        }
      }
    }
  }

  @Override
  public void flush(Consumer<Batch> out) {
    if (touchedPartitions.isEmpty()) {
      return;
    }
    Output output = new Output(out);
    for (int i = 0; i < touchedPartitions.size(); i++) {
      if (i % WARM_PARTITIONS == 0) {
        sorted.warmSets(
            touchedPartitions.buffer, i, Math.min(touchedPartitions.size(), i + WARM_PARTITIONS));
      }
      walk(touchedPartitions.get(i), false, output);
    }
    output.emit();
    settle();
  }

  @Override
  public void load(Batch changes) {
    add(changes);
    settle();
  }

  private void settle() {
    for (int i = 0; i < touchedRows.size(); i += 2) {
      settleRow(touchedRows.get(i), touchedRows.get(i + 1));
    }
    touchedPartitions.release();
    touchedRows.release();
  }

  @Override
  public Steps snapshot() {
    check(touchedRows.isEmpty(), "a snapshot of a ranking in the middle of an epoch");
    return out -> {
      Output output = new Output(out);
      partitions.scan(owners -> Arrays.stream(owners).forEach(owner -> walk(owner, true, output)));
      output.emit();
      return false;
    };
  }

  @Override
  public RowIndex partitions() {
    return partitionIndex;
  }

  @Override
  public SortedRows sorted() {
    return sorted;
  }

  @Override
  public long bytes() {
    return partitions.bytes() + partitionIndex.bytes() + rows.bytes();
  }

  /** A row's weight with this epoch's changes. */
  long newWeight(int id) {
    return rows.number(id, WEIGHT) + rows.number(id, CHANGE);
  }

  private void settleRow(int owner, int id) {
    long weight = rows.addNumber(id, WEIGHT, rows.number(id, CHANGE));
    rows.setNumber(id, CHANGE, 0);
    rows.setNumber(id, TOUCHED, 0);
    partitions.setNumber(owner, TOUCHED_COUNT, 0);
    if (weight == 0) {
      sorted.remove(owner, id);
      if (partitions.link(owner, ROOT) == NONE) {
        partitionIndex.delete(owner);
      }
    }
  }

  /** Gives the difference between a partition's old places, or none, and its new ones. */
  private void walk(int owner, boolean fromNothing, Output output) {
    long changesLeft = fromNothing ? Long.MAX_VALUE : partitions.number(owner, TOUCHED_COUNT);
    Numbering before = new Numbering();
    Numbering after = new Numbering();
    int previous = NONE;
    for (int id = sorted.startWalk(owner); id != NONE; id = sorted.walkOn(id)) {
      long weight = rows.number(id, WEIGHT);
      long oldWeight = fromNothing ? 0 : Math.max(0, weight);
      long newWeight = Math.max(0, weight + rows.number(id, CHANGE));
      byte error = previous == NONE ? sorting.order().leadingError(rows, id) : Marks.VALUE;
      if (error != Marks.VALUE) {
        before.meet(error, oldWeight);
        after.meet(error, newWeight);
        output.addError(id, error, placeMax == 0 ? 0 : newWeight - oldWeight);
        changesLeft -= rows.number(id, TOUCHED);
        continue;
      }
      if (kind == RankKind.ROW_NUMBER
          || previous == NONE
          || sorting.order().compareTerms(rows, previous, id) != 0) {
        before.endTie(kind);
        after.endTie(kind);
        boolean oldOnesDone = fromNothing || before.place > placeMax;
        if ((oldOnesDone && after.place > placeMax)
            || (changesLeft == 0 && before.place == after.place && before.error == after.error)) {
          return;
        }
      }
      if (kind == RankKind.CAPPED) {
        oldWeight = output.cap(id, oldWeight, -1);
        newWeight = output.cap(id, newWeight, 1);
      }
      output.addMove(id, before, oldWeight, after, newWeight);
      before.tied += oldWeight;
      after.tied += newWeight;
      changesLeft -= rows.number(id, TOUCHED);
      previous = id;
    }
  }

  /** The place of the rows in hand, and how many have had it so far. */
  private static final class Numbering {
    long place = 1;
    long tied;

    /** The largest error of the rows that have no place, which every place then shows. */
    byte error = Marks.VALUE;

    void meet(byte mark, long weight) {
      if (weight != 0 && mark > error) {
        error = mark;
      }
    }

    void endTie(RankKind kind) {
      place += kind == RankKind.DENSE_RANK ? Math.min(1, tied) : tied;
      tied = 0;
    }
  }

  /** Gathers changed places into batches. */
  private final class Output {
    private final Consumer<Batch> out;
    private final IntArrayList ids = new IntArrayList();

    /** A negative place stands for the error with that mark. */
    private final LongArrayList places = new LongArrayList();

    private final LongArrayList weights = new LongArrayList();

    Output(Consumer<Batch> out) {
      this.out = out;
    }

    /** Adds the difference between a row's old copies and places and its new ones. */
    void addMove(int id, Numbering before, long oldWeight, Numbering after, long newWeight) {
      if (before.error != after.error) {
        addCopies(id, before, oldWeight, -1);
        addCopies(id, after, newWeight, 1);
      } else if (after.error != Marks.VALUE) {
        addError(id, after.error, shown(after, newWeight) - shown(before, oldWeight));
      } else if (kind == RankKind.ROW_NUMBER) {
        addPlacesOutside(id, before.place, oldWeight, after.place, newWeight, -1);
        addPlacesOutside(id, after.place, newWeight, before.place, oldWeight, 1);
      } else if (before.place == after.place) {
        add(id, after.place, newWeight - oldWeight);
      } else {
        add(id, before.place, -oldWeight);
        add(id, after.place, newWeight);
      }
    }

    void addCopies(int id, Numbering at, long count, int sign) {
      if (at.error != Marks.VALUE) {
        addError(id, at.error, sign * shown(at, count));
      } else if (kind == RankKind.ROW_NUMBER) {
        addPlacesOutside(id, at.place, count, 0, 0, sign);
      } else {
        add(id, at.place, sign * count);
      }
    }

    /** How many of a row's copies are placed early enough. */
    long shown(Numbering at, long count) {
      if (at.place > placeMax) {
        return 0;
      }
      return kind == RankKind.ROW_NUMBER ? Math.min(count, placeMax - at.place + 1) : count;
    }

    /** The copies that take places: all of them, or none and an error if they are too many. */
    long cap(int id, long count, int sign) {
      if (count <= RankKind.COPIES_MAX) {
        return count;
      }
      addError(id, Marks.tooManyCopies(), sign);
      return 0;
    }

    void addError(int id, byte error, long weight) {
      add(id, -error, weight);
    }

    /** Adds each of {@code count} places from {@code first} that is not among the others. */
    void addPlacesOutside(
        int id, long first, long count, long othersFirst, long othersCount, long weight) {
      long last = Math.min(first + count - 1, placeMax);
      for (long place = first; place <= Math.min(last, othersFirst - 1); place++) {
        add(id, place, weight);
      }
      for (long place = Math.max(first, othersFirst + othersCount); place <= last; place++) {
        add(id, place, weight);
      }
    }

    void add(int id, long place, long weight) {
      if (weight != 0 && place <= placeMax) {
        ids.add(id);
        places.add(place);
        weights.add(weight);
        if (ids.size() == Batches.ROWS_MAX) {
          emit();
        }
      }
    }

    void emit() {
      if (!ids.isEmpty()) {
        List<Column> columns = rows.columns(ids.toArray(), width);
        ColumnBuilder placeColumn = new ColumnBuilder(Type.BIGINT, places.size());
        for (int row = 0; row < places.size(); row++) {
          if (places.get(row) < 0) {
            placeColumn.addMark((byte) -places.get(row));
          } else {
            placeColumn.addLong(places.get(row));
          }
        }
        columns.add(placeColumn.build());
        out.accept(new Batch(columns, weights.toArray()));
        ids.clear();
        places.clear();
        weights.clear();
      }
    }
  }
}
