package dev.dunlin.chaos.check;

import static java.util.Objects.requireNonNull;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.History;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.core.ChangeOp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * One table's inputs with their positions, held against what the table's subscriber was given.
 *
 * <p>A saved row is where its acknowledgment said. A row whose outcome is unknown may land once or
 * never, so that alone is taken from the subscriber, and the views must then agree with it.
 */
final class Ledger {
  /** From this position, a key has this row. A key alone means that it has none. */
  record Change(long position, List<Long> row) {
    boolean isDelete() {
      return row.size() == 1;
    }
  }

  private record Sent(Event.Write write, int place) {
    List<Long> row() {
      return write.rows().get(place);
    }
  }

  private final Query table;
  private final Verdicts verdicts;
  private final Map<Long, List<Sent>> sentByKey = new TreeMap<>();
  private final Map<Long, List<Change>> shownByKey = new HashMap<>();
  private final NavigableMap<Long, Long> arrivals = new TreeMap<>();
  private final List<List<Change>> changesByKey = new ArrayList<>();

  Ledger(Query table, History history, Verdicts verdicts) {
    this.table = table;
    this.verdicts = verdicts;
    history.all(Event.Write.class).stream()
        .filter(write -> write.table() == table)
        .sorted(Comparator.comparingLong(Event.Write::number))
        .forEach(this::add);
    history.all(Event.Received.class).stream()
        .filter(one -> one.query() == table)
        .forEach(this::add);
    sentByKey.forEach((key, sent) -> {
      List<Change> shown = shownByKey.getOrDefault(key, List.of());
      List<Change> changes = changes(inputs(sent, shown));
      changesByKey.add(changes);
      compare(changes, shown, sent);
    });
  }

  Query table() {
    return table;
  }

  /** For each key, its changes in the order of their positions. */
  List<List<Change>> changesByKey() {
    return changesByKey;
  }

  /** Past this version, nobody saw whether a write landed. */
  long knownThrough() {
    return arrivals.isEmpty() ? 0 : arrivals.lastKey();
  }

  private void add(Event.Write write) {
    for (int place = 0; place < write.rows().size(); place++) {
      sentByKey
          .computeIfAbsent(write.rows().get(place).getFirst(), _ -> new ArrayList<>())
          .add(new Sent(write, place));
    }
    switch (write.outcome()) {
      case SAVED -> verdicts.count(Promise.SAVED_IS_KEPT, write.rows().size());
      case REFUSED -> verdicts.count(Promise.REFUSED_NEVER_SHOWS, write.rows().size());
      case UNKNOWN -> {}
    }
  }

  private void add(Event.Received received) {
    arrivals.put(received.version(), received.at());
    for (int i = 0; i < received.rows().size(); i++) {
      List<Long> row = received.rows().get(i);
      sentByKey.computeIfAbsent(row.getFirst(), _ -> new ArrayList<>());
      shownByKey
          .computeIfAbsent(row.getFirst(), _ -> new ArrayList<>())
          .add(
              new Change(
                  received.version(),
                  received.ops().get(i) == ChangeOp.DELETE ? List.of(row.getFirst()) : row));
    }
  }

  /** The writes of one key that landed, in the order in which they were sent. */
  private List<Change> inputs(List<Sent> sent, List<Change> shown) {
    List<Change> inputs = new ArrayList<>();
    long latest = 0;
    for (Sent one : sent) {
      OptionalLong position =
          switch (one.write().outcome()) {
            case SAVED -> OptionalLong.of(one.write().positions().get(one.place()));
            case UNKNOWN -> landing(one.row(), shown, latest);
            case REFUSED -> OptionalLong.empty();
          };
      if (position.isPresent()) {
        Change input = new Change(position.getAsLong(), one.row());
        if (input.position() < latest) {
          verdicts.breach(
              Promise.WRITES_KEEP_ORDER,
              one.write().answered(),
              "%s wrote %s, but its earlier write of that key landed at %d"
                  .formatted(one.write().client(), input, latest));
        }
        latest = Math.max(latest, input.position());
        inputs.add(input);
      }
    }
    return inputs;
  }

  /**
   * No client writes a key again after an unknown delete. A delete does not show if it lands in the
   * epoch that put the row there.
   */
  private static OptionalLong landing(List<Long> row, List<Change> shown, long latest) {
    if (row.size() > 1) {
      return shown.stream()
          .filter(change -> change.row().equals(row))
          .mapToLong(Change::position)
          .findFirst();
    }
    if (shown.isEmpty()) {
      return OptionalLong.of(latest);
    }
    return shown.getLast().isDelete()
        ? OptionalLong.of(Math.max(latest, shown.getLast().position()))
        : OptionalLong.empty();
  }

  /** The last input of each position, where it makes a difference. */
  private static List<Change> changes(List<Change> inputs) {
    Map<Long, Change> last = new TreeMap<>();
    inputs.forEach(input -> last.put(input.position(), input));
    List<Change> changes = new ArrayList<>();
    for (Change input : last.values()) {
      if (changes.isEmpty() ? !input.isDelete() : !changes.getLast().row().equals(input.row())) {
        changes.add(input);
      }
    }
    return changes;
  }

  private void compare(List<Change> expected, List<Change> shown, List<Sent> sent) {
    Set<Change> unseen = new LinkedHashSet<>(expected);
    for (Change change : shown) {
      verdicts.count(Promise.COUNTED_ONCE, 1);
      if (!unseen.remove(change)) {
        List<Sent> same = sent.stream().filter(one -> one.row().equals(change.row())).toList();
        boolean refused =
            !same.isEmpty()
                && same.stream().allMatch(one -> one.write().outcome() == Outcome.REFUSED);
        verdicts.breach(
            refused ? Promise.REFUSED_NEVER_SHOWS : Promise.COUNTED_ONCE,
            arrival(change),
            "%s showed %s, which %s"
                .formatted(
                    table,
                    change,
                    refused
                        ? "was refused to " + same.getFirst().write().client()
                        : "no write accounts for"));
      }
    }
    for (Change change : unseen) {
      if (change.position() <= knownThrough()) {
        verdicts.breach(
            Promise.SAVED_IS_KEPT,
            arrival(change),
            "%s did not show %s of %s".formatted(table, change, sent.getFirst().write().client()));
      }
    }
  }

  private long arrival(Change change) {
    return requireNonNull(arrivals.ceilingEntry(change.position())).getValue();
  }
}
