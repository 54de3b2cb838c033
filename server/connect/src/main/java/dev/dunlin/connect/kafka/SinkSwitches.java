package dev.dunlin.connect.kafka;

import dev.dunlin.connect.sink.SinkStatements;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.transaction.Commit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A sink that wants each change of a view can take up new columns only while the view has them. So
 * a statement that may change them again first waits for the sinks that are about to.
 */
public final class SinkSwitches {
  private static final long WAIT_MILLIS_MAX = 30_000;

  private SinkSwitches() {}

  public static void awaitBefore(Definition definition, Database database, Commit.Waiting waiting) {
    if (!(definition instanceof Definition.Migrate
        || definition instanceof Definition.Replace
        || definition instanceof Definition.ReplacePlain)) {
      return;
    }
    long startMillis = Shift.nowMillis();
    while (isAnySwitching(database, waiting) && Shift.nowMillis() - startMillis < WAIT_MILLIS_MAX) {
      pause(waiting);
    }
  }

  /**
   * Call once some definitions are made. A history has each change only from its first snapshot on,
   * so the statement that creates it waits for that.
   *
   * @return false if one has stalled, the cluster cannot tell, or {@code checkWanted} has thrown
   */
  public static boolean awaitHistories(
      List<Definition> made, Database database, Commit.Waiting waiting, Runnable checkWanted) {
    List<String> names =
        made.stream()
            .flatMap(each ->
                each
                            instanceof
                            Definition.ChangeConnector(
                                ConnectorChange.Create(Connector sink, boolean _))
                        && sink.option(Option.INTO).isPresent()
                    ? Stream.of(sink.name())
                    : Stream.empty())
            .toList();
    try {
      while (!names.isEmpty()) {
        List<Progress> progress = waiting.outcome(Progress.readAll(database));
        Connectors all = database.catalog().connectors();
        List<PartStatus> unstarted =
            PartStatus.of(
                    names.stream().flatMap(name -> all.find(name).stream()).toList(), progress)
                .stream()
                .filter(sink -> sink.progress().position() == 0)
                .toList();
        if (unstarted.stream().noneMatch(sink -> sink.state() == PartStatus.State.STARTING)) {
          return unstarted.isEmpty();
        }
        checkWanted.run();
        pause(waiting);
      }
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private static void pause(Commit.Waiting waiting) {
    var _ =
        waiting.outcome(
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, ConnectorHost.LOOK_MILLIS, TimeUnit.MILLISECONDS));
  }

  private static boolean isAnySwitching(Database database, Commit.Waiting waiting) {
    Catalog catalog = database.catalog().committed();
    List<Connector> sinks =
        catalog.connectors().all().stream()
            .filter(sink ->
                SinkStatements.startVersion(sink) > 0 || sink.option(Option.INTO).isPresent())
            .filter(sink -> SinkStatements.startVersion(sink) < lastSwitch(sink, catalog))
            .toList();
    return !sinks.isEmpty()
        && PartStatus.of(sinks, waiting.outcome(Progress.readAll(database))).stream()
            .filter(sink ->
                sink.state() == PartStatus.State.RUNNING
                    || sink.state() == PartStatus.State.STARTING)
            .anyMatch(sink -> sink.progress().position() < lastSwitch(sink.connector(), catalog));
  }

  /** The version in which a sink's view got its columns in place of others, or 0. */
  private static long lastSwitch(Connector sink, Catalog catalog) {
    if (!(catalog.find(sink.relation()).orElse(null) instanceof Relation.View view)) {
      return 0;
    }
    QueryVersions versions = catalog.queryVersions(view);
    return versions.entries().stream()
        .flatMapToLong(entry -> versions.endOf(entry.origin()).stream())
        .map(catalog.numbering()::versionOf)
        .max()
        .orElse(0);
  }
}
