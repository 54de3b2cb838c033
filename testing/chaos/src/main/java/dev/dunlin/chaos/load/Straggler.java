package dev.dunlin.chaos.load;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.chaos.history.Query;
import java.sql.SQLException;
import java.util.List;

/**
 * Sends revisions of cards that have been saved before, with no name. They must change nothing, so
 * they are not recorded: a deleted or revised card that comes back has no write to account for it.
 */
record Straggler(Stage stage, Session session) implements Client {
  private static final int PAUSE_MILLIS = 200;
  private static final int WRITES_PER_NODE = 10;

  @Override
  public void run() throws InterruptedException {
    try (session) {
      while (!stage.isStopping()) {
        List<List<Long>> cards = stage.savedCards();
        try {
          if (!cards.isEmpty()) {
            Jdbc.execute(session.open(), SqlWriter.insert(Query.CARDS, cards));
          }
        } catch (SQLException e) {
          session.failed("write", e);
        }
        session.wander(WRITES_PER_NODE);
        Thread.sleep(PAUSE_MILLIS);
      }
    }
  }
}
