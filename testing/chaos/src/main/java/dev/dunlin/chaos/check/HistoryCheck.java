package dev.dunlin.chaos.check;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.History;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.ViewChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A history sink must have recorded just the changes that a subscriber of its view was given, each
 * once. {@link ResultCheck} compares that subscriber's rows with a recomputation.
 */
final class HistoryCheck {
  private HistoryCheck() {}

  static void run(History history, Verdicts verdicts) {
    for (Event.HistoryRead read : history.all(Event.HistoryRead.class)) {
      history.feeds().stream()
          .filter(feed -> feed.getFirst().query() == read.view())
          .max(Comparator.comparingLong(feed -> feed.getLast().version()))
          .ifPresent(feed -> compare(read, feed, verdicts));
    }
  }

  private static void compare(
      Event.HistoryRead read, List<Event.Received> feed, Verdicts verdicts) {
    long through = Math.min(read.through(), feed.getLast().version());
    Map<ViewChange, Integer> surplus = new LinkedHashMap<>();
    read.changes().forEach(change -> surplus.merge(change, 1, Integer::sum));
    changesOf(feed).forEach(change -> surplus.merge(change, -1, Integer::sum));
    surplus.forEach((change, count) -> {
      if (change.version() <= through) {
        verdicts.expect(
            Promise.HISTORY_HAS_EACH_CHANGE_ONCE,
            count == 0,
            read.at(),
            () -> "the history %s %s".formatted(count < 0 ? "lacks" : "has an extra", change));
      }
    });
  }

  private static List<ViewChange> changesOf(List<Event.Received> feed) {
    Map<List<Long>, List<Long>> held = new HashMap<>();
    List<ViewChange> changes = new ArrayList<>();
    for (Event.Received received : feed) {
      for (int place = 0; place < received.rows().size(); place++) {
        List<Long> row = received.rows().get(place);
        List<Long> key = row.subList(0, received.query().key().size());
        List<Long> after = received.ops().get(place).removes() ? List.of() : row;
        changes.add(
            new ViewChange(
                received.version(),
                received.queryVersion(),
                received.ops().get(place).name().toLowerCase(Locale.ROOT),
                held.getOrDefault(key, List.of()),
                after));
        held.put(key, after);
      }
    }
    return changes;
  }
}
