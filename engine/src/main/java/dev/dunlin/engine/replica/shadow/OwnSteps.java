package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Forwarded;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.replica.epoch.Forwarder;
import dev.dunlin.engine.replica.resident.Step;
import dev.dunlin.log.Entry;
import dev.dunlin.log.InputLog;
import dev.dunlin.log.LogTail;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A spare's steps: inputs from its own copy of the log, and rows from its own {@link SpareTrees}.
 * Neither passes through the owner's worker, and both go on under another owner.
 *
 * <p>It takes entries out of the log as soon as they are committed, so that a spare with cold
 * caches may lag behind a trim. Nobody sends it anything again, but in a new routing term. So it
 * cannot know that it will get every round, and finds a gap only by waiting.
 */
final class OwnSteps implements StepSource {
  /**
   * When it learns of its shard's close, other shards may have sent rows of so many epochs more.
   */
  private static final int EPOCHS_UNDER_WAY = 2;

  /** Long enough for the rows that a new routing term sends again. */
  private static final long GAP_MILLIS_MAX = 5_000;

  private static final long REPEAT_NEED_MILLIS = 1_000;

  private final NodeId self;
  private final Environment environment;
  private final InputLog log;
  private final CatalogHistory catalogHistory;
  private final Spares spares;
  private final Post post;
  private final Runnable canGoOn;
  private Ring ring;
  private Shard shard;
  private SpareTrees trees;
  private @Nullable Reading reading;
  private ReplicaMessage.@Nullable Need toldNeed;
  private long toldAtMillis;

  /** One attempt to get every step after some epoch. */
  private static final class Reading {
    final LogTail tail;
    final Backlog backlog;

    final Forwarder forwarder = new Forwarder();

    /** The rows of the write route, until their epoch's close is filed. */
    final NavigableMap<Long, Forwarded> forwarded = new TreeMap<>();

    /** Taken from the tail, but it waits for a barrier or for those rows. */
    @Nullable Entry held;

    boolean hasPrepares;
    boolean hasSkippedBarriers;
    long heardThrough;

    Reading(LogTail tail) {
      this.tail = tail;
      backlog = new Backlog(tail.after() + EPOCHS_UNDER_WAY);
    }
  }

  OwnSteps(
      Ring ring,
      Shard shard,
      NodeId self,
      Environment environment,
      InputLog log,
      CatalogHistory catalogHistory,
      Spares spares,
      Post post,
      Runnable canGoOn) {
    this.canGoOn = canGoOn;
    this.ring = ring;
    this.shard = shard;
    this.self = self;
    this.environment = environment;
    this.log = log;
    this.catalogHistory = catalogHistory;
    this.spares = spares;
    this.post = post;
    trees = new SpareTrees(ring, shard, environment, spares, this::take);
  }

  /** Goes on under a later roster of the same history. */
  void adopt(Ring next) {
    boolean isNewTerm = next.roster().routing() != ring.roster().routing();
    ring = next;
    shard = next.shard(shard.id());
    if (isNewTerm) {
      trees.abandon();
      trees = new SpareTrees(ring, shard, environment, spares, this::take);
    }
  }

  /** The node has stopped running the shard as a spare. */
  void abandon() {
    trees.abandon();
    startOver();
  }

  void receiveExchange(NodeId from, WireReader message) {
    trees.receive(from, message);
  }

  void receive(ReplicaMessage.Lead lead) {
    trees.follow(lead);
    if (reading != null) {
      reading.backlog.noteOwnerFinished(lead.finished(), nowMillis());
    }
  }

  @Override
  public @Nullable Backlog gather() {
    if (reading == null) {
      reading = log.tail(shard.id()).map(Reading::new).orElse(null);
    }
    Reading present = reading;
    if (present == null) {
      return null;
    }
    Entry entry = present.held == null ? next(present) : present.held;
    while (entry != null && tryToFile(entry, present)) {
      entry = next(present);
    }
    present.held = entry;
    return present.backlog;
  }

  /** It forwards the logged writes as soon as it reads their close, as the owner does. */
  private @Nullable Entry next(Reading from) {
    Entry entry = from.tail.next();
    if (entry != null) {
      from.forwarder
          .take(entry, shard, ring)
          .ifPresent(sections -> trees.send(Routes.WRITES, entry.epoch(), sections));
    }
    return entry;
  }

  private boolean tryToFile(Entry entry, Reading into) {
    long epoch = entry.epoch();
    if (epoch <= into.backlog.droppedThrough()) {
      into.hasPrepares = false;
      return true;
    }
    switch (entry) {
      case Entry.Input input -> {
        Step.Input step = Step.Input.of(input, ring.roster().histories());
        into.hasPrepares |= Command.isPrepare(step.command().array());
        into.backlog.add(step, nowMillis());
      }
      case Entry.Close _ -> {
        into.hasSkippedBarriers |= catalogHistory.barrierOf(epoch - 1).isEmpty();
        Forwarded rows = into.forwarded.get(epoch);
        Optional<Step.Close> close =
            rows == null || into.hasSkippedBarriers || epoch > catalogHistory.current()
                ? Optional.empty()
                : Step.Close.of(epoch, into.hasPrepares, rows, catalogHistory);
        if (close.isEmpty()) {
          return false;
        }
        into.hasPrepares = false;
        into.forwarded.headMap(epoch, true).clear();
        into.backlog.add(close.get(), nowMillis());
        into.backlog.noteClosed(epoch, nowMillis());
      }
    }
    return true;
  }

  private void take(Step.Delivery delivery) {
    if (reading == null) {
      return;
    }
    if (delivery.route() == Routes.WRITES) {
      reading.forwarded.putIfAbsent(
          delivery.epoch(), new Forwarded(shard.id(), delivery.sections()));
    } else {
      reading.backlog.add(delivery, nowMillis());
    }
    canGoOn.run();
  }

  @Override
  public void offer(int route, long epoch, List<Section> sections) {
    trees.send(route, epoch, sections);
  }

  @Override
  public Optional<String> fault() {
    if (reading == null) {
      return Optional.empty();
    } else if (reading.tail.isLost()) {
      return Optional.of("its log was trimmed before it could read it");
    } else if (reading.hasSkippedBarriers) {
      return Optional.of("this node has skipped the catalog of an epoch");
    }
    Entry held = reading.held;
    long routeGapMillis =
        held == null || reading.forwarded.containsKey(held.epoch())
            ? 0
            : reading.backlog.lagMillis(held.epoch() - 1, nowMillis());
    return Math.max(routeGapMillis, reading.backlog.gapMillis(nowMillis())) > GAP_MILLIS_MAX
        ? Optional.of("some rows for it were lost")
        : Optional.empty();
  }

  @Override
  public void tick(long finished) {
    trees.forgetBehind(catalogHistory.safeCut());
    if (reading == null) {
      return;
    }
    Backlog backlog = reading.backlog;
    reading.forwarded.headMap(backlog.droppedThrough(), true).clear();
    reading.heardThrough =
        trees.heardThrough(Math.max(reading.heardThrough, backlog.droppedThrough()));
    boolean isSuccessor = shard.successor().equals(Optional.of(self));
    ReplicaMessage.Need need =
        new ReplicaMessage.Need(
            shard.id(), reading.heardThrough, finished, isSuccessor ? backlog.after : 0);
    if (!need.equals(toldNeed) || nowMillis() - toldAtMillis >= REPEAT_NEED_MILLIS) {
      toldNeed = need;
      toldAtMillis = nowMillis();
      shard.group().stream()
          .filter(replica -> !replica.equals(self))
          .forEach(replica -> post.prepare(replica, need).run());
    }
  }

  @Override
  public void startOver() {
    if (reading != null) {
      reading.tail.close();
    }
    reading = null;
  }

  private long nowMillis() {
    return environment.eventLoop().nowMillis();
  }
}
