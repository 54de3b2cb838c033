package dev.dunlin.engine.rules;

import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.plan.connect.Option;
import java.util.Map;

/** What the catalog does so that sinks go on after an upgrade or a restore. */
final class SinkRules {
  /**
   * Gateways serve through this skip, and each gives a write its version by the catalog that it
   * has. So the skip is announced further ahead than a node that serves falls behind.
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
                .map(each -> followsEachChange(each, catalog) ? each.with(mark) : each)
                .toList(),
            catalog.connectors().lastId()));
  }

  private static boolean followsEachChange(Connector sink, CatalogVersion catalog) {
    return sink.option(Option.START_VERSION).isPresent()
        && !sink.isPaused()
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
