package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Forwarded;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.replica.resident.Step;
import dev.dunlin.log.Entry;
import dev.dunlin.log.InputLog;
import dev.dunlin.log.LogTail;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A spare's steps: inputs from its own copy of the log, and rows from its own trees. Neither passes
 * through the owner's worker, and both go on under another owner.
 *
 * <p>It takes entries out of the log as soon as they are committed, so that a spare with cold
 * caches may lag behind a trim. Its trees ask for what is lost, but only for a few seconds. So it
 * finds a gap by waiting.
 */
final class OwnSteps implements StepSource, Spare {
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

  private final Post post;

  private final Spares spares;
  private final Runnable canGoOn;
  private Ring ring;
  private Shard shard;
  private @Nullable Place place;
  private @Nullable Lead lead;

  /** Those that came before the owner's first word of the term. */
  private final List<Step.Delivery> unjudged = new ArrayList<>();

  private @Nullable Reading reading;
  private OptionalLong rewoundTo = OptionalLong.empty();
  private ReplicaMessage.@Nullable Need toldNeed;
  private long toldAtMillis;

  /** One attempt to get every step after some epoch. */
  private static final class Reading {
    final LogTail tail;
    final Backlog backlog;
    final Gap overOwner = new Gap();
    final Gap overSpare = new Gap();

    /** The rows of the write route, until their epoch is finished. */
    final NavigableMap<Long, Forwarded> forwarded = new TreeMap<>();

    /** Taken from the tail, but it waits for a barrier or for those rows. */
    @Nullable Entry held;

    boolean hasPrepares;
    boolean hasSkippedBarriers;
    long heardThrough;

    Reading(LogTail tail, OptionalLong cut) {
      this.tail = tail;
      backlog =
          new Backlog(
              cut.isPresent()
                  ? Math.max(cut.getAsLong(), tail.after())
                  : tail.after() + EPOCHS_UNDER_WAY);
    }
  }

  OwnSteps(
      Ring ring,
      Shard shard,
      NodeId self,
      Environment environment,
      InputLog log,
      CatalogHistory catalogHistory,
      Post post,
      Spares spares,
      Runnable canGoOn) {
    this.spares = spares;

    this.canGoOn = canGoOn;
    this.ring = ring;
    this.shard = shard;
    this.self = self;
    this.environment = environment;
    this.log = log;
    this.catalogHistory = catalogHistory;

    this.post = post;
  }

  /** Goes on under a later roster of the same history. */
  void adopt(Ring next) {
    boolean isNewTerm = next.roster().routing() != ring.roster().routing();
    ring = next;
    shard = next.shard(shard.id());
    if (isNewTerm) {
      place = null;
      lead = null;
      unjudged.clear();
      rewoundTo = OptionalLong.empty();
    }
  }

  /** Call before it has gathered anything, and then give it new trees. */
  void rewindTo(long cut, Lead word) {
    rewoundTo = OptionalLong.of(cut);
    receive(word);
  }

  @Override
  public OptionalLong rewoundTo() {
    return rewoundTo;
  }

  @Override
  public Shard shard() {
    return shard;
  }

  @Override
  public Optional<Lead> lead() {
    return Optional.ofNullable(lead);
  }

  @Override
  public void sitAt(Place next) {
    place = next;
  }

  /** Empty if it has yet to hear how this routing term began. */
  Optional<Inheritance> bequeath() {
    Reading last = reading;
    return last == null
        ? Optional.empty()
        : lead().map(word -> new Inheritance(word, last.backlog.deliveries, last.forwarded));
  }

  void receive(Lead next) {
    if (next.routing() == ring.roster().routing()
        && (lead == null || next.finished() > lead.finished())) {
      lead = next;
      unjudged.forEach(this::take);
      unjudged.clear();
    }
    if (reading != null) {
      reading.backlog.noteOwnerFinished(next.finished(), nowMillis());
    }
  }

  @Override
  public @Nullable Backlog gather() {
    if (reading == null) {
      reading =
          log.tail(shard.id(), rewoundTo.orElse(Long.MAX_VALUE))
              .map(tail -> new Reading(tail, rewoundTo))
              .orElse(null);
    }
    Reading present = reading;
    if (present == null) {
      return null;
    }
    Entry entry = present.held == null ? present.tail.next() : present.held;
    while (entry != null && tryToFile(entry, present)) {
      entry = present.tail.next();
    }
    present.held = entry;
    return present.backlog;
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
        into.hasSkippedBarriers |= catalogHistory.barrierOf(epoch).isEmpty();
        Forwarded rows = into.forwarded.get(epoch);
        Optional<Step.Close> close =
            rows == null || into.hasSkippedBarriers || epoch > catalogHistory.current()
                ? Optional.empty()
                : Step.Close.of(epoch, into.hasPrepares, rows, catalogHistory);
        if (close.isEmpty()) {
          return false;
        }
        into.hasPrepares = false;

        into.backlog.add(close.get(), nowMillis());
        into.backlog.noteClosed(epoch, nowMillis());
      }
    }
    return true;
  }

  @Override
  public void take(Step.Delivery delivery) {
    if (lead == null) {
      unjudged.add(delivery);
      return;
    }
    // Senders leave out the rows of epochs that the shard's owner said it had no need of.
    if (reading == null || delivery.epoch() <= lead.resentAfter()) {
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

  /** While it leads the log, it takes the names of writes in the owner's place. */
  @Override
  public boolean isAwaited(byte[] command) {
    return Command.isRegister(command) && log.leads(shard.id());
  }

  @Override
  public void offer(int route, long epoch, List<Section> sections) {
    if (place != null) {
      place.send(shard.id(), route, epoch, sections);
    }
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
    unjudged.removeIf(delivery -> delivery.epoch() <= catalogHistory.safeCut());
    if (reading == null) {
      return;
    }
    Backlog backlog = reading.backlog;
    reading.forwarded.headMap(backlog.droppedThrough(), true).clear();
    reading.heardThrough = heardThrough(Math.max(reading.heardThrough, backlog.droppedThrough()));
    boolean isSuccessor = shard.successor().equals(Optional.of(self));
    long othersFinished = spares.finished(shard.id());
    ReplicaMessage.Need need =
        new ReplicaMessage.Need(
            shard.id(),
            ring.roster().routing(),
            reading.heardThrough,
            finished,
            isSuccessor ? backlog.after : 0,
            reading.overOwner.millis(finished, backlog.ownerFinished(), nowMillis()),
            reading.overSpare.millis(
                finished, othersFinished == 0 ? finished : othersFinished, nowMillis()));
    if (!need.equals(toldNeed) || nowMillis() - toldAtMillis >= REPEAT_NEED_MILLIS) {
      toldNeed = need;
      toldAtMillis = nowMillis();
      shard.group().stream()
          .filter(replica -> !replica.equals(self))
          .forEach(replica -> post.prepare(replica, need).run());
    }
  }

  /**
   * The last epoch of which it has all rows, given that it had those up to {@code known}. An owner
   * sends its spares a part of each round, so once it has finished an epoch, a round that is not
   * open here has ended. Should that part be late, the spare only starts over.
   */
  private long heardThrough(long known) {
    if (place == null || lead == null || lead.finished() < lead.firstLive()) {
      return known;
    }
    return Math.max(known, Math.min(lead.finished(), place.firstUndeliveredAfter(known) - 1));
  }

  @Override
  public void startOver() {
    if (reading != null) {
      reading.tail.close();
    }
    reading = null;
    rewoundTo = OptionalLong.empty();
  }

  private long nowMillis() {
    return environment.eventLoop().nowMillis();
  }
}
