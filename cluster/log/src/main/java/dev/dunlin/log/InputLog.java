package dev.dunlin.log;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Lists;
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
import java.util.concurrent.atomic.AtomicLong;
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

    /**
     * Another replica has taken over a log that this node had opened. Its appends that were not
     * committed may or may not be. It must not call back into the log.
     */
    default void deposed(ShardId shard) {}

    /** Says something to the operator. */
    void log(String line);
  }

  private final Outbox out;
  private final Limits limits;
  private final Storage storage;
  private final Moments moments = new Moments();
  private final Map<Integer, Role> roles = new HashMap<>();

  /** For each of those, the first role of its term. */
  private final Map<Integer, Role> firstRoles = new HashMap<>();

  private final List<Leader> leaders = new ArrayList<>();
  private final Map<Integer, Shard> placed = new TreeMap<>();

  /**
   * For each shard that it runs, the reader that feeds the shard. Records stay in memory for it.
   */
  private final Map<Integer, LogTail> cursors = new HashMap<>();

  private @Nullable Post post;
  private @Nullable Roster newest;
  private @Nullable NodeId self;
  private @Nullable Runners runners;
  private long lastAdopted;
  private long routing;
  private boolean hasAdvanced;
  private final AtomicLong takeoverCount = new AtomicLong();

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
      post = new Post(out, limits.pieceBytes(), storage::ballot);
    }
    post.adopt(roster.number());
    newest = roster;
    this.self = self;
    List<Shard> held = roster.shards().stream().filter(shard -> shard.isLogHeldBy(self)).toList();
    Map<Integer, Long> terms = new TreeMap<>();
    held.forEach(shard -> terms.put(shard.id().number(), shard.term()));
    List<Shard> renewed =
        held.stream().filter(shard -> shard.term() != storage.term(shard.id().number())).toList();
    storage.adopt(terms);
    roles.keySet().retainAll(terms.keySet());
    placed.clear();
    held.forEach(shard -> placed.put(shard.id().number(), shard));
    for (Shard shard : renewed) {
      beginTerm(shard, roster);
      firstRoles.compute(shard.id().number(), (number, _) -> roles.get(number));
    }
    firstRoles.keySet().retainAll(roles.keySet());
    cursors.values().removeIf(LogTail::isLost);
    runners = Runners.of(roster);
    listLeaders();
    // A takeover may be waiting for formers that this roster lets go. It cannot count the roster's
    // new veterans in their place, since those may have reported before they were any.
    for (Shard shard : held) {
      if (roles.get(shard.id().number()) instanceof Leader leader
          && leader.awaitsOthersThan(shard.logHolders())) {
        beginRound(shard, storage.ballot(shard.id().number()).nextOf(self, shard));
      }
    }
    lastAdopted = roster.number();
    routing = roster.routing();
    flush();
    out.advanced();
  }

  /**
   * Begins a later ballot of a wide log, which this node leads once {@link #leads} says so. It is
   * safe at any moment, and needs neither a roster nor the last leader. Returns false, having done
   * nothing, if this node is no replica of such a log.
   */
  public boolean takeOver(ShardId id) {
    Shard shard = placed.get(id.number());
    if (post == null
        || shard == null
        || !shard.active()
        || shard.witnesses().quorum() == 0
        || !shard.group().contains(self)) {
      return false;
    }
    Ballot next = storage.ballot(id.number()).nextOf(requireNonNull(self), shard);
    if (next.round() > Ballot.ROUND_MAX) {
      return false;
    }
    takeoverCount.incrementAndGet();
    beginRound(shard, next);
    return true;
  }

  /** How often this node has begun to take a log over, or back. Any thread may ask. */
  public long takeoverCount() {
    return takeoverCount.get();
  }

  /** Whether this node may append to a shard's log. */
  public boolean leads(ShardId shard) {
    return roles.get(shard.number()) instanceof Leader leader && leader.committed() > 0;
  }

  /** The replica that leads a shard's log or is taking it over, as far as this node has heard. */
  public NodeId leader(ShardId shard) {
    return storage.ballot(shard.number()).leaderIn(requireNonNull(placed.get(shard.number())));
  }

  /** A replica other than the owner that leads a log or is taking it over, in one ballot. */
  public record StandIn(NodeId node, long ballot) {}

  /** Empty if the owner leads, or if this node does not keep the log. */
  public Optional<StandIn> standIn(ShardId id) {
    Shard shard = placed.get(id.number());
    return shard == null || !roles.containsKey(id.number()) || leader(id).equals(shard.owner())
        ? Optional.empty()
        : Optional.of(new StandIn(leader(id), storage.ballot(id.number()).stamp()));
  }

  /** Tells the replicas that run the shard not to take over yet, if this node is its leader. */
  public void sayBusy(ShardId shard) {
    if (roles.get(shard.number()) instanceof Leader leader) {
      leader.sayBusy();
    }
  }

  /** A number that changes whenever another node begins to lead the log, or says it is busy. */
  public long busyMoment(ShardId shard) {
    return roles.get(shard.number()) instanceof LogFollower follower ? follower.busyMoment() : 0;
  }

  /** By the end of a {@link #moment}, no replica had committed the close of this epoch. */
  public record Lead(long moment, long openEpoch) {
    static final Lead UNKNOWN = new Lead(0, 0);
  }

  /** This node's logical time, which never falls. */
  public long moment() {
    return moments.present();
  }

  /**
   * The latest that is proven of a shard's log. A leader may have been deposed and not know it, so
   * {@link #openEpoch} alone shows nothing. Each commit here proves more.
   */
  public Lead provenLead(ShardId shard) {
    return switch (roles.get(shard.number())) {
      case Leader leader -> leader.proof.proven();
      case Custodian _ -> new Lead(moment(), openEpoch(shard));
      case null, default -> Lead.UNKNOWN;
    };
  }

  /** Has the present moment proven in one round trip, if this node still leads the log. */
  public void proveLead(ShardId shard) {
    if (roles.get(shard.number()) instanceof Leader leader) {
      leader.proof.want();
    }
  }

  private void beginRound(Shard shard, Ballot ballot) {
    if (leads(shard.id())) {
      out.deposed(shard.id());
    }
    storage.promise(shard.id().number(), ballot);
    roles.put(shard.id().number(), roleInBallot(shard));
    listLeaders();
    hasAdvanced = true;
  }

  private Role roleInBallot(Shard shard) {
    int number = shard.id().number();
    Runnable advanced = () -> hasAdvanced = true;
    return storage.ballot(number).leaderIn(shard).equals(self)
        ? new Leader(
            shard,
            requireNonNull(newest),
            storage,
            requireNonNull(post),
            moments,
            advanced,
            () -> out.deposed(shard.id()),
            () -> passedByCursor(number))
        : new LogFollower(
            shard,
            requireNonNull(newest),
            requireNonNull(self),
            storage,
            requireNonNull(post),
            moments,
            advanced,
            () -> passedByCursor(number));
  }

  private void listLeaders() {
    leaders.clear();
    for (Shard shard : placed.values()) {
      if (roles.get(shard.id().number()) instanceof Leader leader) {
        leader.keepOnly(shard.logHolders());
        leader.tellCommitsTo(
            Lists.concat(requireNonNull(runners).sparesOf(shard), List.of(shard.owner())));
        leaders.add(leader);
      } else if (roles.get(shard.id().number()) instanceof LogFollower follower
          && shard.witnesses().quorum() > 0) {
        follower.tellClosesTo(requireNonNull(runners).sparesOf(shard));
      }
    }
  }

  private void beginTerm(Shard shard, Roster roster) {
    int number = shard.id().number();
    check(shard.term() > lastAdopted, "shard %d has been in term %d before", number, shard.term());
    Role last = roles.remove(number);
    storage.discardIfBefore(number, roster.histories().firstRoster());
    if (shard.active()) {
      Role role = roleInBallot(shard);
      roles.put(number, role);
      if (last instanceof Leader incumbent && roster.routing() == routing) {
        if (role instanceof Leader leader) {
          leader.continueFrom(incumbent);
        } else if (incumbent.committed() > 0) {
          out.deposed(shard.id());
        }
      }
    } else if (shard.owner().equals(self) && shard.isReadableOnOwner()) {
      roles.put(number, new Custodian(storage.recordIndex(number), shard.witnesses().isWide()));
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
    firstRoles.clear();
    leaders.clear();
    hasAdvanced = false;
  }

  /** Whether every active shard that it leads is open. */
  public boolean isOpen() {
    return post != null && leaders.stream().allMatch(Leader::isLevel);
  }

  /** Whether it has synced this term's opening record. As the owner, it has also committed it. */
  public boolean isLevel(ShardId shard) {
    Role role = roles.get(shard.number());
    // The roster takes this, from an owner, to mean that the term has opened.
    return role != null
        && role.isLevel()
        && (role.committed() > 0
            || !requireNonNull(placed.get(shard.number())).owner().equals(self));
  }

  /** A keeper that has synced only up to this index, though the others have more. */
  public record Laggard(NodeId node, long synced) {}

  /**
   * The keeper of an owned shard that is furthest behind, if commits have passed it, or if it alone
   * has yet to sync what the others have. It may hold up nothing.
   */
  public Optional<Laggard> laggard(ShardId shard) {
    return roles.get(shard.number()) instanceof Leader owner ? owner.laggard() : Optional.empty();
  }

  /** The highest epoch that the owner, or any copy that it heard, was trimmed through. */
  public long trimmedThrough(ShardId shard) {
    return copyOf(shard).base().epoch();
  }

  /**
   * The epoch that an append would land in, from 1. Unless this node {@link #leads}, that is only
   * where its own copy ends, and the log may be before that or past it.
   */
  public long openEpoch(ShardId shard) {
    return copyOf(shard).openEpoch()
        + (roles.get(shard.number()) instanceof Leader leader ? leader.deferredCloses() : 0);
  }

  /** The last epoch whose close this copy has, and knows to be committed. */
  public long committedEpoch(ShardId shard) {
    return tailUpTo(shard, Long.MAX_VALUE).after();
  }

  /** The last epoch in which it has logged an input, or else {@link #trimmedThrough}. */
  public long lastInputEpoch(ShardId shard) {
    return copyOf(shard).lastInputEpoch();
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
    LogTail cursor = lookAhead(shard, afterEpoch);
    cursor.skipInputs(inputsSkipped);
    cursors.put(shard.number(), cursor);
  }

  /**
   * The shard's next entry, if it is committed. Of a narrow log that is not active, the next in
   * this node's whole copy, which may not be committed.
   *
   * @throws UnusableLogException if it has gone bad on this disk. A restart repairs that
   */
  public @Nullable Entry peek(ShardId shard) {
    return cursorOf(shard).peek();
  }

  public void pop(ShardId shard) {
    LogTail cursor = cursorOf(shard);
    check(cursor.next() != null, "the cursor has nothing to pop");
    copyOf(shard).release(cursor.passed());
  }

  /**
   * A second reader, from after an epoch's close, which must be committed. It holds nothing back.
   */
  public LogTail lookAhead(ShardId shard, long afterEpoch) {
    LogTail tail = tailUpTo(shard, afterEpoch);
    check(
        tail.after() == afterEpoch,
        "the log of shard %d has no close of epoch %d",
        shard.number(),
        afterEpoch);
    return tail;
  }

  /**
   * The same from after the last close up to an epoch's that it has and knows to be committed, once
   * it knows of a commit.
   */
  public Optional<LogTail> lookAheadIfCommitted(ShardId shard, long afterEpochMax) {
    Role role = roles.get(shard.number());
    return role == null || role.committed() == 0
        ? Optional.empty()
        : Optional.of(tailUpTo(shard, afterEpochMax));
  }

  private LogTail tailUpTo(ShardId shard, long afterEpochMax) {
    int number = shard.number();
    RecordIndex copy = copyOf(shard);
    return new LogTail(
        storage,
        number,
        afterEpochMax,
        () ->
            roles.get(number) instanceof Custodian custodian
                ? custodian.readable()
                : copy.readable());
  }

  /**
   * The same as the cursor of a shard that this node runs as a {@linkplain Runners spare}. It ends
   * any earlier cursor of the shard.
   */
  public Optional<LogTail> tail(ShardId shard, long afterEpochMax) {
    Optional<LogTail> tail = lookAheadIfCommitted(shard, afterEpochMax);

    tail.map(cursor -> cursors.put(shard.number(), cursor)).ifPresent(LogTail::close);
    return tail;
  }

  /** Whether it has been placed, and no trim by another replica has passed it. */
  public boolean hasCursor(ShardId shard) {
    return passedByCursor(shard.number()) < Long.MAX_VALUE;
  }

  private LogTail cursorOf(ShardId shard) {
    if (!hasCursor(shard)) {
      throw new IllegalStateException("shard " + shard.number() + " has no cursor here");
    }
    return requireNonNull(cursors.get(shard.number()));
  }

  private long passedByCursor(int shard) {
    LogTail cursor = cursors.get(shard);
    return cursor == null ? Long.MAX_VALUE : cursor.passed();
  }

  /**
   * Lets the records through this epoch's close go, on every holder. It goes no further than the
   * cursor has.
   */
  public void trim(ShardId shard, long throughEpoch) {
    owner(shard).trim(throughEpoch);
  }

  /** Names what it does for each shard. A name stays equal for as long as the shard's term. */
  public Map<ShardId, Object> roles() {
    Map<ShardId, Object> names = new TreeMap<>();
    firstRoles.forEach((shard, role) -> names.put(new ShardId(shard), role));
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
    for (Post.Sent sent : opened.notes()) {
      int shard = sent.note().shard();
      Ballot own = storage.ballot(shard);
      // This is the fence, which keeps the leader of an old ballot from finishing another write.
      if (roles.containsKey(shard)
          && opened.roster() >= own.term()
          && sent.round() >= own.round()) {
        if (sent.round() > own.round()) {
          beginRound(requireNonNull(placed.get(shard)), new Ballot(own.term(), sent.round()));
        }
        requireNonNull(roles.get(shard)).receive(from, sent.note());
      }
    }
    announce();
  }

  /** Ends a turn: sends and syncs what has gathered. */
  public void flush() {
    for (Leader leader : leaders) {
      leader.flush();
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

  private RecordIndex copyOf(ShardId shard) {
    if (!roles.containsKey(shard.number())) {
      throw new IllegalStateException("shard " + shard.number() + " is not open on this node");
    }
    return storage.recordIndex(shard.number());
  }

  private Leader owner(ShardId shard) {
    if (roles.get(shard.number()) instanceof Leader owner && owner.committed() > 0) {
      return owner;
    }
    throw new IllegalStateException("shard " + shard.number() + " is not open on this node");
  }
}
