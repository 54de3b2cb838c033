package dev.dunlin.serve.direct;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.overlay.Awaited;
import dev.dunlin.overlay.Levels;
import java.util.Optional;

/** Checks an operator's request to end an upgrade, and passes it on to the cluster. */
final class LevelRaises {
  private LevelRaises() {}

  /** Returns the level that governs now. The vote checks the members again, as they are by then. */
  static int ask(Database database, int level) {
    NodeStatus status = database.status();
    if (!status.ready() || !status.knowsRoster()) {
      throw new SqlException(SqlState.UNAVAILABLE, "this node does not serve yet");
    }
    Levels levels = status.roster().levels();
    if (level > levels.floor() + 1) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER,
          "the cluster is at level %d, and can only go to %d from there: upgrade one release at a time"
              .formatted(levels.floor(), levels.floor() + 1));
    }
    if (level > levels.floor()) {
      Optional<String> behind = Awaited.addresses(levels.behind(status.roster().members()));
      if (behind.isPresent()) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER,
            "level %d needs the new release on %s. Start each with it, or give it up with `dunlin remove-node`"
                .formatted(level, behind.get()));
      }
      database.raiseLevel(level);
    }
    return database.catalog().level().number();
  }
}
