package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.client.JavaValues;
import dev.dunlin.client.Subscriber;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import java.util.List;
import java.util.stream.IntStream;

/** Subscribes through the Java client, which resumes on another node by itself. */
final class JavaFollower extends Follower {
  private final Subscriber subscriber;

  JavaFollower(Stage stage, String name, Query query, Subscriber subscriber) {
    super(stage, name, query);
    this.subscriber = subscriber;
  }

  @Override
  public void run() throws InterruptedException {
    SqlException end = followUntilError();
    stage.recorder.breach(
        Promise.NO_GAP_OR_REPEAT,
        "%s could not go on after version %d: %s %s"
            .formatted(name, version(), end.state(), end.getMessage()));
  }

  SqlException followUntilError() throws InterruptedException {
    try (subscriber) {
      while (true) {
        Changes changes = subscriber.next();
        List<List<Long>> rows =
            IntStream.range(0, changes.rows().size())
                .mapToObj(row ->
                    JavaValues.row(subscriber.relation(), changes.rows(), row).stream()
                        .map(
                            cell -> cell instanceof Number number ? number.longValue() : Query.NULL)
                        .toList())
                .toList();
        received(changes.version(), changes.queryVersion(), changes.ops(), rows);
      }
    } catch (SqlException e) {
      return e;
    }
  }
}
