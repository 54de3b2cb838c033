package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.protocol.RoutedRows;
import dev.dunlin.engine.replica.epoch.WriteRoute;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * A gateway's end of the {@link WriteRoute}. It keeps admitted writes until they are taken as a
 * batch, and then until every shard has answered the round that it went in.
 */
public final class WriteBatcher implements WriteRoute.Writers {
  /** A write that comes so long after the last is taken for a lone one. */
  private static final long LINGER_MILLIS = 1_000;

  /** With more rows for each shard, a write that is waited for gains too little by the route. */
  private static final int SHARD_ROWS_MAX = 32;

  /**
   * The same for a stream on one hop, where no spare could race. Larger pieces cost no more CPU
   * than the route, and are acknowledged without waiting for their epoch. See journal/log-first.md.
   */
  private static final int UNRACED_SHARD_ROWS_MAX = 8;

  /** On one hop a smaller write is cheap by itself, and is saved far sooner that way. */
  private static final int BULK_ROWS_MIN = 32;

  /** The numbers of batches start anew in each session of a guest. */
  private static final long NO_BATCH = 0;

  /** Takes a write from the batcher. */
  interface Listener {
    /** It is saved in this epoch on all shards but those with an unusual outcome. */
    void answered(PendingWrite write, long epoch, Map<ShardId, Outcome> unusual);

    /** It cannot go in this round, and nothing of it was sent. */
    void leftOut(PendingWrite write);
  }

  private final GatewayContext context;
  private final BooleanSupplier isInTenure;
  private final Listener listener;
  private final SequencedSet<PendingWrite> waiting = new LinkedHashSet<>();

  /** The writes of each unanswered batch, by their tickets. */
  private final Map<Long, SequencedMap<Long, PendingWrite>> batches = new HashMap<>();

  /** The last batch that each write has gone in. */
  private final Map<PendingWrite, Long> sentIn = new HashMap<>();

  /** The unanswered batches with a write that has been given up. */
  private final Set<Long> abandonedBatches = new HashSet<>();

  private long nextTicket;
  private long waitingBytes;
  private long wantedUntilMillis = Long.MIN_VALUE;

  /** {@code isInTenure} first gives up the writes of any tenure that has ended. */
  WriteBatcher(GatewayContext context, BooleanSupplier isInTenure, Listener listener) {
    this.context = context;
    this.isInTenure = isInTenure;
    this.listener = listener;
  }

  /**
   * Whether a write that needs no trial can take the route, where it waits for its epoch to close.
   * One that is no part of a {@linkplain Streams stream} does so only if its many small pieces
   * would each cross several hops.
   */
  static boolean suits(SplitWrite write, boolean isStreamed, Roster roster) {
    int rowCount = write.request().mutation().rows().size();
    int shardCount = roster.shards().size();
    boolean isWorthIt =
        roster.places().radices().size() > 1
            ? isStreamed || rowCount <= SHARD_ROWS_MAX * shardCount
            : dev.dunlin.core.Trials.has("route") || isStreamed
                && rowCount >= BULK_ROWS_MIN
                && (roster.hasGuests() || rowCount <= UNRACED_SHARD_ROWS_MAX * shardCount);
    return isWorthIt
        && write.request().mutation() instanceof Mutation.Put put
        && !put.isPartial()
        && write.report() == Command.Report.COUNT
        && !put.rows().isEmpty()
        && rowCount <= ShardWrite.PIECE_ROWS_MAX
        && RowBytes.of(put.rows()) <= ShardWrite.PIECE_BYTES_MAX;
  }

  /** Takes a write, unless it is the first after a lull, which may be waited for. */
  boolean offer(PendingWrite write) {
    boolean isAlone =
        waiting.isEmpty() && sentIn.isEmpty() && context.nowMillis() >= wantedUntilMillis;
    wantedUntilMillis = context.nowMillis() + LINGER_MILLIS;
    Cluster cluster = context.cluster();
    if (isAlone || cluster == null || waitingBytes + write.bytes > WriteRoute.GATEWAY_BYTES_MAX) {
      return false;
    }
    if (waiting.isEmpty()) {
      cluster.wantRound();
    }
    waiting.add(write);
    waitingBytes += write.bytes;
    tellArrivals();
    return true;
  }

  boolean has(PendingWrite write) {
    return waiting.contains(write) || sentIn.containsKey(write);
  }

  /** Forgets a write, and says whether it had it. */
  boolean withdraw(PendingWrite write) {
    if (!forget(write)) {
      return false;
    }
    batches.forEach((batch, writes) -> {
      if (writes.containsValue(write)) {
        abandonedBatches.add(batch);
      }
    });
    return true;
  }

  private boolean forget(PendingWrite write) {
    if (waiting.remove(write)) {
      waitingBytes -= write.bytes;
      tellArrivals();
      return true;
    }
    return sentIn.remove(write) != null;
  }

  /**
   * Whether a write whose client was told "unknown" is still on the route. That client's next write
   * must wait, since one that is sent by itself could get to the shard first.
   */
  boolean hasAbandonedWrites() {
    return !abandonedBatches.isEmpty();
  }

  /** Silence means nothing once messages may have been lost. Every write must be sent again. */
  void forgetRounds() {
    batches.clear();
    abandonedBatches.clear();
    sentIn.replaceAll((_, _) -> NO_BATCH);
  }

  @Override
  public void admitArrivals() {
    context.arrivals.runAll();
  }

  @Override
  public int waitingCount() {
    return waiting.size();
  }

  @Override
  public List<Section> take(long batch, Catalog catalog) {
    if (waiting.isEmpty() || context.cluster() == null || !isInTenure.getAsBoolean()) {
      return List.of();
    }
    List.copyOf(waiting).stream()
        .filter(write -> !mayGo(write, catalog))
        .forEach(listener::leftOut);
    List<PendingWrite> writes = List.copyOf(waiting);
    waiting.clear();
    waitingBytes = 0;
    tellArrivals();
    return toSections(batch, writes);
  }

  /** Checks a batch that a guest's host has returned, and gives what is to be sent again. */
  public List<Section> takeAgain(long batch, Catalog catalog) {
    SequencedMap<Long, PendingWrite> returned = batches.remove(batch);
    abandonedBatches.remove(batch);
    if (returned == null || context.cluster() == null || !isInTenure.getAsBoolean()) {
      return List.of();
    }
    Predicate<PendingWrite> isKept = write -> sentIn.getOrDefault(write, NO_BATCH) == batch;
    returned.values().stream()
        .filter(isKept)
        .filter(write -> !mayGo(write, catalog))
        .forEach(listener::leftOut);
    return toSections(batch, returned.values().stream().filter(isKept).toList());
  }

  @Override
  public void cutOff(long batch) {
    repeat(batch);
    batches.remove(batch);
    abandonedBatches.remove(batch);
  }

  /** Has every write that waits for an answer go in another batch too. The first answer counts. */
  public void repeatAll() {
    batches.keySet().stream().sorted(Comparator.reverseOrder()).forEach(this::repeat);
  }

  private void repeat(long batch) {
    SequencedMap<Long, PendingWrite> writes = batches.get(batch);
    Cluster cluster = context.cluster();
    if (writes == null || cluster == null) {
      return;
    }
    for (PendingWrite write : writes.reversed().values()) {
      if (sentIn.remove(write, batch)) {
        write.repeatOnRoute();
        waiting.addFirst(write);
        waitingBytes += write.bytes;
      }
    }
    if (!waiting.isEmpty()) {
      tellArrivals();
      cluster.wantRound();
    }
  }

  public int sizeOf(long batch) {
    return requireNonNull(batches.get(batch)).size();
  }

  @Override
  public void answered(long batch, long epoch, List<RoutedOutcome> unusual) {
    SequencedMap<Long, PendingWrite> writes = batches.remove(batch);
    abandonedBatches.remove(batch);
    // A gateway that has lost its cluster sends all writes again when it is back.
    if (writes == null || context.cluster() == null) {
      return;
    }
    Map<Long, Map<ShardId, Outcome>> byTicket = new HashMap<>();
    for (RoutedOutcome each : unusual) {
      byTicket
          .computeIfAbsent(each.ticket(), _ -> new HashMap<>())
          .put(each.shard(), each.outcome());
    }
    writes.forEach((ticket, write) -> {
      if (forget(write)) {
        write.isConfirmed = true;
        listener.answered(write, epoch, byTicket.getOrDefault(ticket, Map.of()));
      }
    });
  }

  /** The pace tells a lone write from several, so the event loop must hear of two at once. */
  private void tellArrivals() {
    context.arrivals.setRoundDue(waiting.size() > 1);
  }

  private static boolean mayGo(PendingWrite write, Catalog catalog) {
    Relation.Table table = write.splits.getFirst().request().table();
    return !write.isOrphan(false)
        && RoutedRows.typesOf(table.id(), catalog).equals(Optional.of(table.types()))
        && write.objection().isEmpty();
  }

  private List<Section> toSections(long batch, List<PendingWrite> writes) {
    Map<RelationId, Relation.Table> tables = new TreeMap<>();
    Map<RelationId, List<RoutedRows.Put>> puts = new HashMap<>();
    for (PendingWrite pending : writes) {
      long ticket = nextTicket++;
      batches.computeIfAbsent(batch, _ -> new LinkedHashMap<>()).put(ticket, pending);
      sentIn.put(pending, batch);
      SplitWrite write = pending.splits.getFirst();
      Relation.Table table = write.request().table();
      tables.put(table.id(), table);
      puts.computeIfAbsent(table.id(), _ -> new ArrayList<>())
          .add(new RoutedRows.Put(ticket, write.id(), write.request().mutation().rows()));
    }
    NodeId self = context.place().self();
    return tables.values().stream()
        .map(table -> RoutedRows.toSection(self, table, requireNonNull(puts.get(table.id()))))
        .toList();
  }
}
