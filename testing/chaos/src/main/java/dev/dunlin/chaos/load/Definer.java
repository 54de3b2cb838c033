package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;

/** Creates a view over the live tables, uses it through other nodes, drops it, and starts again. */
final class Definer implements Client {
  private static final int LIFE_MILLIS_MAX = 4000;

  private final Stage stage;
  private final DunlinClient client;
  private final Random random;
  private final Session session;
  private final Reader reader;

  Definer(Stage stage, DunlinClient client, Random random) {
    this.stage = stage;
    this.client = client;
    this.random = random;
    session = new Session(stage, "definer", random);
    reader = new Reader(stage, session, random);
  }

  @Override
  public void run() throws InterruptedException {
    List<Query> shapes =
        Query.all(Query.Kind.VIEW).stream().filter(view -> view.changesWith().isEmpty()).toList();
    try (session) {
      while (!stage.isStopping()) {
        Query shape = shapes.get(random.nextInt(shapes.size()));
        String name = shape.sqlName() + "_" + stage.nextNumber();
        boolean isSettled = session.define(shape.create(name));
        probe(shape, name, true);
        Thread follower = Thread.ofVirtual().start(() -> follow(shape, name));
        try {
          Thread.sleep(random.nextInt(LIFE_MILLIS_MAX));
          session.define("DROP MATERIALIZED VIEW IF EXISTS " + name);
          // A CREATE that got no answer may bring the view back.
          if (isSettled) {
            probe(shape, name, false);
            follower.join();
          }
        } finally {
          follower.interrupt();
        }
      }
    }
  }

  private void probe(Query shape, String name, boolean wasCreated) throws InterruptedException {
    while (true) {
      session.close();
      boolean exists = true;
      try {
        reader.read(shape, name, true);
      } catch (SQLException e) {
        if (!Session.state(e).equals(SqlState.UNDEFINED_TABLE)) {
          session.failed("read", e);
          continue;
        }
        exists = false;
      }
      stage.recorder.add(
          new Event.Probe(session.node(), name, stage.recorder.now(), wasCreated, exists));
      return;
    }
  }

  /** The subscription must end, and say that the view is gone. */
  private void follow(Query shape, String name) {
    SqlException end;
    try {
      end = new JavaFollower(stage, name, shape, client.subscribe(name)).followUntilError();
    } catch (SqlException e) {
      end = e;
    } catch (InterruptedException _) {
      return;
    }
    if (!end.state().equals(SqlState.UNDEFINED_TABLE) && !Thread.currentThread().isInterrupted()) {
      stage.failed(name, Event.ANY_NODE, "subscribe", end.state(), end.getMessage());
    }
  }
}
