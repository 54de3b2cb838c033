package dev.dunlin.tree;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.overlay.Grid;

/**
 * What an exchange message covers. It holds all that the shards of some places sent, on one route
 * and in one epoch, for the shards of some other places. Any roster of the routing term turns
 * places into ranges of the ring.
 *
 * @param hop how many hops its rows have made before this one
 * @param source the places {@code p} with {@code p / stride(hop) == source}: a contiguous range
 * @param target the places {@code p} with {@code p % stride(hop + 1) == target}: a residue class
 */
record ExchangeMessageName(int route, long epoch, long routing, int hop, int source, int target) {

  /** That of the message from one place to another. */
  static ExchangeMessageName of(Round round, long routing, Grid grid, int hop, int from, int to) {
    return new ExchangeMessageName(
        round.route(),
        round.epoch(),
        routing,
        hop,
        from / grid.stride(hop),
        to % grid.stride(hop + 1));
  }

  /** The place that sends it. */
  int from(Grid grid) {
    return source * grid.stride(hop) + target % grid.stride(hop);
  }

  /** The place that it is for. */
  int to(Grid grid) {
    return source / grid.radix(hop) * grid.stride(hop + 1) + target;
  }

  void write(WireWriter out) {
    out.writeInt(route).writeLong(epoch).writeLong(routing);
    out.writeInt(hop).writeInt(source).writeInt(target);
  }

  static ExchangeMessageName read(WireReader in) {
    return new ExchangeMessageName(
        in.readInt(), in.readLong(), in.readLong(), in.readInt(), in.readInt(), in.readInt());
  }
}
