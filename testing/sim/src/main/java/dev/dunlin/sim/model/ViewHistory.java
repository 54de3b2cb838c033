package dev.dunlin.sim.model;

import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.List;

/** The query versions of one view, from its creation to its drop, as far as any client saw them. */
public final class ViewHistory {
  private final List<QueryVersions.Entry> entries = new ArrayList<>();

  /** Takes what one node says, and returns whether that agrees with all that any has said. */
  public boolean merge(QueryVersions versions) {
    List<QueryVersions.Entry> said = versions.entries();
    int common = Math.min(said.size(), entries.size());
    boolean agrees = said.subList(0, common).equals(entries.subList(0, common));
    entries.addAll(said.subList(common, said.size()));
    return agrees;
  }

  /** What a catalog says of a relation, with versions in place of its epochs. */
  public static QueryVersions saidBy(Catalog catalog, Relation relation) {
    return new QueryVersions(
        catalog.queryVersions(relation).entries().stream()
            .map(entry ->
                new QueryVersions.Entry(
                    entry.number(),
                    entry.id(),
                    entry.origin(),
                    catalog.numbering().versionOf(entry.firstVersion()),
                    entry.sql(),
                    entry.confinesErrors()))
            .toList());
  }

  public QueryVersions versions() {
    return new QueryVersions(entries);
  }
}
