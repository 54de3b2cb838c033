package dev.dunlin.bench.check;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** Opens a DuckDB that answers as PostgreSQL would, and gives it rows. */
final class DuckDb {
  /** The nodes may be on this machine too. DuckDB spills what does not fit. */
  private static final long MEMORY_BYTES =
      Math.max(512L << 20, Runtime.getRuntime().maxMemory() / 2);

  /**
   * DuckDB divides decimals as doubles, and then rounds some ties the wrong way. Going through 12
   * decimal places first gives PostgreSQL's answer for round(a / b, 4) while b is below 100
   * million.
   */
  private static final String DIALECT =
      """
      SET GLOBAL integer_division = true;
      SET GLOBAL default_null_order = 'NULLS_LAST_ON_ASC_FIRST_ON_DESC';
      CREATE MACRO date_bin(width, moment, origin) AS time_bucket(width, moment, origin);
      CREATE MACRO round(x) AS system.main.round(x::DECIMAL(38, 12)),
        (x, places) AS system.main.round(x::DECIMAL(38, 12), places);
      """;

  private DuckDb() {}

  static DuckDBConnection open(Path folder) throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("preserve_insertion_order", "false");
    settings.setProperty("memory_limit", MEMORY_BYTES + "B");
    DuckDBConnection database =
        (DuckDBConnection)
            DriverManager.getConnection(
                "jdbc:duckdb:" + folder.resolve("reference.duckdb"), settings);
    Jdbc.execute(database, DIALECT);
    return database;
  }

  /** Starts a row with these cells. The caller may add more, and ends it. */
  static void beginRow(List<Type> types, Batch rows, int row, DuckDBAppender out)
      throws SQLException {
    out.beginRow();
    for (int c = 0; c < types.size(); c++) {
      appendCell(types.get(c), rows.column(c), row, out);
    }
  }

  private static void appendCell(Type type, Column column, int row, DuckDBAppender out)
      throws SQLException {
    if (column.mark(row) == Marks.NULL) {
      out.appendNull();
    } else if (column instanceof LongColumn longs) {
      long value = longs.values()[row];
      switch (type.kind()) {
        case SMALLINT -> out.append((short) value);
        case INTEGER -> out.append((int) value);
        case NUMERIC -> out.appendDecimal(value);
        case TIMESTAMP -> out.appendEpochMicros(value);
        default -> out.append(value);
      }
    } else {
      out.append((String) column.cell(row));
    }
  }
}
