package dev.dunlin.tree;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a runner has for one hop of one round. It is rows at first, and messages once it is packed.
 * A spare packs only what the owner seems not to send.
 */
final class Outgoing {
  final Round round;
  final Stop stop;
  final long readyAtMillis;

  /** Any one thread may get them. Null once they are taken to be packed. */
  private @Nullable Supplier<List<LaneRows>> rows;

  /**
   * By their way, or null for one that was not sealed. Empty until it is packed, and if nothing is
   * kept.
   */
  private byte[][] messages = {};

  private long bytes;

  /** A runner that wants the message for its place. */
  record Fetcher(NodeId runner, int place) {}

  /** If it is being packed for some runners alone, those. */
  final List<Fetcher> fetchers = new ArrayList<>(0);

  /**
   * On the way up to the relays, all its rows again, once it is packed. They share the messages' bytes.
   */
  final List<Part> encoded = new ArrayList<>(0);

  Outgoing(Round round, Stop stop, List<Part> parts, long nowMillis) {
    this.round = round;
    this.stop = stop;
    readyAtMillis = nowMillis;
    rows = () -> Cover.merge(parts);
    bytes = Part.bytesOf(parts);
  }

  /** About how much memory it takes. */
  long bytes() {
    return bytes;
  }

  boolean isHeld() {
    return rows != null;
  }

  boolean isPacked() {
    return messages.length > 0;
  }

  Supplier<List<LaneRows>> takeRows() {
    Supplier<List<LaneRows>> taken = requireNonNull(rows);
    rows = null;
    return taken;
  }

  /** It was not packed after all. */
  void putBack(List<LaneRows> lanes) {
    rows = () -> lanes;
    fetchers.clear();
  }

  void keep(byte[][] packed) {
    messages = packed;
    bytes = 0;
    for (byte[] message : packed) {
      bytes += message == null ? 0 : message.length;
    }
  }

  Optional<byte[]> messageFor(int place) {
    int way = stop.wayEndingAt(place);
    return way >= 0 && way < messages.length
        ? Optional.ofNullable(messages[way])
        : Optional.empty();
  }
}
