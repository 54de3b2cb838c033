package dev.dunlin.chaos.check;

import static java.util.stream.Collectors.groupingBy;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.History;
import dev.dunlin.chaos.history.ListTable;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Way;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds every sight of one list against the writes to it, and against the other sights. It needs no
 * subscriber to tell it what landed, since the list itself does.
 */
final class ListCheck {
  private record ListId(ListTable table, long number) {}

  /** It must hold each write that was acknowledged before {@code freshSince}. */
  private record Sight(String by, long freshSince, long at, long version, List<Long> items) {}

  private final ListId id;
  private final Verdicts verdicts;
  private final Map<Long, Event.Append> appends = new HashMap<>();

  private ListCheck(ListId id, List<Event.Append> writes, Verdicts verdicts) {
    this.id = id;
    this.verdicts = verdicts;
    writes.forEach(append -> appends.put(append.item(), append));
  }

  static void checkAll(History history, Verdicts verdicts) {
    Map<ListId, List<Sight>> sights = new HashMap<>();
    for (Event.ListRead read : history.all(Event.ListRead.class)) {
      sights
          .computeIfAbsent(new ListId(read.table(), read.list()), _ -> new ArrayList<>())
          .add(
              new Sight(
                  "a read on node " + read.node(),
                  read.isFresh() ? read.sent() : 0,
                  read.answered(),
                  read.version(),
                  read.items()));
    }
    for (Event.ListChange change : history.all(Event.ListChange.class)) {
      sights
          .computeIfAbsent(new ListId(ListTable.KEYED, change.list()), _ -> new ArrayList<>())
          .add(
              new Sight(
                  "a change over " + change.way(),
                  0,
                  change.at(),
                  change.version(),
                  change.items()));
    }
    Map<ListId, List<Event.Append>> writes =
        history.all(Event.Append.class).stream()
            .collect(groupingBy(append -> new ListId(append.table(), append.list())));
    sights.keySet().stream()
        .sorted(Comparator.comparingLong(ListId::number).thenComparing(ListId::table))
        .forEach(id ->
            new ListCheck(id, writes.getOrDefault(id, List.of()), verdicts)
                .check(sights.getOrDefault(id, List.of())));
  }

  private void check(List<Sight> unordered) {
    List<Sight> sights =
        unordered.stream().sorted(Comparator.comparingLong(Sight::version)).toList();
    for (int i = 0; i < sights.size(); i++) {
      checkPresent(sights.get(i));
      checkAbsent(sights.get(i));
      if (i > 0) {
        checkGrowth(sights.get(i - 1), sights.get(i));
      }
    }
    if (id.table() == ListTable.KEYED) {
      checkOrder(sights.getLast());
    }
  }

  /** Each item was sent to this list by then, was not refused, and is there once. */
  private void checkPresent(Sight sight) {
    Set<Long> seen = new HashSet<>();
    for (long item : sight.items()) {
      Event.Append append = appends.get(item);
      if (append == null || !seen.add(item)) {
        breach(
            Promise.COUNTED_ONCE,
            sight,
            "has item " + item + " more often than it was sent: " + append);
      } else if (append.outcome() == Outcome.REFUSED || append.sent() > sight.at()) {
        breach(
            append.way() == Way.TRANSACTION
                ? Promise.ONLY_COMMITS_SHOW
                : Promise.REFUSED_NEVER_SHOWS,
            sight,
            "has " + append);
      }
    }
    verdicts.count(Promise.COUNTED_ONCE, 1);
  }

  /** No item is missing that its version or its freshness promises. */
  private void checkAbsent(Sight sight) {
    Set<Long> items = new HashSet<>(sight.items());
    for (Event.Append append : appends.values()) {
      if (append.outcome() == Outcome.SAVED && !items.contains(append.item())) {
        boolean isInVersion = append.version() != 0 && append.version() <= sight.version();
        if (isInVersion || append.answered() < sight.freshSince()) {
          boolean isStale = append.version() > sight.version();
          breach(
              isStale ? Promise.READS_ARE_FRESH_OR_SAY_SO : Promise.SAVED_IS_KEPT,
              sight,
              "lacks " + append);
        }
      }
    }
    verdicts.count(Promise.SAVED_IS_KEPT, items.size());
    verdicts.count(
        Promise.ONLY_COMMITS_SHOW,
        appends.values().stream().anyMatch(append -> append.way() == Way.TRANSACTION) ? 1 : 0);
  }

  /** A list only grows, and is the same for all who see one version. */
  private void checkGrowth(Sight earlier, Sight later) {
    List<Long> before = earlier.items();
    List<Long> after = later.items();
    boolean hasGrown =
        id.table() == ListTable.KEYED
            ? before.size() <= after.size() && before.equals(after.subList(0, before.size()))
            : new HashSet<>(after).containsAll(before);
    verdicts.count(Promise.RESULTS_EQUAL_RECOMPUTATION, 1);
    if (!hasGrown || (earlier.version() == later.version() && before.size() != after.size())) {
      breach(
          Promise.RESULTS_EQUAL_RECOMPUTATION,
          later,
          "does not follow from %s at version %d".formatted(earlier.by(), earlier.version()));
    }
  }

  /** An item comes after each that was acknowledged before it was sent, by whichever client. */
  private void checkOrder(Sight last) {
    long latestSent = 0;
    for (long item : last.items()) {
      Event.Append append = appends.get(item);
      if (append != null && append.outcome() != Outcome.REFUSED) {
        verdicts.count(Promise.WRITES_KEEP_ORDER, 1);
        if (append.outcome() == Outcome.SAVED && append.answered() < latestSent) {
          breach(Promise.WRITES_KEEP_ORDER, last, "has a later write before " + append);
        }
        latestSent = Math.max(latestSent, append.sent());
      }
    }
  }

  private void breach(Promise promise, Sight sight, String what) {
    verdicts.breach(
        promise,
        sight.at(),
        "%s of list %d in %s at version %d %s"
            .formatted(sight.by(), id.number(), id.table().sqlName(), sight.version(), what));
  }
}
