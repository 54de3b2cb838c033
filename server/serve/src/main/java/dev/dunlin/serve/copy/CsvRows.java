package dev.dunlin.serve.copy;

import static dev.dunlin.serve.copy.CopyInput.badFormat;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** CSV whose first line names its columns, in any order. */
final class CsvRows extends NamedRows {
  private final CopyOptions options;
  private final LineReader reader;
  private int width;
  private boolean endsInDelimiter;

  CsvRows(CopyInput input, List<Statement.CopyOption> given) {
    Statement.CopyOption csv = new Statement.CopyOption("format", List.of("csv"));
    options = CopyOptions.of(Lists.concat(List.of(csv), given), List.of(), true);
    // A blank line is never a row here, even of a single column.
    reader = new LineReader(input, options, Integer.MAX_VALUE);
  }

  @Override
  void chargeTo(ClientMemory.Share memory) {
    row.chargeTo(memory, RawRow.WITH_TEXT);
  }

  @Override
  void begin(Relation.Table table) throws IOException {
    super.begin(table);
    width = next() ? row.count() : 0;
    if (width > 1
        && IntStream.range(1, width)
            .mapToObj(field -> row.text(field, encoding()))
            .allMatch(name -> name.startsWith(" ") && !isKnown(name))) {
      reader.skipSpaceAfterDelimiter();
    }
    endsInDelimiter = width > 1 && isBlank(width - 1);
    for (int field = 0; field < width - (endsInDelimiter ? 1 : 0); field++) {
      String name = row.text(field, encoding());
      String tidy = tidied(name);
      if (!isKnown(tidy) && width == 1 && name.matches("(?s).*[;\t|,].*")) {
        throw badFormat("the header has one field, since the data has another delimiter")
            .withDetail("Name it, as in ?delimiter=%3B for semicolons, or %09 for tabs.");
      }
      if (field == 0 && namesNoColumn()) {
        SqlException unknown = unknown(tidy);
        throw unknown.withDetail(
            "The first line must be the header, with no title above it. " + unknown.detail());
      }
      assign(tidy, field);
    }
  }

  @Override
  boolean next() throws IOException {
    return reader.next(row);
  }

  @Override
  void split() {
    if (width > 1 && IntStream.range(0, row.count()).allMatch(this::isBlank)) {
      // Spreadsheets leave such lines, which would be rows of NULLs in a table with no key.
      throw badFormat("the line has no values")
          .withDetail("Remove it. For a row of NULLs, use JSON Lines.");
    }
    if (endsInDelimiter && row.count() == width && !isBlank(width - 1)) {
      throw badFormat("the last field has a value, and no name in the header");
    }
    if (row.count() != width) {
      throw badFormat("the line has %d fields, and the header %d".formatted(row.count(), width));
    }
  }

  private boolean namesNoColumn() {
    return IntStream.range(0, width)
        .noneMatch(field -> isKnown(tidied(row.text(field, encoding()))));
  }

  private String tidied(String name) {
    return isKnown(name) ? name : name.strip().toLowerCase(Locale.ROOT);
  }

  private boolean isBlank(int field) {
    return row.isNull(field) || (row.count() == 1 && row.text(field, encoding()).isBlank());
  }

  @Override
  long line() {
    return reader.line();
  }

  @Override
  Encoding encoding() {
    return options.encoding();
  }

  @Override
  Notation notation() {
    return options.notation();
  }
}
