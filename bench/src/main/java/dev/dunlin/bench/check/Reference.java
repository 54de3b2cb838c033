package dev.dunlin.bench.check;

import static java.util.Objects.requireNonNull;

import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.bench.support.Parallel;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Type;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * DuckDB, holding every input with the positions from which and until which it counts. The four
 * tables are views over those, so the queries run as they are written, at any position.
 */
final class Reference implements AutoCloseable {
  private final DuckDBConnection database;
  private final Optional<Kept> kept;

  /** What counts at the earliest position that is asked for. */
  private final Optional<Kept> loaded;

  Reference(Path folder, Optional<Kept> kept, List<AskedQuery> asked) throws SQLException {
    this.kept = kept;
    loaded =
        kept.map(last ->
            last.from(
                asked.stream()
                    .map(AskedQuery::horizon)
                    .reduce(last.start(), BinaryOperator.minBy(Comparator.naturalOrder()))));
    database = DuckDb.open(folder);
  }

  /**
   * Loads the inputs, and gives how many of them got an earlier position than one sent before for
   * their key.
   */
  long load(InputRecord inputs, Crew crew, List<StandingQuery> queries)
      throws SQLException, InterruptedException {
    for (String statement : QuerySet.schema()) {
      Jdbc.execute(database, statement);
    }
    for (Table table : Table.values()) {
      Jdbc.execute(
          database,
          """
          CREATE TABLE %1$s_inputs AS
            SELECT *, 0::BIGINT AS _weight, 0::BIGINT AS _ordinal, 0::BIGINT AS _from, 0::BIGINT AS _until FROM %1$s;
          DROP TABLE %1$s
          """
              .formatted(table.sqlName()));
    }
    Parallel.map(
        "could not load the inputs into DuckDB",
        InputRecord.stripes(),
        InputRecord.stripes().size(),
        stripe -> append(inputs, stripe, crew));
    long reordered = 0;
    for (Table table : Table.values()) {
      reordered += closeReplacedRows(table);
    }
    moveTo(0);
    define(queries);
    return reordered;
  }

  void define(List<StandingQuery> queries) throws SQLException {
    for (StandingQuery query : queries) {
      Jdbc.execute(
          database,
          "CREATE OR REPLACE VIEW "
              + query.name()
              + " AS "
              + kept.map(left -> left.withoutLeftWindows(query.select())).orElse(query.select()));
    }
  }

  void moveTo(long position) throws SQLException {
    moveTo(position, kept);
  }

  /** To a position at which the payments had an earlier horizon than their last. */
  void moveTo(long position, LocalDateTime horizon) throws SQLException {
    moveTo(position, kept.map(last -> last.from(horizon)));
  }

  private void moveTo(long position, Optional<Kept> then) throws SQLException {
    for (Table table : Table.values()) {
      Jdbc.execute(
          database,
          """
          CREATE OR REPLACE VIEW %1$s AS SELECT * EXCLUDE (_weight, _ordinal, _from, _until) FROM %1$s_inputs
          WHERE _weight = 1 AND _from <= %2$d AND _until > %2$d %3$s
          """
              .formatted(
                  table.sqlName(),
                  position,
                  of(table, then).map(left -> "AND " + left.condition()).orElse("")));
    }
  }

  /** A connection for one more thread. */
  Connection connect() throws SQLException {
    return database.duplicate();
  }

  @Override
  public void close() throws SQLException {
    database.close();
  }

  private static Optional<Kept> of(Table table, Optional<Kept> payments) {
    return payments.filter(_ -> table == Table.PAYMENTS);
  }

  /** An input counts until the position of the next one that the client was given for its key. */
  private long closeReplacedRows(Table table) throws SQLException {
    Jdbc.execute(
        database,
        """
        UPDATE %1$s_inputs SET _until = later.position
        FROM (SELECT _ordinal, lead(_from) OVER (PARTITION BY %2$s ORDER BY _ordinal) AS position FROM %1$s_inputs
              WHERE %2$s IN (SELECT %2$s FROM %1$s_inputs GROUP BY 1 HAVING count(*) > 1)) later
        WHERE later._ordinal = %1$s_inputs._ordinal AND later.position IS NOT NULL
        """
            .formatted(table.sqlName(), table.keyName()));
    return Jdbc.number(
        database, "SELECT count(*) FROM " + table.sqlName() + "_inputs WHERE _until < _from");
  }

  private int append(InputRecord inputs, int stripe, Crew crew) throws SQLException, IOException {
    try (DuckDBConnection connection = database.duplicate()) {
      // Outside a transaction, each 2,048 rows would be a commit of their own.
      Jdbc.execute(connection, "BEGIN");
      Map<Table, DuckDBAppender> appenders = new EnumMap<>(Table.class);
      for (Table table : Table.values()) {
        appenders.put(table, connection.createAppender(table.sqlName() + "_inputs"));
      }
      inputs.forEach(
          stripe,
          crew,
          in -> {
            InputRecord.Write write = InputRecord.Write.read(in);
            append(write, requireNonNull(appenders.get(write.table())));
          });
      for (DuckDBAppender appender : appenders.values()) {
        // Closing alone would swallow an error.
        appender.flush();
        appender.close();
      }
      Jdbc.execute(connection, "COMMIT");
    }
    return stripe;
  }

  private void append(InputRecord.Write write, DuckDBAppender out) throws SQLException {
    Batch rows = write.rows();
    List<Type> types = write.table().types();
    Optional<Long> floorMicros = of(write.table(), loaded).map(Kept::floorMicros);
    for (int row = 0; row < rows.size(); row++) {
      if (floorMicros.isPresent()
          && rows.columns().getLast().cell(row) instanceof Long micros
          && micros < floorMicros.get()) {
        continue;
      }
      DuckDb.beginRow(types, rows, row, out);
      out.append(rows.weights()[row])
          .append(write.firstOrdinal() + row)
          .append(write.positions().values()[row])
          .append(Long.MAX_VALUE)
          .endRow();
    }
  }
}
