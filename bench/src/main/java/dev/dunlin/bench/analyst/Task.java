package dev.dunlin.bench.analyst;

import java.util.Arrays;
import java.util.Locale;

/** What the analyst does, in this order. */
public enum Task {
  /** {@code SELECT * FROM payments LIMIT 2}. */
  LIMIT,
  /** An aggregate of the last five minutes. */
  RECENT,
  /** An aggregate of the whole table. */
  WHOLE,
  /** A query that takes long for each row, and reads them all. */
  SLOW,
  /** A new view that keeps a few payments. */
  FILTER,
  AGGREGATE,
  /** A new aggregate of the last ten minutes, by a constant time. */
  SINCE,
  /** The same by {@code now()}. */
  NOW,
  /** A view gets another {@code WHERE}. */
  WHERE,
  JOIN,
  /** A new filter, while an aggregate by card and minute is built. */
  BESIDE,
  /** Twenty new views at once. */
  TWENTY,
  /** The retention gets an hour shorter. It is done once that hour has left. */
  SHORTEN,
  /** All nodes are killed and started. It is done once a view has been read. */
  COLD;

  public static Task named(String name) {
    return Arrays.stream(values())
        .filter(task -> task.label().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "there is no task \"%s\": choose among %s"
                    .formatted(name, Arrays.stream(values()).map(Task::label).toList())));
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
