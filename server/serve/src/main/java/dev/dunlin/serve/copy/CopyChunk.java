package dev.dunlin.serve.copy;

import static dev.dunlin.serve.copy.CopyInput.badFormat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Turns some rows of a COPY FROM into checked cells. Each chunk may have a thread of its own. */
final class CopyChunk {
  /** The cells that were made, with the count of their memory. */
  record Converted(Batch rows, TextCells cells) {}

  private final Relation.Table table;
  private final List<Field> columns;
  private final CopyOptions options;
  private final TextCells cells;
  private final RawRow row;

  CopyChunk(
      Relation.Table table, List<Field> columns, CopyOptions options, TextCells cells, RawRow row) {
    this.table = table;
    this.columns = columns;
    this.options = options;
    this.cells = cells;
    this.row = row;
  }

  static String place(Relation.Table table, long line) {
    return "COPY " + table.name() + ", line " + line;
  }

  Converted convert() {
    BatchBuilder chunk = new BatchBuilder(Field.types(columns), row.keptCount());
    for (int kept = 0; kept < row.keptCount(); kept++) {
      long line = row.goBackTo(kept);
      try {
        addRow(chunk, line);
      } catch (SqlException error) {
        throw error.context().isEmpty() ? error.withContext(place(table, line)) : error;
      }
    }
    return new Converted(chunk.build(), cells);
  }

  private boolean isBinary() {
    return options.format() == CopyOptions.Format.BINARY;
  }

  private void addRow(BatchBuilder chunk, long line) {
    try {
      if (isBinary() && row.count() != columns.size()) {
        throw badFormat("row field count is " + row.count() + ", expected " + columns.size());
      }
      if (!isBinary()) {
        cells.warnings.beginRow(row, line);
      }
      if (row.count() > columns.size()) {
        throw badFormat("extra data after last expected column");
      }
      for (int c = 0; c < columns.size(); c++) {
        if (c == row.count()) {
          throw badFormat("missing data for column \"" + columns.get(c).name() + "\"");
        }
        addCell(chunk.column(c), c, line);
      }
      checkNotNull(line);
      chunk.endRow(1);
    } catch (SqlException error) {
      throw isBinary() ? error : likelyCause(line).map(error::withDetail).orElse(error);
    }
  }

  /** The engine checks this too, but does not know the line. */
  private void checkNotNull(long line) {
    for (int c = 0; c < columns.size(); c++) {
      if (row.isNull(c) && !columns.get(c).nullable()) {
        throw Violations.notNull(table, columns.get(c))
            .withContext(place(table, line) + ", " + cells.place(c));
      }
    }
  }

  private void addCell(ColumnBuilder builder, int column, long line) {
    try {
      if (isBinary()) {
        cells.addBinary(builder, column, row);
      } else {
        cells.addText(builder, column, row, column);
      }
    } catch (SqlException error) {
      throw error.withContext(place(table, line) + ", " + error.context());
    }
  }

  /** What is wrong with the file as a whole, if the bad row shows it. */
  private Optional<String> likelyCause(long line) {
    if (row.occurrences('\0') > 1) {
      return Optional.of("The data looks like UTF-16. Save it as UTF-8.");
    }
    if (IntStream.range(0, row.count())
        .allMatch(field -> new String(row.bytes(field), StandardCharsets.UTF_8).isBlank())) {
      return Optional.of("The line has no values. Remove it.");
    }
    if (options.format() == CopyOptions.Format.TEXT
        && row.length(0) > 0
        && row.bytes(0)[0] == '"') {
      return Optional.of("The fields seem to be in quotes. Use FORMAT csv, with this DELIMITER.");
    }
    if (row.count() == columns.size()) {
      String first = new String(row.bytes(0), StandardCharsets.UTF_8);
      if (!first.strip().equalsIgnoreCase(columns.getFirst().name())) {
        return Optional.empty();
      }
      return Optional.of(
          line == 1
              ? "The line looks like a header. Add the option HEADER."
              : "The line looks like a header. Only the first line may be one, so remove any title above it.");
    }
    if (row.count() < columns.size()) {
      for (char other : new char[] {';', '\t', '|', ','}) {
        if (other != options.delimiter() && row.occurrences(other) >= columns.size() - 1) {
          return Optional.of(otherDelimiter(other));
        }
      }
    }
    return Optional.of(
        "The line has %d fields, for %d columns.".formatted(row.count(), columns.size()));
  }

  private static String otherDelimiter(char delimiter) {
    return "The fields seem to be separated by "
        + switch (delimiter) {
          case ';' -> "semicolons. Add the option DELIMITER ';'.";
          case '\t' -> "tabs. Add the option DELIMITER E'\\t'.";
          case '|' -> "bars. Add the option DELIMITER '|'.";
          default -> "commas. Use FORMAT csv, with no DELIMITER.";
        };
  }
}
