package dev.dunlin.engine.gateway;

import dev.dunlin.core.Bytes;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.StagedNames;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.overlay.Ring;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RestoreMarker;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StagingTable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Drops the staged tables and uncommitted relations that nobody will finish. A node drops those
 * that its sessions have given up, and the owner of the ring's first shard those of processes that
 * no longer serve clients.
 *
 * <p>A drop goes by the staged name, so one that races the table's renaming either does nothing or
 * makes that fail.
 */
final class AbandonedTables {
  private final GatewayContext gatewayContext;
  private final Definitions definitions;
  private final StagedNames names;
  private final Set<String> dropping = new HashSet<>();

  private boolean isRollingBack;
  private CatalogVersion searched = CatalogVersion.EMPTY;
  private List<Relation> staged = List.of();

  AbandonedTables(GatewayContext gatewayContext, Definitions definitions, StagedNames names) {
    this.gatewayContext = gatewayContext;
    this.definitions = definitions;
    this.names = names;
  }

  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  void tick() {
    Cluster cluster = gatewayContext.cluster();
    // The hidden tables of a restore wait for its command, however long that takes.
    if (cluster == null || RestoreMarker.in(cluster.epochCatalog().catalog()).isPresent()) {
      return;
    }
    if (cluster.epochCatalog().catalog() != searched) {
      searched = cluster.epochCatalog().catalog();
      staged =
          searched.tables().stream()
              .map(Relation.class::cast)
              .filter(one -> StagedName.of(one).isPresent())
              .filter(one -> StagingTable.of(one).filter(StagingTable::isCommitted).isEmpty())
              .toList();
    }
    staged.stream()
        .filter(one -> isAbandoned(StagedName.of(one).orElseThrow()))
        .map(Relation::name)
        .filter(dropping::add)
        .forEach(this::drop);
    List<StagedName> holders = searched.holders().stream().filter(this::isAbandoned).toList();
    if (!holders.isEmpty() && !isRollingBack) {
      isRollingBack = true;
      send(new Definition.Rollback(holders), () -> isRollingBack = false);
    }
  }

  /** Whether this node stands in for the one that took a name, since that serves nobody now. */
  static boolean fallsToThisNode(StagedName name, GatewayContext gatewayContext) {
    Ring ring = gatewayContext.place().ring();
    return gatewayContext.ownsFirstShard()
        && ring.roster().members().stream()
            .noneMatch(member ->
                member.process() == name.process() && ring.roster().isServing(member.id()));
  }

  private boolean isAbandoned(StagedName name) {
    return names.isReleased(name) || fallsToThisNode(name, gatewayContext);
  }

  private void drop(String name) {
    send(
        new Definition.Drop(List.of(name), Relation.Kind.TABLE, true, true),
        () -> dropping.remove(name));
  }

  /** If this fails, a later tick still finds the relations. */
  private void send(Definition drop, Runnable ended) {
    long ticket = gatewayContext.newTicket();
    CompletableFuture<Database.Defined> result = new CompletableFuture<>();
    var _ = result.whenComplete((_, _) -> gatewayContext.eventLoop.execute(ended));
    definitions.start(ticket, drop, new Bytes(new Command.Define(ticket, drop).encode()), result);
  }
}
