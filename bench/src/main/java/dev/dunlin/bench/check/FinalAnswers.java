package dev.dunlin.bench.check;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.bench.support.TableRows;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** DuckDB's answers after the last input, over any tables, with no notion of positions. */
public final class FinalAnswers implements AutoCloseable {
  private static final long BATCH_ROWS = 100_000;
  private static final Pattern TABLE = Pattern.compile("CREATE TABLE (\\w+)");
  private static final Pattern KEY = Pattern.compile("(\\w+) +\\w+ PRIMARY KEY");

  private final DuckDBConnection database;
  private long ordinal;

  public FinalAnswers(Path folder, List<String> schema) throws SQLException {
    database = DuckDb.open(folder);
    for (String statement : schema) {
      String table = TABLE.matcher(statement).results().findFirst().orElseThrow().group(1);
      Matcher key = KEY.matcher(statement);
      Jdbc.execute(
          database,
          """
          %1$s;
          CREATE TABLE %2$s_inputs AS SELECT *, 0::BIGINT AS _weight, 0::BIGINT AS _ordinal FROM %2$s;
          DROP TABLE %2$s;
          CREATE VIEW %2$s AS SELECT * EXCLUDE (_weight, _ordinal) FROM %2$s_inputs
          WHERE _weight = 1 AND _ordinal IN (SELECT max(_ordinal) FROM %2$s_inputs GROUP BY %3$s)
          """
              .formatted(statement, table, key.find() ? key.group(1) : "_ordinal"));
    }
    // Outside a transaction, each write would be a commit of its own.
    Jdbc.execute(database, "BEGIN");
  }

  public void add(TableRows inputs) throws SQLException {
    try (DuckDBAppender out = database.createAppender(inputs.table() + "_inputs")) {
      for (int row = 0; row < inputs.rows().size(); row++) {
        DuckDb.beginRow(inputs.types(), inputs.rows(), row, out);
        out.append(inputs.rows().weights()[row]).append(ordinal++).endRow();
      }
      // Closing alone would swallow an error.
      out.flush();
    }
  }

  /** Adds the first {@code count} inputs of a run. */
  public void addAll(long count, BiFunction<Long, Long, List<TableRows>> inputsBetween)
      throws SQLException {
    for (long from = 0; from < count; from += BATCH_ROWS) {
      for (TableRows inputs : inputsBetween.apply(from, Math.min(count, from + BATCH_ROWS))) {
        add(inputs);
      }
    }
  }

  public Answer of(String select) throws SQLException {
    return Answer.query(database, select);
  }

  @Override
  public void close() throws SQLException {
    database.close();
  }
}
