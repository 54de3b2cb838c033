package dev.dunlin.engine.api;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.connect.Connector;

/**
 * Views do not run while an upgrade replays the older release's log, so their last changes are not
 * kept. For a sink that wants each change, the shards keep a <em>trace</em> instead: the epochs of
 * that replay in which the tables under its view changed. It lies among the kept changes, under an
 * id that no relation has.
 */
public final class SinkTraces {
  private SinkTraces() {}

  public static RelationId ofWrites(Connector sink) {
    return new RelationId(Math.toIntExact(-2L * sink.id() - 1));
  }

  public static RelationId ofExpiries(Connector sink) {
    return new RelationId(Math.toIntExact(-2L * sink.id() - 2));
  }

  public static boolean isTrace(RelationId id) {
    return id.number() < 0;
  }
}
