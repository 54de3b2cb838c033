package dev.dunlin.chaos.check;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.History;
import dev.dunlin.chaos.history.ListTable;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Way;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Follows the copy of the keyed lists that an HTTP subscriber or a sink's consumer keeps. */
final class ListFeedCheck {
  private ListFeedCheck() {}

  /** No change comes twice or out of order, and after each version the copy has all up to it. */
  static void check(History history, Way way, Verdicts verdicts) {
    List<Event.ListChange> changes =
        history.all(Event.ListChange.class).stream().filter(change -> change.way() == way).toList();
    Queue<Event.Append> due =
        new ArrayDeque<>(
            history.all(Event.Append.class).stream()
                .filter(append -> append.table() == ListTable.KEYED)
                .filter(append -> append.outcome() == Outcome.SAVED && append.version() != 0)
                .sorted(Comparator.comparingLong(Event.Append::version))
                .toList());
    Map<Long, Event.ListChange> copy = new HashMap<>();
    for (int i = 0; i < changes.size(); i++) {
      Event.ListChange change = changes.get(i);
      Event.ListChange last = copy.put(change.list(), change);
      verdicts.expect(
          Promise.NO_GAP_OR_REPEAT,
          (last == null || last.version() < change.version())
              && (i == 0 || changes.get(i - 1).version() <= change.version()),
          change.at(),
          () ->
              "version %d of list %d came over %s again, or late"
                  .formatted(change.version(), change.list(), way));
      // The run may have ended in the middle of the last version.
      boolean endsVersion =
          i + 1 < changes.size() && changes.get(i + 1).version() > change.version();
      while (endsVersion && !due.isEmpty() && due.element().version() <= change.version()) {
        Event.Append append = due.remove();
        Event.ListChange held = copy.get(append.list());
        verdicts.expect(
            Promise.NO_GAP_OR_REPEAT,
            held != null && held.items().contains(append.item()),
            change.at(),
            () -> "version %d came over %s without %s".formatted(change.version(), way, append));
      }
    }
  }
}
