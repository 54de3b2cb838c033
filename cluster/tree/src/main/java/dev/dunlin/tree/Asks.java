package dev.dunlin.tree;

import dev.dunlin.core.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Mends the trees where shards have spares, so that neither a lost message nor a runner that stops
 * halfway through its sends needs a new routing term.
 *
 * <p>A runner keeps what it has for each hop, until a completed checkpoint has passed the round, or
 * memory is short. One that has long lacked a part asks every runner of its source, and asks again
 * ever less often. An ask that comes too early is passed on: a spare may lack a part that only its
 * owner had got.
 *
 * <p>Most often the part is not lost, but waits in the queue of the asker's own machine, where more
 * copies would make things worse. So a runner only says that it <em>has</em> the part. That word
 * waits in the same queue, and the asker then <em>fetches</em> one copy of what it still lacks.
 *
 * <p>Only owners are sure to have every part in the end, so only they can say that one is
 * <em>gone</em>. The asker then gives the round up. If it is an owner that needs the round, it
 * calls for a new term, in which all shards send again from {@code Sent} and their logs.
 */
final class Asks {
  /** A round's part in this. */
  static final class State {
    long dueAtMillis;
    long pauseMillis;

    /** Whether another runner has asked for something that this one has yet to gather. */
    boolean isAwaited;

    /**
     * Whether it had by then heard that a mate has sent that. Earlier asks only show a slow round.
     */
    boolean isMateInDoubt;

    /** What it has fetched since it last asked. */
    final Set<ExchangeMessageName> fetched = new HashSet<>(0);

    /** When it first heard that a part is gone. */
    OptionalLong goneSinceMillis = OptionalLong.empty();

    /** Whether it will gather no more. */
    boolean isGivenUp;

    /** What it adds to the kept bytes. */
    long countedBytes;
  }

  private static final long PAUSE_MILLIS_MAX = 750;

  /** What a new owner lacks may still be on its way from the last one. */
  private static final long GONE_WAIT_MILLIS = 300;

  /** A replay keeps thousands of rounds open, and nothing is lost then. */
  private static final int ROUNDS_PER_PASS_MAX = 32;

  /** An owner or an heir may need any round after the last checkpoint, so those get more room. */
  private static final int UNSAFE_KEPT_FACTOR = 4;

  private final Station station;
  private final Rounds rounds;
  private final Crew crew;
  private final Trees.Outbox out;
  private final Consumer<Outgoing> release;

  /** The rounds for which it may have to ask. */
  private final Set<Round> pending = new LinkedHashSet<>();

  /** The rounds that have ended here, oldest first. */
  private final Deque<Round> kept = new ArrayDeque<>();

  /** For each route, the epoch up to which its shard may never send. */
  private IntToLongFunction silentThrough = _ -> Long.MIN_VALUE;

  /** The rounds of which it is about to ask for every part. */
  private final List<Round> missed = new ArrayList<>();

  private long keptBytes;
  private long safeCut;
  private boolean isTimerSet;

  Asks(Station station, Rounds rounds, Crew crew, Trees.Outbox out, Consumer<Outgoing> release) {
    this.station = station;
    this.rounds = rounds;
    this.crew = crew;
    this.out = out;
    this.release = release;
  }

  void opened(Round round) {
    round.asks.pauseMillis = crew.racing.askMillis();
    round.asks.dueAtMillis = out.nowMillis() + round.asks.pauseMillis;
    pending.add(round);
    setTimer();
  }

  void delivered(Round round) {
    kept.add(round);
    recount(round);
    if (!round.asks.isAwaited) {
      pending.remove(round);
    }
    dropOld();
  }

  /** What a round holds has changed. */
  void recount(Round round) {
    if (round.deliveredAtMillis.isPresent() && rounds.isOpen(round)) {
      keptBytes -= round.asks.countedBytes;
      round.asks.countedBytes = round.keptBytes();
      keptBytes += round.asks.countedBytes;
    }
  }

  /** This spare has become the owner. It needs no round up to an epoch that it has finished. */
  void promoted(long finished, IntToLongFunction silentThrough) {
    this.silentThrough = silentThrough;
    pending.removeIf(round -> round.epoch() <= finished && !round.asks.isAwaited);
  }

  /** Some messages are lost for certain, or their sender is gone. */
  void askNow() {
    for (Round round : pending) {
      round.asks.pauseMillis = crew.racing.askMillis() / 2;
      round.asks.dueAtMillis = Long.MIN_VALUE;
    }
    askIfDue(Integer.MAX_VALUE);
  }

  /** Nothing of this round is on its way, so it asks the owners for the parts of all hops. */
  void askAtOnce(Round round) {
    if (missed.isEmpty()) {
      out.schedule(0, this::askForMissed);
    }
    missed.add(round);
  }

  private void askForMissed() {
    Map<NodeId, List<ExchangeMessageName>> byRunner = new TreeMap<>();
    List<Round> due = missed.stream().filter(pending::contains).filter(rounds::isOpen).toList();
    missed.clear();
    due.forEach(round -> collect(round, true, byRunner));
    byRunner.keySet().removeIf(runner -> !crew.isOwner(runner));
    byRunner.forEach((runner, names) -> send(runner, ExchangeMessageName.FETCH, names));
  }

  /** Another runner lacks these messages. Unless it fetches them, it is only told of them. */
  void answer(NodeId asker, List<ExchangeMessageName> names, boolean isFetch) {
    dropOld();
    List<ExchangeMessageName> gone = new ArrayList<>();
    List<ExchangeMessageName> had = new ArrayList<>();
    for (ExchangeMessageName name : names) {
      if (!station.hosts(name.from(), name.hop())) {
        continue;
      }
      Round round = rounds.open(name.route(), name.epoch());
      if (round == null) {
        gone.add(name);
        continue;
      }
      Stop stop = station.stop(round, name.from(), name.hop());
      Outgoing outgoing = round.outgoing(stop);
      if (outgoing == null) {
        if (!await(asker, round, stop)) {
          gone.add(name);
        }
      } else if (outgoing.isHeld() && !round.isSentByMate(stop)) {
        release.accept(outgoing);
      } else if (isFetch) {
        give(outgoing, new Outgoing.Fetcher(asker, name.to()));
      } else {
        had.add(name);
      }
    }
    if (!had.isEmpty()) {
      send(asker, ExchangeMessageName.HAVE, had);
    }
    if (!gone.isEmpty() && !crew.isSpare()) {
      send(asker, ExchangeMessageName.GONE, gone);
    }
  }

  private void give(Outgoing outgoing, Outgoing.Fetcher fetcher) {
    if (outgoing.isHeld()) {
      outgoing.fetchers.add(fetcher);
      release.accept(outgoing);
    } else if (outgoing.isPacked()) {
      outgoing
          .messageFor(fetcher.place())
          .ifPresent(message -> out.send(fetcher.runner(), message));
    } else if (!outgoing.fetchers.isEmpty()) {
      outgoing.fetchers.add(fetcher);
    }
  }

  /** Another runner has these messages. */
  void noteOffered(NodeId sender, List<ExchangeMessageName> names) {
    List<ExchangeMessageName> wanted = new ArrayList<>();
    for (ExchangeMessageName name : names) {
      Round round = roundThatLacks(name);
      if (round != null && round.asks.fetched.add(name)) {
        wanted.add(name);
      }
    }
    if (!wanted.isEmpty()) {
      send(sender, ExchangeMessageName.FETCH, wanted);
    }
  }

  /** Takes an ask for a hop that it has yet to gather. Returns false if it never will. */
  private boolean await(NodeId asker, Round round, Stop stop) {
    if (round.asks.isGivenUp || isNeverSent(round, stop)) {
      return false;
    }
    if (round.isWide && !stop.isWide) {
      out.send(
          asker,
          out.seal(
              ExchangeMessageName.of(round, crew.routing, ExchangeMessageName.WIDEN, 0, 0)::write));
      return true;
    }
    round.asks.isAwaited = true;
    round.asks.isMateInDoubt |= round.isSentByMate(stop);
    if (pending.add(round)) {
      round.asks.dueAtMillis = Long.MIN_VALUE;
      setTimer();
    }
    return true;
  }

  private boolean isNeverSent(Round round, Stop stop) {
    return stop.isFirst && round.epoch() <= silentThrough.applyAsLong(round.route());
  }

  /** The owner of their source will never send these messages. */
  void noteGone(NodeId sender, List<ExchangeMessageName> names) {
    if (crew.isOwner(sender)) {
      for (ExchangeMessageName name : names) {
        Optional.ofNullable(roundThatLacks(name)).ifPresent(this::giveUp);
      }
    }
  }

  private @Nullable Round roundThatLacks(ExchangeMessageName name) {
    Round round =
        station.hosts(name.to(), name.hop()) ? rounds.open(name.route(), name.epoch()) : null;
    if (round == null || !pending.contains(round)) {
      return null;
    }
    Stop stop = station.stop(round, name.to(), name.hop());
    int index = stop.sourceIndex(name.from());
    return stop.isWide == round.isWide && index >= 0 && !round.cover(stop).has(index)
        ? round
        : null;
  }

  private void giveUp(Round round) {
    long sinceMillis = round.asks.goneSinceMillis.orElse(out.nowMillis());
    round.asks.goneSinceMillis = OptionalLong.of(sinceMillis);
    round.asks.dueAtMillis = sinceMillis + GONE_WAIT_MILLIS;
    if (out.nowMillis() >= round.asks.dueAtMillis) {
      round.asks.isGivenUp = true;
      pending.remove(round);
      if (!crew.isSpare() && round.deliveredAtMillis.isEmpty()) {
        out.lost(round.route(), round.epoch());
      }
    }
  }

  private void setTimer() {
    if (!isTimerSet && !pending.isEmpty()) {
      isTimerSet = true;
      out.schedule(
          crew.racing.askMillis() / 2,
          () -> {
            isTimerSet = false;
            askIfDue(ROUNDS_PER_PASS_MAX);
            setTimer();
          });
    }
  }

  private void askIfDue(int roundsMax) {
    int roundsLeft = roundsMax;
    long nowMillis = out.nowMillis();
    Map<NodeId, List<ExchangeMessageName>> byRunner = new TreeMap<>();
    for (Round round : List.copyOf(pending)) {
      if (!rounds.isOpen(round)) {
        pending.remove(round);
      } else if (nowMillis >= round.asks.dueAtMillis && roundsLeft-- > 0) {
        round.asks.pauseMillis = Math.min(PAUSE_MILLIS_MAX, 2 * round.asks.pauseMillis);
        round.asks.dueAtMillis = nowMillis + round.asks.pauseMillis;
        collect(round, false, byRunner);
      }
    }
    byRunner.forEach((runner, names) -> send(runner, ExchangeMessageName.ASK, names));
  }

  /** Names what the first hop lacks that lacks anything of use. Later ones may only be waiting. */
  private void collect(
      Round round, boolean ofAllHops, Map<NodeId, List<ExchangeMessageName>> byRunner) {
    round.asks.fetched.clear();
    int lackingHop = Integer.MAX_VALUE;
    for (Stop stop : station.stopsOf(round)) {
      if ((stop.hop > lackingHop && !ofAllHops) || !isOfUse(round, stop)) {
        continue;
      }
      for (int index = 0; index < stop.sources.length; index++) {
        if (!round.cover(stop).has(index)) {
          lackingHop = stop.hop;
          seek(round, stop, stop.sources[index], byRunner);
        }
      }
    }
    if (lackingHop == Integer.MAX_VALUE) {
      pending.remove(round);
    }
  }

  private boolean isOfUse(Round round, Stop stop) {
    return stop.isLast || round.asks.isAwaited || !round.isSentByMate(station.after(round, stop));
  }

  private void seek(
      Round round, Stop stop, int from, Map<NodeId, List<ExchangeMessageName>> byRunner) {
    if (station.hosts(from, stop.hop) && !crew.isSpare()) {
      Stop own = station.stop(round, from, stop.hop);
      Outgoing outgoing = round.outgoing(own);
      if (outgoing != null && outgoing.isHeld()) {
        release.accept(outgoing);
      } else if (outgoing == null && isNeverSent(round, own)) {
        giveUp(round);
      }
      return;
    }
    ExchangeMessageName name =
        ExchangeMessageName.of(round, crew.routing, stop.hop, from, stop.place);
    for (NodeId runner : crew.othersAt(from)) {
      byRunner.computeIfAbsent(runner, _ -> new ArrayList<>()).add(name);
    }
  }

  private void send(NodeId to, int kind, List<ExchangeMessageName> names) {
    out.send(
        to,
        out.seal(message -> {
          new ExchangeMessageName(0, 0, crew.routing, kind, 0, 0).write(message);
          message.writeList(names, ExchangeMessageName::write);
        }));
  }

  void safeThrough(long cut) {
    safeCut = cut;
  }

  long keptBytes() {
    return keptBytes;
  }

  private void dropOld() {
    while (!kept.isEmpty()
        && (keptBytes / (kept.getFirst().epoch() > safeCut ? UNSAFE_KEPT_FACTOR : 1)
                > crew.racing.keptBytesMax()
            || rounds.isForgotten(kept.getFirst().epoch()))) {
      Round round = kept.removeFirst();
      keptBytes -= round.asks.countedBytes;
      rounds.finish(round);
    }
  }
}
