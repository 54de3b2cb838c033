package dev.dunlin.tree;

import static dev.dunlin.core.Invariants.check;
import static dev.dunlin.core.MalformedException.require;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Offload;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Ring;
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

/**
 * One node's part in all reducer trees, as leaf, relay and root. One thread calls it, and the
 * outbox may call back. That thread keeps the covers, and offloads the work on their rows.
 *
 * <p>After {@code h} hops, place {@code p} holds all that the places which share its higher digits
 * sent for the places which share its {@code h} lowest digits. It gets that as one exchange message
 * for each value of the digit that the last hop set. Those exchange messages are disjoint, and it
 * goes on only once it has each of them, so no row is lost or counted twice. After the last hop it
 * holds all that anyone sent for itself.
 */
public final class Trees {
  /** What the trees ask of their node. */
  public interface Outbox {
    /** Makes a message of what the writer writes. Any thread may call. */
    byte[] seal(Consumer<WireWriter> body);

    /**
     * What to send on a hop in place of some sections, if those are too much for a node that gets
     * as many such exchange messages as this one sends. Any thread may call.
     */
    default Optional<List<Section>> relieve(
        int route, List<Section> sections, List<List<Section>> exchangeMessages) {
      return Optional.empty();
    }

    /** Shrinks a section before a hop, in a way that folding sums cannot. Any thread may call. */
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

  private final NodeId self;
  private final int ownPlace;
  private final Ring ring;
  private final Grid grid;
  private final Offload offload;
  private final Outbox out;
  private final Map<ShardId, Integer> owned = new HashMap<>();

  /** For each shard of the ring: its owner's digit for each hop, and its index here if owned. */
  private final int[][] digitOfShard;

  private final int[] ownIndexOfShard;

  /** The places that this node hosts, in order. */
  private final int[] hosted;

  /** For each of those and each hop, the digits from which exchange messages come, in order. */
  private final int[][][] sourceDigits;

  private final Delivery nothing;
  private final Rounds rounds;
  private final Folder folder = new Folder();

  public Trees(NodeId self, Ring ring, Grid grid, Offload offload, Outbox out) {
    this.offload = offload;
    this.self = self;
    this.ring = ring;
    this.grid = grid;
    this.out = out;
    ownPlace = grid.place(self);
    List<Shard> shards = ring.roster().shards();
    digitOfShard = new int[grid.hops()][shards.size()];
    ownIndexOfShard = new int[shards.size()];
    for (int index = 0; index < shards.size(); index++) {
      int place = grid.place(shards.get(index).owner());
      for (int hop = 0; hop < grid.hops(); hop++) {
        digitOfShard[hop][index] = grid.digit(place, hop);
      }
      ownIndexOfShard[index] = place == ownPlace ? owned.size() : -1;
      if (place == ownPlace) {
        owned.put(shards.get(index).id(), owned.size());
      }
    }
    check(!owned.isEmpty(), "a node with no shard would never send its parcels");
    nothing = new Delivery(Collections.nCopies(owned.size(), List.of()), List.of());
    hosted = grid.placesHostedBy(self).stream().mapToInt(place -> place).toArray();
    sourceDigits = new int[hosted.length][grid.hops()][];
    for (int index = 0; index < hosted.length; index++) {
      int place = hosted[index];
      Arrays.setAll(
          sourceDigits[index],
          hop ->
              IntStream.range(0, grid.radix(hop))
                  .filter(digit -> grid.hasSource(grid.withDigit(place, hop, digit), hop))
                  .toArray());
    }
    rounds = new Rounds(1 + hosted.length * grid.hops());
  }

  /** Every owned shard calls this once for a route and epoch, with no sections if it has none. */
  public void send(ShardId source, int route, long epoch, List<Section> sections) {
    if (rounds.isForgotten(epoch)) {
      return;
    }
    Round round = requireNonNull(rounds.open(route, epoch), "a shard sent in a finished epoch");
    Cover leaf = round.cover(0, owned.size());
    boolean first = leaf.add(requireNonNull(owned.get(source)), Part.of(sections));
    check(first, "a shard sent twice on route %d in epoch %d", route, epoch);
    if (leaf.isExact()) {
      forward(round, 0, ownPlace, leaf.take());
    }
  }

  /**
   * Takes an exchange message. One that is repeated, late, or of another routing term changes
   * nothing.
   *
   * @throws MalformedException if it cannot be read, or is not for this node
   */
  public void receive(WireReader message) {
    ExchangeMessageName name = ExchangeMessageName.read(message);

    if (name.routing() != ring.roster().routing()) {
      return;
    }
    require(name.hop() >= 0 && name.hop() < grid.hops(), "a parcel has made too many hops");
    int radix = grid.radix(name.hop());
    int place = name.source() / radix * grid.stride(name.hop() + 1) + name.target();
    int index = Arrays.binarySearch(hosted, place);
    require(
        index >= 0
            && Arrays.binarySearch(sourceDigits[index][name.hop()], name.source() % radix) >= 0,
        "a parcel is misaddressed");
    Part part =
        message.remaining() <= DECODED_AT_ONCE_BYTES_MAX
            ? Part.of(SectionCodec.readAll(message))
            : new Part.Encoded(
                grid.host(grid.withDigit(place, name.hop(), name.source() % radix)), message);
    Round round = rounds.open(name.route(), name.epoch());
    if (round != null) {
      if (round.hear()) {
        out.heard(name.route(), name.epoch());
      }
      arrive(round, name.hop(), place, name.source() % radix, part);
    }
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
    int index = Arrays.binarySearch(hosted, place);
    int[] digits = sourceDigits[index][hop];
    Cover cover = round.cover(1 + index * grid.hops() + hop, digits.length);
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
          sections -> {
            Delivery delivery = delivery(sections);
            return () -> out.deliver(round.route(), round.epoch(), delivery);
          });
    }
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
  private void withRows(List<Part> parts, Function<List<Section>, Runnable> work) {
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
    withRows(parts, sections -> pack(round, hop, place, sections));
  }

  /** Makes a hop's exchange messages, and returns what sends them. */
  private Runnable pack(Round round, int hop, int place, List<Section> sections) {
    List<Runnable> sends = new ArrayList<>();
    int ownDigit = grid.digit(place, hop);
    int radix = grid.radix(hop);
    Split split = fittingSplit(round.route(), hop, ownDigit, sections);
    // Starting after its own digit, each node sends in another order, and to itself last.
    for (int step = 1; step <= radix; step++) {
      int digit = (ownDigit + step) % radix;
      int next = grid.withDigit(place, hop, digit);
      if (!grid.hasTarget(next, hop)) {
        continue;
      }
      NodeId host = grid.host(next);
      if (host.equals(self)) {
        Part own = Part.of(split.sections(digit));
        sends.add(() -> arrive(round, hop, next, ownDigit, own));
        continue;
      }
      ExchangeMessageName name =
          new ExchangeMessageName(
              round.route(),
              round.epoch(),
              ring.roster().routing(),
              hop,
              place / grid.stride(hop),
              next % grid.stride(hop + 1));
      byte[] exchangeMessage =
          out.seal(message -> {
            name.write(message);
            split.write(digit, message);
          });
      sends.add(() -> out.send(host, exchangeMessage));
    }
    return () -> sends.forEach(Runnable::run);
  }

  private Split fittingSplit(int route, int hop, int ownDigit, List<Section> sections) {
    Split split = splitByNextPlace(route, hop, sections);
    if (sections.isEmpty()) {
      return split;
    }
    // What a node's shards send to its own is in its memory already.
    List<List<Section>> exchangeMessages =
        IntStream.range(0, grid.radix(hop))
            .filter(digit -> hop > 0 || digit != ownDigit)
            .mapToObj(split::sections)
            .toList();
    return out.relieve(route, sections, exchangeMessages)
        .map(fewer -> splitByNextPlace(route, hop, fewer))
        .orElse(split);
  }

  private Split splitByNextPlace(int route, int hop, List<Section> sections) {
    Split split = new Split(grid.radix(hop));
    for (Section merged : sections) {
      Section section = folder.fold(route, hop, out.reduce(route, merged));
      if (section.rows().isEmpty()) {
        continue;
      }
      switch (section.target()) {
        case Section.ByKey key -> split.addByKey(section, key, ring, digitOfShard[hop]);
        case Section.ToNode to -> split.add(grid.digit(grid.place(to.node()), hop), section);
        case Section.EveryShard _, Section.EveryNode _ -> split.addToAll(section);
      }
    }
    return split;
  }

  /** A root does not fold: the operators that take the rows group them anyway. */
  private Delivery delivery(List<Section> sections) {
    if (sections.isEmpty()) {
      return nothing;
    }
    Split split = new Split(owned.size());
    List<Section> forNode = new ArrayList<>();
    for (Section section : sections) {
      switch (section.target()) {
        case Section.ByKey key -> split.addByKey(section, key, ring, ownIndexOfShard);
        case Section.EveryShard _ -> split.addToAll(section);
        case Section.EveryNode _, Section.ToNode _ -> forNode.add(section);
      }
    }
    List<List<Section>> byShard = new ArrayList<>(owned.size());
    for (int index = 0; index < owned.size(); index++) {
      byShard.add(split.sections(index));
    }
    return new Delivery(byShard, forNode);
  }
}
