package dev.dunlin.tree;

import java.util.BitSet;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One epoch of one route, at one node: the covers that it gathers as a leaf, relay and root. */
final class Round {
  private final int route;
  private final long epoch;
  private final Station station;
  private @Nullable Cover leaf;
  private final @Nullable Cover[] covers;
  private final @Nullable Outgoing[] outgoings;

  /** The stops from which another runner of the same places has sent. */
  private final BitSet sentByMate = new BitSet();

  private boolean heard;

  /** Since when the first hop has lacked only one exchange message. */
  long lacksOneSinceMillis;

  /** Present once the last hop's cover is exact. */
  OptionalLong deliveredAtMillis = OptionalLong.empty();

  final Asks.State asks = new Asks.State();

  Round(int route, long epoch, Station station) {
    this.route = route;
    this.epoch = epoch;
    this.station = station;
    covers = new Cover[station.stops.size()];
    outgoings = new Outgoing[station.stops.size()];
  }

  int route() {
    return route;
  }

  long epoch() {
    return epoch;
  }

  Cover leaf(int shardCount) {
    if (leaf == null) {
      leaf = new Cover(shardCount);
    }
    return leaf;
  }

  /** What comes by the stop's hop. */
  Cover cover(Station.Stop stop) {
    Cover cover = covers[stop.number()];
    if (cover == null) {
      cover = new Cover(station.sourceDigits(stop).length);
      covers[stop.number()] = cover;
    }
    return cover;
  }

  /** What leaves by it, once this runner has all that. */
  @Nullable Outgoing outgoing(Station.Stop stop) {
    return outgoings[stop.number()];
  }

  void put(Outgoing outgoing) {
    outgoings[outgoing.stop.number()] = outgoing;
  }

  void noteSentByMate(Station.Stop stop) {
    sentByMate.set(stop.number());
  }

  boolean isSentByMate(Station.Stop stop) {
    return sentByMate.get(stop.number());
  }

  long keptBytes() {
    long bytes = 0;
    for (Outgoing outgoing : outgoings) {
      bytes += outgoing == null ? 0 : outgoing.bytes();
    }
    return bytes;
  }

  /** Notes an exchange message from another node, and says whether it is the first. */
  boolean hear() {
    boolean first = !heard;
    heard = true;
    return first;
  }
}
