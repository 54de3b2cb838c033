package dev.dunlin.connect.sink;

import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Descent;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Destination;
import dev.dunlin.plan.connect.Option;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/**
 * Tells whether a webhook's receiver may have versions that the cluster has lost. Other sinks read
 * their position from the destination, but a webhook's is lost with those versions. So its sink
 * keeps a name for the history, which each of an operator's orders to give up saved data changes.
 */
public final class WebhookHistory {
  private WebhookHistory() {}

  /** Call on a ready node that has started from an accepted copy. A repeat changes nothing. */
  public static void noteAcceptedCopies(Database database)
      throws ExecutionException, InterruptedException {
    Catalog catalog = database.confirmCatalog().get();
    long version = catalog.numbering().spans().getLast().firstVersion();
    for (Connector sink : catalog.connectors().all()) {
      if (Destination.of(sink.options()) == Destination.WEBHOOK) {
        ConnectorChange change =
            new ConnectorChange.Alter(
                sink.kind(),
                sink.name(),
                sink.id(),
                Map.of(Option.COPIES_ACCEPTED, Long.toString(version)));
        var _ = database.define(new Definition.ChangeConnector(change)).get();
      }
    }
  }

  /** Today's, as {@link Option#HISTORY} has it. */
  static String name(Connector sink, Database database) {
    Roster roster = database.status().roster();
    Connector newest = database.catalog().connectors().find(sink.name()).orElse(sink);
    return "%d %d %d %s"
        .formatted(
            roster.descent().since(),
            roster.descent().revivals().stream().filter(Descent.Revival::isForced).count(),
            roster.histories().current(),
            (sink.id() == newest.id() ? newest : sink).option(Option.COPIES_ACCEPTED).orElse("-"));
  }

  /** A sink of format 7 has no name saved. */
  static boolean mayBeLost(Connector sink, Database database) {
    return sink.option(Option.HISTORY)
        .map(saved -> !saved.equals(name(sink, database)))
        .orElse(sink.option(Option.COPIES_ACCEPTED).isPresent());
  }
}
