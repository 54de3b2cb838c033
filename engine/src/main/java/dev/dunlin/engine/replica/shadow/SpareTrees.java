package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.replica.resident.Step;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import dev.dunlin.tree.Trees;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A spare's part in the exchanges of one routing term, at its owner's place: it relays every round,
 * sends its shard's rows if the owner has yet to, and gets those for its shard.
 */
final class SpareTrees {
  private final Shard shard;
  private final long routing;
  private final Spares spares;
  private final Consumer<Step.Delivery> deliveries;
  private final Grid grid;
  private final Trees trees;

  /** Where the shard is among those of its owner. */
  private final int shardIndex;

  /** The owner's latest word in this term. */
  private ReplicaMessage.@Nullable Lead lead;

  /** Those that came before any such word. */
  private final List<Step.Delivery> unjudged = new ArrayList<>();

  private long lastSafeCut;
  private boolean abandoned;

  SpareTrees(
      Ring ring,
      Shard shard,
      Environment environment,
      Spares spares,
      Consumer<Step.Delivery> deliveries) {
    this.shard = shard;
    this.spares = spares;
    this.deliveries = deliveries;
    routing = ring.roster().routing();
    shardIndex = ring.ownedBy(shard.owner()).indexOf(shard);
    grid = new Grid(ring.roster());
    trees =
        Trees.ofSpare(
            shard.owner(),
            ring,
            grid,
            ExchangeRules.unless(() -> abandoned, environment.offload()),
            new FromTrees(environment));
  }

  void abandon() {
    abandoned = true;
  }

  void receive(NodeId from, WireReader message) {
    trees.receive(from, message);
  }

  void follow(ReplicaMessage.Lead next) {
    if (next.routing() == routing && (lead == null || next.finished() > lead.finished())) {
      lead = next;
      unjudged.forEach(this::judge);
      unjudged.clear();
    }
  }

  /** It leaves to the owner all that is sent again, and all that the owner has sent already. */
  void send(int route, long epoch, List<Section> sections) {
    if (!abandoned && lead != null && epoch >= lead.firstLive() && epoch > lead.finished()) {
      trees.send(shard.id(), route, epoch, ExchangeRules.reachable(grid, route, sections));
    }
  }

  /**
   * The last epoch of which it has all rows, given that it had those up to {@code known}. An owner
   * sends its spares a part of each round, so once it has finished an epoch, a round that is not
   * open here has ended. Should that part be late, the spare only starts over.
   */
  long heardThrough(long known) {
    if (lead == null || lead.finished() < lead.firstLive()) {
      return known;
    }
    return Math.max(known, Math.min(lead.finished(), trees.firstUndeliveredAfter(known) - 1));
  }

  /** Gives up the rounds that were still open a whole checkpoint ago. */
  void forgetBehind(long safeCut) {
    if (safeCut > lastSafeCut) {
      long forgotten = lastSafeCut;
      trees.forgetBefore(forgotten + 1);
      unjudged.removeIf(delivery -> delivery.epoch() <= forgotten);
      lastSafeCut = safeCut;
    }
  }

  /** Senders leave out the rows of epochs that the shard's owner said it had no need of. */
  private void judge(Step.Delivery delivery) {
    if (lead == null) {
      unjudged.add(delivery);
    } else if (delivery.epoch() > lead.resentAfter()) {
      deliveries.accept(delivery);
    }
  }

  private final class FromTrees extends ExchangeRules {
    FromTrees(Environment environment) {
      super(environment.memory());
    }

    @Override
    public byte[] seal(Consumer<WireWriter> body) {
      return spares.out.sealExchange(routing, body);
    }

    @Override
    public void send(NodeId to, byte[] message) {
      spares.out.send(to, message);
    }

    @Override
    public void sendToSpares(NodeId owner, byte[] message) {
      spares.sendTo(owner, message);
    }

    @Override
    public void malformed(NodeId from, MalformedException why) {
      spares.out.hangUp(from, why);
    }

    @Override
    public void heard(int route, long epoch) {}

    @Override
    public void deliver(int route, long epoch, Trees.Delivery delivery) {
      if (Routes.isForShards(route)) {
        judge(new Step.Delivery(epoch, route, delivery.byShard().get(shardIndex)));
      }
    }
  }
}
