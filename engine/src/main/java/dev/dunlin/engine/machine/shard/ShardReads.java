package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.Allowance;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The reads of one shard. The event loop calls these methods, which queue their work for the
 * shard's thread.
 */
public final class ShardReads {
  private final Turns turns;
  private final Questions questions;
  private final Sender sender;
  private final ShardFlow flow;
  private final AtomicInteger dropsQueued = new AtomicInteger();

  ShardReads(Turns turns, Questions questions, Sender sender, ShardFlow flow) {
    this.turns = turns;
    this.questions = questions;
    this.sender = sender;
    this.flow = flow;
  }

  public void ask(Message.Ask ask, Allowance allowance) {
    turns.submit(() -> questions.ask(ask, allowance));
  }

  /** As {@link #ask}, for a question that takes next to no time: it passes the queue if it can. */
  public void lookUp(Message.Ask ask, Allowance allowance) {
    turns.submitNext(() -> {
      if (sender.isUpToDate() && dropsQueued.get() == 0) {
        questions.lookUp(ask, allowance);
      } else {
        // What waits in the queue would drop it with the last term's questions.
        ask(ask, allowance);
      }
    });
  }

  /** Stops all reads, since a new request term has their gateways ask again. */
  public void dropAll() {
    dropsQueued.incrementAndGet();
    turns.submit(() -> {
      questions.dropAll();
      dropsQueued.decrementAndGet();
    });
  }

  /** Stops the reads of a gateway that has left. */
  public void dropAllOf(NodeId gateway) {
    turns.submit(() -> questions.dropAllOf(gateway));
  }

  /** See {@link ShardFlow#finishedByStage}. */
  public Map<Integer, Long> finishedByStage() {
    return flow.finishedByStage();
  }

  /** A version at which some relations can be read though others lag, or 0. It queues nothing. */
  public long finishedFor(List<RelationId> relations, CatalogVersion catalog) {
    if (relations.isEmpty()) {
      return flow.finishedFor(Relation.UNASSIGNED, true);
    }
    return relations.stream()
        .mapToLong(relation ->
            catalog
                .find(relation)
                .map(found -> flow.finishedFor(relation, found instanceof Relation.Table))
                .orElse(0L))
        .min()
        .orElse(0);
  }
}
