package dev.dunlin.serve.transaction;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.rules.Drops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The DROP TABLEs that wait for a commit. Other definitions take effect at once, but these would
 * lose rows that no ROLLBACK could bring back.
 */
public final class PendingDrops {
  /** {@code relations} are the tables, and the views that go with them. */
  private record Pending(Definition.Drop drop, List<Relation> relations) {}

  private final List<Pending> pending = new ArrayList<>();

  /** Throws what the DROP would. Returns false if it has nothing to drop. */
  public boolean add(Definition.Drop drop, Catalog whole) {
    Catalog catalog = hiddenIn(whole);
    List<Relation> relations = Drops.resolve(drop, catalog);
    var _ = Drops.connectorsLeft(relations, drop.cascade(), catalog);
    List<String> found =
        drop.names().stream().filter(name -> catalog.find(name).isPresent()).toList();
    return !found.isEmpty()
        && pending.add(
            new Pending(new Definition.Drop(found, drop.kind(), true, drop.cascade()), relations));
  }

  public int size() {
    return pending.size();
  }

  public void keepFirst(int count) {
    pending.subList(count, pending.size()).clear();
  }

  public boolean covers(String name) {
    return relations().anyMatch(relation -> relation.name().equals(name));
  }

  public boolean covers(RelationId table) {
    return relations().anyMatch(relation -> relation.id().equals(table));
  }

  /** A dropped table frees its name, and takes users' views, and sources and sinks, with it. */
  public boolean standInWayOf(Definition definition) {
    return switch (definition) {
      case Definition.Create create -> covers(create.relation().name());
      case Definition.ChangeAccess _, Definition.ChangeConnector _ -> !pending.isEmpty();
      case Definition.Replace _, Definition.ReplacePlain _, Definition.Alter _, Definition.Drop _ ->
          false;
    };
  }

  /** Gives the drops, to be made now. It leaves out a name that has come to mean another table. */
  public List<Definition.Drop> take(Catalog whole) {
    List<String> same =
        relations()
            .filter(relation -> whole.find(relation.id()).isPresent())
            .map(Relation::name)
            .toList();
    List<Definition.Drop> drops =
        pending.stream()
            .map(Pending::drop)
            .map(drop ->
                new Definition.Drop(
                    drop.names().stream().filter(same::contains).toList(),
                    drop.kind(),
                    true,
                    drop.cascade()))
            .filter(drop -> !drop.names().isEmpty())
            .toList();
    pending.clear();
    return drops;
  }

  /** The catalog as the transaction sees it. */
  public Catalog hiddenIn(Catalog whole) {
    return pending.isEmpty() ? whole : without(whole, relations().map(Relation::origin).toList());
  }

  private static Catalog without(Catalog whole, List<RelationId> hidden) {
    return new MappedCatalog(
        whole, relation -> Optional.of(relation).filter(_ -> !hidden.contains(relation.origin())));
  }

  private Stream<Relation> relations() {
    return pending.stream().flatMap(one -> one.relations().stream());
  }
}
