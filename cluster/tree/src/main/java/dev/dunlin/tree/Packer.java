package dev.dunlin.tree;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.Scatter;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Folds a hop's rows, splits them among its ways, and makes their messages. Any thread may call.
 */
final class Packer {
  /** Hears on the trees' own thread, as a hop is sent. */
  interface Listener {
    /** The round keeps the hop's messages. */
    void kept(Round round);

    /** A part stays with this runner. */
    void arrive(Round round, Stop stop, int from, Part part);
  }

  /** Most exchange messages are empty or nearly so, and not worth keeping as they came. */
  private static final int DECODED_AT_ONCE_BYTES_MAX = 256;

  private static final int SPARE_PART_OF_BOUND = 4;

  private final Station station;
  private final Crew crew;
  private final int shardCount;
  private final boolean hasSpares;
  private final Trees.Outbox out;
  private final Listener listener;
  private final Folder folder = new Folder();

  Packer(
      Station station,
      Crew crew,
      int shardCount,
      boolean hasSpares,
      Trees.Outbox out,
      Listener listener) {
    this.station = station;
    this.crew = crew;
    this.shardCount = shardCount;
    this.hasSpares = hasSpares;
    this.out = out;
    this.listener = listener;
  }

  /** Makes a hop's exchange messages, and returns what sends them. */
  Runnable pack(Outgoing outgoing, List<LaneRows> lanes) {
    Stop stop = outgoing.stop;
    List<Integer> ways = new ArrayList<>();
    List<Runnable> arrivals = new ArrayList<>();
    int wayCount = stop.ways.length;
    byte[][] messages = new byte[wayCount][];
    try (Scatter scatter = Scatter.borrow(wayCount)) {
      Split split = fittingSplit(outgoing.round.route(), stop, lanes, scatter);
      if (split == null) {
        return () -> outgoing.putBack(lanes);
      }
      split.encode();
      // Starting after its own way, each node sends in another order, and to itself last.
      for (int step = 1; step <= wayCount; step++) {
        int way = (stop.ownWay + step) % wayCount;
        if (stop.ways[way] != Paths.NOWHERE) {
          ways.add(way);
          boolean isHosted = station.hosts(stop.ways[way], stop.hop);
          if (hasSpares || !isHosted) {
            messages[way] = seal(outgoing, way, split);
          }
          if (isHosted) {
            arrivals.add(arrival(outgoing, way, split));
          }
        }
      }
    }
    return () -> {
      if (hasSpares) {
        outgoing.keep(messages);
        outgoing.round.shrinkOwnTo(outgoing.encoded);
        listener.kept(outgoing.round);
      }
      if (outgoing.fetchers.isEmpty()) {
        sendToAll(stop, ways, messages);
      }
      for (Outgoing.Fetcher fetcher : outgoing.fetchers) {
        outgoing
            .messageFor(fetcher.place())
            .ifPresent(message -> out.send(fetcher.runner(), message));
      }
      arrivals.forEach(Runnable::run);
    };
  }

  /** A relay's messages take a while to leave its machine, so those for owners go first. */
  private void sendToAll(Stop stop, List<Integer> ways, byte[][] messages) {
    for (int way : ways) {
      if (!station.hosts(stop.ways[way], stop.hop)) {
        out.send(crew.ownerAt(stop.ways[way]), messages[way]);
      }
    }
    if (hasSpares) {
      for (int way : ways) {
        int next = stop.ways[way];
        sendIfFed(
            station.hosts(next, stop.hop) ? crew.othersAt(next) : sparesFor(stop, next),
            messages[way]);
      }
    }
  }

  private List<NodeId> sparesFor(Stop stop, int next) {
    long runners = stop.isWide || stop.isLast ? 3 : dev.dunlin.overlay.Turns.of("middle", 3);
    List<NodeId> spares = crew.sparesAt(next);
    return runners >= 3 ? spares : spares.stream().filter(out::feeds).limit(runners - 1).toList();
  }

  /** Returns what takes the part of a way that ends at this runner. */
  private Runnable arrival(Outgoing outgoing, int way, Split split) {
    Stop stop = outgoing.stop;
    int next = stop.ways[way];
    Part own =
        next == stop.place
            ? Part.of(split.ownFragments())
            : partOf(
                crew.self, stop, new WireReader(WireWriter.encode(to -> split.write(way, to))));
    return () ->
        listener.arrive(
            outgoing.round, station.stop(outgoing.round, next, stop.hop), stop.place, own);
  }

  private void sendIfFed(List<NodeId> runners, byte[] message) {
    for (NodeId runner : runners) {
      if (out.feeds(runner)) {
        out.send(runner, message);
      }
    }
  }

  private byte[] seal(Outgoing outgoing, int way, Split split) {
    Stop stop = outgoing.stop;
    ExchangeMessageName name =
        ExchangeMessageName.of(outgoing.round, crew.routing, stop.hop, stop.place, stop.ways[way]);
    int[] body = new int[2];
    byte[] sealed =
        out.seal(message -> {
          name.write(message);
          body[0] = message.size();
          split.write(way, message);
          body[1] = message.size();
        });
    if (stop.goesUp() && way == 0) {
      outgoing.encoded =
          new Part.Encoded(crew.self, new WireReader(sealed, body[0], body[1] - body[0]), 0);
    }
    return sealed;
  }

  Part partOf(NodeId sender, Stop stop, WireReader body) {
    int endCount = stop.isLast ? shardCount : 0;
    return body.remaining() <= DECODED_AT_ONCE_BYTES_MAX
        ? Part.of(Fragment.readAll(body, endCount))
        : new Part.Encoded(sender, body, endCount);
  }

  /** Null on a spare if the owner may have to drop rows. Every receiver is then to hear of that. */
  private @Nullable Split fittingSplit(
      int route, Stop stop, List<LaneRows> lanes, Scatter scatter) {
    boolean isSpare = crew.isSpare();
    Split split = splitByNextPlace(route, stop, lanes, scatter);
    // What a node's shards send to its own is in its memory already.
    int messageCount = stop.ways.length - (stop.isFirst ? 1 : 0);
    if (lanes.isEmpty() || messageCount == 0 || !stop.isWide) {
      return split;
    }
    long bytesMax = out.messageBytesMax(route, messageCount);
    if (bytesMax == Long.MAX_VALUE
        || split.wayBytesMax() <= bytesMax / (isSpare ? SPARE_PART_OF_BOUND : 1)) {
      return split;
    } else if (isSpare) {
      return null;
    }
    List<List<Section>> exchangeMessages = split.sectionsByWay();
    if (stop.isFirst) {
      exchangeMessages.remove(stop.ownWay);
    }
    return out.relieve(split.sections(), exchangeMessages, bytesMax)
        .map(fewer -> fewer.stream().map(LaneRows::of).toList())
        .map(fewer -> splitByNextPlace(route, stop, fewer, scatter))
        .orElse(split);
  }

  private Split splitByNextPlace(int route, Stop stop, List<LaneRows> lanes, Scatter scatter) {
    Split split = new Split(stop.buckets, stop.ownWay, scatter);
    for (LaneRows merged : lanes) {
      LaneRows lane = folder.fold(route, stop.hop, merged);
      if (lane.size() == 0) {
        continue;
      }
      if (stop.goesUp()) {
        split.add(0, lane.toSection());
        continue;
      }
      switch (lane.heading().target()) {
        case Section.ByKey key -> split.addByKey(lane, key);
        case Section.ToNode to ->
            split.add(stop.wayTo(station.grid.place(to.node())), lane.toSection());
        case Section.EveryShard _, Section.EveryNode _ ->
            split.addToAll(out.reduce(route, lane.toSection()));
      }
    }
    return split;
  }
}
