package dev.dunlin.chaos.check;

import dev.dunlin.bench.check.HeldRows;
import dev.dunlin.chaos.check.Recomputation.Asked;
import dev.dunlin.chaos.check.Recomputation.Digest;
import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.History;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Query;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares every read, and every version that a view's subscriber held, with DuckDB's answer. */
final class ResultCheck {
  /** After this many, a wrong result is counted, but its rows are not worked out. */
  private static final int EXPLAINED_MAX = 5;

  private record Result(
      String what, long at, Asked asked, Digest digest, Supplier<List<? extends List<?>>> rows) {
    long version() {
      return asked.version();
    }
  }

  private final Verdicts verdicts;
  private final QueryVersions queryVersions;
  private final Map<Query, List<Result>> results = new EnumMap<>(Query.class);

  ResultCheck(History history, QueryVersions queryVersions, Verdicts verdicts) {
    this.queryVersions = queryVersions;
    this.verdicts = verdicts;
    history.feeds().forEach(this::follow);
    for (Event.Read read : history.all(Event.Read.class)) {
      add(
          read.query(),
          new Result(
              read.client() + " on node " + read.node(),
              read.answered(),
              new Asked(read.version(), read.key()),
              Digest.of(read.rows()),
              read::rows));
    }
  }

  void compare(List<Ledger> ledgers) throws SQLException {
    long known = ledgers.stream().mapToLong(Ledger::knownThrough).min().orElseThrow();
    try (Recomputation reference = new Recomputation(ledgers)) {
      for (Map.Entry<Query, List<Result>> entry : results.entrySet()) {
        Query query = entry.getKey();
        Map<Long, List<Result>> byFloor =
            entry.getValue().stream()
                .filter(result -> result.version() <= known)
                .sorted(Comparator.comparingLong(Result::version))
                .collect(
                    Collectors.groupingBy(
                        result -> queryVersions.floorAt(query, result.version()),
                        TreeMap::new,
                        Collectors.toList()));
        for (Map.Entry<Long, List<Result>> some : byFloor.entrySet()) {
          compare(reference, query, some.getKey(), some.getValue());
        }
      }
    }
  }

  private void compare(Recomputation reference, Query query, long floor, List<Result> given)
      throws SQLException {
    Map<Asked, Digest> right =
        reference.digests(query, floor, given.stream().map(Result::asked).distinct().toList());
    Promise promise =
        query.kind() == Query.Kind.TABLE
            ? Promise.SAVED_IS_KEPT
            : Promise.RESULTS_EQUAL_RECOMPUTATION;
    verdicts.count(Promise.RESULTS_EQUAL_RECOMPUTATION, given.size());
    int wrong = 0;
    for (Result result : given) {
      if (!result.digest().equals(right.get(result.asked()))) {
        String how =
            wrong++ < EXPLAINED_MAX
                ? ": " + reference.difference(query, floor, result.asked(), result.rows().get())
                : "";
        verdicts.breach(
            promise,
            result.at(),
            "%s had a wrong %s at version %d%s"
                .formatted(result.what(), query, result.version(), how));
      }
    }
  }

  private void follow(List<Event.Received> feed) {
    Query query = feed.getFirst().query();
    HeldRows held = new HeldRows(Optional.of(query.key()));
    boolean madeSense = true;
    for (int i = 0; i < feed.size(); i++) {
      Event.Received received = feed.get(i);
      apply(received, held);
      verdicts.count(Promise.NO_GAP_OR_REPEAT, received.rows().size());
      if (madeSense && held.nonsense().isPresent()) {
        madeSense = false;
        verdicts.breach(
            Promise.NO_GAP_OR_REPEAT,
            received.at(),
            received.client() + ": " + held.nonsense().get());
      }
      // A table's changes are checked one by one, in its ledger.
      if (query.kind() == Query.Kind.VIEW) {
        List<Event.Received> soFar = feed.subList(0, i + 1);
        add(
            query,
            new Result(
                received.client(),
                received.at(),
                new Asked(received.version(), Event.ALL_KEYS),
                Digest.of(held.rows()),
                () -> replay(soFar)));
      }
    }
  }

  private static List<List<@Nullable Object>> replay(List<Event.Received> feed) {
    HeldRows held = new HeldRows(Optional.of(feed.getFirst().query().key()));
    feed.forEach(received -> apply(received, held));
    return held.rows();
  }

  private static void apply(Event.Received received, HeldRows held) {
    for (int row = 0; row < received.rows().size(); row++) {
      held.apply(
          received.version(), received.ops().get(row), new ArrayList<>(received.rows().get(row)));
    }
  }

  private void add(Query query, Result result) {
    results.computeIfAbsent(query, _ -> new ArrayList<>()).add(result);
  }
}
