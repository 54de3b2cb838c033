package dev.dunlin.engine.replica.shadow;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.Step;
import dev.dunlin.overlay.Ring;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs a copy of a shard beside its owner. The copy answers no read and saves nothing, and keeps
 * all that it sends or would have sent. So if the roster makes this node the owner, the copy is a
 * shard like any other that has lived through a change of routing terms.
 *
 * <pre>
 * waiting     for its {@link StepSource} to begin a backlog
 * gathering   steps, until the backlog covers all that follows a completed checkpoint
 * running     from that cut: first the steps that have gathered, and then each as it comes
 * </pre>
 *
 * <p>Whatever goes wrong, it starts over. Nothing that the cluster promises rests on it.
 */
final class ShardReplica {
  private static final long REPORT_MILLIS = 5_000;
  private static final long OWNER_LAG_MILLIS_MAX = 700;

  /** If an owner has halted the same operator, a suspension is logged well within this time. */
  private static final long HALTED_MILLIS_MAX = 3_000;

  /** Enough to keep its worker busy, and too few to hold up a live shard on the same thread. */
  private static final int LEAD_EPOCHS_MAX = 12;

  /** Runners that are so many epochs apart count as level. */
  private static final int LEVEL_EPOCHS = 2;

  final StepSource source;
  private final ShardId id;
  private final Environment environment;
  private final LocalShards localShards;
  private final CatalogHistory catalogHistory;
  private final Readiness readiness = new Readiness();
  private final NavigableMap<Long, EpochCatalog> rulesByEpoch = new TreeMap<>();
  private LocalShard localShard;
  private long reportAtMillis;
  private OptionalLong haltedSinceMillis = OptionalLong.empty();
  private @Nullable Backlog backlog;
  private boolean isOpened;
  private boolean isConnected;

  ShardReplica(ShardId id, StepSource source, Environment environment, LocalShards localShards) {
    this.id = id;
    this.source = source;
    this.environment = environment;
    this.localShards = localShards;
    catalogHistory = localShards.catalogHistory();
    localShard = localShards.unopened(id);
  }

  boolean isReady(Urgency urgency) {
    return readiness.isReady(urgency, nowMillis());
  }

  /**
   * Whether a planned move is to wait for this spare. One that is not running would have to replay,
   * and one may have no answers for the first writes of a routing term.
   */
  boolean isUnfit(Optional<Lead> lead) {
    boolean isFit =
        isRunning()
            && lead.filter(
                    word -> Math.max(localShard.finished(), word.finished()) >= word.firstLive())
                .isPresent();
    return !isFit && !readiness.hasOutwaitedAll(nowMillis());
  }

  /** Whether the owner is late too, as every shard is while any replays. */
  boolean isOwnerLate() {
    return backlog != null && backlog.ownerLagMillis(nowMillis()) > OWNER_LAG_MILLIS_MAX;
  }

  /** Whether it needs a later checkpoint than it has, while its owner is late in making one. */
  boolean awaitsLateCheckpoint() {
    return !isOpened && isOwnerLate() && localShard.loadTarget() < requireNonNull(backlog).after;
  }

  /** Whether anybody could notice its takeover. */
  boolean hasWrites() {
    return readiness.hasWrites();
  }

  /** Whether it works as fast as it can, to get level with the owner. */
  boolean isCatchingUp() {
    return isOpened && !readiness.isLevel();
  }

  /** How long ago the owner finished the first epoch that the copy has not. Empty until it runs. */
  OptionalLong lagMillis() {
    return backlog != null && isConnected
        ? OptionalLong.of(backlog.lagMillis(localShard.finished(), nowMillis()))
        : OptionalLong.empty();
  }

  /** Whether it has its state, and nothing keeps it from standing in for the owner. */
  boolean isRunning() {
    return isConnected && !hasHalts() && source.fault().isEmpty();
  }

  LocalShard localShard() {
    return localShard;
  }

  long backlogBytes() {
    return backlog == null ? 0 : backlog.bytes();
  }

  /** {@code isAwaited} says whether the roster is to make it an owner once it is ready. */
  void tick(boolean isAwaited) {
    haltedSinceMillis =
        hasHalts() ? OptionalLong.of(haltedSinceMillis.orElse(nowMillis())) : OptionalLong.empty();
    if (nowMillis() - haltedSinceMillis.orElse(nowMillis()) > HALTED_MILLIS_MAX) {
      // The owner runs that operator well, and its views must not be suspended for this.
      startOver("a meter has halted an operator");
    }
    source.fault().ifPresent(this::startOver);
    if (lagMillis().isPresent() && !readiness.isLevel() && nowMillis() >= reportAtMillis) {
      reportAtMillis = nowMillis() + REPORT_MILLIS;
      log("is %d ms behind its owner".formatted(lagMillis().orElseThrow()));
    }
    if (!localShards.hasRoomForCopies()) {
      readiness.lackedRoom(nowMillis());
    }
    if (!isAwaited) {
      readiness.notAsked();
    } else if (localShards.hasCatalog(id)) {
      readiness.asked(nowMillis());
    }
    source.tick(hasHalts() ? 0 : localShard.finished());
  }

  /** Does all that can be done now. */
  void advance(Ring ring, boolean mayOpen) {
    if (!localShard.equals(localShards.localShard(id))) {
      startOver("its files were damaged or have gone");
    }
    Backlog steps = source.gather();
    backlog = steps;
    if (steps == null) {
      return;
    }
    keepRules(steps);
    if (localShard.hasRun()) {
      if (!isConnected) {
        isConnected = true;
        localShard
            .worker()
            .connectAsCopy(new Output(steps), ring, localShard.closed(), catalogHistory.current());
      }
      run(steps, LEAD_EPOCHS_MAX);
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

  /**
   * The running copy is about to own its shard, and will then read the log. That may be trimmed far
   * past a copy that lags, so it first takes all steps that have gathered.
   */
  void takeBacklog() {
    Backlog steps = requireNonNull(source.gather());
    keepRules(steps);
    run(steps, Integer.MAX_VALUE);
  }

  /**
   * A routing term has begun, and dropped the rounds that were under way. An owner that lags would
   * keep all shards waiting for its parts of those, until it had made up its whole lag.
   */
  void resendIfAhead(Lead lead) {
    if (isConnected && localShard.finished() > lead.resentAfter() + LEVEL_EPOCHS) {
      localShard.worker().repeatAfter(lead.start().noneNeedThrough());
    }
  }

  void startOver(String why) {
    log("starts over, because " + why);
    source.startOver();
    rulesByEpoch.clear();
    localShard = localShards.unopened(id);
    haltedSinceMillis = OptionalLong.empty();
    backlog = null;
    isOpened = false;
    isConnected = false;
    readiness.stopped(nowMillis());
  }

  /**
   * The catalog history forgets all but the last seconds, and a copy with cold caches may lag
   * further.
   */
  private void keepRules(Backlog steps) {
    rulesByEpoch.headMap(steps.droppedThrough(), true).clear();
    long first = (rulesByEpoch.isEmpty() ? steps.droppedThrough() : rulesByEpoch.lastKey()) + 1;
    for (long epoch = first; epoch <= catalogHistory.current(); epoch++) {
      EpochCatalog epochCatalog = catalogHistory.rulesAt(epoch).orElse(null);
      if (epochCatalog != null) {
        rulesByEpoch.put(epoch, epochCatalog);
      }
    }
  }

  private void run(Backlog steps, int leadEpochsMax) {
    steps.dropThrough(localShard.finished());
    for (Step step = steps.peekLogged();
        step != null && isDue(step, leadEpochsMax);
        step = steps.peekLogged()) {
      check(
          step.epoch() == localShard.closed() + 1,
          "a copy got epoch %d after %d",
          step.epoch(),
          localShard.closed());
      EpochCatalog epochCatalog = rulesByEpoch.get(step.epoch());
      if (epochCatalog == null) {
        startOver("this node has skipped the catalog of an epoch");
        return;
      }
      if (step instanceof Step.Input input) {
        localShard.take(
            input.command().array(), epochCatalog, !source.isAwaited(input.command().array()));
        if (Command.isOfPiece(input.command().array())
            || Command.isRoutedWrites(input.command().array())) {
          readiness.tookWrite();
        }
      } else if (step instanceof Step.Close close) {
        localShard.close(epochCatalog, close);
        if (close.forwarded().rowCount() > 0) {
          readiness.tookWrite();
        }
      }
      steps.popLogged();
    }
    steps.deliveries.giveTo(localShard);
    if (hasHalts()) {
      readiness.stopped(nowMillis());
    } else {
      readiness.measured(steps.lagMillis(localShard.finished(), nowMillis()), nowMillis());
    }
  }

  /** Whether it has halted something that no logged suspension has settled. */
  private boolean hasHalts() {
    return !localShard.worker().admin().overruns().isEmpty();
  }

  /**
   * Only an owner's meter may halt a view. And if the owner floods, subscribers must stop just
   * there, since they go on from the rows that it keeps. So the copy leaves to the owner all that
   * it has halted, and every epoch that comes near to a flood. Its worker publishes both before it
   * hands over the messages.
   */
  private boolean mayRace(long epoch) {
    return !hasHalts() && epoch > localShard.worker().admin().lastLargeEpoch();
  }

  private boolean isDue(Step step, int leadEpochsMax) {
    return step.epoch()
        <= Math.min(catalogHistory.current(), localShard.finished() + leadEpochsMax);
  }

  private void log(String news) {
    environment.observer().log("its copy of shard %d %s".formatted(id.number(), news));
  }

  private long nowMillis() {
    return environment.eventLoop().nowMillis();
  }

  /** Takes what the copy sends, for as long as it runs from this backlog. */
  private final class Output implements ShardWorker.ExchangeSender {
    private final Backlog steps;

    Output(Backlog steps) {
      this.steps = steps;
    }

    @Override
    public void send(ShardId shard, int route, long epoch, List<Section> sections) {
      if (!steps.equals(backlog)) {
        return;
      }
      if (mayRace(epoch)) {
        source.offer(route, epoch, sections);
      }
      if (Routes.isForShards(route) && epoch > steps.droppedThrough()) {
        steps.deliveries.sent(route, epoch);
        steps.deliveries.giveTo(localShard);
      }
    }

    @Override
    public void whenClear(Runnable task) {
      task.run();
    }
  }
}
