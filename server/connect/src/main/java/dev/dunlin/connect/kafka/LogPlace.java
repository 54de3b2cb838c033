package dev.dunlin.connect.kafka;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Where a Debezium event is in the log of a database other than PostgreSQL. */
record LogPlace(String major, String minor) {
  /** Of MySQL and MariaDB; of SQL Server, Db2 and Informix; and of Oracle. */
  private static final List<List<String>> FIELDS =
      List.of(
          List.of("file", "pos"),
          List.of("commit_lsn", "change_lsn"),
          List.of("commit_scn", "scn"));

  /** Each is a number, a name that ends in one, or hexadecimal digits of a fixed width. */
  private static final Comparator<String> ORDER =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  /** From the event's block {@code source}. */
  static Optional<LogPlace> of(Map<String, String> source) {
    return FIELDS.stream()
        .filter(source.keySet()::containsAll)
        .findFirst()
        .map(names ->
            new LogPlace(
                source.getOrDefault(names.getFirst(), ""),
                source.getOrDefault(names.getLast(), "")));
  }

  boolean isBefore(LogPlace other) {
    return Arrays.compare(
            new String[] {major, minor}, new String[] {other.major, other.minor}, ORDER)
        < 0;
  }
}
