package dev.dunlin.engine.rules;

import dev.dunlin.core.RelationId;
import dev.dunlin.operators.Faults;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.Violations;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The catalog after some number of definitions. */
public final class CatalogVersion implements Catalog {
  public static final CatalogVersion EMPTY =
      new CatalogVersion(new LinkedHashMap<>(), new HashMap<>(), 0);

  private record Entry(Relation relation, long firstVersion) {}

  private final Map<RelationId, Entry> byId;
  private final Map<String, Relation> byName;
  private final int lastNumber;

  private CatalogVersion(
      Map<RelationId, Entry> byId, Map<String, Relation> byName, int lastNumber) {
    this.byId = byId;
    this.byName = byName;
    this.lastNumber = lastNumber;
  }

  @Override
  public Optional<Relation> find(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  @Override
  public Optional<Relation> find(RelationId id) {
    return Optional.ofNullable(byId.get(id)).map(Entry::relation);
  }

  @Override
  public List<Relation> relations() {
    return byId.values().stream().map(Entry::relation).toList();
  }

  /** The relation, or an error for the client if it has been dropped. */
  public Relation require(RelationId id) {
    return entry(id).relation();
  }

  /** The first version at which a relation exists, or an error if it has been dropped. */
  public long firstVersion(RelationId id) {
    return entry(id).firstVersion();
  }

  public boolean isTable(RelationId id) {
    return require(id) instanceof Relation.Table;
  }

  /** Whether the relation is gone, as opposed to present or yet to be created. */
  public boolean isDropped(RelationId id) {
    return id.number() <= lastNumber && !byId.containsKey(id);
  }

  /** The relation as it would be known if it were the next to be created. */
  public Relation numbered(Relation relation) {
    RelationId id = new RelationId(lastNumber + 1);
    return switch (relation) {
      case Relation.Table table ->
          new Relation.Table(
              id, table.name(), table.fields(), table.primaryKey(), table.defaults());
      case Relation.View view ->
          new Relation.View(
              id,
              view.name(),
              view.fields(),
              view.key(),
              view.queryVersion(),
              view.sql(),
              view.query(),
              view.plainViews());
      case Relation.PlainView view -> view.withId(id);
    };
  }

  /** The view as the planner takes it, with its errors carried to the rows that they belong to. */
  public Relation.View forPlanner(Relation.View view) {
    Rels.relations(view.query()).forEach(this::require);
    view.plainViews().forEach(this::require);
    return new Relation.View(
        view.id(),
        view.name(),
        view.fields(),
        view.key(),
        view.queryVersion(),
        view.sql(),
        Faults.carry(view.query(), this::require, view.key()),
        view.plainViews());
  }

  CatalogVersion with(Relation numbered, long firstVersion) {
    CatalogVersion next = copy(numbered.id().number());
    next.byId.put(numbered.id(), new Entry(numbered, firstVersion));
    next.byName.put(numbered.name(), numbered);
    return next;
  }

  CatalogVersion without(Collection<Relation> dropped) {
    CatalogVersion next = copy(lastNumber);
    for (Relation relation : dropped) {
      next.byId.remove(relation.id());
      next.byName.remove(relation.name());
    }
    return next;
  }

  private CatalogVersion copy(int newLastNumber) {
    return new CatalogVersion(new LinkedHashMap<>(byId), new HashMap<>(byName), newLastNumber);
  }

  private Entry entry(RelationId id) {
    Entry entry = byId.get(id);
    if (entry == null) {
      throw Violations.dropped();
    }
    return entry;
  }
}
