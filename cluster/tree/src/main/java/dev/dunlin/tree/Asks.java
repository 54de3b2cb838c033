package dev.dunlin.tree;

import dev.dunlin.core.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Mends the trees where shards have spares, so that neither a lost message nor a runner that stops
 * halfway through its sends needs a new routing term.
 *
 * <p>A runner keeps what it has for each hop, for a few seconds after the round has ended here. One
 * that has long lacked a part asks every runner of its source, and asks again ever less often. An
 * ask that comes too early is dropped.
 *
 * <p>Only owners are sure to have every part in the end, so only they can say that one is
 * <em>gone</em>. A spare then gives the round up. An owner cannot, and calls for a new term, in
 * which all shards send again from {@code Sent} and their logs.
 */
final class Asks {
  /** A round's part in this. */
  static final class State {
    long dueAtMillis;
    long pauseMillis;

    /** Whether an owner needs something of it that this owner has yet to gather. */
    boolean isAwaited;
  }

  /** Its messages begin with a name that has one of these for its hop, and then list names. */
  static final int ASK = -1;

  static final int GONE = -2;

  /** Well past the time in which a stalled owner is replaced. */
  private static final long KEPT_MILLIS = 3_000;

  private static final long PAUSE_MILLIS_MAX = KEPT_MILLIS / 4;

  private static final long ALERT_MILLIS = 1_000;
  private static final long DROP_PAUSE_MILLIS = 50;

  /** A replay keeps thousands of rounds open, and nothing is lost then. */
  private static final int ROUNDS_PER_PASS_MAX = 32;

  private final Station station;
  private final Rounds rounds;
  private final Crew crew;
  private final Trees.Outbox out;
  private final Consumer<Outgoing> release;

  /** The rounds for which it may have to ask. */
  private final Set<Round> pending = new LinkedHashSet<>();

  /** The rounds that have ended here, oldest first. */
  private final Deque<Round> kept = new ArrayDeque<>();

  /** Its shard may never send in an epoch up to this one. */
  private long silentThrough = Long.MIN_VALUE;

  private long dropAtMillis = Long.MIN_VALUE;
  private final Map<NodeId, Long> askedAtMillis = new HashMap<>();
  private long alertedAtMillis = Long.MIN_VALUE / 2;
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
    if (!round.asks.isAwaited) {
      pending.remove(round);
    }
    dropOld();
  }

  /** This spare has become the owner. It needs no round up to an epoch that it has finished. */
  void promoted(long finished, long silentThrough) {
    this.silentThrough = silentThrough;
    pending.removeIf(round -> round.epoch() <= finished);
  }

  /** Some messages are lost for certain, or their sender is gone. */
  void askNow() {
    for (Round round : pending) {
      round.asks.pauseMillis = crew.racing.askMillis() / 2;
      round.asks.dueAtMillis = Long.MIN_VALUE;
    }
    askIfDue(Integer.MAX_VALUE);
  }

  /** Whether a spare has asked so lately that it is sent the hops which it only relays. */
  boolean isAlert(NodeId spare) {
    return out.nowMillis() - askedAtMillis.getOrDefault(spare, Long.MIN_VALUE / 2) < ALERT_MILLIS;
  }

  /** This spare has had to send for its owner, so it will have to relay too. */
  void alert() {
    if (out.nowMillis() - alertedAtMillis < ALERT_MILLIS / 2) {
      return;
    }
    alertedAtMillis = out.nowMillis();
    Set<NodeId> senders = new TreeSet<>();
    for (Station.Stop stop : station.stops) {
      if (stop.hop() < station.hops - 1) {
        for (int digit : station.sourceDigits(stop)) {
          senders.addAll(crew.othersAt(station.across(stop, digit)));
        }
      }
    }
    senders.forEach(sender -> send(sender, ASK, List.of()));
    askNow();
  }

  /** Another runner lacks these messages. */
  void answer(NodeId asker, List<ExchangeMessageName> names) {
    dropOld();
    askedAtMillis.put(asker, out.nowMillis());
    List<ExchangeMessageName> gone = new ArrayList<>();
    for (ExchangeMessageName name : names) {
      int from = name.from(station.grid);
      if (station.hosts(from)) {
        Station.Stop stop = station.stop(from, name.hop());
        Round round = rounds.open(name.route(), name.epoch());
        if (round == null || !answer(asker, round, stop, name.to(station.grid))) {
          gone.add(name);
        }
      }
    }
    if (!gone.isEmpty() && !crew.isSpare()) {
      send(asker, GONE, gone);
    }
  }

  /** Returns false if it will never have the message. */
  private boolean answer(NodeId asker, Round round, Station.Stop stop, int to) {
    Outgoing outgoing = round.outgoing(stop);
    if (outgoing == null) {
      if (!crew.isSpare() && crew.isOwner(asker) && !round.asks.isAwaited) {
        round.asks.isAwaited = true;
        pending.add(round);
      }
      return !isNeverSent(round, stop);
    }
    if (outgoing.isHeld()) {
      release.accept(outgoing);
    } else {
      outgoing
          .message(station.grid.digit(to, stop.hop()))
          .ifPresent(message -> out.send(asker, message));
    }
    return true;
  }

  private boolean isNeverSent(Round round, Station.Stop stop) {
    return stop.hop() == 0 && round.epoch() <= silentThrough;
  }

  /** The owner of their source will never send these messages. */
  void noteGone(NodeId sender, List<ExchangeMessageName> names) {
    if (crew.isOwner(sender)) {
      names.forEach(this::noteGone);
    }
  }

  private void noteGone(ExchangeMessageName name) {
    int to = name.to(station.grid);
    Round round = station.hosts(to) ? rounds.open(name.route(), name.epoch()) : null;
    if (round == null || !pending.contains(round)) {
      return;
    }
    Station.Stop stop = station.stop(to, name.hop());
    int index = station.sourceIndex(stop, station.grid.digit(name.from(station.grid), name.hop()));
    if (index >= 0 && !round.cover(stop).has(index)) {
      giveUp(round);
    }
  }

  private void giveUp(Round round) {
    pending.remove(round);
    if (!crew.isSpare()) {
      out.lost(round.route(), round.epoch());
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
        collect(round, byRunner);
      }
    }
    byRunner.forEach((runner, names) -> send(runner, ASK, names));
  }

  /** Names what the first hop lacks that lacks anything of use. Later ones may only be waiting. */
  private void collect(Round round, Map<NodeId, List<ExchangeMessageName>> byRunner) {
    int lackingHop = station.hops;
    for (Station.Stop stop : station.stops) {
      if (stop.hop() > lackingHop || !isOfUse(round, stop)) {
        continue;
      }
      int[] digits = station.sourceDigits(stop);
      for (int index = 0; index < digits.length; index++) {
        if (!round.cover(stop).has(index)) {
          lackingHop = stop.hop();
          seek(round, stop, station.across(stop, digits[index]), byRunner);
        }
      }
    }
  }

  private boolean isOfUse(Round round, Station.Stop stop) {
    return stop.hop() == station.hops - 1
        || round.asks.isAwaited
        || !round.isSentByMate(station.stop(stop.place(), stop.hop() + 1));
  }

  private void seek(
      Round round, Station.Stop stop, int from, Map<NodeId, List<ExchangeMessageName>> byRunner) {
    if (station.hosts(from) && !crew.isSpare()) {
      Station.Stop own = station.stop(from, stop.hop());
      Outgoing outgoing = round.outgoing(own);
      if (outgoing != null && outgoing.isHeld()) {
        release.accept(outgoing);
      } else if (outgoing == null && isNeverSent(round, own)) {
        giveUp(round);
      }
      return;
    }
    ExchangeMessageName name =
        ExchangeMessageName.of(round, crew.routing, station.grid, stop.hop(), from, stop.place());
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

  private void dropOld() {
    if (out.nowMillis() < dropAtMillis) {
      return;
    }
    dropAtMillis = out.nowMillis() + DROP_PAUSE_MILLIS;
    long bytes = kept.stream().mapToLong(Round::keptBytes).sum();
    long oldestMillis = out.nowMillis() - KEPT_MILLIS;
    while (!kept.isEmpty()
        && (bytes > crew.racing.keptBytesMax()
            || kept.getFirst().deliveredAtMillis.orElseThrow() < oldestMillis)) {
      Round round = kept.removeFirst();
      bytes -= round.keptBytes();
      rounds.finish(round);
    }
  }
}
