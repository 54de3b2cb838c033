package dev.dunlin.tree;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/**
 * What an exchange message covers. It holds all that the shards of some places sent, on one route
 * and in one epoch, for the shards of some other places. The {@link Paths} say which those are, and
 * any roster of the routing term turns places into ranges of the ring.
 *
 * @param hop as in {@link Stop#hop}, or else one of the kinds of message that have no rows
 * @param from the place that sends it
 * @param to the place that it is for
 */
public record ExchangeMessageName(int route, long epoch, long routing, int hop, int from, int to) {
  /** A list of the names that its sender lacks follows. */
  static final int ASK = -1;

  /** A list of the names that its sender will never have follows. */
  static final int GONE = -2;

  /** The round has moved to the {@link WidePaths}. */
  static final int WIDEN = -3;

  /** The round has begun. See {@link Calls}. */
  static final int CALL = -4;

  /** A list of the names follows that its sender was asked for, and could send. */
  static final int HAVE = -5;

  /** A list of the names follows that the receiver is to send. */
  static final int FETCH = -6;

  static ExchangeMessageName of(Round round, long routing, int hop, int from, int to) {
    return new ExchangeMessageName(round.route(), round.epoch(), routing, hop, from, to);
  }

  void write(WireWriter out) {
    out.writeInt(route).writeLong(epoch).writeLong(routing);
    out.writeInt(hop).writeInt(from).writeInt(to);
  }

  public static ExchangeMessageName read(WireReader in) {
    return new ExchangeMessageName(
        in.readInt(), in.readLong(), in.readLong(), in.readInt(), in.readInt(), in.readInt());
  }
}
