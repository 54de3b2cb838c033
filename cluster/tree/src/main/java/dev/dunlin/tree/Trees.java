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
import dev.dunlin.overlay.Runners;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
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
 * message, and takes its own part only from itself. So the owners need no spare, and a spare may
 * leave out any message.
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

    /** The clock by which {@link #cameLast} is timed. */
    default long nowMillis() {
      return 0;
    }

    /**
     * Another node's exchange message came this long after all others of the first hop. Later hops
     * are not timed, since a relay may be late only because it waited.
     */
    default void cameLast(NodeId sender, int route, long epoch, long millis) {}

    void send(NodeId to, byte[] message);

    /**
     * Whether a route's rounds end at every runner, and not only at owners. Any thread may call.
     */
    default boolean isForShards(int route) {
      return true;
    }

    /** Whether this node is an owner that has spares. Any thread may call. */
    default boolean hasSpares() {
      return false;
    }

    /** Sends a message to the spares of an owner, which may be this node. */
    default void sendToSpares(NodeId owner, byte[] message) {}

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

  /** The owner whose places these are. */
  private final NodeId self;

  private final boolean isSpare;
  private final int ownPlace;
  private final Ring ring;
  private final Grid grid;
  private final Offload offload;
  private final Outbox out;
  private final Map<ShardId, Integer> owned = new HashMap<>();

  /** The places that this node hosts, in order. */
  private final int[] hosted;

  /** For each of those and each hop, the digits from which exchange messages come, in order. */
  private final int[][][] sourceDigits;

  /** For each of those and each hop, how it sorts the rows that it sends. */
  private final HopBuckets[][] buckets;

  private final Delivery nothing;
  private final Rounds rounds;
  private final Folder folder = new Folder();

  /** The trees of an owner. */
  public Trees(NodeId self, Ring ring, Grid grid, Offload offload, Outbox out) {
    this(self, false, ring, grid, offload, out);
  }

  /** The trees of one of an owner's spares. Its deliveries are for all that owner's shards. */
  public static Trees ofSpare(NodeId owner, Ring ring, Grid grid, Offload offload, Outbox out) {
    return new Trees(owner, true, ring, grid, offload, out);
  }

  private Trees(NodeId self, boolean isSpare, Ring ring, Grid grid, Offload offload, Outbox out) {
    this.isSpare = isSpare;
    this.offload = offload;
    this.self = self;
    this.ring = ring;
    this.grid = grid;
    this.out = out;
    ownPlace = grid.place(self);
    for (Shard shard : ring.ownedBy(self)) {
      owned.put(shard.id(), owned.size());
    }
    check(!owned.isEmpty(), "a node with no shard would never send its parcels");
    nothing = new Delivery(Collections.nCopies(owned.size(), List.of()), List.of());
    hosted = grid.placesHostedBy(self).stream().mapToInt(place -> place).toArray();
    sourceDigits = new int[hosted.length][grid.hops()][];
    buckets = new HopBuckets[hosted.length][grid.hops()];
    for (int index = 0; index < hosted.length; index++) {
      int place = hosted[index];
      Arrays.setAll(buckets[index], hop -> new HopBuckets(ring, grid, place, hop));
      Arrays.setAll(
          sourceDigits[index],
          hop ->
              IntStream.range(0, grid.radix(hop))
                  .filter(digit -> grid.hasSource(grid.withDigit(place, hop, digit), hop))
                  .toArray());
    }
    rounds = new Rounds(1 + hosted.length * grid.hops());
  }

  /**
   * Every owned shard calls this once for a route and epoch, with no sections if it has none. A
   * spare may call it at any time, or never.
   */
  public void send(ShardId source, int route, long epoch, List<Section> sections) {
    Round round = rounds.open(route, epoch);
    if (round == null) {
      check(isSpare || rounds.isForgotten(epoch), "a shard sent in a finished epoch");
      return;
    }
    Cover leaf = round.cover(0, owned.size());
    boolean first = leaf.add(requireNonNull(owned.get(source)), Part.ofSections(sections));
    check(first || isSpare, "a shard sent twice on route %d in epoch %d", route, epoch);
    if (first && leaf.isExact()) {
      forward(round, 0, ownPlace, leaf.take());
    }
  }

  /**
   * Takes an exchange message. One that is repeated, late, or of another routing term changes
   * nothing.
   *
   * @throws MalformedException if it cannot be read, or is not for this node
   */
  public void receive(NodeId from, WireReader message) {
    ExchangeMessageName name = ExchangeMessageName.read(message);

    if (name.routing() != ring.roster().routing()) {
      return;
    }
    require(name.hop() >= 0 && name.hop() < grid.hops(), "a parcel has made too many hops");
    int radix = grid.radix(name.hop());
    int place = name.source() / radix * grid.stride(name.hop() + 1) + name.target();
    int index = Arrays.binarySearch(hosted, place);
    if (index < 0 && isSpare) {
      // The sender's roster has this node run another shard.
      return;
    }
    require(
        index >= 0
            && Arrays.binarySearch(sourceDigits[index][name.hop()], name.source() % radix) >= 0,
        "a parcel is misaddressed");
    Round round = rounds.open(name.route(), name.epoch());
    int digit = name.source() % radix;
    if (round != null && !hasPart(round, name.hop(), place, digit)) {
      Part part = partOf(from, name.hop(), message);
      if (round.hear()) {
        out.heard(name.route(), name.epoch());
      }
      arrive(round, name.hop(), place, digit, part);
    }
  }

  /** The first epoch after some other in which a round for the shards has begun and not ended. */
  public long firstUndeliveredAfter(long epoch) {
    return rounds.firstOpenAfter(epoch, out::isForShards);
  }

  /**
   * No node can still need an epoch before this one. Their exchange messages are ignored from now
   * on.
   */
  public void forgetBefore(long epoch) {
    rounds.forgetBefore(epoch);
  }

  /**
   * Takes the exchange message that has made hop {@code hop} to a place, from the one with {@code
   * digit}.
   */
  private void arrive(Round round, int hop, int place, int digit, Part part) {
    int[] digits = sourceDigits[Arrays.binarySearch(hosted, place)][hop];
    Cover cover = coverOf(round, hop, place);
    if (!cover.add(Arrays.binarySearch(digits, digit), part)) {
      return;
    }
    if (hop == 0 && place == ownPlace && digits.length > 1) {
      timeFirstHop(round, cover, digit);
    }
    if (!cover.isExact()) {
      return;
    }
    if (hop + 1 < grid.hops()) {
      forward(round, hop + 1, place, cover.take());
    } else {
      // Every other cover here feeds this one, so all of them are done too.
      rounds.finish(round);
      withRows(
          cover.take(),
          lanes -> {
            Delivery delivery = delivery(lanes);
            return () -> out.deliver(round.route(), round.epoch(), delivery);
          });
    }
  }

  private Cover coverOf(Round round, int hop, int place) {
    int index = Arrays.binarySearch(hosted, place);
    return round.cover(1 + index * grid.hops() + hop, sourceDigits[index][hop].length);
  }

  private boolean hasPart(Round round, int hop, int place, int digit) {
    int[] digits = sourceDigits[Arrays.binarySearch(hosted, place)][hop];
    return coverOf(round, hop, place).has(Arrays.binarySearch(digits, digit));
  }

  private void timeFirstHop(Round round, Cover cover, int digit) {
    if (cover.lacksOne()) {
      round.lacksOneSinceMillis = out.nowMillis();
    } else if (cover.isExact() && digit != grid.digit(ownPlace, 0)) {
      out.cameLast(
          grid.host(grid.withDigit(ownPlace, 0, digit)),
          round.route(),
          round.epoch(),
          out.nowMillis() - round.lacksOneSinceMillis);
    }
  }

  /** Merges some parts and works on their rows, on any thread, and then runs what that returns. */
  private void withRows(List<Part> parts, Function<List<LaneRows>, Runnable> work) {
    long bytes = 0;
    for (Part part : parts) {
      bytes += part.bytes();
    }
    offload.run(
        bytes,
        () -> {
          try {
            return work.apply(Cover.merge(parts));
          } catch (Part.Unreadable unreadable) {
            return () -> out.malformed(unreadable.sender, unreadable.why);
          }
        });
  }

  private void forward(Round round, int hop, int place, List<Part> parts) {
    boolean isOwnPlace = isSpare && place == ownPlace;
    if (isOwnPlace && hop == grid.hops() - 1 && !out.isForShards(round.route())) {
      rounds.finish(round);
    }
    // An owner sends its own part last. If a spare has that, the race for this hop is over.
    if (!isOwnPlace || !hasPart(round, hop, place, grid.digit(place, hop))) {
      withRows(parts, lanes -> pack(round, hop, place, lanes));
    }
  }

  /** Makes a hop's exchange messages, and returns what sends them. */
  private Runnable pack(Round round, int hop, int place, List<LaneRows> lanes) {
    List<Runnable> sends = new ArrayList<>();
    int ownDigit = grid.digit(place, hop);
    int radix = grid.radix(hop);
    try (Scatter scatter = Scatter.borrow(radix)) {
      Split split = fittingSplit(round.route(), hop, place, lanes, scatter);
      if (split == null) {
        return () -> {};
      }
      split.encode();
      // Starting after its own digit, each node sends in another order, and to itself last.
      for (int step = 1; step <= radix; step++) {
        int digit = (ownDigit + step) % radix;
        if (grid.hasTarget(grid.withDigit(place, hop, digit), hop)) {
          sends.add(packWay(round, hop, place, digit, split));
        }
      }
    }
    return () -> sends.forEach(Runnable::run);
  }

  private Runnable packWay(Round round, int hop, int place, int digit, Split split) {
    int next = grid.withDigit(place, hop, digit);
    NodeId host = grid.host(next);
    boolean isForSpares = hop < grid.hops() - 1 || out.isForShards(round.route());
    if (!host.equals(self)) {
      byte[] message = seal(round, hop, place, digit, split);
      return () -> {
        out.send(host, message);
        if (isForSpares) {
          out.sendToSpares(host, message);
        }
      };
    }
    byte[] copy = isForSpares && out.hasSpares() ? seal(round, hop, place, digit, split) : null;
    Part own =
        next == place
            ? Part.of(split.ownFragments())
            : partOf(self, hop, new WireReader(WireWriter.encode(to -> split.write(digit, to))));
    return () -> {
      if (copy != null) {
        out.sendToSpares(self, copy);
      }
      arrive(round, hop, next, grid.digit(place, hop), own);
    };
  }

  private byte[] seal(Round round, int hop, int place, int digit, Split split) {
    int next = grid.withDigit(place, hop, digit);
    ExchangeMessageName name =
        new ExchangeMessageName(
            round.route(),
            round.epoch(),
            ring.roster().routing(),
            hop,
            place / grid.stride(hop),
            next % grid.stride(hop + 1));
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
      int route, int hop, int place, List<LaneRows> lanes, Scatter scatter) {
    Split split = splitByNextPlace(route, hop, place, lanes, scatter);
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
      exchangeMessages.remove(grid.digit(place, hop));
    }
    return out.relieve(split.sections(), exchangeMessages, bytesMax)
        .map(fewer -> fewer.stream().map(LaneRows::of).toList())
        .map(fewer -> splitByNextPlace(route, hop, place, fewer, scatter))
        .orElse(split);
  }

  private Split splitByNextPlace(
      int route, int hop, int place, List<LaneRows> lanes, Scatter scatter) {
    Split split =
        new Split(
            buckets[Arrays.binarySearch(hosted, place)][hop], grid.digit(place, hop), scatter);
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
