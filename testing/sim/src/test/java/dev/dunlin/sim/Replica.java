package dev.dunlin.sim;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Relation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** A subscriber's copy of a view, which takes each change as it comes. */
final class Replica {
  private final Relation view;
  private final Subscription subscription;
  private final Map<List<String>, Long> counts = new HashMap<>();
  private final Map<List<String>, List<String>> byKey = new HashMap<>();

  /** The last version that it has whole, or 0 while it has part of one. */
  long version;

  int queryVersion;
  boolean hasEnded;

  Replica(Relation view, Subscription subscription) {
    this.view = view;
    this.subscription = subscription;
    follow();
  }

  /** How often each row occurs. */
  static Map<List<String>, Long> countsOf(Batch rows) {
    Map<List<String>, Long> counts = new HashMap<>();
    for (int row = 0; row < rows.size(); row++) {
      counts.merge(cells(rows, row), rows.weights()[row], Long::sum);
    }
    return counts;
  }

  Map<List<String>, Long> counts() {
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  private void follow() {
    var _ =
        subscription
            .next()
            .whenComplete((changes, failure) -> {
              hasEnded = failure != null;
              if (!hasEnded) {
                take(changes);
                follow();
              }
            });
  }

  private void take(Changes changes) {
    for (int row = 0; row < changes.ops().size(); row++) {
      List<String> cells = cells(changes.rows(), row);
      List<String> key = view.key().map(at -> at.stream().map(cells::get).toList()).orElse(cells);
      ChangeOp op = changes.ops().get(row);
      if (op == ChangeOp.REPLACE) {
        counts.merge(byKey.getOrDefault(key, List.of()), -1L, Long::sum);
      }
      counts.merge(cells, op == ChangeOp.DELETE ? -1L : 1L, Long::sum);
      byKey.put(key, cells);
    }
    version = changes.complete() ? changes.version() : 0;
    queryVersion = changes.queryVersion();
  }

  private static List<String> cells(Batch rows, int row) {
    return IntStream.range(0, rows.width())
        .mapToObj(column -> Objects.toString(rows.column(column).cell(row)))
        .toList();
  }
}
