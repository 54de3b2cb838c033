package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.meter.MemoryAccount;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.engine.api.WriteWaits;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.Horizons;
import dev.dunlin.engine.machine.catalog.PartialVersions;
import dev.dunlin.overlay.Ring;
import dev.dunlin.plan.Numbering;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What all of a gateway's requests share: the node's identity, its time, and the cluster while it
 * is live.
 */
final class GatewayContext {
  /** How long a request waits for a cluster that is not live. */
  static final long OUTAGE_MILLIS_MAX = 10_000;

  private static final long SHARED_TASK_BYTES = 256 << 10;

  /** This node as a member. Any thread may read it. */
  record Place(NodeId self, Ring ring) {}

  /** A cluster that takes no writes, as some shard lacks replicas, but has this version to read. */
  record Standstill(Cluster cluster, long version) {}

  final Loop eventLoop;
  final Arrivals arrivals;
  final WriteWaits writeWaits = new WriteWaits();
  final Inquiries inquiries = new Inquiries(this);
  final Executor queries;
  final Memory memory;

  /** Whether its operator has made epochs long, to save CPU time. */
  final boolean hasLongEpochs;

  private final Environment environment;

  /** Starts at random, so that an answer meant for an earlier process matches nothing. */
  private final AtomicLong tickets;

  private volatile @Nullable Place place;
  private @Nullable Cluster cluster;

  /** The cluster's time of day, as last heard. Any thread may read it. */
  volatile long clockMicros;

  final GatewayClock clock;
  final ViewTimeCheck viewTime = new ViewTimeCheck();

  volatile Horizons horizons = Horizons.NONE;

  final ExpiriesAtSwitches expiries = new ExpiriesAtSwitches();

  private volatile Numbering numbering = Numbering.PLAIN;
  private volatile PartialVersions partialVersions = PartialVersions.NONE;

  /** How many {@link SpooledDifference}s are open, and share the memory for those. */
  final AtomicInteger differenceCount = new AtomicInteger();

  /** What clients' threads have encoded of writes that they have yet to hand to the event loop. */
  final MemoryAccount encoding;

  /** What subscribers have not read, as of the last tick. */
  final MemoryAccount unread;

  private long lostAtMillis;
  private @Nullable EpochCatalog rules;
  private final List<Runnable> smallTasks = new ArrayList<>();
  private long smallTaskBytes;

  @Nullable Standstill standstill;

  /**
   * Whether definitions may be reported as done before this node has them: it is a guest, or has
   * yet to go live as an owner since it was one. Any thread may read it.
   */
  volatile boolean mayBeLate;

  /** Why this node cannot reach all shards, if it knows that it cannot. Any thread may read it. */
  volatile @Nullable String obstacle;

  GatewayContext(Environment environment, boolean hasLongEpochs) {
    this.hasLongEpochs = hasLongEpochs;
    eventLoop = environment.eventLoop();
    arrivals = new Arrivals(eventLoop);
    clock = new GatewayClock(environment);
    queries = environment.queries();
    memory = environment.memory();
    encoding = memory.of(MemoryUse.ENCODING);
    unread = memory.of(MemoryUse.SUBSCRIBERS);
    this.environment = environment;
    tickets = new AtomicLong(environment.random().nextLong() >>> 2);
  }

  void log(String line) {
    environment.observer().log(line);
  }

  /** Any thread may call. */
  long newTicket() {
    return tickets.incrementAndGet();
  }

  /** Throws if the node has never been a member. */
  Place place() {
    Place known = place;
    if (known == null) {
      throw unavailable();
    }
    return known;
  }

  boolean ownsShard() {
    Place known = place;
    return known != null && !known.ring().ownedBy(known.self()).isEmpty();
  }

  /** Work that any one node could do falls to this one. */
  boolean ownsFirstShard() {
    Place known = place();
    return known.ring().roster().shards().getFirst().owner().equals(known.self());
  }

  void setPlace(Place newest) {
    place = newest;
  }

  Spool newSpool() {
    return new Spool(environment.disks().cold());
  }

  long nowMillis() {
    return eventLoop.nowMillis();
  }

  @Nullable Cluster cluster() {
    return cluster;
  }

  /** The cluster, if it is live or stands still. */
  @Nullable Cluster readable() {
    return standstill == null ? cluster : standstill.cluster();
  }

  void setCluster(@Nullable Cluster live) {
    if (cluster != null) {
      lostAtMillis = nowMillis();
    }
    cluster = live;
  }

  /** Whether a request made at this time has waited long enough for the cluster to come back. */
  boolean outageOutlasts(long sinceMillis) {
    return cluster == null && nowMillis() - Math.max(sinceMillis, lostAtMillis) > OUTAGE_MILLIS_MAX;
  }

  /** Completes a future off the event loop. */
  <T> void compute(CompletableFuture<T> result, Supplier<T> work) {
    queries.execute(completing(result, work));
  }

  /** A query changes no state, so even a bug in one only fails it. */
  static <T> Runnable completing(CompletableFuture<T> result, Supplier<T> work) {
    return () -> {
      try {
        result.complete(work.get());
      } catch (RuntimeException failure) {
        result.completeExceptionally(SqlException.of(failure));
      }
    };
  }

  /**
   * Runs a task off the event loop, once this turn of the event loop is over. An epoch has a small
   * task for each of thousands of subscribers, so these share a thread's wake-up. Call on the event
   * loop.
   */
  void computeSoon(Runnable task, long bytes) {
    if (smallTasks.isEmpty()) {
      eventLoop.execute(this::startSmallTasks);
    }
    smallTasks.add(task);
    smallTaskBytes += bytes;
    if (smallTaskBytes >= SHARED_TASK_BYTES) {
      startSmallTasks();
    }
  }

  private void startSmallTasks() {
    if (!smallTasks.isEmpty()) {
      List<Runnable> tasks = List.copyOf(smallTasks);
      smallTasks.clear();
      smallTaskBytes = 0;
      queries.execute(() -> tasks.forEach(Runnable::run));
    }
  }

  /** The newest that this node has applied, even if the cluster is not live. For the event loop. */
  EpochCatalog epochCatalog() {
    return requireNonNull(rules);
  }

  /** Whether it is known that no earlier release has saved a write. For the event loop. */
  boolean hasNoOldWrites() {
    return rules != null && rules.endOfOldWrites() == 0;
  }

  void setRules(EpochCatalog newest) {
    rules = newest;
    expiries.note(newest);
    numbering = newest.catalog().numbering();
    partialVersions = newest.partialVersions();
  }

  /** Any thread may call. */
  PartialVersions partialVersions() {
    return partialVersions;
  }

  /**
   * A gateway counts in epochs, and changes them to clients' versions and back as they cross the
   * {@link Database}. Any thread may call.
   */
  Numbering numbering() {
    return numbering;
  }

  static SqlException outOfMemory(String consequence) {
    return new SqlException(
            SqlState.OUT_OF_MEMORY, "a node's memory is nearly full, and " + consequence)
        .withDetail("Delete rows, drop tables or views, or add nodes.");
  }

  static SqlException wasOut() {
    return new SqlException(
            SqlState.UNAVAILABLE, "this node was out of the cluster, and the request was not run")
        .withDetail("It may be older than what was saved meanwhile. Send it on a new connection.");
  }

  /** Says what the cluster waits for, if that is known. Any thread may call. */
  SqlException outage() {
    String why = obstacle;
    return why == null ? unavailable() : unavailable().withDetail(why);
  }

  static SqlException unavailable() {
    return new SqlException(SqlState.UNAVAILABLE, "the cluster is not available")
        .withDetail("This node is cut off or catching up, or some shard lacks three replicas.");
  }
}
