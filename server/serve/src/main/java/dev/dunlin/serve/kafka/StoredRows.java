package dev.dunlin.serve.kafka;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.engine.api.Database;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that some change events of a batch depend on, as each event finds them: read from the
 * table once the batch before is saved, and then changed by the batch's earlier events.
 *
 * <p>A reader that was left behind may read later rows. But their shards have then passed its
 * events, and skip them.
 */
final class StoredRows {
  private static final int KEYS_IN_READ_MAX = 256;

  private final Relation.Table table;
  private final Map<List<@Nullable Object>, @Nullable Object[]> rows = new HashMap<>();

  /** Rows that were deleted to get another key, by their old one. It outlasts a batch. */
  private final Map<List<@Nullable Object>, @Nullable Object[]> moving;

  StoredRows(
      Shift shift,
      Relation.Table table,
      Collection<Decoder.Effect> effects,
      Map<List<@Nullable Object>, @Nullable Object[]> moving) {
    this.table = table;
    this.moving = moving;
    Set<List<@Nullable Object>> wanted = new LinkedHashSet<>();
    for (Decoder.Effect effect : effects) {
      if (effect.needsStoredRow() && effect.deleted() != null) {
        wanted.add(keyOf(effect.deleted()));
      }
      if (effect.needsStoredRow() && effect.stored() != null) {
        wanted.add(keyOf(effect.stored()));
      }
    }
    List<List<@Nullable Object>> keys = List.copyOf(wanted);
    for (int from = 0; from < keys.size(); from += KEYS_IN_READ_MAX) {
      Batch found = read(shift, keys.subList(from, Math.min(keys.size(), from + KEYS_IN_READ_MAX)));
      for (int row = 0; row < found.size(); row++) {
        @Nullable Object[] cells = found.row(row).toArray();
        rows.put(keyOf(cells), cells);
      }
    }
  }

  /** Completes the next effect in place, or throws why its record is bad. */
  void apply(Decoder.Effect effect) {
    @Nullable Object[] deleted = effect.deleted();
    @Nullable Object[] stored = effect.stored();
    Decoder.Needs needs = effect.needs();
    @Nullable Object[] old = deleted == null ? null : rows.get(keyOf(deleted));
    if (needs.expected() != null && !matches(old, needs.expected())) {
      throw ReplicaIdentity.keyNotSent();
    }
    if (stored != null && !needs.unsent().isEmpty()) {
      @Nullable Object[] movedFrom = needs.movedFrom();
      @Nullable Object[] origin = movedFrom == null ? old : moving.remove(keyOf(movedFrom));
      fill(stored, needs.unsent(), origin == null ? rows.get(keyOf(stored)) : origin);
    }
    if (deleted != null) {
      rows.remove(keyOf(deleted));
      if (needs.movesOn() && old != null) {
        // The create follows at once, if it is in this partition.
        moving.clear();
        moving.put(keyOf(deleted), old);
      }
    }
    if (stored != null) {
      rows.put(keyOf(stored), stored);
    }
  }

  private static boolean matches(
      @Nullable Object @Nullable [] row, Map<Integer, @Nullable Object> expected) {
    return row != null
        && expected.entrySet().stream()
            .allMatch(cell -> Objects.equals(row[cell.getKey()], cell.getValue()));
  }

  private void fill(
      @Nullable Object[] row, List<Integer> columns, @Nullable Object @Nullable [] origin) {
    if (origin == null) {
      throw new SqlException(
              SqlState.INVALID_TEXT, "the database did not send this value, and none is stored")
          .withDetail("Give its table REPLICA IDENTITY FULL.")
          .withContext("column " + table.fields().get(columns.getFirst()).name());
    }
    columns.forEach(c -> row[c] = origin[c]);
  }

  private List<@Nullable Object> keyOf(@Nullable Object[] row) {
    List<@Nullable Object> key = new ArrayList<>();
    table.primaryKey().forEach(c -> key.add(row[c]));
    return key;
  }

  private Batch read(Shift shift, List<List<@Nullable Object>> keys) {
    List<Expr> choices = keys.stream().map(this::hasKey).toList();
    Expr any =
        choices.size() == 1 ? choices.getFirst() : new Expr.Call(Ops.OR, choices, Type.BOOLEAN);
    Query query =
        new Query(new Rel.Filter(table.scan(), any), table.fields(), List.of(), 0, Long.MAX_VALUE);
    while (true) {
      shift.checkRunning();
      Database.Answer answer = shift.await(shift.database.read(query, 0, false));
      if (!answer.stale()) {
        return answer.rows();
      }
    }
  }

  private Expr hasKey(List<@Nullable Object> key) {
    return Ops.and(
        IntStream.range(0, key.size())
            .<Expr>mapToObj(k -> {
              int column = table.primaryKey().get(k);
              Type type = table.types().get(column);
              return new Expr.Call(
                  Ops.EQUAL,
                  List.of(new Expr.Input(column, type), new Expr.Literal(type, key.get(k))),
                  Type.BOOLEAN);
            })
            .toList());
  }
}
