package dev.dunlin.testkit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A table with a revision column, whose inputs come in any order. In PostgreSQL, the function
 * {@code wins} of {@link Dialect#SETUP} remembers each key's highest revision.
 */
final class RevisedTable extends RandomTable {
  private final int revisionColumn;
  private final List<Integer> unused =
      IntStream.range(0, 400).boxed().collect(Collectors.toCollection(ArrayList::new));

  RevisedTable(String name, List<Family> families, Random random) {
    super(name, families, random);
    // PostgreSQL would not check a row that loses.
    required.clear();
    revisionColumn = addColumn("INT");
    Collections.shuffle(unused, random);
  }

  @Override
  String create() {
    return super.create() + Dialect.either(" WITH (revision = 'c" + revisionColumn + "')", "");
  }

  @Override
  String fill() {
    StringJoiner rows = new StringJoiner("), (", "VALUES (", ")");
    StringJoiner upserts = new StringJoiner("; INSERT INTO " + name + " ");
    for (int count = random.nextInt(1, 8); count > 0; count--) {
      List<String> key = values.pick(keys);
      int revision = unused.removeLast();
      String row =
          row(
              key,
              at -> at == revisionColumn ? "" + revision : cell(at).replace("DEFAULT", "NULL"));
      rows.add(row);
      upserts.add("SELECT %s WHERE %s %s".formatted(row, wins(key, revision), overwriting()));
    }
    return "INSERT INTO " + name + " " + Dialect.either(rows.toString(), upserts.toString());
  }

  @Override
  String revision(RandomQueries queries) {
    if (random.nextInt(3) > 0) {
      return fill();
    }
    List<String> key = values.pick(keys);
    int revision = unused.removeLast();
    return "DELETE FROM %s WHERE %s AND c%d <= %d%s"
        .formatted(
            name,
            hasKey(key),
            revisionColumn,
            revision,
            Dialect.either("", "; SELECT " + wins(key, revision)));
  }

  private String wins(List<String> key, int revision) {
    return "wins($$%s %s$$, %d)".formatted(name, key, revision);
  }
}
