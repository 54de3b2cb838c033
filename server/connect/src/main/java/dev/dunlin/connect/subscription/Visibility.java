package dev.dunlin.connect.subscription;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which committed transactions a query in the database has seen.
 *
 * @param end the first id that is past them all
 */
record Visibility(int end, Set<Integer> running) {
  /** The text of pg_current_snapshot has the lowest running id, the end, and the running ids. */
  static Visibility parse(String snapshot) {
    List<Integer> ids =
        Stream.of(snapshot.split("[:,]", 0)).map(id -> (int) Long.parseLong(id)).toList();
    return new Visibility(ids.get(1), Set.copyOf(ids.subList(2, ids.size())));
  }

  boolean sees(int transaction) {
    return transaction - end < 0 && !running.contains(transaction);
  }
}
