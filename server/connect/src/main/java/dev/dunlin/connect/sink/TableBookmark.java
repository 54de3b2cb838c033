package dev.dunlin.connect.sink;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A table's row in {@code dunlin_sinks}.
 *
 * @param stream names all that the version counts for. After a colon, it has the numbers of the
 *     table's columns that were written
 */
record TableBookmark(String stream, long version) {
  /** Before a stream, it makes that fit no writer, so that a snapshot follows. */
  static final String OUTDATED = "-";

  static String stream(String name, List<Integer> columns) {
    return columns.stream().map(String::valueOf).collect(Collectors.joining(",", name + ":", ""));
  }

  /** The oid of the table that was written. Format 7 had the number of its file there. */
  String table() {
    return stream.replaceAll(".* |:.*", "");
  }

  /** Empty if they are not known. */
  List<Integer> columns() {
    return Stream.of(stream.split("[:,]", -1)).skip(1).map(Integer::valueOf).toList();
  }

  boolean isOutdated() {
    return stream.startsWith(OUTDATED);
  }

  TableBookmark outdated() {
    return isOutdated() ? this : new TableBookmark(OUTDATED + stream, version);
  }
}
