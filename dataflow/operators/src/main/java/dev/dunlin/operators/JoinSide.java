package dev.dunlin.operators;

import static dev.dunlin.store.RowStore.NONE;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.procedures.LongIntProcedure;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.Type;
import dev.dunlin.store.Crowds;
import dev.dunlin.store.RowMultimap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One input of a join, and its stored rows. A row's note is the weight of the rows it matches. */
final class JoinSide {
  final List<Type> types;
  final RowMultimap rows;

  /** Whether the join can give a row of this side on its own, depending on whether it matches. */
  final boolean standsAlone;

  /** The columns that the join's condition reads. */
  final int[] conditionColumns;

  private final List<Integer> key;
  private final List<Boolean> nullsMatch;

  JoinSide(
      List<Type> types,
      List<Integer> key,
      List<Boolean> nullsMatch,
      int[] conditionColumns,
      boolean standsAlone) {
    this.types = types;
    this.key = key;
    this.nullsMatch = nullsMatch;
    this.conditionColumns = conditionColumns;
    this.standsAlone = standsAlone;
    rows = new RowMultimap(types, key);
    if (standsAlone) {
      // A change on the other side rewrites the notes of all its key's rows.
      rows.keepKeysWhole();
    }
  }

  /** For each of this side's {@code changes}, the first of the other side's rows with its key. */
  int[] headsIn(RowMultimap others, Batch changes, @Nullable Crowds crowds) {
    int[] heads = others.heads(changes.columns(key), changes.size(), crowds);
    if (hasMarkedKey(changes)) {
      for (int row = 0; row < heads.length; row++) {
        if (!canMatch(changes, row)) {
          heads[row] = NONE;
        }
      }
    }
    return heads;
  }

  /**
   * For each change that can match, its key's hash and the other side's first row with that key.
   */
  void forEachKey(JoinSide other, Batch changes, LongIntProcedure out) {
    int[] heads = headsIn(other.rows, changes, null);
    long[] hashes = Hashing.hash(changes.columns(key), changes.size());
    for (int row = 0; row < heads.length; row++) {
      if (canMatch(changes, row)) {
        out.apply(hashes[row], heads[row]);
      }
    }
  }

  /** How many rows have the key of a head, or of none. {@code known} remembers the answers. */
  long countFrom(int head, IntIntHashMap known) {
    int count = known.get(head);
    if (count == 0) {
      for (int id = head; id != NONE; id = rows.next(id)) {
        count++;
      }
      known.put(head, count);
    }
    return count;
  }

  /** The changes but for those that can never show, because of a NULL or an error in their key. */
  Batch relevant(Batch changes) {
    if (standsAlone || !hasMarkedKey(changes)) {
      return changes;
    }
    int[] kept = new int[changes.size()];
    int count = 0;
    for (int row = 0; row < kept.length; row++) {
      if (canMatch(changes, row)) {
        kept[count++] = row;
      }
    }
    return count == kept.length ? changes : changes.gather(kept, 0, count);
  }

  /** The columns that decide which rows match, and some others. */
  List<Integer> with(BitSet others) {
    return Stream.of(key.stream(), Arrays.stream(conditionColumns).boxed(), others.stream().boxed())
        .flatMap(columns -> columns)
        .distinct()
        .toList();
  }

  /** Appends this side's columns, all NULL. */
  void addNulls(int size, List<Column> columns) {
    byte[] marks = new byte[size];
    Arrays.fill(marks, Marks.NULL);
    Column longs = new LongColumn(new long[size], marks);
    Column objects = new ObjectColumn(new Object[size], marks);
    for (Type type : types) {
      columns.add(type.heldAsLong() ? longs : objects);
    }
  }

  private boolean hasMarkedKey(Batch changes) {
    for (int column : key) {
      if (changes.column(column).marks() != null) {
        return true;
      }
    }
    return false;
  }

  private boolean canMatch(Batch changes, int row) {
    for (int k = 0; k < key.size(); k++) {
      byte mark = changes.column(key.get(k)).mark(row);
      if (mark != Marks.VALUE && !(mark == Marks.NULL && nullsMatch.get(k))) {
        return false;
      }
    }
    return true;
  }
}
