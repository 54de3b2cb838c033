package dev.dunlin.tree;

import static dev.dunlin.core.Invariants.check;
import static dev.dunlin.core.MalformedException.require;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Offload;
import dev.dunlin.core.RowBytes;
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
 * <p>The exchange messages that come to a place by one hop of their {@link Paths} are disjoint, and
 * it goes on only once it has each of them, so no row is lost or counted twice. After the last hop
 * it holds all that anyone sent for itself.
 *
 * <p>Where there are {@link RelayPaths}, a round begins on those. A runner whose part is too large
 * for a relay takes the {@link WidePaths} instead, and all that hear of this send their own parts
 * again there. Either paths carry the whole round by themselves, so a runner may take the delivery
 * of either, and the runners of a shard need not agree on which part is too large.
 *
 * <p>An owner's {@linkplain Runners spares} each have trees of their own, at the owner's places. A
 * message goes to all runners of the next place, and the first copy counts. The copies may differ
 * in their bytes, but each is all that its sources sent for its targets. An owner sends each hop at
 * once, unless a spare already has, and its own part to its spares last. A spare sends a hop if
 * that part is late, and then its own part to the other two, so a round ends even at a runner that
 * lags. So any one live runner of each place is enough, and {@link Asks} mends what is lost.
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

    /** For a trace. The hop is as messages name it. Any thread may call. */
    default void passed(
        int route, long epoch, int hop, HopStep step, int place, boolean isSpare, long bytes) {}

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

    /**
     * How many times the usual part of a route one shard's may be by chance. The whole round would
     * go both ways for such a part, so a relay takes that many times more.
     */
    default int unevenness(int route) {
      return 1;
    }

    /** Whether shards may wait to have {@linkplain #heard heard} of a round before they send. */
    default boolean isCalled(int route) {
      return false;
    }

    /** Whether a route's rounds may wait a little for others, and be waited for. */
    default boolean goesInConvoy(int route) {
      return false;
    }

    /** The first word from another node has come for this route and epoch. */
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

  private final Crew crew;
  private final Station station;
  private final Grid grid;
  private final Convoys convoys;
  private final Outbox out;
  private final Map<ShardId, Integer> owned = new HashMap<>();
  private final Delivery nothing;
  private final Rounds rounds;
  private final Hedges hedges;
  private final Calls calls;

  /** Null where there are no guests. There a lost message takes a new routing term. */
  private final @Nullable Asks asks;

  private final Packer packer;
  private long missedThrough;

  /** {@code self} is an owner, or a spare. A spare's deliveries are for all its owner's shards. */
  public Trees(NodeId self, Ring ring, Grid grid, Racing racing, Offload offload, Outbox out) {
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
    convoys = new Convoys(crew, offload, out);
    hedges = new Hedges(crew, out, this::release);
    packer =
        new Packer(station, crew, owned.size(), ring.roster().hasGuests(), out, new FromPacker());
    calls = new Calls(station, crew, out);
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
    askIfMissed(round);
    Cover leaf = round.leaf(owned.size());
    boolean first = leaf.add(requireNonNull(owned.get(source)), Part.ofSections(sections));
    check(first || mayRepeat, "a shard sent twice on route %d in epoch %d", route, epoch);
    if (!first) {
      return;
    }
    if (!round.isWide) {
      sections.forEach(section -> round.ownBytes += RowBytes.received(section.rows()));
    }
    if (leaf.isExact()) {
      List<Part> own = leaf.take();
      round.own = own;
      if (round.isWide || round.ownBytes > relayedBytesMax(route)) {
        widen(round);
      } else {
        forward(round, station.stopsOf(round).getFirst(), own);
        calls.begunHere(round);
      }
    }
  }

  private void askIfMissed(Round round) {
    if (round.epoch() <= missedThrough) {
      requireNonNull(asks).askAtOnce(round);
    }
  }

  /** If no place sends more, no relay gets too much, even if all rows have one key. */
  private long relayedBytesMax(int route) {
    return Math.min(
        crew.racing.relayedBytesMax() / grid.radix(0) * out.unevenness(route),
        out.messageBytesMax(route, grid.stride(grid.hops())));
  }

  private void widen(Round round) {
    round.isWide = true;
    convoys.leave(round);
    List<Part> own = round.own;
    if (own != null) {
      round.own = null;
      forward(round, station.stop(round, station.ownPlace, 0), own);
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
    if (asks == null || name.hop() >= 0) {
      receiveRows(from, vetted(name), message);
      return;
    }
    switch (name.hop()) {
      case ExchangeMessageName.ASK, ExchangeMessageName.FETCH -> {
        List<ExchangeMessageName> names = readNames(message);
        names.stream()
            .filter(asked -> station.hasRelays() && station.hosts(asked.from(), asked.hop()))
            .forEach(asked -> heed(asked, round -> follow(round, asked.hop(), asked.to())));
        asks.answer(from, names, name.hop() == ExchangeMessageName.FETCH);
      }
      case ExchangeMessageName.HAVE -> asks.noteOffered(from, readNames(message));
      case ExchangeMessageName.GONE -> asks.noteGone(from, readNames(message));
      case ExchangeMessageName.WIDEN ->
          heed(
              name,
              round -> {
                widen(round);
                askIfMissed(round);
              });
      case ExchangeMessageName.CALL -> heed(name, round -> calls.called(round, name.from()));
      default -> throw new MalformedException("a parcel is of an unknown kind");
    }
  }

  private List<ExchangeMessageName> readNames(WireReader message) {
    return message.readList(in -> vetted(ExchangeMessageName.read(in)));
  }

  private ExchangeMessageName vetted(ExchangeMessageName name) {
    require(name.hop() >= 0 && name.hop() < station.hopCount(), "a parcel has made too many hops");
    require(name.from() >= 0 && name.to() >= 0, "a parcel is misaddressed");
    return name;
  }

  private void heed(ExchangeMessageName name, Consumer<Round> then) {
    Round round = rounds.open(name.route(), name.epoch());
    if (round != null) {
      hear(round);
      then.accept(round);
    }
  }

  private void hear(Round round) {
    if (round.hear()) {
      out.heard(round.route(), round.epoch());
    }
  }

  /** Another runner, at that place, has begun the round on the paths of that hop. */
  private void follow(Round round, int hop, int from) {
    if (hop < grid.hops()) {
      widen(round);
    } else {
      calls.begun(round, from);
    }
  }

  private void receiveRows(NodeId from, ExchangeMessageName name, WireReader message) {
    if (!station.hosts(name.to(), name.hop())) {
      // With spares, the sender's roster may have this node run another shard.
      require(asks != null, "a parcel is misaddressed");
      return;
    }
    Round round = rounds.open(name.route(), name.epoch());
    if (round == null) {
      return;
    }
    Stop stop = station.stop(round, name.to(), name.hop());
    int index = stop.sourceIndex(name.from());
    boolean isFromMate = station.hosts(name.from(), name.hop());
    require(index >= 0 || (isFromMate && stop.goesUp()), "a parcel is misaddressed");
    if (isFromMate) {
      hedges.noteSentByMate(round, station.stop(round, name.from(), name.hop()));
    }
    if (index >= 0 && !round.cover(stop).has(index)) {
      Part part = packer.partOf(from, stop, message);
      hear(round);
      arrive(round, stop, name.from(), part);
      follow(round, stop.hop, name.from());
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
    convoys.forgetBefore(epoch);
  }

  /** A checkpoint of this epoch is completed, so no replay needs the rounds up to it. */
  public void safeThrough(long cut) {
    if (asks != null) {
      asks.safeThrough(cut);
    }
  }

  /** What it keeps for runners that may ask. */
  public long keptBytes() {
    return asks == null ? 0 : asks.keptBytes();
  }

  private void opened(Round round) {
    convoys.opened(round);
    if (asks != null) {
      asks.opened(round);
    }
  }

  /** Takes the exchange message that has come to a stop from a place. */
  private void arrive(Round round, Stop stop, int from, Part part) {
    Cover cover = round.cover(stop);
    int index = stop.sourceIndex(from);
    if (index < 0 || !cover.add(index, part)) {
      return;
    }
    if (stop.isFirst && stop.place == station.ownPlace && stop.sources.length > 1) {
      timeFirstHop(round, cover, from);
    }
    if (!cover.isExact()) {
      return;
    }
    List<Part> parts = cover.take();
    trace(round, stop, HopStep.COVERED, 0);
    convoys.covered(
        round,
        stop,
        stop.isLast
            ? () -> deliver(round, stop, parts)
            : () -> forward(round, station.after(round, stop), parts));
  }

  private void deliver(Round round, Stop stop, List<Part> parts) {
    if (round.deliveredAtMillis.isPresent()) {
      return;
    }
    round.deliveredAtMillis = OptionalLong.of(out.nowMillis());
    convoys.leave(round);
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
          return () -> {
            trace(round, stop, HopStep.DELIVERED, 0);
            out.deliver(round.route(), round.epoch(), delivery);
          };
        });
  }

  private void timeFirstHop(Round round, Cover cover, int from) {
    if (cover.lacksOne()) {
      round.lacksOneSinceMillis = out.nowMillis();
    } else if (cover.isExact() && from != station.ownPlace) {
      out.cameLast(
          crew.ownerAt(from),
          round.route(),
          round.epoch(),
          out.nowMillis() - round.lacksOneSinceMillis);
    }
  }

  /** Merges some rows and works on them, on any thread, and then runs what that returns. */
  private void withRows(
      long bytes, Supplier<List<LaneRows>> rows, Function<List<LaneRows>, Runnable> work) {
    convoys.run(
        bytes,
        () -> {
          try {
            return work.apply(rows.get());
          } catch (Part.Unreadable unreadable) {
            return () -> out.malformed(unreadable.sender, unreadable.why);
          }
        });
  }

  private void forward(Round round, Stop stop, List<Part> parts) {
    Outgoing outgoing = new Outgoing(round, stop, parts, out.nowMillis());
    round.put(outgoing);
    trace(round, stop, HopStep.READY, outgoing.bytes());
    recount(round);
    if (round.isSentByMate(stop)) {
      // The hop is held until somebody asks for it.
      if (round.asks.isMateInDoubt) {
        release(outgoing);
      }
    } else if (crew.isSpare()) {
      hedges.hold(outgoing);
    } else {
      release(outgoing);
    }
  }

  private void recount(Round round) {
    if (asks != null) {
      asks.recount(round);
    }
  }

  private void release(Outgoing held) {
    trace(held.round, held.stop, HopStep.RELEASED, 0);
    Supplier<List<LaneRows>> rows = held.takeRows();
    withRows(
        held.bytes(),
        () -> {
          trace(held.round, held.stop, HopStep.PACKING, 0);
          return rows.get();
        },
        lanes -> {
          Runnable send = packer.pack(held, lanes);
          trace(held.round, held.stop, HopStep.PACKED, 0);
          return () -> {
            trace(held.round, held.stop, HopStep.SENT, 0);
            send.run();
          };
        });
  }

  private void trace(Round round, Stop stop, HopStep step, long bytes) {
    out.passed(round.route(), round.epoch(), stop.hop, step, stop.place, crew.isSpare(), bytes);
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

  private final class FromPacker implements Packer.Listener {
    @Override
    public void kept(Round round) {
      recount(round);
    }

    @Override
    public void arrive(Round round, Stop stop, int from, Part part) {
      Trees.this.arrive(round, stop, from, part);
    }
  }
}
