package dev.dunlin.chaos.check;

import static java.util.Objects.requireNonNull;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.History;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.chaos.history.Way;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Holds a history against each promise. */
public final class Checker {
  /** Shards remember how a write ended for a day, however many others follow it. */
  private static final long REMEMBERED_MICROS = TimeUnit.DAYS.toMicros(1);

  private final History history;
  private final Verdicts verdicts = new Verdicts();
  private final QueryVersions queryVersions;

  /** The highest version that had been acknowledged by each time. */
  private final NavigableMap<Long, Long> acknowledged = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  private Checker(History history) {
    this.history = history;
    queryVersions = new QueryVersions(history, verdicts);
    for (Event.Write write : history.saved()) {
      acknowledged.put(
          write.answered(), Math.max(write.version(), acknowledged.lastEntry().getValue()));
    }
  }

  public static Verdicts check(History history) throws SQLException {
    Checker checker = new Checker(history);
    Verdicts verdicts = checker.verdicts;
    history
        .all(Event.Breach.class)
        .forEach(one -> verdicts.breach(one.promise(), one.at(), one.what()));
    List<Ledger> ledgers =
        Query.all(Query.Kind.TABLE).stream()
            .map(table -> new Ledger(table, history, verdicts))
            .toList();
    new ResultCheck(history, checker.queryVersions, verdicts).compare(ledgers);
    HistoryCheck.run(history, verdicts);
    checker.checkWrites();
    checker.checkForgotten();
    checker.checkReads();
    checker.checkFeeds();
    checker.checkAnswers();
    checker.checkFaults();
    checker.checkLists();
    checker.checkColumns();
    return verdicts;
  }

  private long acknowledgedBefore(long time) {
    return requireNonNull(acknowledged.lowerEntry(time)).getValue();
  }

  private void checkWrites() {
    Map<Long, Long> versions = new HashMap<>();
    for (Event.Write write : history.saved()) {
      versions.put(write.number(), write.version());
      long position = Collections.min(write.positions());
      long floor = acknowledgedBefore(write.sent());
      verdicts.expect(
          Promise.WRITES_KEEP_ORDER,
          position >= floor,
          write.answered(),
          () ->
              "write %d of %s got position %d, but was sent after %d was acknowledged"
                  .formatted(write.number(), write.client(), position, floor));
    }
    for (Event.Repeat repeat : history.all(Event.Repeat.class)) {
      Long first = versions.get(repeat.number());
      verdicts.expect(
          Promise.COUNTED_ONCE,
          Objects.equals(first, repeat.version()),
          repeat.answered(),
          () -> repeat + " first had version " + first);
    }
  }

  private void checkForgotten() {
    for (Event.Forgotten one : history.all(Event.Forgotten.class)) {
      verdicts.expect(
          Promise.COUNTED_ONCE,
          one.answered() > REMEMBERED_MICROS,
          one.answered(),
          () -> one + " within a day");
    }
  }

  private void checkReads() {
    Map<String, Long> seen = new HashMap<>();
    for (Event.Read read : history.all(Event.Read.class)) {
      String what =
          "%s read version %d of %s on node %d"
              .formatted(read.client(), read.version(), read.query(), read.node());
      rises(seen, read.client(), read.version(), read.version(), read.answered(), what);
      if (read.query().kind() == Query.Kind.VIEW && !read.rows().isEmpty()) {
        queryVersions.checkLabel(
            read.query(), read.version(), read.queryVersion(), read.answered(), what);
      }
      if (!read.warning().isEmpty()) {
        verdicts.expect(
            Promise.READS_ARE_FRESH_OR_SAY_SO,
            read.warning().matches("(?s).*\\b" + read.version() + "\\b.*"),
            read.answered(),
            () -> what + ", but was warned: " + read.warning());
      } else if (read.waits()) {
        long floor = acknowledgedBefore(read.sent());
        verdicts.expect(
            Promise.READS_ARE_FRESH_OR_SAY_SO,
            read.version() >= floor,
            read.answered(),
            () -> what + " with no warning, after " + floor + " was acknowledged");
      }
    }
  }

  private void checkFeeds() {
    Map<String, Long> seen = new HashMap<>();
    for (Event.Received one : history.all(Event.Received.class)) {
      String what = one.client() + " was given version " + one.version();
      rises(seen, one.client(), one.version(), one.version() + 1, one.at(), what);
      if (one.query().kind() == Query.Kind.VIEW) {
        queryVersions.checkLabel(one.query(), one.version(), one.queryVersion(), one.at(), what);
      }
    }
  }

  /** A version must be no lower than its client's floor, which then moves to {@code nextFloor}. */
  private void rises(
      Map<String, Long> floors, String client, long version, long nextFloor, long at, String what) {
    long floor = floors.getOrDefault(client, 0L);
    verdicts.expect(
        Promise.VERSIONS_ONLY_RISE,
        version >= floor,
        at,
        () -> what + ", when it needed at least " + floor);
    floors.put(client, nextFloor);
  }

  private void checkAnswers() {
    for (Event.Probe probe : history.all(Event.Probe.class)) {
      verdicts.expect(
          Promise.VIEWS_CHANGE_EVERYWHERE,
          probe.exists() == probe.wasCreated(),
          probe.at(),
          () ->
              "node %d said that %s %s"
                  .formatted(
                      probe.node(),
                      probe.view(),
                      probe.exists()
                          ? "exists, after its DROP"
                          : "does not exist, after its CREATE"));
    }
    for (Event.Access access : history.all(Event.Access.class)) {
      verdicts.expect(
          Promise.GRANTS_HOLD_EVERYWHERE,
          access.found() == access.expected(),
          access.at(),
          access::toString);
    }
    for (Event.Failure failure : history.all(Event.Failure.class)) {
      verdicts.expect(
          Promise.ERRORS_ARE_DOCUMENTED,
          Outcome.isPassing(failure.state()),
          failure.at(),
          failure::toString);
    }
  }

  private void checkLists() {
    ListCheck.checkAll(history, verdicts);
    ListFeedCheck.check(history, Way.HTTP, verdicts);
    ListFeedCheck.check(history, Way.KAFKA, verdicts);
    for (Event.AnsweredAgain repeat : history.all(Event.AnsweredAgain.class)) {
      verdicts.expect(
          Promise.COUNTED_ONCE,
          repeat.again().equals(repeat.first()),
          repeat.at(),
          repeat::toString);
    }
  }

  /** No client gives an added column another value than its default, so all rows have that. */
  private void checkColumns() {
    List<Event.Altered> alters = history.all(Event.Altered.class);
    for (Event.ListRead read : history.all(Event.ListRead.class)) {
      long owed =
          alters.stream()
              .filter(alter ->
                  read.isFresh() && alter.table() == read.table() && alter.at() < read.sent())
              .count();
      for (List<Long> cells : read.added()) {
        verdicts.expect(
            Promise.COLUMNS_CHANGE_EVERYWHERE,
            cells.equals(LongStream.rangeClosed(1, Math.max(owed, cells.size())).boxed().toList()),
            read.answered(),
            () ->
                "node %d gave a row of %s the cells %s, after %d columns were added"
                    .formatted(read.node(), read.table().sqlName(), cells, owed));
      }
    }
  }

  /** The rest went on without its node, so a write that it still held must not land afterwards. */
  private void checkOldWrite(Event.Write write, Event.Fault fault) {
    if (write.sent() < fault.end() && write.answered() > fault.start()) {
      verdicts.expect(
          Promise.NO_OLD_WRITE_LANDS,
          write.outcome() != Outcome.SAVED || write.version() <= acknowledgedBefore(fault.end()),
          write.answered(),
          () ->
              "node %d saved write %d after '%s', though it was sent before that ended"
                  .formatted(write.node(), write.number(), fault.what()));
    }
  }

  private void checkFaults() {
    Timeline timeline = new Timeline(history);
    List<Event.Write> writes = history.all(Event.Write.class);
    List<Event.Fault> faults = history.all(Event.Fault.class);
    // Faults from outside are known only by their stalls.
    verdicts.count(
        Promise.RECOVERS_UNAIDED, faults.isEmpty() ? timeline.recoveries().size() : faults.size());
    for (Event.Fault fault : faults) {
      verdicts.count(Promise.NODES_DO_NOT_CRASH, 1);
      if (fault.mustRideOut()) {
        verdicts.expect(
            Promise.NO_NODE_IS_NEEDED,
            timeline.servedBetween(fault.start(), fault.end()),
            fault.start(),
            () -> "no write was saved and shown during '" + fault.what() + "'");
      }
      Set<List<List<Long>>> sentBefore = new HashSet<>();
      for (Event.Write write : writes) {
        // Repeating an INSERT that did land saves nothing new.
        boolean isRepeat =
            write.outcome() == Outcome.UNKNOWN
                ? !sentBefore.add(write.rows())
                : sentBefore.contains(write.rows());
        if (!isRepeat && fault.mustRideOut() && fault.cutOff().contains(write.node())) {
          checkOldWrite(write, fault);
        }
        if (!isRepeat
            && fault.cutOff().contains(write.node())
            && write.sent() > fault.start()
            && write.sent() < fault.end()) {
          verdicts.expect(
              Promise.MINORITY_SAVES_NOTHING,
              write.outcome() != Outcome.SAVED || write.answered() >= fault.end(),
              write.answered(),
              () ->
                  "node %d saved write %d during '%s'"
                      .formatted(write.node(), write.number(), fault.what()));
        }
      }
    }
  }
}
