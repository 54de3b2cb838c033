package dev.dunlin.engine.gateway;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.meter.MemoryAccount;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.TicketOutcomes;
import dev.dunlin.engine.machine.catalog.ViewChange;
import dev.dunlin.engine.machine.catalog.ViewVetting;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.overlay.Ring;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.connect.ConnectorChange;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Logs definitions in the shards of their names, and reports each once it governs on every shard.
 */
final class Definitions {
  private static final Bytes NOT_SENT = new Bytes(new byte[0]);

  private record Pending(
      long hash,
      Bytes command,
      long weight,
      long startedAtMillis,
      CompletableFuture<Database.Defined> result) {}

  private final GatewayContext gatewayContext;
  private final ScatterGather scatterGather;
  private final Map<Long, Pending> pending = new LinkedHashMap<>();

  /** The pending builds, and those that were canceled because a disk has filled meanwhile. */
  private final Set<Long> building = new LinkedHashSet<>();

  private final Set<Long> starved = new HashSet<>();
  private final CatalogWeight catalogWeight = new CatalogWeight();
  private final MemoryAccount catalogBytes;

  Definitions(GatewayContext gatewayContext, ScatterGather scatterGather) {
    this.gatewayContext = gatewayContext;
    this.scatterGather = scatterGather;
    catalogBytes = gatewayContext.memory.of(MemoryUse.DEFINITIONS);
  }

  /**
   * Throws if the engine could not carry the definition out. Once logged, it would fail on every
   * replay.
   */
  static void vet(Definition definition, long author, EpochCatalog epochCatalog) {
    CatalogVersion catalog = epochCatalog.catalog();
    if (definition instanceof Definition.Uncommitted uncommitted) {
      vet(uncommitted.creation(), author, epochCatalog);
    } else if (definition instanceof Definition.Prepare prepare) {
      DraftCatalog.vet(prepare, author, epochCatalog);
    } else if (definition instanceof Definition.Replace replace) {
      vet(ViewChange.of(replace.views(), catalog), epochCatalog);
    } else if (definition instanceof Definition.Create(Relation.Table table, boolean _)) {
      vetKey(table);
    } else if (definition instanceof Definition.Create(Relation.View view, boolean _)) {
      vet(new ViewChange(List.of((Relation.View) catalog.numbered(view)), List.of()), epochCatalog);
    }
  }

  private static void vet(ViewChange change, EpochCatalog epochCatalog) {
    change.checkFitsWith(epochCatalog.building());
    ViewVetting.check(change, epochCatalog.catalog(), epochCatalog.plan());
  }

  void start(
      long ticket,
      Definition definition,
      Bytes command,
      CompletableFuture<Database.Defined> result) {
    if (pending.containsKey(ticket)) {
      // A repeat on this node is settling it.
      result.completeExceptionally(TicketOutcomes.notMade());
      return;
    }
    Cluster cluster = gatewayContext.cluster();
    boolean builds = !definition.viewsToBuild().isEmpty();
    if (builds && cluster != null && cluster.isShortOf(Shortage.STATE)) {
      result.completeExceptionally(GatewayContext.outOfMemory("the view was not built"));
      return;
    }
    if (builds && cluster != null && cluster.isShortOf(Shortage.DISK)) {
      result.completeExceptionally(diskFull());
      return;
    }
    long weight = CatalogWeight.of(definition);
    try {
      if (weight > 0) {
        catalogWeight.checkRoomFor(
            weight + pending.values().stream().mapToLong(Pending::weight).sum(),
            gatewayContext.epochCatalog(),
            catalogBytes.bytesMax());
      }
    } catch (SqlException error) {
      result.completeExceptionally(error);
      return;
    }
    String name =
        switch (definition) {
          case Definition.Create _,
              Definition.Replace _,
              Definition.ReplacePlain _,
              Definition.Uncommitted _ ->
              definition.definedName().orElseThrow();
          case Definition.ChangeAccess(AccessChange change) -> change.tag();
          case Definition.ChangeConnector(ConnectorChange change) -> change.name();
          case Definition.Migrate migrate -> migrate.migration().name();
          case Definition.Alter alter -> alter.table();
          case Definition.ChangeTables _,
              Definition.Batch _,
              Definition.Prepare _,
              Definition.Rollback _,
              Definition.Restore _ ->
              Long.toString(ticket);
          case Definition.Drop drop -> drop.names().getFirst();
        };
    Pending entry =
        new Pending(
            Hashing.combine(0, Hashing.word(name)),
            command,
            weight,
            gatewayContext.nowMillis(),
            result);
    pending.put(ticket, entry);
    if (builds) {
      building.add(ticket);
    }
    send(entry);
  }

  /** What is pending on this node ends by itself, so it is only waited for. */
  void settle(Ticket ticket, CompletableFuture<Optional<Database.Defined>> result) {
    Pending entry = pending.get(ticket.number());
    if (entry == null) {
      Command settle = new Command.Settle(ticket.number(), ticket.sinceVersion());
      entry =
          new Pending(
              Hashing.combine(0, ticket.number()),
              new Bytes(settle.encode()),
              0,
              gatewayContext.nowMillis(),
              new CompletableFuture<>());
      pending.put(ticket.number(), entry);
      send(entry);
    }
    var _ =
        entry
            .result()
            .whenComplete((defined, failure) -> {
              if (failure == null
                  || !Futures.errorOf(failure).state().equals(SqlState.OUTCOME_UNKNOWN)) {
                result.complete(Optional.ofNullable(defined));
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  /** Hears of a definition that a commit brings into the log, or does not. */
  void expect(long ticket, CompletableFuture<Database.Defined> result) {
    pending.put(ticket, new Pending(0, NOT_SENT, 0, gatewayContext.nowMillis(), result));
  }

  /** The definition then ends one way or the other. Its cancel follows it into the same log. */
  @SuppressWarnings("ReferenceEquality") // The future is the caller's handle.
  void cancel(CompletableFuture<Database.Defined> result) {
    pending.replaceAll((ticket, entry) -> {
      if (entry.result() != result) {
        return entry;
      }
      Bytes command = new Bytes(new Command.Build(new BuildOrder.Cancel(ticket)).encode());
      Pending canceled = new Pending(entry.hash(), command, 0, entry.startedAtMillis(), result);
      send(canceled);
      return canceled;
    });
  }

  void resend() {
    pending.values().forEach(this::send);
  }

  void giveUpAll() {
    List.copyOf(pending.keySet()).forEach(ticket -> rejected(ticket, unknown()));
  }

  void defined(long ticket, long version, boolean changed) {
    building.remove(ticket);
    starved.remove(ticket);
    Pending entry = pending.remove(ticket);
    if (entry != null) {
      // A repeat is told the version of its first try, which the shards may no longer keep.
      long reached =
          Math.max(
              version,
              Optional.ofNullable(gatewayContext.cluster()).map(Cluster::finished).orElse(0L));
      scatterGather.ask(
          reached,
          new Question.Governs(),
          _ ->
              entry
                  .result()
                  .complete(
                      new Database.Defined(gatewayContext.numbering().versionOf(version), changed)),
          _ -> entry.result().completeExceptionally(unknown()));
    }
  }

  void rejected(long ticket, SqlException error) {
    building.remove(ticket);
    boolean isStarved = starved.remove(ticket) && error.state().equals(SqlState.CANCELED);
    Pending entry = pending.remove(ticket);
    if (entry != null) {
      entry.result().completeExceptionally(isStarved ? diskFull() : error);
    }
  }

  void tick() {
    Cluster cluster = gatewayContext.cluster();
    if (cluster != null) {
      catalogBytes.set(catalogWeight.bytesOf(gatewayContext.epochCatalog()));
    }
    if (cluster != null && cluster.isShortOf(Shortage.DISK)) {
      building.stream()
          .filter(starved::add)
          .map(pending::get)
          .map(Pending::result)
          .toList()
          .forEach(this::cancel);
    }
    pending.entrySet().stream()
        .filter(entry -> gatewayContext.outageOutlasts(entry.getValue().startedAtMillis()))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(ticket -> rejected(ticket, unknown()));
  }

  private void send(Pending entry) {
    Cluster cluster = gatewayContext.cluster();
    if (cluster != null && !entry.command().equals(NOT_SENT)) {
      Ring ring = gatewayContext.place().ring();
      ShardId shard = ring.roster().shards().get(ring.indexOf(entry.hash())).id();
      cluster.sendToOwner(shard, new Message.Append(shard, entry.command()));
    }
  }

  private static SqlException diskFull() {
    return new SqlException(
            SqlState.DISK_FULL, "a node's disk is nearly full, and the view was not built")
        .withDetail("Delete rows, drop tables or views, or free some room.");
  }

  private static SqlException unknown() {
    return new SqlException(
        SqlState.OUTCOME_UNKNOWN,
        "the cluster is not available, and the definition may or may not have been saved");
  }

  /**
   * Keys match by their cells, so a type with two spellings of one value would hold that key twice.
   */
  private static void vetKey(Relation.Table table) {
    for (int column : table.primaryKey()) {
      Expr key = new Expr.Input(column, table.types().get(column));
      if (!Casts.canonical(key).equals(key)) {
        throw SqlException.notSupported(
            "a primary key of type "
                + key.type().sqlName()
                + (key.type().kind() == Type.Kind.NUMERIC ? " with no scale" : ""));
      }
    }
  }
}
