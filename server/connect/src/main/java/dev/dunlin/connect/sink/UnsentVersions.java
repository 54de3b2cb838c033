package dev.dunlin.connect.sink;

import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.Changes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.SinkTraces;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.ExpiryEffects;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The versions in an {@link UpgradeGap} that may have changed the sink's view. The snapshot shows
 * all that one version has done, but not what a second, or the time, has undone. It also shows all
 * that expiries have done, if those can only take rows away.
 */
final class UnsentVersions {
  private static final List<String> UNKNOWABLE =
      List.of(SqlState.VERSION_TOO_OLD, SqlState.LIMIT_EXCEEDED, SqlState.OUT_OF_MEMORY);

  private final SinkHost host;
  private final Catalog catalog;
  private final Numbering numbering;
  private final Relation view;
  private final List<Relation.Table> tables;
  private final int epochsMax;

  private final Set<Long> epochs = new HashSet<>();
  private final Set<RelationId> expiring = new HashSet<>();
  private boolean hasWrite;

  UnsentVersions(Relation relation, SinkHost host) {
    this.host = host;
    catalog = host.database().catalog();
    numbering = catalog.numbering();
    view = catalog.findByOrigin(relation.origin()).orElseThrow(SinkLayout.Changed::new);
    Set<RelationId> ids = new HashSet<>();
    catalog.addWithInputs(view.id(), ids);
    List<Relation> inputs = ids.stream().flatMap(id -> catalog.find(id).stream()).toList();
    tables =
        inputs.stream()
            .filter(Relation.Table.class::isInstance)
            .map(Relation.Table.class::cast)
            .toList();
    boolean isTimed =
        inputs.stream()
            .anyMatch(input -> input instanceof Relation.View each && Rels.isTimed(each.query()));
    epochsMax = isTimed ? 0 : 1;
  }

  boolean mayHideRows(long delivered, long upgradedAt, long snapshotVersion) {
    long upgrade = numbering.firstEpochFrom(upgradedAt);
    long start = SinkStatements.startVersion(host.connector());
    try {
      addBeforeUpgrade(numbering.firstEpochFrom(Math.max(start, delivered) + 1) - 1, upgrade);
      tables.forEach(table -> addSinceUpgrade(table, upgrade, snapshotVersion));
    } catch (SqlException error) {
      if (UNKNOWABLE.contains(error.state())) {
        return true;
      }
      throw error;
    }
    return epochs.size() > epochsMax
        && (hasWrite || !new ExpiryEffects(catalog, expiring).onlyRemoveRowsOf(view.id()));
  }

  /** The older release has kept the view's changes up to its last checkpoint. Traces follow. */
  private void addBeforeUpgrade(long after, long upgrade) {
    if (after >= upgrade) {
      return;
    }
    QueryVersions versions = catalog.queryVersions(view);
    versions.entries().stream()
        .map(QueryVersions.Entry::firstVersion)
        .filter(switched -> after < switched && switched < upgrade)
        .forEach(epochs::add);
    epochs.addAll(kept(versions.at(upgrade).origin(), after, upgrade));
    epochs.addAll(kept(SinkTraces.ofWrites(host.connector()), after, upgrade));
    hasWrite = !epochs.isEmpty();
    if (epochs.addAll(kept(SinkTraces.ofExpiries(host.connector()), after, upgrade))) {
      tables.stream()
          .filter(table -> table.options().retention().isPresent())
          .forEach(table -> expiring.add(table.id()));
    }
  }

  private Set<Long> kept(RelationId origin, long after, long through) {
    return host.await(host.database().epochsWithChanges(origin, after, through));
  }

  private void addSinceUpgrade(Relation.Table table, long upgrade, long snapshotVersion) {
    long epoch = upgrade;
    // No client was served before versions had skipped.
    while (numbering.isInDoubt(numbering.versionOf(epoch))) {
      epoch++;
    }
    OptionalLong after = OptionalLong.of(numbering.versionOf(epoch));
    try (Subscription subscription = host.database().subscribe(table, after, false, 0)) {
      long version = 0;
      while (version < snapshotVersion && !(hasWrite && epochs.size() > epochsMax)) {
        Changes changes = host.await(subscription.next());
        version = changes.version();
        if (!changes.rows().isEmpty() && version <= snapshotVersion) {
          epochs.add(numbering.firstEpochFrom(version));
          expiring.add(table.id());
          hasWrite |= !changes.causes().stream().allMatch(ChangeCause.EXPIRY::equals);
        }
      }
    }
  }
}
