package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Way;
import tools.jackson.databind.JsonNode;

/** Follows the table of keyed lists, whose changes come as JSON, and records each. */
abstract class ListFollower implements Client {
  final Stage stage;
  final Way way;
  private volatile long lastChange = Follower.NOTHING;

  ListFollower(Stage stage, Way way) {
    this.stage = stage;
    this.way = way;
  }

  /** The version of the last change that it was given. */
  long lastChange() {
    return lastChange;
  }

  void received(JsonNode row) {
    long version = row.get("_version").asLong();
    stage.recorder.add(
        new Event.ListChange(
            way,
            row.get("id").asLong(),
            stage.recorder.now(),
            version,
            Lists.parse(row.get("items").asString())));
    lastChange = version;
  }
}
