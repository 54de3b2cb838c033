package dev.dunlin.engine;

import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.CatalogStateMachine;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.overlay.Shard;
import java.util.List;
import java.util.Optional;

/** Parts with nothing in them, for tests of other parts. */
public final class Blanks {
  /** It has the whole ring, and no replica. */
  public static final Shard SHARD =
      new Shard(
          new ShardId(1),
          Long.MIN_VALUE,
          Long.MAX_VALUE,
          List.of(),
          List.of(),
          List.of(),
          Optional.empty(),
          true);

  private Blanks() {}

  /** Nobody listens to it. */
  public static CatalogHistory history() {
    return new CatalogHistory(
        new CatalogStateMachine.Listener() {
          @Override
          public void defined(long ticket, long version, boolean changed) {}

          @Override
          public void rejected(long ticket, SqlException error) {}

          @Override
          public void applied(List<Command.ControlRecord> controlRecords, long version) {}
        },
        0);
  }
}
