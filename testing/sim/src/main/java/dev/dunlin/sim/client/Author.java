package dev.dunlin.sim.client;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sim.model.TableHistory;
import dev.dunlin.sim.model.TableShape;
import dev.dunlin.sql.Statement;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws writes of some keys of one table. */
final class Author {
  private final Users users;
  private final Users.Visit visit;
  private final TableShape shape;
  private final Relation.Table table;
  private final TableHistory history;
  private final Map<Row, Optional<Row>> effects = new LinkedHashMap<>();
  private final List<Row> returned = new ArrayList<>();
  private Optional<String> refusal = Optional.empty();

  Author(Users users, Users.Visit visit, TableShape shape, Relation.Table table) {
    this.users = users;
    this.visit = visit;
    this.shape = shape;
    this.table = table;
    history = users.checker.model().history(table.id());
  }

  /** One write. {@code rows} are proposals, each with a key of its own. */
  Draft draw(List<Row> rows) {
    return switch (users.random.nextInt(12)) {
      case 0 -> insert(rows);
      case 1 -> insertIfAbsent(rows);
      case 2, 3 -> upsert(rows);
      case 4, 5, 6 -> update(named(rows));
      case 7 -> delete(named(rows));
      default -> put(rows);
    };
  }

  /** As the Java client writes: a key may come twice, and the later row wins. */
  Draft put(List<Row> rows) {
    BatchBuilder batch = new BatchBuilder(table.types(), rows.size());
    for (Row row : rows) {
      if (users.oneIn(10)) {
        batch.add(users.oneIn(2) ? 1 : -1, cells(row.with(shape.counter(), 1)));
      }
      boolean deletes = users.oneIn(5);
      batch.add(deletes ? -1 : 1, cells(row));
      effects.put(key(row), deletes ? Optional.empty() : Optional.of(row));
    }
    if (users.oneIn(30)) {
      batch.add(1, cells(rows.getFirst().with(0, Row.NULL)));
      refusal = Optional.of(SqlState.NOT_NULL_VIOLATION);
    }
    Mutation put = new Mutation.Put(batch.build());
    return new Draft("a put into " + table.name(), put, effects, returned, refusal);
  }

  private Draft insert(List<Row> rows) {
    for (Row row : rows) {
      if (stored(row).isPresent()) {
        refusal = Optional.of(SqlState.UNIQUE_VIOLATION);
      }
      store(row);
    }
    return bind(insertText(rows));
  }

  private Draft insertIfAbsent(List<Row> rows) {
    rows.stream().filter(row -> stored(row).isEmpty()).forEach(this::store);
    return bind(insertText(rows) + " ON CONFLICT DO NOTHING");
  }

  private Draft upsert(List<Row> rows) {
    int counter = shape.counter();
    for (Row row : rows) {
      store(stored(row).map(old -> added(old, row.get(counter))).orElse(row));
    }
    String key = table.primaryKey().stream().map(this::name).collect(Collectors.joining(", "));
    return bind(
        "%1$s ON CONFLICT (%2$s) DO UPDATE SET %3$s = %4$s.%3$s + EXCLUDED.%3$s"
            .formatted(insertText(rows), key, name(counter), table.name()));
  }

  private Draft update(List<Row> rows) {
    int step = users.random.nextInt(-3, 4);
    rows.forEach(row -> stored(row).ifPresent(old -> store(added(old, BigDecimal.valueOf(step)))));
    return bind(
        "UPDATE %1$s SET %2$s = %2$s + %3$s WHERE %4$s"
            .formatted(table.name(), name(shape.counter()), step, keysText(rows)));
  }

  private Draft delete(List<Row> rows) {
    for (Row row : rows) {
      Optional<Row> old = stored(row).filter(found -> found.exceeds(shape.counter(), 0));
      if (old.isPresent()) {
        effects.put(key(row), Optional.empty());
        returned.add(old.get());
      }
    }
    return bind(
        "DELETE FROM %s WHERE %s AND %s > 0"
            .formatted(table.name(), keysText(rows), name(shape.counter())));
  }

  private Draft bind(String sql) {
    Statement.Write write = (Statement.Write) visit.bind(sql);
    check(write.rows().isEmpty(), "a write by key should not need a read: " + sql);
    return new Draft(sql, write.mutation(), effects, returned, refusal);
  }

  private void store(Row row) {
    effects.put(key(row), Optional.of(row));
    returned.add(row);
  }

  private Optional<Row> stored(Row row) {
    return history.row(key(row));
  }

  private Row key(Row row) {
    return row.pick(table.primaryKey());
  }

  private Row added(Row row, Object step) {
    int counter = shape.counter();
    return row.with(
        counter,
        row.has(counter) && step instanceof BigDecimal more
            ? row.number(counter).add(more)
            : Row.NULL);
  }

  /** The rows that one WHERE can name: a list for a key of one column, and otherwise one. */
  private List<Row> named(List<Row> rows) {
    return table.primaryKey().size() == 1 ? rows : rows.subList(0, 1);
  }

  private String keysText(List<Row> rows) {
    return table.primaryKey().stream()
        .map(column ->
            name(column) + " IN " + listed(rows.stream().map(row -> literal(row, column))))
        .collect(Collectors.joining(" AND "));
  }

  private String insertText(List<Row> rows) {
    StringJoiner values = new StringJoiner(", ", "INSERT INTO " + table.name() + " VALUES ", "");
    for (Row row : rows) {
      values.add(listed(IntStream.range(0, row.values().size()).mapToObj(c -> literal(row, c))));
    }
    return values.toString();
  }

  private static String listed(Stream<String> items) {
    return items.collect(Collectors.joining(", ", "(", ")"));
  }

  private String name(int column) {
    return table.fields().get(column).name();
  }

  private String literal(Row row, int column) {
    if (!row.has(column)) {
      return "NULL";
    }
    return switch (table.types().get(column).kind()) {
      case TEXT -> "'" + row.get(column) + "'";
      case TIMESTAMP -> {
        Instant time = Instant.ofEpochMilli(row.number(column).longValueExact() / 1000);
        yield "'" + time.toString().replace('T', ' ').replace("Z", "") + "'";
      }
      default -> row.number(column).toPlainString();
    };
  }

  private @Nullable Object[] cells(Row row) {
    @Nullable Object[] cells = new Object[row.values().size()];
    for (int c = 0; c < cells.length; c++) {
      if (row.get(c) instanceof BigDecimal number) {
        cells[c] =
            number.movePointRight(Math.max(0, table.types().get(c).scale())).longValueExact();
      } else if (row.has(c)) {
        cells[c] = row.get(c);
      }
    }
    return cells;
  }
}
