package dev.dunlin.engine.shadow;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.resident.Resident;
import dev.dunlin.engine.resident.Residents;
import dev.dunlin.engine.resident.Step;
import dev.dunlin.engine.rules.Ledger;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.engine.shard.ShardWorker;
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
 * gathering   steps, until the stream covers all that follows a safe cut
 * running     from that cut: first the steps that have gathered, and then each as it comes
 * </pre>
 *
 * <p>Whatever goes wrong, it starts over. Nothing that the cluster promises rests on it.
 */
final class Shadow {
  private static final long REQUEST_MILLIS = 300;
  private static final long REPORT_MILLIS = 5_000;
  private static final long OWNER_LAG_MILLIS_MAX = 700;
  private static final long GAP_MILLIS_MAX = 2_000;

  /** Enough to keep its worker busy, and too few to hold up a live shard on the same thread. */
  private static final int LEAD_EPOCHS_MAX = 12;

  private final ShardId id;
  private final Environment environment;
  private final Residents residents;
  private final Ledger ledger;
  private final Shadows.Post post;
  private final Readiness readiness = new Readiness();
  private final NavigableMap<Long, Rules> rulesByEpoch = new TreeMap<>();
  private Resident resident;
  private long reportAtMillis;
  private long attempt;
  private long requestAtMillis;
  private @Nullable Backlog backlog;
  private boolean isOpened;
  private boolean isConnected;

  Shadow(ShardId id, Environment environment, Residents residents, Shadows.Post post) {
    this.id = id;
    this.environment = environment;
    this.residents = residents;
    this.post = post;
    ledger = residents.ledger();
    resident = residents.unopened(id);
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
    if (!resident.worker().overruns().isEmpty()) {
      // The owner may run that operator well, and its views must not be suspended for this.
      startOver("a meter has halted an operator");
    } else if (backlog != null && backlog.gapMillis(nowMillis()) > GAP_MILLIS_MAX) {
      startOver("a message from the owner was lost");
    }
    if (backlog != null
        && resident.hasRun()
        && !readiness.isLevel()
        && nowMillis() >= reportAtMillis) {
      reportAtMillis = nowMillis() + REPORT_MILLIS;
      log(
          "is %d ms behind its owner"
              .formatted(backlog.lagMillis(resident.finished(), nowMillis())));
    }
    if (residents.hasCatalog(id) && nowMillis() >= requestAtMillis) {
      readiness.asked(nowMillis());
      requestAtMillis = nowMillis() + REQUEST_MILLIS;
      post.prepare(owner, new ShadowMessage.Request(id, attempt)).run();
    }
  }

  void receive(ShadowMessage.Frame frame, long backlogBytesMax) {
    if (frame.attempt() != attempt) {
      return;
    }
    if (backlog == null) {
      backlog = new Backlog(frame.stream(), frame.after());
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
    if (!resident.equals(residents.resident(id))) {
      startOver("its files were damaged or have gone");
    }
    Backlog steps = backlog;
    if (steps == null) {
      return;
    }
    takeBarriers(steps);
    keepRules(steps);
    if (resident.hasRun()) {
      if (!isConnected) {
        connect(steps, ring);
      }
      run(steps);
      return;
    }
    readiness.stopped(nowMillis());
    if (!isOpened) {
      steps.dropThrough(resident.loadTarget());
      if (mayOpen && resident.loadTarget() >= steps.after) {
        isOpened = true;
        reportAtMillis = nowMillis() + REPORT_MILLIS;
        residents.open(resident);
      }
    }
  }

  /** A node that owns no shard is not in the trees, and so hears no barrier of its own. */
  private void takeBarriers(Backlog steps) {
    while (residents.owned().isEmpty()) {
      Optional<List<Bytes>> notices = steps.takeBarrier(ledger.current());
      if (notices.isEmpty()) {
        return;
      }
      residents.plan(() -> ledger.close(notices.get()));
    }
  }

  /** The ledger forgets all but the last seconds, and a shadow with cold caches may lag further. */
  private void keepRules(Backlog steps) {
    rulesByEpoch.headMap(steps.droppedThrough(), true).clear();
    long first = (rulesByEpoch.isEmpty() ? steps.droppedThrough() : rulesByEpoch.lastKey()) + 1;
    for (long epoch = first; epoch <= ledger.current(); epoch++) {
      Rules rules = ledger.rulesAt(epoch).orElse(null);
      if (rules != null) {
        rulesByEpoch.put(epoch, rules);
      }
    }
  }

  private void run(Backlog steps) {
    steps.dropThrough(resident.finished());
    for (Step step = steps.peekLogged(); step != null && isDue(step); step = steps.peekLogged()) {
      check(
          step.epoch() == resident.closed() + 1,
          "a shadow got epoch %d after %d",
          step.epoch(),
          resident.closed());
      Rules rules = rulesByEpoch.get(step.epoch());
      if (rules == null) {
        startOver("this node has skipped the catalog of an epoch");
        return;
      }
      if (step instanceof Step.Input input) {
        resident.take(input.command().array(), rules, true);
        if (Command.isOfPiece(input.command().array())) {
          readiness.tookWrite();
        }
      } else if (step instanceof Step.Close close) {
        resident.close(rules, close);
      }
      steps.popLogged();
    }
    deliver(steps);
    readiness.measured(steps.lagMillis(resident.finished(), nowMillis()), nowMillis());
  }

  private void deliver(Backlog steps) {
    for (Step.Delivery next = steps.takeDelivery(); next != null; next = steps.takeDelivery()) {
      resident.deliver(next.route(), next.epoch(), next.sections());
    }
  }

  private void connect(Backlog steps, Ring ring) {
    isConnected = true;
    long[] neededAfter = new long[ring.roster().shards().size()];
    Arrays.fill(neededAfter, resident.loadTarget());
    ShardWorker.Trunk trunk =
        new ShardWorker.Trunk() {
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
    resident.worker().connect(trunk, ring, neededAfter, ledger.current(), Long.MAX_VALUE);
  }

  private boolean isDue(Step step) {
    return step.epoch() <= Math.min(ledger.current(), resident.finished() + LEAD_EPOCHS_MAX);
  }

  private void startOver(String why) {
    log("starts over, because " + why);
    rulesByEpoch.clear();
    resident = residents.unopened(id);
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
    return environment.hub().nowMillis();
  }
}
