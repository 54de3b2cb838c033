package dev.dunlin.tree;

import dev.dunlin.core.NodeId;
import java.util.List;

/**
 * Tells all shards that a round has begun, on the routes where they need that to send their part.
 * On the wide paths, the first messages tell them. But nothing comes down from a relay before the
 * round ends, so a relay calls those whose parts it lacks. A lost call only costs time: the first
 * ask for a part does the same.
 */
final class Calls {
  /** A round's part in this. */
  static final class State {
    boolean hasBegun;
    boolean isCalledByMate;
  }

  private final Station station;
  private final Crew crew;
  private final Trees.Outbox out;

  Calls(Station station, Crew crew, Trees.Outbox out) {
    this.station = station;
    this.crew = crew;
    this.out = out;
  }

  /** The runner knows of a round, from that place. */
  void begun(Round round, int from) {
    begun(round, station.grid.digit(from, 1) == station.grid.digit(station.ownPlace, 1));
  }

  /** A relay at that place has called. */
  void called(Round round, int from) {
    round.calls.isCalledByMate |= from == station.ownPlace;
    begun(round, from);
  }

  /** The runner's own shard has sent its part. */
  void begunHere(Round round) {
    begun(round, true);
  }

  private void begun(Round round, boolean isInOwnRow) {
    if (round.calls.hasBegun || round.isWide || !out.isCalled(round.route())) {
      return;
    }
    round.calls.hasBegun = true;
    List<Stop> stops = station.stopsOf(round);
    if (stops.getFirst().sources.length == 0) {
      return;
    }
    // All relays of a row hear a word from within it. Together they call all other rows, and the one
    // that is its own partner calls theirs.
    boolean callsOwnRow =
        !isInOwnRow || stops.get(RelayPaths.ACROSS).sourceIndex(station.ownPlace) >= 0;
    List<Stop> called =
        stops.subList(
            callsOwnRow ? RelayPaths.UP : RelayPaths.ACROSS,
            1 + (isInOwnRow ? RelayPaths.ACROSS : RelayPaths.UP));
    if (crew.isSpare()) {
      out.schedule(
          crew.hedgeMillis(),
          () -> {
            if (!round.calls.isCalledByMate) {
              call(round, called);
            }
          });
    } else {
      call(round, called);
    }
  }

  private void call(Round round, List<Stop> stops) {
    byte[] call =
        out.seal(
            ExchangeMessageName.of(
                    round, crew.routing, ExchangeMessageName.CALL, station.ownPlace, 0)
                ::write);
    sendTo(station.ownPlace, call);
    for (Stop stop : stops.reversed()) {
      for (int index = 0; index < stop.sources.length; index++) {
        if (stop.sources[index] != station.ownPlace && !round.cover(stop).has(index)) {
          sendTo(stop.sources[index], call);
        }
      }
    }
  }

  private void sendTo(int place, byte[] call) {
    for (NodeId runner : crew.othersAt(place)) {
      if (crew.isOwner(runner) || out.feeds(runner)) {
        out.send(runner, call);
      }
    }
  }
}
