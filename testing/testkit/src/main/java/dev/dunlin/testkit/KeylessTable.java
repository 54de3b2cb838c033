package dev.dunlin.testkit;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table with no primary key, whose rows come in copies. */
final class KeylessTable extends RandomTable {
  /** How many rows it may hold by now. */
  private int sizeMax;

  KeylessTable(String name, List<Family> families, Random random) {
    super(name, families, random);
  }

  @Override
  String create() {
    return "CREATE TABLE %s (%s)".formatted(name, declarations());
  }

  @Override
  String fill() {
    if (sizeMax > KEYS_MAX) {
      sizeMax = 0;
      return "TRUNCATE " + name;
    }
    List<String> choices = Stream.generate(() -> row(values.pick(keys))).limit(4).toList();
    int count = random.nextInt(1, 8);
    sizeMax += count;
    return Stream.generate(() -> values.pick(choices))
        .limit(count)
        .collect(Collectors.joining("), (", "INSERT INTO " + name + " VALUES (", ")"));
  }
}
