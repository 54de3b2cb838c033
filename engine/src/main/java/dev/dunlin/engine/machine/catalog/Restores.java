package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.dataflow.Planner;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.ColumnHistory;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RestoreMarker;
import dev.dunlin.plan.RestoreStep;
import dev.dunlin.plan.SavedCatalog;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.plan.connect.FedColumns;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.plan.legacy.OldChecks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a backup saves of the catalog, and what the steps of a restore do to it. */
public final class Restores {
  private Restores() {}

  /** Leaves out all that no client has been told of: staged, building and uncommitted relations. */
  public static SavedCatalog saved(EpochCatalog epochCatalog) {
    CatalogVersion catalog = epochCatalog.catalog().committed();
    List<Relation> relations =
        catalog.relations().stream()
            .filter(relation -> StagedName.of(relation).isEmpty())
            .sorted(Comparator.comparing(Relation::id))
            .toList();
    Map<RelationId, String> suspensions = new TreeMap<>();
    Map<RelationId, List<ColumnHistory.Former>> formerNames = new TreeMap<>();
    for (Relation relation : relations) {
      if (relation instanceof Relation.Table) {
        formerNames.put(relation.origin(), ColumnHistory.forBackup(relation, catalog));
      }
      epochCatalog
          .plan()
          .suspension(relation.id())
          .filter(why -> !why.isPassing() && !why.isDeferred())
          .ifPresent(why -> suspensions.put(relation.id(), why.reason()));
    }
    return new SavedCatalog(
        catalog.level(),
        catalog.lastNumber(),
        relations,
        suspensions,
        catalog.access().keeping(name -> catalog.find(name).isPresent()).undated(),
        catalog.connectors(),
        relations.stream()
            .flatMap(relation -> epochCatalog.horizons().lastRecordOf(relation.id()).stream())
            .map(step -> new Bytes(step.encode()))
            .toList(),
        epochCatalog.upgraded() > 0 && epochCatalog.restored() == SavedCatalog.OldWrites.NONE
            ? SavedCatalog.OldWrites.SOME
            : epochCatalog.restored(),
        formerNames,
        catalog.signatures().keeping(id -> catalog.find(id).isPresent()));
  }

  /** Without them, a window that has left would come back with a part of its total. */
  static List<Command.Horizon> horizonsAfter(RestoreStep.Finish finish) {
    if (finish.takenMicros() != 0) {
      return finish.catalog().tables().stream()
          .flatMap(table ->
              table
                  .options()
                  .retention()
                  .map(kept -> leftWindows(table.id(), kept, finish.takenMicros()))
                  .stream())
          .toList();
    }
    return finish.catalog().horizons().stream()
        .map(step -> (Command.Horizon) Command.decode(step.array()))
        .toList();
  }

  /** Format 7 saved no horizon, but had it where the clock said. This estimate expires no row. */
  private static Command.Horizon leftWindows(
      RelationId table, TableOptions.Retention kept, long takenMicros) {
    long none = Command.Horizon.NO_TIME;
    // The checkpoint came a little after the backup's start.
    long left = kept.horizon(takenMicros) + Horizons.slackMicros(kept);
    return new Command.Horizon(table, none, kept.micros(), ClusterTime.UNKNOWN, false, none, left);
  }

  /** Gives the catalog from {@code epoch} on. Throws an error for the client. */
  static CatalogVersion apply(
      RestoreStep step, CatalogVersion catalog, Planner planner, long epoch) {
    if (step instanceof RestoreStep.Begin begin && RestoreMarker.in(catalog).isEmpty()) {
      return begin(begin, catalog, epoch);
    }
    RestoreMarker.requireRestoring(step.backup(), catalog);
    return step instanceof RestoreStep.Finish
        ? finish(step.catalog(), catalog, planner, epoch)
        : catalog;
  }

  private static CatalogVersion begin(RestoreStep.Begin begin, CatalogVersion catalog, long epoch) {
    if (!catalog.isUnused() || catalog.access().users().size() > 1) {
      throw new SqlException(
              RestoreMarker.WRONG_STATE,
              "a restore needs a new cluster, and this one has or has had tables, views or users")
          .withDetail("Nothing was changed. Found a cluster on empty folders.");
    }
    if (!canBeRestored(begin.catalog().level())) {
      throw SqlException.notSupported("a backup of that level");
    }
    List<Relation> hidden = new ArrayList<>();
    begin.catalog().tables().forEach(table -> hidden.add(RestoreMarker.hidden(table)));
    hidden.add(
        RestoreMarker.tableFor(begin.backup(), new RelationId(begin.catalog().lastNumber() + 1)));
    Numbering numbering = catalog.numbering();
    return catalog
        .withNew(hidden, epoch)
        .with(numbering.skipping(numbering.roster(), epoch, begin.firstVersion(), epoch));
  }

  /**
   * A new level must do in {@link #relationsAt} what its upgrade does to stored definitions. There
   * were no backups before level 7.
   */
  private static boolean canBeRestored(Level level) {
    return switch (level) {
      case V5, V6 -> false;
      case V7, V8, V9 -> true;
    };
  }

  /** Does to the saved relations what the upgrade to a level does. */
  static List<Relation> relationsAt(Level level, SavedCatalog saved) {
    if (!Level.V8.isReachedBy(saved.level(), level)) {
      return saved.relations();
    }
    return Leftovers.mended(saved.relations()).stream()
        .map(each ->
            each instanceof Relation.Table table ? OldChecks.keptWorking(table, level) : each)
        .toList();
  }

  /** Views start suspended, so that they are built as after an upgrade, and reads wait for that. */
  private static CatalogVersion finish(
      SavedCatalog saved, CatalogVersion catalog, Planner planner, long epoch) {
    List<Relation> relations = relationsAt(catalog.level(), saved);
    for (Relation relation : relations) {
      if (relation instanceof Relation.View view) {
        String reason = saved.suspensions().getOrDefault(view.id(), Suspension.RESTORE);
        planner.addSuspended(view, new Suspension(reason, epoch - 1, epoch, false));
      }
    }
    Connectors connectors =
        Level.V8.isReachedBy(saved.level(), catalog.level())
            ? FedColumns.upgraded(saved.connectors(), relations)
            : saved.connectors();
    // The tables begin anew under their own names, so no version with only some rows can be read.
    return catalog
        .without(catalog.relations())
        .withNew(relations, epoch)
        .withFormerNamesOf(saved)
        .with(saved.signatures())
        .with(saved.access())
        .with(paused(connectors, catalog.level()));
  }

  /**
   * The cluster that was backed up may still write to their topics, or read their slots. A history
   * is this cluster's own.
   */
  private static Connectors paused(Connectors saved, Level level) {
    Map<Option, String> ofSink =
        level.isAtLeast(Level.V8)
            ? Map.of(
                Option.PAUSED,
                "true",
                Option.TAKEOVER_VERSION,
                Connector.RESTORED,
                Option.UPGRADED_AT,
                "")
            : Map.of(Option.PAUSED, "true");
    return new Connectors(
        saved.all().stream()
            .map(each ->
                switch (each.kind()) {
                  case SOURCE -> each;
                  case SINK -> each.option(Option.INTO).isPresent() ? each : each.with(ofSink);
                  case SUBSCRIPTION ->
                      each.with(
                          Map.of(Option.PAUSED, "true", Option.KEEP_SLOT, Connector.RESTORED));
                })
            .toList(),
        saved.lastId());
  }
}
