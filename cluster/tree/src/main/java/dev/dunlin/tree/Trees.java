package dev.dunlin.tree;

import static dev.dunlin.core.Invariants.check;
import static dev.dunlin.core.MalformedException.require;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Offload;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Scatter;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Runners;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in all reducer trees, as leaf, relay and root. One thread calls it, and the
 * outbox may call back. That thread keeps the covers, and offloads the work on their rows.
 *
 * <p>After {@code h} hops, place {@code p} holds all that the places which share its higher digits
 * sent for the places which share its {@code h} lowest digits. It gets that as one exchange message
 * for each value of the digit that the last hop set. Those exchange messages are disjoint, and it
 * goes on only once it has each of them, so no row is lost or counted twice. After the last hop it
 * holds all that anyone sent for itself.
 *
 * <p>An owner's {@linkplain Runners spares} each have trees of their own, at the owner's places. A
 * message goes to all runners of the next place, and the first copy counts. The copies may differ
 * in their bytes, but each is all that its sources sent for its targets. An owner sends every
 * message at once, and its own part to its spares last. A spare sends a hop if that part is late,
 * and then its own part to the other two, so a round ends even at a runner that lags. So any one
 * live runner of each place is enough, and {@link Asks} mends what is lost.
 */
public final class Trees {
  /** What the trees ask of their node. */
  public interface Outbox {
    /** Makes a message of what the writer writes. Any thread may call. */
    byte[] seal(Consumer<WireWriter> body);

    /**
     * The most that one of so many exchange messages may hold, by {@link RowBytes#received}. The
     * next node gets as many as this one sends. Any thread may call.
     */
    default long messageBytesMax(int route, int messageCount) {
      return Long.MAX_VALUE;
    }

    /**
     * What to send on a hop in place of some sections, if an exchange message of theirs is over
     * that bound. Any thread may call.
     */
    default Optional<List<Section>> relieve(
        List<Section> sections, List<List<Section>> exchangeMessages, long messageBytesMax) {
      return Optional.empty();
    }

    /**
     * Shrinks a section for every node or shard before a hop, in a way that folding sums cannot.
     * Any thread may call.
     */
    default Section reduce(int route, Section section) {
      return section;
    }

    /** A clock that stands still while this node is paused. */
    default long nowMillis() {
      return 0;
    }

    /**
     * Another node's exchange message came this long after all others of the first hop. Later hops
     * are not timed, since a relay may be late only because it waited.
     */
    default void cameLast(NodeId sender, int route, long epoch, long millis) {}

    void send(NodeId to, byte[] message);

    /** Whether to send a spare a message that it has not asked for. */
    default boolean feeds(NodeId spare) {
      return true;
    }

    /** Only trees of a cluster with guests call this. */
    void schedule(long millis, Runnable task);

    /**
     * A round can never end at this owner, in this routing term. It may be one that nobody needs.
     */
    void lost(int route, long epoch);

    /** An exchange message that was taken cannot be read, so its round will never end. */
    void malformed(NodeId from, MalformedException why);

    /** The first exchange message from another node has come for this route and epoch. */
    void heard(int route, long epoch);

    /** Comes once, on an exact cover. Epochs may come in any order. */
    void deliver(int route, long epoch, Delivery delivery);
  }

  /**
   * All that was sent to this node. There is at most one section for a lane and target, and none
   * without rows.
   *
   * @param byShard in the order of {@link Ring#ownedBy}
   * @param forNode what was sent to every node, or to this one
   */
  public record Delivery(List<List<Section>> byShard, List<Section> forNode) {}

  /** Most exchange messages are empty or nearly so, and not worth keeping as they came. */
  private static final int DECODED_AT_ONCE_BYTES_MAX = 256;

  private static final int SPARE_PART_OF_BOUND = 4;

  private final Crew crew;
  private final Station station;
  private final Grid grid;
  private final Offload offload;
  private final Outbox out;
  private final Map<ShardId, Integer> owned = new HashMap<>();
  private final Delivery nothing;
  private final Rounds rounds;
  private final Hedges hedges;

  /** Null where there are no guests. There a lost message takes a new routing term. */
  private final @Nullable Asks asks;

  private final Folder folder = new Folder();
  private long missedThrough;

  /** {@code self} is an owner, or a spare. A spare's deliveries are for all its owner's shards. */
  public Trees(NodeId self, Ring ring, Grid grid, Racing racing, Offload offload, Outbox out) {
    this.offload = offload;
    this.grid = grid;
    this.out = out;
    crew = new Crew(self, ring.roster(), grid, racing);
    NodeId owner = Runners.of(ring.roster()).shardOf(self).map(Shard::owner).orElse(self);
    for (Shard shard : ring.ownedBy(owner)) {
      owned.put(shard.id(), owned.size());
    }
    check(!owned.isEmpty(), "a node with no shard would never send its parcels");
    nothing = new Delivery(Collections.nCopies(owned.size(), List.of()), List.of());
    station = new Station(owner, ring, grid);
    rounds = new Rounds(station, this::opened);
    hedges = new Hedges(racing.hedgeMillis(), out, this::release);
    asks = ring.roster().hasGuests() ? new Asks(station, rounds, crew, out, this::release) : null;
  }

  /** Takes a later roster of the routing term, under which this node runs the same places. */
  public void adopt(Roster roster, Grid next) {
    crew.adopt(roster, next);
  }

  /**
   * The last roster has made this spare the owner.
   *
   * @param finished its shard needs no round up to this epoch
   * @param silentThrough for each route, an epoch after which its shard sends in every one
   */
  public void promoted(long finished, IntToLongFunction silentThrough) {
    requireNonNull(asks).promoted(finished, silentThrough);
    hedges.releaseAll();
  }

  /**
   * This runner begins at a checkpoint in the middle of the routing term. The others have long
   * ended the rounds from there to {@code missedThrough}, and send it nothing of those unasked.
   */
  public void beginAfter(long cut, long missedThrough) {
    rounds.forgetBefore(cut + 1);
    this.missedThrough = missedThrough;
  }

  /** Asks for all that its rounds lack, since an owner has gone or has lost messages. */
  public void askNow() {
    if (asks != null) {
      asks.askNow();
    }
  }

  /**
   * Every owned shard calls this for a route and epoch, with no sections if it has none. A spare
   * may call it at any time, or never, and may call it again once it is the owner.
   */
  public void send(ShardId source, int route, long epoch, List<Section> sections) {
    boolean mayRepeat = asks != null;
    Round round = rounds.open(route, epoch);
    if (round == null) {
      check(mayRepeat || rounds.isForgotten(epoch), "a shard sent in a finished epoch");
      return;
    }
    if (epoch <= missedThrough) {
      requireNonNull(asks).askAtOnce(round);
    }
    Cover leaf = round.leaf(owned.size());
    boolean first = leaf.add(requireNonNull(owned.get(source)), Part.ofSections(sections));
    check(first || mayRepeat, "a shard sent twice on route %d in epoch %d", route, epoch);
    if (first && leaf.isExact()) {
      forward(round, station.stop(station.ownPlace, 0), leaf.take());
    }
  }

  /**
   * Takes a message of another node's trees. One that is repeated, late, or of another routing term
   * changes nothing.
   *
   * @throws MalformedException if it cannot be read, or is not for this node
   */
  public void receive(NodeId from, WireReader message) {
    ExchangeMessageName name = ExchangeMessageName.read(message);
    if (name.routing() != crew.routing) {
      return;
    }
    if (asks != null && name.hop() == Asks.ASK) {
      asks.answer(from, message.readList(in -> vetted(ExchangeMessageName.read(in))));
    } else if (asks != null && name.hop() == Asks.GONE) {
      asks.noteGone(from, message.readList(in -> vetted(ExchangeMessageName.read(in))));
    } else {
      receiveRows(from, vetted(name), message);
    }
  }

  private ExchangeMessageName vetted(ExchangeMessageName name) {
    require(name.hop() >= 0 && name.hop() < grid.hops(), "a parcel has made too many hops");
    require(name.source() >= 0 && name.target() >= 0, "a parcel is misaddressed");
    return name;
  }

  private void receiveRows(NodeId from, ExchangeMessageName name, WireReader message) {
    int place = name.to(grid);
    if (!station.hosts(place) && asks != null) {
      // The sender's roster has this node run another shard.
      return;
    }
    require(station.hosts(place), "a parcel is misaddressed");
    Station.Stop stop = station.stop(place, name.hop());
    int digit = name.source() % grid.radix(name.hop());
    int index = station.sourceIndex(stop, digit);
    require(index >= 0, "a parcel is misaddressed");
    Round round = rounds.open(name.route(), name.epoch());
    if (round == null) {
      return;
    }
    int source = station.across(stop, digit);
    if (station.hosts(source)) {
      hedges.noteSentByMate(round, station.stop(source, name.hop()));
    }
    if (!round.cover(stop).has(index)) {
      Part part = partOf(from, name.hop(), message);
      if (round.hear()) {
        out.heard(name.route(), name.epoch());
      }
      arrive(round, stop, digit, part);
    }
  }

  /** The first epoch after some other in which a round of some routes has begun and not ended. */
  public long firstUndeliveredAfter(long epoch, IntPredicate isCounted) {
    return rounds.firstOpenAfter(epoch, isCounted);
  }

  /**
   * No node can still need an epoch before this one. Their exchange messages are ignored from now
   * on.
   */
  public void forgetBefore(long epoch) {
    rounds.forgetBefore(epoch);
  }

  private void opened(Round round) {
    if (asks != null) {
      asks.opened(round);
    }
  }

  /** Takes the exchange message that has come to a stop, from the place with {@code digit}. */
  private void arrive(Round round, Station.Stop stop, int digit, Part part) {
    Cover cover = round.cover(stop);
    if (!cover.add(station.sourceIndex(stop, digit), part)) {
      return;
    }
    if (stop.hop() == 0
        && stop.place() == station.ownPlace
        && station.sourceDigits(stop).length > 1) {
      timeFirstHop(round, stop, cover, digit);
    }
    if (!cover.isExact()) {
      return;
    }
    List<Part> parts = cover.take();
    if (stop.hop() + 1 < grid.hops()) {
      forward(round, station.stop(stop.place(), stop.hop() + 1), parts);
      return;
    }
    round.deliveredAtMillis = OptionalLong.of(out.nowMillis());
    if (asks == null) {
      // Every other cover here feeds this one, so all of them are done too.
      rounds.finish(round);
    } else {
      asks.delivered(round);
    }
    withRows(
        Part.bytesOf(parts),
        () -> Cover.merge(parts),
        lanes -> {
          Delivery delivery = delivery(lanes);
          return () -> out.deliver(round.route(), round.epoch(), delivery);
        });
  }

  private void timeFirstHop(Round round, Station.Stop stop, Cover cover, int digit) {
    if (cover.lacksOne()) {
      round.lacksOneSinceMillis = out.nowMillis();
    } else if (cover.isExact() && digit != station.ownDigit(stop)) {
      out.cameLast(
          crew.ownerAt(station.across(stop, digit)),
          round.route(),
          round.epoch(),
          out.nowMillis() - round.lacksOneSinceMillis);
    }
  }

  /** Merges some rows and works on them, on any thread, and then runs what that returns. */
  private void withRows(
      long bytes, Supplier<List<LaneRows>> rows, Function<List<LaneRows>, Runnable> work) {
    offload.run(
        bytes,
        () -> {
          try {
            return work.apply(rows.get());
          } catch (Part.Unreadable unreadable) {
            return () -> out.malformed(unreadable.sender, unreadable.why);
          }
        });
  }

  private void forward(Round round, Station.Stop stop, List<Part> parts) {
    Outgoing outgoing = new Outgoing(round, stop, parts, out.nowMillis());
    round.put(outgoing);
    if (crew.isSpare() && !(round.asks.isAwaited && round.isSentByMate(stop))) {
      hedges.hold(outgoing);
    } else {
      release(outgoing);
    }
  }

  private void release(Outgoing held) {
    withRows(held.bytes(), held.takeRows(), lanes -> pack(held, lanes));
  }

  /** Makes a hop's exchange messages, and returns what sends them. */
  private Runnable pack(Outgoing outgoing, List<LaneRows> lanes) {
    Station.Stop stop = outgoing.stop;
    List<Runnable> sends = new ArrayList<>();
    int radix = grid.radix(stop.hop());
    byte[][] messages = new byte[radix][];
    try (Scatter scatter = Scatter.borrow(radix)) {
      Split split = fittingSplit(outgoing.round.route(), stop, lanes, scatter);
      if (split == null) {
        return () -> outgoing.putBack(lanes);
      }
      split.encode();
      // Starting after its own digit, each node sends in another order, and to itself last.
      for (int step = 1; step <= radix; step++) {
        int digit = (station.ownDigit(stop) + step) % radix;
        if (grid.hasTarget(station.across(stop, digit), stop.hop())) {
          sends.add(packWay(outgoing, digit, split, messages));
        }
      }
    }
    return () -> {
      if (asks != null) {
        outgoing.keep(messages);
      }
      sends.forEach(Runnable::run);
    };
  }

  private Runnable packWay(Outgoing outgoing, int digit, Split split, byte[][] messages) {
    Station.Stop stop = outgoing.stop;
    int next = station.across(stop, digit);
    if (!station.hosts(next)) {
      messages[digit] = seal(outgoing, digit, split);
      return () -> {
        out.send(crew.ownerAt(next), messages[digit]);
        sendIfFed(crew.sparesAt(next), messages[digit]);
      };
    }
    boolean isCopied = asks != null;
    if (isCopied) {
      messages[digit] = seal(outgoing, digit, split);
    }
    Part own =
        next == stop.place()
            ? Part.of(split.ownFragments())
            : partOf(
                crew.self,
                stop.hop(),
                new WireReader(WireWriter.encode(to -> split.write(digit, to))));
    return () -> {
      if (isCopied) {
        sendIfFed(crew.othersAt(next), messages[digit]);
      }
      arrive(outgoing.round, station.stop(next, stop.hop()), station.ownDigit(stop), own);
    };
  }

  private void sendIfFed(List<NodeId> runners, byte[] message) {
    for (NodeId runner : runners) {
      if (out.feeds(runner)) {
        out.send(runner, message);
      }
    }
  }

  private byte[] seal(Outgoing outgoing, int digit, Split split) {
    Station.Stop stop = outgoing.stop;
    ExchangeMessageName name =
        ExchangeMessageName.of(
            outgoing.round,
            crew.routing,
            grid,
            stop.hop(),
            stop.place(),
            station.across(stop, digit));
    return out.seal(message -> {
      name.write(message);
      split.write(digit, message);
    });
  }

  private Part partOf(NodeId sender, int hop, WireReader body) {
    int shardCount = hop == grid.hops() - 1 ? owned.size() : 0;
    return body.remaining() <= DECODED_AT_ONCE_BYTES_MAX
        ? Part.of(Fragment.readAll(body, shardCount))
        : new Part.Encoded(sender, body, shardCount);
  }

  /** Null on a spare if the owner may have to drop rows. Every receiver is then to hear of that. */
  private @Nullable Split fittingSplit(
      int route, Station.Stop stop, List<LaneRows> lanes, Scatter scatter) {
    int hop = stop.hop();
    boolean isSpare = crew.isSpare();
    Split split = splitByNextPlace(route, stop, lanes, scatter);
    // What a node's shards send to its own is in its memory already.
    int messageCount = grid.radix(hop) - (hop == 0 ? 1 : 0);
    if (lanes.isEmpty() || messageCount == 0) {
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
    if (hop == 0) {
      exchangeMessages.remove(station.ownDigit(stop));
    }
    return out.relieve(split.sections(), exchangeMessages, bytesMax)
        .map(fewer -> fewer.stream().map(LaneRows::of).toList())
        .map(fewer -> splitByNextPlace(route, stop, fewer, scatter))
        .orElse(split);
  }

  private Split splitByNextPlace(
      int route, Station.Stop stop, List<LaneRows> lanes, Scatter scatter) {
    int hop = stop.hop();
    Split split = new Split(station.buckets(stop), station.ownDigit(stop), scatter);
    for (LaneRows merged : lanes) {
      LaneRows lane = folder.fold(route, hop, merged);
      if (lane.size() == 0) {
        continue;
      }
      switch (lane.heading().target()) {
        case Section.ByKey key -> split.addByKey(lane, key);
        case Section.ToNode to ->
            split.add(grid.digit(grid.place(to.node()), hop), lane.toSection());
        case Section.EveryShard _, Section.EveryNode _ ->
            split.addToAll(out.reduce(route, lane.toSection()));
      }
    }
    return split;
  }

  /** A root does not fold: the operators that take the rows group them anyway. */
  private Delivery delivery(List<LaneRows> lanes) {
    if (lanes.isEmpty()) {
      return nothing;
    }
    List<Section> forAll = new ArrayList<>();
    List<Section> forNode = new ArrayList<>();
    List<LaneRows> keyed = new ArrayList<>();
    for (LaneRows lane : lanes) {
      switch (lane.heading().target()) {
        case Section.ByKey _ -> keyed.add(lane);
        case Section.EveryShard _ -> forAll.add(lane.toSection());
        case Section.EveryNode _, Section.ToNode _ -> forNode.add(lane.toSection());
      }
    }
    List<List<Section>> byShard = new ArrayList<>(owned.size());
    while (byShard.size() < owned.size()) {
      byShard.add(new ArrayList<>(forAll));
    }
    for (LaneRows lane : keyed) {
      lane.addByShard(byShard);
    }
    return new Delivery(byShard, forNode);
  }
}
