package dev.dunlin.serve.copy;

import static dev.dunlin.serve.copy.CopyInput.badFormat;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Checks the header line of a COPY. Fields go by place, so a header may call them what it likes,
 * but it may not show that they would land in the wrong columns, or that it is no header.
 *
 * @param columns those that the statement fills, in its order
 */
record CopyHeader(Relation.Table table, List<Field> columns, CopyOptions options) {
  private static final List<Type.Kind> TEXTS =
      List.of(Type.Kind.TEXT, Type.Kind.VARCHAR, Type.Kind.CHAR);

  void check(RawRow row) {
    List<String> found =
        IntStream.range(0, row.count())
            .mapToObj(field -> row.text(field, options.encoding()))
            .toList();
    List<String> expected = columns.stream().map(Field::name).toList();
    if (found.equals(expected)) {
      return;
    }
    String detail =
        "It has %s, and the columns are %s.".formatted(TextCells.shorten(found), expected);
    if (options.header() == CopyOptions.Header.MATCH) {
      throw badFormat("the header line does not match the columns").withDetail(detail);
    }
    for (int place = 0; place < Math.min(found.size(), expected.size()); place++) {
      if (namesAnother(found.get(place), expected.get(place))) {
        throw badFormat(
                "the header names the columns in another order: \"%s\" would go into \"%s\""
                    .formatted(TextCells.shorten(found.get(place)), expected.get(place)))
            .withDetail(detail + " COPY goes by place, so list the columns after the table.");
      }
    }
    if (isData(found, row)) {
      throw badFormat("the first line is a row of data, and HEADER would drop it")
          .withDetail(detail + " Leave out HEADER, or add a header line.");
    }
  }

  private boolean namesAnother(String title, String own) {
    List<String> names = table.fields().stream().map(Field::name).toList();
    if (names.contains(title)) {
      return !title.equals(own);
    }
    String bare = bare(title);
    return !bare.isEmpty()
        && !bare.equals(bare(own))
        && names.stream().anyMatch(name -> bare(name).equals(bare));
  }

  /** So that "Card ID", "cardId" and "card_id" are one name. */
  private static String bare(String name) {
    return name.replaceAll("[^\\p{L}\\p{N}]", "").toLowerCase(Locale.ROOT);
  }

  /** Any title fits a text column, so only the other columns can tell. */
  private boolean isData(List<String> found, RawRow row) {
    if (found.size() != columns.size()
        || IntStream.range(0, found.size())
            .anyMatch(c -> bare(found.get(c)).equals(bare(columns.get(c).name())))) {
      return false;
    }
    int[] telling =
        IntStream.range(0, found.size())
            .filter(c -> !row.isNull(c) && !TEXTS.contains(columns.get(c).type().kind()))
            .toArray();
    return telling.length > 0
        && IntStream.of(telling).allMatch(c -> fits(found.get(c), columns.get(c).type()));
  }

  private boolean fits(String text, Type type) {
    try {
      TextFormat.parse(type, options.notation().toSql(type, text));
      return true;
    } catch (SqlException _) {
      return false;
    }
  }
}
