package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Offload;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.dataflow.TableHorizon;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.Horizons;
import dev.dunlin.segment.ExpiryReadAhead;
import java.util.Map;

/**
 * Tells a shard's {@link ExpiryReadAhead} which rows the next steps of the horizons will ask for,
 * and says whether the shard may propose those steps yet. It only advises: no answer rests on it.
 */
final class ExpiryPreparation {
  /** A review visits every operator, and a step can come no more often than this. */
  private static final int REVIEW_EPOCHS = 4;

  private final Tables tables;
  private final ShardFlow flow;
  private final ExpiryReadAhead readAhead;
  private final Offload offload;
  private Horizons reviewed = Horizons.NONE;
  private long nextReview;

  ExpiryPreparation(Tables tables, ShardFlow flow, ExpiryReadAhead readAhead, Offload offload) {
    this.tables = tables;
    this.flow = flow;
    this.readAhead = readAhead;
    this.offload = offload;
  }

  /**
   * To be called as each epoch closes.
   *
   * @param next where the shard would take the horizon of each table that has a retention
   */
  boolean isReadyFor(
      Map<RelationId, TableHorizon> next, long epoch, long finished, EpochCatalog rules) {
    if (!flow.hasRetentionsOf(rules.plan())) {
      // The operators have yet to learn how their rows leave.
      nextReview = epoch;
      return !readAhead.hasLongFiles();
    }
    // A drain catches up with what has been read, and its next step may grow past that at any time.
    if (epoch >= nextReview
        || !rules.horizons().equals(reviewed)
        || tables.drainPace.hasBacklog()) {
      nextReview = epoch + REVIEW_EPOCHS;
      reviewed = rules.horizons();
      readAhead.review(
          finished,
          expectations -> {
            flow.expectExpiry(reviewed.forViews(), next, expectations);
            tables.expectExpiry(next, expectations);
          });
    }
    tables.drainPace.setMayGrow(readAhead.hasRoomForLongerSteps());
    readAhead.advance(offload);
    return !readAhead.isBehind();
  }
}
