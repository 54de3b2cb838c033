package dev.dunlin.testkit;

import java.time.Year;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;

/** A table whose retention is shortened from time to time, so that rows expire. */
final class RetainedTable extends RandomTable {
  private final int timeColumn;

  /** Rows' ages are multiples of 20 years, and below this. */
  private int years = 90;

  RetainedTable(String name, List<Family> families, Random random) {
    super(name, families, random);
    timeColumn = addColumn(values.pick("TIMESTAMP", "TIMESTAMPTZ"));
  }

  @Override
  String create() {
    return super.create()
        + Dialect.either(" WITH (event_time = 'c" + timeColumn + "', retention = '90 years')", "");
  }

  @Override
  String revision(RandomQueries queries) {
    if (years == 10 || random.nextInt(4) > 0) {
      return super.revision(queries);
    }
    years -= 20;
    String old = "c%d < localtimestamp - INTERVAL '%d days'".formatted(timeColumn, 365 * years);
    return Dialect.either(
        "ALTER TABLE %s SET (retention = '%d days')".formatted(name, 365 * years),
        "DELETE FROM %s WHERE %s".formatted(name, old));
  }

  @Override
  String cell(int column) {
    String cell = super.cell(column);
    // The default may have grown too old.
    return column == timeColumn && cell.equals("DEFAULT") ? "NULL" : cell;
  }

  @Override
  boolean mayCompute(int column) {
    return column != timeColumn;
  }

  @Override
  String sample(int column) {
    return column == timeColumn
        ? "'%d-01-01'"
            .formatted(Year.now(ZoneOffset.UTC).getValue() - years + 10 + 20 * random.nextInt(5))
        : super.sample(column);
  }
}
