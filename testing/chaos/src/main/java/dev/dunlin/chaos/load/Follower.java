package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.core.ChangeOp;
import java.util.List;

/** A subscriber, which records each whole version that it is given. */
abstract class Follower implements Client {
  static final long NOTHING = -1;

  final Stage stage;
  final String name;
  final Query query;
  private volatile long version = NOTHING;

  Follower(Stage stage, String name, Query query) {
    this.stage = stage;
    this.name = name;
    this.query = query;
  }

  long version() {
    return version;
  }

  void received(long newVersion, long queryVersion, List<ChangeOp> ops, List<List<Long>> rows) {
    stage.recorder.add(
        new Event.Received(name, query, stage.recorder.now(), newVersion, queryVersion, ops, rows));
    version = newVersion;
    if (query == Query.TOTALS) {
      stage.viewShown(newVersion);
    }
  }
}
