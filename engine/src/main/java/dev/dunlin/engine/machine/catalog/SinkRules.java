package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.SinkTraces;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.plan.connect.Option;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the catalog does so that sinks go on after an upgrade or a restore. */
public final class SinkRules {
  /**
   * Gateways serve through this skip, and each gives a write its version by the catalog that it
   * has. So the skip is announced ahead, by far more than the one epoch that a node which serves
   * can be behind: no epoch closes until each has the barrier of the one before.
   */
  private static final int SKIP_NOTICE_EPOCHS = 200;

  private SinkRules() {}

  /** Marks the running sinks that want each change of a view, since its rebuild leaves a gap. */
  static CatalogVersion upgraded(CatalogVersion catalog, long epoch) {
    Map<Option, String> mark =
        Map.of(Option.UPGRADED_AT, Long.toString(catalog.numbering().versionOf(epoch)));
    return catalog.with(
        new Connectors(
            catalog.connectors().all().stream()
                .map(each ->
                    followsEachChange(each, catalog) && !each.isPaused() ? each.with(mark) : each)
                .toList(),
            catalog.connectors().lastId()));
  }

  /**
   * The tables under the views of marked sinks, each with the epoch of the upgrade. Their changes
   * since then tell whether a row can have come and gone during the rebuild.
   */
  static Map<RelationId, Long> tablesToKeep(CatalogVersion catalog) {
    Map<RelationId, Long> epochs = new TreeMap<>();
    for (Connector sink : catalog.connectors().all()) {
      String upgradedAt = sink.option(Option.UPGRADED_AT).orElse(null);
      if (upgradedAt != null) {
        long epoch = catalog.numbering().firstEpochFrom(Long.parseLong(upgradedAt));
        tablesUnder(sink, catalog).forEach(table -> epochs.put(table, epoch));
      }
    }
    return epochs;
  }

  /** Those that an epoch with this catalog leaves {@linkplain SinkTraces traces} for. */
  public static List<Connector> toTrace(CatalogVersion catalog) {
    return catalog.level().isAtLeast(Level.V8)
        ? List.of()
        : catalog.connectors().all().stream()
            .filter(sink -> followsEachChange(sink, catalog))
            .toList();
  }

  public static List<RelationId> tablesUnder(Connector sink, CatalogVersion catalog) {
    Set<RelationId> inputs = new TreeSet<>();
    catalog.find(sink.relation()).ifPresent(view -> catalog.addWithInputs(view.id(), inputs));
    return inputs.stream()
        .filter(input -> catalog.find(input).orElse(null) instanceof Relation.Table)
        .toList();
  }

  /**
   * Whether the kept changes up to an epoch may go for their age. Those from before an upgrade age
   * only from then on, while a sink has yet to look whether it has delivered them.
   */
  public static boolean mayForgetThrough(long epoch, CatalogVersion catalog) {
    return toTrace(catalog).isEmpty()
        && catalog.connectors().all().stream()
            .flatMap(sink -> sink.option(Option.UPGRADED_AT).stream())
            .allMatch(at -> catalog.numbering().firstEpochFrom(Long.parseLong(at)) <= epoch);
  }

  private static boolean followsEachChange(Connector sink, CatalogVersion catalog) {
    return sink.option(Option.START_VERSION).isPresent()
        && catalog.find(sink.relation()).orElse(null) instanceof Relation.View;
  }

  /** With the skip of versions that a restored sink asks for as it takes over. */
  static CatalogVersion withSkipFor(ConnectorChange change, CatalogVersion catalog, long epoch) {
    String version =
        change instanceof ConnectorChange.Alter alter
            ? alter.options().get(Option.TAKEOVER_VERSION)
            : null;
    if (version == null) {
      return catalog;
    }
    Numbering numbering = catalog.numbering();
    long first = epoch + SKIP_NOTICE_EPOCHS;
    return catalog.with(
        numbering.skipping(numbering.roster(), first, Long.parseLong(version), first));
  }
}
