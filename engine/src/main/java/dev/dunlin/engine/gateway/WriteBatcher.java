package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.protocol.RoutedRows;
import dev.dunlin.engine.replica.epoch.WriteRoute;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * A gateway's end of the {@link WriteRoute}. It keeps admitted writes until their epoch's round,
 * and then until every shard has answered that.
 */
final class WriteBatcher implements WriteRoute.Writers {
  /** It asks for the route until no write has come for this long. */
  private static final long LINGER_MILLIS = 1_000;

  /** What one gateway sends in a round. A relay's message holds that of many. */
  private static final long ROUND_BYTES_MAX = 4 << 20;

  /** With more rows for each shard, a piece is worth its own message and record. */
  private static final int SHARD_ROWS_MAX = 32;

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
  private final Set<PendingWrite> waiting = new LinkedHashSet<>();

  /** The writes of each unanswered round, by their tickets. */
  private final Map<Long, List<PendingWrite>> rounds = new HashMap<>();

  /** The round that each write waits to hear of. */
  private final Map<PendingWrite, Long> sentIn = new HashMap<>();

  /** The unanswered rounds with a write that has been given up. */
  private final Set<Long> abandonedRounds = new HashSet<>();

  private long waitingBytes;
  private long wantedUntilMillis = Long.MIN_VALUE;
  private boolean hasRequested;

  /** {@code isInTenure} first gives up the writes of any tenure that has ended. */
  WriteBatcher(GatewayContext context, BooleanSupplier isInTenure, Listener listener) {
    this.context = context;
    this.isInTenure = isInTenure;
    this.listener = listener;
  }

  /**
   * Whether a write that needs no trial can take the route. On one hop it would only wait longer.
   */
  static boolean suits(SplitWrite write, Roster roster) {
    int rowsMax = Math.min(ShardWrite.PIECE_ROWS_MAX, SHARD_ROWS_MAX * roster.shards().size());
    return roster.places().radices().size() > 1
        && write.request().mutation() instanceof Mutation.Put put
        && !put.isPartial()
        && write.report() == Command.Report.COUNT
        && !put.rows().isEmpty()
        && put.rows().size() <= rowsMax
        && RowBytes.of(put.rows()) <= ShardWrite.PIECE_BYTES_MAX;
  }

  /**
   * Takes a write if a round is on its way. The first after a lull only has the route requested.
   */
  boolean offer(PendingWrite write) {
    wantedUntilMillis = context.nowMillis() + LINGER_MILLIS;
    Cluster cluster = context.cluster();
    if (!hasRequested || cluster == null || waitingBytes + write.bytes > ROUND_BYTES_MAX) {
      return false;
    }
    if (waiting.isEmpty()) {
      cluster.want(cluster.versionWithAllSaved());
    }
    waiting.add(write);
    waitingBytes += write.bytes;
    tellArrivals();
    return true;
  }

  /** Forgets a write, and says whether it had it. */
  boolean withdraw(PendingWrite write) {
    if (waiting.remove(write)) {
      waitingBytes -= write.bytes;
      tellArrivals();
      return true;
    }
    Long epoch = sentIn.remove(write);
    if (epoch != null && rounds.containsKey(epoch)) {
      abandonedRounds.add(epoch);
    }
    return epoch != null;
  }

  /**
   * Whether a write whose client was told "unknown" is still on the route. That client's next write
   * must wait, since one that is sent by itself could get to the shard first.
   */
  boolean hasAbandonedWrites() {
    return !abandonedRounds.isEmpty();
  }

  /** Silence means nothing once messages may have been lost. Every write must be sent again. */
  void forgetRounds() {
    rounds.clear();
    abandonedRounds.clear();
  }

  @Override
  public boolean requestRoute() {
    hasRequested =
        !waiting.isEmpty() || !sentIn.isEmpty() || context.nowMillis() < wantedUntilMillis;
    return hasRequested;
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
  public List<Section> take(long epoch, Catalog catalog) {
    if (waiting.isEmpty() || context.cluster() == null || !isInTenure.getAsBoolean()) {
      return List.of();
    }
    for (PendingWrite write : List.copyOf(waiting)) {
      if (write.isOrphan(false) || !hasCurrentColumns(write.splits.getFirst().request(), catalog)) {
        listener.leftOut(write);
      }
    }
    List<PendingWrite> round = List.copyOf(waiting);
    waiting.clear();
    waitingBytes = 0;
    tellArrivals();
    rounds.put(epoch, round);
    round.forEach(write -> sentIn.put(write, epoch));
    return toSections(round);
  }

  @Override
  public void answered(long epoch, List<RoutedOutcome> unusual) {
    List<PendingWrite> round = rounds.remove(epoch);
    abandonedRounds.remove(epoch);
    // A gateway that has lost its cluster sends all writes again when it is back.
    if (round == null || context.cluster() == null) {
      return;
    }
    Map<Long, Map<ShardId, Outcome>> byTicket = new HashMap<>();
    for (RoutedOutcome each : unusual) {
      byTicket
          .computeIfAbsent(each.ticket(), _ -> new HashMap<>())
          .put(each.shard(), each.outcome());
    }
    for (int ticket = 0; ticket < round.size(); ticket++) {
      PendingWrite write = round.get(ticket);
      if (sentIn.remove(write, epoch)) {
        listener.answered(write, epoch, byTicket.getOrDefault((long) ticket, Map.of()));
      }
    }
  }

  /** The pace tells a lone write from several, so the event loop must hear of two at once. */
  private void tellArrivals() {
    context.arrivals.setRoundDue(waiting.size() > 1);
  }

  /** Relays join the rows of one table, so all gateways must send them with the same columns. */
  private static boolean hasCurrentColumns(Database.Write write, Catalog catalog) {
    return catalog.find(write.table().id()).orElse(null) instanceof Relation.Table table
        && RowIds.stored(table).types().equals(write.table().types());
  }

  private List<Section> toSections(List<PendingWrite> round) {
    Map<RelationId, Relation.Table> tables = new TreeMap<>();
    Map<RelationId, List<RoutedRows.Put>> puts = new HashMap<>();
    for (int ticket = 0; ticket < round.size(); ticket++) {
      SplitWrite write = round.get(ticket).splits.getFirst();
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
