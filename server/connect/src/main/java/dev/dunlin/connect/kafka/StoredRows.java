package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.FormerDefaults;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the events of a wave depend on, as each event finds them: read from the table once
 * the wave before is saved, and then changed by the wave's earlier events.
 *
 * <p>A reader that was left behind may read later rows. But their shards have then passed its
 * events, and skip them.
 */
final class StoredRows {
  static final String NONE_STORED = "the database did not send this value, and none is stored";

  /** The rows that the table has of these keys. */
  record Found(Collection<List<@Nullable Object>> keys, Batch rows) {}

  /** Reads the table, at one version. It chooses for how many events. */
  interface Lookup {
    Found find(IntFunction<Collection<List<@Nullable Object>>> keysOfEvents);

    /** Whether any row has these cells, by column. It scans the table. */
    boolean hasRowWith(Map<Integer, Object> cells);
  }

  private final Relation.Table table;
  private final FormerDefaults formerDefaults;

  /** Null for a key that is known to have no row. */
  private final Map<List<@Nullable Object>, @Nullable Object @Nullable []> rows = new HashMap<>();

  /** The rows as they were read. */
  private final Map<List<@Nullable Object>, @Nullable Object[]> read = new HashMap<>();

  /** The keys that an event of the wave has deleted, with no row of its own to be rejected. */
  private final Set<List<@Nullable Object>> emptied = new HashSet<>();

  /** What was read, and each copy of a stored text in an event's row. */
  private long bytes;

  StoredRows(Relation.Table table, FormerDefaults formerDefaults) {
    this.formerDefaults = formerDefaults;
    this.table = table;
  }

  static List<@Nullable Object> keyOf(Relation.Table table, @Nullable Object[] row) {
    List<@Nullable Object> key = new ArrayList<>();
    table.primaryKey().forEach(c -> key.add(row[c]));
    return key;
  }

  boolean isFull() {
    return bytes > 3 * ReadPace.BYTES;
  }

  boolean knows(List<List<@Nullable Object>> keys) {
    return keys.stream().allMatch(rows::containsKey);
  }

  /** Whether the key's next row follows a delete, and so rests on no other. */
  boolean isGone(List<@Nullable Object> key) {
    return emptied.contains(key) && rows.get(key) == null;
  }

  void add(Lookup lookup, IntFunction<Collection<List<@Nullable Object>>> keysOfEvents) {
    Found found = lookup.find(keysOfEvents);
    found.keys().forEach(key -> rows.put(key, null));
    for (int row = 0; row < found.rows().size(); row++) {
      @Nullable Object[] cells = found.rows().row(row).toArray();
      rows.put(keyOf(table, cells), cells);
      read.put(keyOf(table, cells), cells);
    }
    bytes += RowBytes.of(found.rows());
  }

  @Nullable Object @Nullable [] row(@Nullable Object @Nullable [] key) {
    return key == null ? null : rows.get(keyOf(table, key));
  }

  /**
   * Gives a move's new key the old key's row, and says so. If the new key has a row, the move has
   * been made before, and the old key may have another by now.
   */
  boolean copy(Decoder.Effect move, OptionalInt timestampColumn) {
    @Nullable Object[] old = row(move.deleted());
    @Nullable Object[] to = requireNonNull(move.needs().movesTo());
    if (old == null || row(to) != null || !isAsExpected(move)) {
      return false;
    }
    @Nullable Object[] copy = old.clone();
    table.primaryKey().forEach(c -> copy[c] = to[c]);
    timestampColumn.ifPresent(c -> copy[c] = to[c]);
    change(copy, copy);
    return true;
  }

  /**
   * Completes the next effect in place, or throws why its record is bad. Returns the {@linkplain
   * Mutation.Sourced guard} of the row that it stores, if that rests on the table.
   */
  @Nullable String apply(Decoder.Effect effect) {
    @Nullable Object[] deleted = effect.deleted();
    @Nullable Object[] stored = effect.stored();
    if (!isAsExpected(effect)) {
      throw ReplicaIdentity.keyNotSent();
    }
    if (deleted != null && isAmbiguous(deleted, effect.needs().revision())) {
      throw OldRevisions.inDoubt();
    }
    String guard = null;
    if (stored != null) {
      fill(stored, effect.needs().unsent());
      keepFormerDefaults(stored, effect.needs().omitted());
      guard = guardOf(stored, effect.needs());
      if (!loses(stored)) {
        checkOmissions(stored, effect.needs().omitted());
        change(stored, stored);
      }
    }
    if (deleted != null && !loses(deleted)) {
      change(deleted, null);
      if (stored == null) {
        emptied.add(keyOf(table, deleted));
      }
    }
    return guard;
  }

  private void change(@Nullable Object[] key, @Nullable Object @Nullable [] row) {
    rows.put(keyOf(table, key), row);
  }

  /** It holds for the row that was read, so that a wave which is made again gets through. */
  private @Nullable String guardOf(@Nullable Object[] row, Decoder.Needs needs) {
    @Nullable Object[] saved = read.get(keyOf(table, row));
    List<Integer> copied =
        needs.unsent().stream()
            .filter(c -> saved != null && Objects.equals(saved[c], row[c]))
            .toList();
    // The shard judges by the row from before the wave, which is nothing to one after a delete.
    if ((copied.isEmpty() && needs.omitted().isEmpty()) || emptied.contains(keyOf(table, row))) {
      return null;
    }
    @Nullable Object[] old = row(row);
    char[] marks = new char[row.length];
    Arrays.fill(marks, Mutation.Sourced.FREE);
    copied.forEach(c -> marks[c] = Mutation.Sourced.SAME);
    needs.omitted().stream()
        .filter(c -> old == null || Objects.equals(old[c], row[c]))
        .forEach(c -> marks[c] = Mutation.Sourced.SAME_IF_ANY);
    return new String(marks);
  }

  private boolean isAsExpected(Decoder.Effect effect) {
    Decoder.Expected expected = effect.needs().expected();
    return expected == null || expected.fits(row(effect.deleted()));
  }

  /** Whether it matters if this delete's revision is the row's own or a filler. */
  private boolean isAmbiguous(@Nullable Object[] deleted, OldRevisions.Verdict revision) {
    @Nullable Object[] old = row(deleted);
    return switch (revision) {
      case SENT, NOT_SENT -> false;
      case IN_DOUBT -> loses(deleted);
      case MUST_MATCH ->
          old != null
              && table.options().revision().stream()
                  .anyMatch(c -> !Objects.equals(deleted[c], old[c]));
    };
  }

  private boolean loses(@Nullable Object[] row) {
    @Nullable Object[] old = row(row);
    return old != null
        && table.options().revision().stream()
            .anyMatch(
                c -> row[c] instanceof Long given && old[c] instanceof Long kept && given < kept);
  }

  private void fill(@Nullable Object[] row, List<Integer> unsent) {
    if (unsent.isEmpty()) {
      return;
    }
    @Nullable Object[] old = row(row);
    if (old == null) {
      throw new SqlException(SqlState.INVALID_TEXT, NONE_STORED)
          .withDetail("Give its table REPLICA IDENTITY FULL.")
          .withContext("column " + table.fields().get(unsent.getFirst()).name());
    }
    keep(old, row, unsent);
  }

  /** A row keeps the default that it once got. A wave that is made again may find another row. */
  private void keepFormerDefaults(@Nullable Object[] row, List<Integer> omitted) {
    for (int c : omitted) {
      if (formerDefaults.hasAny(c) && table.defaults().get(c) instanceof Expr.Literal present) {
        @Nullable Object[] old = row(row);
        row[c] = old != null && formerDefaults.mayHaveGiven(c, old[c]) ? old[c] : present.cell();
      }
    }
  }

  private void checkOmissions(@Nullable Object[] row, List<Integer> omitted) {
    @Nullable Object[] old = row(row);
    for (int c : omitted) {
      if (old != null && !Objects.equals(old[c], row[c])) {
        throw new SqlException(
                SqlState.INVALID_PARAMETER,
                "the record leaves this column out, and would wipe its stored value")
            .withDetail("Send whole rows, or set the source's option partial to replace.")
            .withContext("column " + table.fields().get(c).name());
      }
    }
  }

  private void keep(@Nullable Object[] old, @Nullable Object[] row, List<Integer> columns) {
    for (int c : columns) {
      row[c] = old[c];
      bytes += old[c] instanceof String text ? text.length() : 0;
    }
  }
}
