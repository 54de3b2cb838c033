package dev.dunlin.serve.copy;

import static dev.dunlin.serve.copy.CopyInput.badFormat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Projection;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.serve.room.ClientMemory;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Turns the data of one COPY FROM into checked rows of its table. */
public final class CopyLoader {
  private final Relation.Table table;
  private final List<Field> columns;
  private final CopyOptions options;
  private final Projection toTableRow;
  private final RawRow row = new RawRow();

  private final Cells cells;

  public CopyLoader(Statement.CopyIn copy, ZoneId zone) {
    table = copy.table();
    columns = copy.columns().stream().map(table.fields()::get).toList();
    options = CopyOptions.of(copy.options(), columns, true);
    cells = new Cells(columns, options.encoding(), zone);
    List<Expr> values = new ArrayList<>(table.defaults());
    for (int c = 0; c < columns.size(); c++) {
      values.set(copy.columns().get(c), new Expr.Input(c, columns.get(c).type()));
    }
    toTableRow = Projection.compile(values);
  }

  public boolean isBinary() {
    return options.format() == CopyOptions.Format.BINARY;
  }

  /** Reads to the end of the data. An error says on which line, and in which column, it arose. */
  public Batch load(CopyInput input, ClientMemory.Share memory, Consumer<SqlException> warnings)
      throws IOException {
    RowReader reader =
        isBinary() ? new TupleReader(input) : new LineReader(input, options, columns.size());
    try {
      if (options.header() != CopyOptions.Header.NONE && reader.next(row)) {
        checkHeader(warnings);
      }
      List<Batch> chunks = new ArrayList<>();
      boolean more = true;
      while (more) {
        BatchBuilder chunk =
            new BatchBuilder(Field.types(columns), chunks.isEmpty() ? 0 : chunks.getLast().size());
        while (more && cells.hasRoom(chunk)) {
          more = reader.next(row);
          if (more) {
            addRow(chunk, reader.line());
          }
        }
        chunks.add(toTableRow.apply(chunk.build()));
        cells.pay(chunks.getLast(), memory);
      }
      return Batch.concat(chunks);
    } catch (SqlException error) {
      throw error.context().isEmpty() ? error.withContext(place(reader.line())) : error;
    }
  }

  private void checkHeader(Consumer<SqlException> warnings) {
    List<String> found =
        IntStream.range(0, row.count())
            .mapToObj(field -> row.text(field, options.encoding()))
            .toList();
    List<String> expected = columns.stream().map(Field::name).toList();
    String detail = "It has %s, and the columns are %s.".formatted(Cells.shorten(found), expected);
    if (options.header() == CopyOptions.Header.MATCH && !found.equals(expected)) {
      throw badFormat("the header line does not match the columns").withDetail(detail);
    }
    List<String> names =
        found.stream()
            .map(name -> expected.contains(name) ? name : name.strip().toLowerCase(Locale.ROOT))
            .toList();
    if (IntStream.range(0, names.size())
        .anyMatch(c -> expected.contains(names.get(c)) && expected.indexOf(names.get(c)) != c)) {
      String problem = "the header names the columns in another order";
      String advice = detail + " COPY goes by place, so list the columns after the table.";
      // With other names in it, the header may mean something else, and is only doubted.
      if (names.size() == expected.size() && names.containsAll(expected)) {
        throw badFormat(problem).withDetail(advice);
      }
      warnings.accept(new SqlException("01000", problem).withDetail(advice));
    }
  }

  private void addRow(BatchBuilder chunk, long line) {
    try {
      if (isBinary() && row.count() != columns.size()) {
        throw badFormat("row field count is " + row.count() + ", expected " + columns.size());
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
            .withContext(place(line) + ", " + cells.place(c));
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
      throw error.withContext(place(line) + ", " + error.context());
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

  private String place(long line) {
    return "COPY " + table.name() + ", line " + line;
  }
}
