package dev.dunlin.log;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Runners;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the input log. Each shard's records are numbered by its owner, and are committed
 * once a {@link Quorum} of its keepers has synced them. Payloads are opaque.
 *
 * <p>Within a shard's {@linkplain Shard#term term}, messages may be late, reordered or repeated. A
 * lost message or a restart must lead to a new term. A message must be held back until its roster
 * has been adopted here. One thread makes all calls.
 */
public final class InputLog {
  /** What the log asks of its node. */
  public interface Outbox {
    /** The writer is run at once. */
    void send(NodeId to, Consumer<WireWriter> message);

    /** A shard's being level has changed, or a cursor has more. It may call back into the log. */
    void advanced();

    /**
     * Whether to start a sync, for which so many shards wait. If not, it calls {@link
     * InputLog#flush} soon.
     */
    default boolean mayStartSync(int shardCount) {
      return true;
    }

    /** The owner of a shard that this node follows has closed an epoch. */
    default void sawClose(long epoch) {}

    /** Says something to the operator. */
    void log(String line);
  }

  private final Outbox out;
  private final Limits limits;
  private final Storage storage;
  private final Map<Integer, Role> roles = new HashMap<>();
  private final List<Owner> owners = new ArrayList<>();
  private final Map<Integer, LogTail> tails = new HashMap<>();
  private @Nullable Post post;
  private long lastAdopted;
  private long routing;
  private boolean hasAdvanced;

  /**
   * Reads the disk.
   *
   * @throws UnusableLogException if it has an unknown format
   */
  public InputLog(Disk disk, Outbox out, Limits limits, RandomGenerator random) {
    this.out = out;
    this.limits = limits;
    storage = new Storage(disk, limits, random, this::afterSync, out::mayStartSync);
  }

  /**
   * Starts again on each shard that has a new term, and recovers it if this node owns it. All other
   * shards go on. Its mates may adopt the roster earlier or later.
   */
  public void adopt(Roster roster, NodeId self) {

    check(
        roster.number() > lastAdopted,
        "roster %d does not come after %d",
        roster.number(),
        lastAdopted);
    if (post == null) {
      post = new Post(out, limits.pieceBytes());
    }
    post.adopt(roster.number());
    List<Shard> held = roster.shards().stream().filter(shard -> shard.isLogHeldBy(self)).toList();
    Map<Integer, Long> terms = new TreeMap<>();
    held.forEach(shard -> terms.put(shard.id().number(), shard.term()));
    List<Shard> renewed =
        held.stream().filter(shard -> shard.term() != storage.term(shard.id().number())).toList();
    storage.adopt(terms);
    roles.keySet().retainAll(terms.keySet());
    for (Shard shard : renewed) {
      beginTerm(shard, roster, self, post);
    }
    tails.values().removeIf(LogTail::isLost);
    owners.clear();
    Runners runners = Runners.of(roster);
    for (Shard shard : held) {
      if (roles.get(shard.id().number()) instanceof Owner owner) {
        owner.keepOnly(shard.logHolders());
        owner.tellCommitsTo(runners.sparesOf(shard));
        owners.add(owner);
      }
    }
    lastAdopted = roster.number();
    routing = roster.routing();
    flush();
    out.advanced();
  }

  private void beginTerm(Shard shard, Roster roster, NodeId self, Post current) {
    int number = shard.id().number();
    check(shard.term() > lastAdopted, "shard %d has been in term %d before", number, shard.term());
    Role last = roles.remove(number);
    storage.discardIfBefore(number, roster.histories().firstRoster());
    Runnable advanced = () -> hasAdvanced = true;
    if (shard.active() && shard.owner().equals(self)) {
      Owner owner = new Owner(shard, roster, storage, current, advanced);
      if (last instanceof Owner incumbent && roster.routing() == routing) {
        owner.continueFrom(incumbent);
      }
      roles.put(number, owner);
    } else if (shard.active()) {
      roles.put(
          number, new LogFollower(shard, storage, current, advanced, () -> passedByTail(number)));
    } else if (shard.owner().equals(self) && shard.isWholeOnOwner()) {
      roles.put(number, new Custodian(number, storage));
    }
  }

  /**
   * Drops all that is in flight. The next roster that it adopts must have new terms for all it
   * holds.
   */
  public void suspend() {
    storage.suspend();
    post = null;
    roles.clear();
    owners.clear();
    hasAdvanced = false;
  }

  /** Whether every active shard that it owns is open. */
  public boolean isOpen() {
    return post != null && owners.stream().allMatch(Owner::isLevel);
  }

  /** Whether it has synced this term's opening record. As the owner, it has also committed it. */
  public boolean isLevel(ShardId shard) {
    Role role = roles.get(shard.number());
    return role != null && role.isLevel();
  }

  /** A keeper that has synced only up to this index, though the others have more. */
  public record Laggard(NodeId node, long synced) {}

  /**
   * The keeper of an owned shard that is furthest behind, if commits have passed it, or if it alone
   * has yet to sync what the others have. It may hold up nothing.
   */
  public Optional<Laggard> laggard(ShardId shard) {
    return roles.get(shard.number()) instanceof Owner owner ? owner.laggard() : Optional.empty();
  }

  /** The highest epoch that the owner, or any copy that it heard, was trimmed through. */
  public long trimmedThrough(ShardId shard) {
    return reading(shard).trimmedThrough();
  }

  /** The epoch that an append would land in, from 1. */
  public long openEpoch(ShardId shard) {
    return reading(shard).openEpoch();
  }

  /** The last epoch in which it has logged an input, or else {@link #trimmedThrough}. */
  public long lastInputEpoch(ShardId shard) {
    return reading(shard).lastInputEpoch();
  }

  /** Nobody may change {@code payload} afterwards. */
  public void append(ShardId shard, byte[] payload) {
    owner(shard).append(Kind.INPUT, payload);
  }

  public void closeEpoch(ShardId shard) {
    owner(shard).append(Kind.CLOSE, LogRecord.NO_PAYLOAD);
  }

  /**
   * Puts the cursor after an epoch's close, and some inputs more. Each routing term needs this
   * before {@link #peek}. The epoch is no earlier than {@link #trimmedThrough}.
   */
  public void seek(ShardId shard, long afterEpoch, int inputsSkipped) {
    reading(shard).seek(afterEpoch, inputsSkipped);
  }

  /**
   * The shard's next entry, if it is committed. Of a shard that is not active, the next in this
   * node's whole copy, which may not be committed.
   *
   * @throws UnusableLogException if it has gone bad on this disk. A restart repairs that
   */
  public @Nullable Entry peek(ShardId shard) {
    return reading(shard).peek();
  }

  /** A second reader, from after an epoch's close. It lasts as long as the routing term. */
  public Lookahead lookAhead(ShardId shard, long afterEpoch) {
    return new Lookahead(
        new Cursor(storage, shard.number(), afterEpoch, 0, reading(shard).readable(), false),
        () -> reading(shard).readable());
  }

  /**
   * Reads a shard that this node runs as a {@linkplain Runners spare}, from after the last close
   * that it knows to be committed. Empty until the owner has told it of a commit. It ends any
   * earlier tail of the shard.
   */
  public Optional<LogTail> tail(ShardId shard) {
    int number = shard.number();
    if (committedAsFollower(number) == 0) {
      return Optional.empty();
    }
    LogTail tail = new LogTail(storage, number, () -> committedAsFollower(number));
    Optional.ofNullable(tails.put(number, tail)).ifPresent(LogTail::close);
    return Optional.of(tail);
  }

  private long committedAsFollower(int shard) {
    return roles.get(shard) instanceof LogFollower follower ? follower.committed() : 0;
  }

  private long passedByTail(int shard) {
    LogTail tail = tails.get(shard);
    return tail == null ? Long.MAX_VALUE : tail.passed();
  }

  public void pop(ShardId shard) {
    reading(shard).pop();
  }

  /**
   * Lets the records through this epoch's close go, on every holder. It goes no further than the
   * cursor has.
   */
  public void trim(ShardId shard, long throughEpoch) {
    owner(shard).trim(throughEpoch);
  }

  /** Names what it does for each shard. A name stays equal for as long as that goes on. */
  public Map<ShardId, Object> roles() {
    Map<ShardId, Object> names = new TreeMap<>();
    roles.forEach((shard, role) -> names.put(new ShardId(shard), role));
    return names;
  }

  /** The shards of which it has a copy, however old. */
  public List<ShardId> held() {
    return storage.held();
  }

  /** Drops its copy of a shard of which the roster does not call it a holder. */
  public void discard(ShardId shard) {
    check(
        post != null && !roles.containsKey(shard.number()),
        "only a shard that has left may be discarded");
    storage.discard(shard.number());
  }

  /**
   * Takes a message from another holder.
   *
   * @throws UnusableLogException if a record to be sent has gone bad on this disk
   */
  public void receive(NodeId from, WireReader message) {
    if (post == null) {
      return;
    }
    Post.Opened opened = Post.open(message);
    for (Note note : opened.notes()) {
      Role role = roles.get(note.shard());
      // This is the fence, which keeps the owner of an old term from finishing another write.
      if (role != null && opened.roster() >= storage.term(note.shard())) {
        role.receive(from, note);
      }
    }
    announce();
  }

  /** Ends a turn: sends and syncs what has gathered. */
  public void flush() {
    for (Owner owner : owners) {
      owner.flush();
    }
    storage.flush();
    if (post != null) {
      post.flush();
    }
  }

  private void afterSync() {
    flush();
    announce();
  }

  private void announce() {
    if (hasAdvanced) {
      hasAdvanced = false;
      out.advanced();
    }
  }

  private Reading reading(ShardId shard) {
    return roles.get(shard.number()) instanceof Custodian custodian ? custodian : owner(shard);
  }

  private Owner owner(ShardId shard) {
    if (roles.get(shard.number()) instanceof Owner owner && owner.readable() > 0) {
      return owner;
    }
    throw new IllegalStateException("shard " + shard.number() + " is not open on this node");
  }
}
