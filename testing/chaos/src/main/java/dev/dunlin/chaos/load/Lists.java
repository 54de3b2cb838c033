package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.ListTable;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Way;
import java.util.Arrays;
import java.util.List;

/** What the clients of the {@link ListTable}s share. */
final class Lists {
  /** Gathers the rows of each list that has no key. */
  static final String VIEW = "dunlin_chaos_gathered";

  /** All writers move on to a new list this often, so that no row grows long. */
  private static final long MICROS_PER_LIST = 2_000_000;

  /** An item, and the list that it is meant for. */
  record Item(ListTable table, long list, long number) {
    String appendSql() {
      return table.append(list, number);
    }

    /** As a row of JSON, with any more fields. */
    String json(String more) {
      return "{\"id\": %d, \"items\": \"%d\"%s}".formatted(list, number, more);
    }
  }

  final Stage stage;
  private volatile int columnsAdded;

  Lists(Stage stage) {
    this.stage = stage;
  }

  static List<Long> parse(String items) {
    return Arrays.stream(items.split(" ")).map(Long::valueOf).toList();
  }

  /** The name of the column that is added in this place, from 1. That number is its default. */
  static String addedColumn(int number) {
    return "added_" + number;
  }

  long current() {
    return stage.recorder.now() / MICROS_PER_LIST;
  }

  Item newItem(ListTable table) {
    return new Item(table, current(), stage.nextNumber());
  }

  /** How many columns both tables have gained. */
  int columnsAdded() {
    return columnsAdded;
  }

  void columnAdded(int number) {
    columnsAdded = number;
  }

  /** Records a write that has just ended. */
  void ended(Way way, Item item, long sent, Outcome outcome, long version) {
    stage.recorder.add(
        new Event.Append(
            way,
            item.table(),
            item.list(),
            item.number(),
            sent,
            stage.recorder.now(),
            outcome,
            version));
  }
}
