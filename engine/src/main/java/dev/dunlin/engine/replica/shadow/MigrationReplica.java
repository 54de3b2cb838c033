package dev.dunlin.engine.replica.shadow;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.Step;
import dev.dunlin.overlay.Ring;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs a copy of a shard beside its owner, from the owner's steps. The copy answers nobody, saves
 * nothing, and only keeps what it would have sent. So if the roster makes this node the owner, the
 * copy is a shard like any other that has lived through a change of routing terms.
 *
 * <pre>
 * asking      for a stream, once this node has the catalog
 * gathering   steps, until the stream covers all that follows a completed checkpoint
 * running     from that cut: first the steps that have gathered, and then each as it comes
 * </pre>
 *
 * <p>Whatever goes wrong, it starts over. Nothing that the cluster promises rests on it.
 */
final class MigrationReplica {
  private static final long REQUEST_MILLIS = 300;
  private static final long REPORT_MILLIS = 5_000;
  private static final long OWNER_LAG_MILLIS_MAX = 700;
  private static final long GAP_MILLIS_MAX = 2_000;

  /** Enough to keep its worker busy, and too few to hold up a live shard on the same thread. */
  private static final int LEAD_EPOCHS_MAX = 12;

  private final ShardId id;
  private final Environment environment;
  private final LocalShards localShards;
  private final CatalogHistory catalogHistory;
  private final MigrationReplicas.Post post;
  private final Readiness readiness = new Readiness();
  private final NavigableMap<Long, EpochCatalog> rulesByEpoch = new TreeMap<>();
  private LocalShard localShard;
  private long reportAtMillis;
  private long attempt;
  private long requestAtMillis;
  private @Nullable MigrationBacklog backlog;
  private boolean isOpened;
  private boolean isConnected;

  MigrationReplica(
      ShardId id, Environment environment, LocalShards localShards, MigrationReplicas.Post post) {
    this.id = id;
    this.environment = environment;
    this.localShards = localShards;
    this.post = post;
    catalogHistory = localShards.catalogHistory();
    localShard = localShards.unopened(id);
    attempt = environment.random().nextLong();
    requestAtMillis = nowMillis();
  }

  boolean isReady(Urgency urgency) {
    return readiness.isReady(urgency, nowMillis());
  }

  /** Whether the owner is late too, as every shard is while any replays. */
  boolean isOwnerLate() {
    return backlog != null && backlog.ownerLagMillis(nowMillis()) > OWNER_LAG_MILLIS_MAX;
  }

  /** Whether anybody could notice its takeover. */
  boolean hasWrites() {
    return readiness.hasWrites();
  }

  /** Whether it works as fast as it can, to get level with the owner. */
  boolean isCatchingUp() {
    return isOpened && !readiness.isLevel();
  }

  void tick(NodeId owner) {
    if (!localShard.worker().admin().overruns().isEmpty()) {
      // The owner may run that operator well, and its views must not be suspended for this.
      startOver("a meter has halted an operator");
    } else if (backlog != null && backlog.gapMillis(nowMillis()) > GAP_MILLIS_MAX) {
      startOver("a message from the owner was lost");
    }
    if (backlog != null
        && localShard.hasRun()
        && !readiness.isLevel()
        && nowMillis() >= reportAtMillis) {
      reportAtMillis = nowMillis() + REPORT_MILLIS;
      log(
          "is %d ms behind its owner"
              .formatted(backlog.lagMillis(localShard.finished(), nowMillis())));
    }
    if (localShards.hasCatalog(id) && nowMillis() >= requestAtMillis) {
      readiness.asked(nowMillis());
      requestAtMillis = nowMillis() + REQUEST_MILLIS;
      post.prepare(owner, new MigrationMessage.Request(id, attempt)).run();
    }
  }

  void receive(MigrationMessage.Frame frame, long backlogBytesMax) {
    if (frame.attempt() != attempt) {
      return;
    }
    if (backlog == null) {
      backlog = new MigrationBacklog(frame.stream(), frame.after());
    }
    if (backlog.stream != frame.stream()) {
      startOver("the owner has begun another stream");
    } else if (backlog.bytes() > backlogBytesMax) {
      startOver("it is too far behind");
    } else {
      backlog.add(frame.sequence(), frame.steps(), nowMillis());
    }
  }

  /** Does all that can be done now. */
  void advance(Ring ring, boolean mayOpen) {
    if (!localShard.equals(localShards.localShard(id))) {
      startOver("its files were damaged or have gone");
    }
    MigrationBacklog steps = backlog;
    if (steps == null) {
      return;
    }
    takeBarriers(steps);
    keepRules(steps);
    if (localShard.hasRun()) {
      if (!isConnected) {
        connect(steps, ring);
      }
      run(steps);
      return;
    }
    readiness.stopped(nowMillis());
    if (!isOpened) {
      steps.dropThrough(localShard.loadTarget());
      if (mayOpen && localShard.loadTarget() >= steps.after) {
        isOpened = true;
        reportAtMillis = nowMillis() + REPORT_MILLIS;
        localShards.open(localShard);
      }
    }
  }

  /** A node that owns no shard is not in the trees, and so hears no barrier of its own. */
  private void takeBarriers(MigrationBacklog steps) {
    while (localShards.owned().isEmpty()) {
      Optional<List<Bytes>> notices = steps.takeBarrier(catalogHistory.current());
      if (notices.isEmpty()) {
        return;
      }
      localShards.plan(() -> catalogHistory.close(notices.get()));
    }
  }

  /**
   * The catalog history forgets all but the last seconds, and a migration replica with cold caches
   * may lag further.
   */
  private void keepRules(MigrationBacklog steps) {
    rulesByEpoch.headMap(steps.droppedThrough(), true).clear();
    long first = (rulesByEpoch.isEmpty() ? steps.droppedThrough() : rulesByEpoch.lastKey()) + 1;
    for (long epoch = first; epoch <= catalogHistory.current(); epoch++) {
      EpochCatalog epochCatalog = catalogHistory.rulesAt(epoch).orElse(null);
      if (epochCatalog != null) {
        rulesByEpoch.put(epoch, epochCatalog);
      }
    }
  }

  private void run(MigrationBacklog steps) {
    steps.dropThrough(localShard.finished());
    for (Step step = steps.peekLogged(); step != null && isDue(step); step = steps.peekLogged()) {
      check(
          step.epoch() == localShard.closed() + 1,
          "a shadow got epoch %d after %d",
          step.epoch(),
          localShard.closed());
      EpochCatalog epochCatalog = rulesByEpoch.get(step.epoch());
      if (epochCatalog == null) {
        startOver("this node has skipped the catalog of an epoch");
        return;
      }
      if (step instanceof Step.Input input) {
        localShard.take(input.command().array(), epochCatalog, true);
        if (Command.isOfPiece(input.command().array())
            || Command.isRoutedWrites(input.command().array())) {
          readiness.tookWrite();
        }
      } else if (step instanceof Step.Close close) {
        localShard.close(epochCatalog, close);
      }
      steps.popLogged();
    }
    deliver(steps);
    readiness.measured(steps.lagMillis(localShard.finished(), nowMillis()), nowMillis());
  }

  private void deliver(MigrationBacklog steps) {
    for (Step.Delivery next = steps.takeDelivery(); next != null; next = steps.takeDelivery()) {
      localShard.deliver(next.route(), next.epoch(), next.sections());
    }
  }

  private void connect(MigrationBacklog steps, Ring ring) {
    isConnected = true;
    long[] neededAfter = new long[ring.roster().shards().size()];
    Arrays.fill(neededAfter, localShard.loadTarget());
    ShardWorker.ExchangeSender exchangeSender =
        new ShardWorker.ExchangeSender() {
          @Override
          public void send(ShardId shard, int route, long epoch, List<Section> sections) {
            if (steps.equals(backlog)) {
              steps.sent(route, epoch);
              deliver(steps);
            }
          }

          @Override
          public void whenClear(Runnable task) {
            task.run();
          }
        };
    localShard
        .worker()
        .connect(exchangeSender, ring, neededAfter, catalogHistory.current(), Long.MAX_VALUE);
  }

  private boolean isDue(Step step) {
    return step.epoch()
        <= Math.min(catalogHistory.current(), localShard.finished() + LEAD_EPOCHS_MAX);
  }

  private void startOver(String why) {
    log("starts over, because " + why);
    rulesByEpoch.clear();
    localShard = localShards.unopened(id);
    attempt = environment.random().nextLong();
    backlog = null;
    isOpened = false;
    isConnected = false;
    readiness.stopped(nowMillis());
  }

  private void log(String news) {
    environment.observer().log("the shadow of shard %d %s".formatted(id.number(), news));
  }

  private long nowMillis() {
    return environment.eventLoop().nowMillis();
  }
}
