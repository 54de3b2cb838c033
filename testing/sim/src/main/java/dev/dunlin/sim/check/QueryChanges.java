package dev.dunlin.sim.check;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.model.Model;
import dev.dunlin.sim.model.ViewHistory;
import dev.dunlin.sim.model.ViewSpec;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Holds the catalogs that clients find, and the labels of their results, to one history of each
 * view.
 */
public final class QueryChanges {
  private final Model model;
  private final Checker checker;
  private final Set<Catalog> seen = Collections.newSetFromMap(new IdentityHashMap<>());

  QueryChanges(Model model, Checker checker) {
    this.model = model;
    this.checker = checker;
  }

  public void see(Catalog catalog) {
    if (!seen.add(catalog)) {
      return;
    }
    for (Relation relation : catalog.relations()) {
      if (relation instanceof Relation.View view) {
        QueryVersions said = ViewHistory.saidBy(catalog, view);
        ViewHistory history = model.history(view, catalog);
        Invariant.ONE_POSITION_FOR_EACH_QUERY_VERSION.require(
            history.merge(said),
            () -> "%s has both %s and %s".formatted(view.name(), said, history.versions()));
        requireSwitchesOfInputs(view, catalog);
      }
    }
  }

  /** Its author has been told that a text governs a view from {@code version}. */
  public void defined(Relation.View view, Catalog catalog, String sql, long version) {
    checker.atEnd(() -> {
      List<QueryVersions.Entry> entries = versionsOf(view, catalog).entries();
      // A version that nobody saw before the view was dropped is not there.
      Invariant.ONE_POSITION_FOR_EACH_QUERY_VERSION.require(
          entries.getLast().firstVersion() < version
              || entries.stream()
                  .anyMatch(entry ->
                      entry.firstVersion() == version && entry.sql().orElseThrow().equals(sql)),
          () -> "%s was replaced at %s, but has %s".formatted(view.name(), version, entries));
    });
  }

  /**
   * Call when the run ends. Returns false if the view may have been dropped before any client found
   * a catalog with that query version.
   */
  public boolean requireLabel(Relation relation, Catalog catalog, long version, int queryVersion) {
    QueryVersions versions = versionsOf(relation, catalog);
    if (queryVersion > versions.live().number()
        && relation instanceof Relation.View
        && ViewSpec.named(relation.name()).mayBeDropped()) {
      checker.tally("results of a query version that was dropped unseen");
      return false;
    }
    QueryVersions.Entry governing = versions.at(version);
    Invariant.OUTPUTS_NAME_THEIR_QUERY_VERSION.require(
        governing.number() == queryVersion,
        () ->
            "%s at version %s names query version %s, and not %s"
                .formatted(relation.name(), version, queryVersion, governing));
    Invariant.SUBSCRIBERS_LEARN_OF_NEW_COLUMNS.require(
        governing.origin().equals(relation.origin()),
        () -> "%s gave version %s with its old columns".formatted(relation.name(), version));
    if (queryVersion > 1) {
      checker.tally("results of a later query version");
    }
    return true;
  }

  /** A subscriber has been told this by a node whose catalog has been seen. */
  public void columnsChanged(Relation relation, Catalog catalog, SqlException told) {
    checker.tally("subscriptions ended by new columns");
    checker.atEnd(() -> {
      QueryVersions versions = versionsOf(relation, catalog);
      OptionalLong end = versions.endOf(relation.origin());
      Invariant.SUBSCRIBERS_LEARN_OF_NEW_COLUMNS.require(
          end.isPresent()
              ? told.getMessage().endsWith(" " + end.getAsLong())
              : ViewSpec.named(relation.name()).mayBeDropped(),
          () -> "%s, but it has %s".formatted(told.getMessage(), versions));
    });
  }

  private QueryVersions versionsOf(Relation relation, Catalog catalog) {
    return relation instanceof Relation.View view
        ? model.history(view, catalog).versions()
        : ViewHistory.saidBy(catalog, relation);
  }

  private static void requireSwitchesOfInputs(Relation.View view, Catalog catalog) {
    QueryVersions own = catalog.queryVersions(view);
    for (ViewSpec input : ViewSpec.named(view.name()).viewsRead()) {
      for (QueryVersions.Entry entry :
          catalog.queryVersions(catalog.find(input.name()).orElseThrow()).entries()) {
        long position = entry.firstVersion();
        Invariant.DEPENDENTS_SWITCH_TOGETHER.require(
            position <= own.entries().getFirst().firstVersion() || own.switchesAt(position),
            () ->
                "%s switched at %s, and %s has %s"
                    .formatted(input.name(), position, view.name(), own));
      }
    }
  }
}
