package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.ListTable;
import java.util.Random;

/** Adds columns to the tables of lists, under their writers and readers. */
record Alterer(Lists lists, Session session, Random random) implements Client {
  private static final int COLUMNS_MAX = 100;
  private static final int PAUSE_MILLIS_MAX = 4000;

  @Override
  public void run() throws InterruptedException {
    for (int number = 1; number <= COLUMNS_MAX && !lists.stage.isStopping(); number++) {
      for (ListTable table : ListTable.values()) {
        try (session) {
          session.define(
              "ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s INT NOT NULL DEFAULT %d"
                  .formatted(table.sqlName(), Lists.addedColumn(number), number));
        }
        lists.stage.recorder.add(new Event.Altered(table, number, lists.stage.recorder.now()));
      }
      lists.columnAdded(number);
      Thread.sleep(random.nextInt(PAUSE_MILLIS_MAX));
    }
  }
}
