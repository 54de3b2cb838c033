package dev.dunlin.serve.copy;

import static dev.dunlin.serve.copy.CopyInput.badFormat;

import dev.dunlin.core.Lists;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** CSV whose first line names its columns, in any order. */
final class CsvRows extends NamedRows {
  private final CopyOptions options;
  private final LineReader reader;
  private int width;

  CsvRows(CopyInput input, List<Statement.CopyOption> given) {
    Statement.CopyOption csv = new Statement.CopyOption("format", List.of("csv"));
    options = CopyOptions.of(Lists.concat(List.of(csv), given), List.of(), true);
    // A blank line is never a row here, even of a single column.
    reader = new LineReader(input, options, Integer.MAX_VALUE);
  }

  @Override
  void begin(Relation.Table table) throws IOException {
    super.begin(table);
    width = next() ? row.count() : 0;
    for (int field = 0; field < width; field++) {
      String name = row.text(field, encoding());
      String tidy = isKnown(name) ? name : name.strip().toLowerCase(Locale.ROOT);
      if (!isKnown(tidy) && width == 1 && name.matches("(?s).*[;\t|,].*")) {
        throw badFormat("the header has one field, since the data has another delimiter")
            .withDetail("Name it, as in ?delimiter=%3B for semicolons, or %09 for tabs.");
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
    if (row.count() != width) {
      throw badFormat("the line has %d fields, and the header %d".formatted(row.count(), width));
    }
  }

  @Override
  long line() {
    return reader.line();
  }

  @Override
  Encoding encoding() {
    return options.encoding();
  }
}
