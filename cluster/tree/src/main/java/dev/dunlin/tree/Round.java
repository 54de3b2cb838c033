package dev.dunlin.tree;

import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One epoch of one route, at one node: the covers that it gathers as a leaf, relay and root. */
final class Round {
  private final int route;
  private final long epoch;
  private @Nullable Cover leaf;
  private final @Nullable Cover[] covers;
  private final @Nullable Outgoing[] outgoings;

  /** The stops from which another runner of the same places has sent. */
  private final BitSet sentByMate = new BitSet();

  private boolean heard;

  /** Whether it takes the {@link WidePaths}. It never goes back to the relays. */
  boolean isWide;

  /** This place's part, from when it is complete until it has left on the wide paths. */
  @Nullable List<Part> own;

  /** That part's size, as far as it has come. It is only counted while the round has relays. */
  long ownBytes;

  /** Since when the first hop has lacked only one exchange message. */
  long lacksOneSinceMillis;

  /** Present once the last hop's cover is exact. */
  OptionalLong deliveredAtMillis = OptionalLong.empty();

  final Asks.State asks = new Asks.State();
  final Calls.State calls = new Calls.State();

  Round(int route, long epoch, Station station) {
    this.route = route;
    this.epoch = epoch;
    isWide = !station.hasRelays() || dev.dunlin.overlay.Turns.of("wide", 0) == 1;
    covers = new Cover[station.stopCount()];
    outgoings = new Outgoing[station.stopCount()];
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
  Cover cover(Stop stop) {
    Cover cover = covers[stop.number];
    if (cover == null) {
      cover = new Cover(stop.sources.length);
      covers[stop.number] = cover;
    }
    return cover;
  }

  /** What leaves by it, once this runner has all that. */
  @Nullable Outgoing outgoing(Stop stop) {
    return outgoings[stop.number];
  }

  void put(Outgoing outgoing) {
    outgoings[outgoing.stop.number] = outgoing;
  }

  void noteSentByMate(Stop stop) {
    sentByMate.set(stop.number);
  }

  boolean isSentByMate(Stop stop) {
    return sentByMate.get(stop.number);
  }

  /** Takes the same rows in a smaller form, if there is one. */
  void shrinkOwnTo(@Nullable Part encoded) {
    if (own != null && encoded != null) {
      own = List.of(encoded);
    }
  }

  /** Its own part shares its memory with what goes up to the relay. */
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
