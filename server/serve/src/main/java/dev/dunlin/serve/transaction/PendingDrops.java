package dev.dunlin.serve.transaction;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.rules.Drops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.connect.ConnectorChange;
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
  private record Pending(boolean cascade, List<Relation> relations, boolean takesConnectors) {}

  private final List<Pending> pending = new ArrayList<>();

  /** Throws what the DROP would. Returns false if it has nothing to drop. */
  public boolean add(Definition.Drop drop, Catalog whole) {
    Catalog catalog = hiddenIn(whole);
    List<Relation> relations = Drops.resolve(drop, catalog);
    boolean takesConnectors =
        !Drops.connectorsLeft(relations, drop.cascade(), catalog).equals(catalog.connectors());
    return !relations.isEmpty()
        && pending.add(new Pending(drop.cascade(), relations, takesConnectors));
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

  /** Whether a definition would meet what is to be dropped, and so can be made only after that. */
  public boolean standInWayOf(Definition definition) {
    boolean takesViews = relations().anyMatch(relation -> relation.kind() != Relation.Kind.TABLE);
    return switch (definition) {
      case Definition.Create create -> covers(create.relation().name());
      // A view is replaced along with all that read it.
      case Definition.Replace replace ->
          replace.views().stream()
              .anyMatch(view ->
                  covers(view.name()) || (takesViews && !view.id().equals(Relation.UNASSIGNED)));
      case Definition.ReplacePlain replace -> covers(replace.view().name());
      case Definition.ChangeAccess(AccessChange change) ->
          change instanceof AccessChange.Grant grant
              ? grant.relations().stream().anyMatch(this::covers)
              : takesViews && change instanceof AccessChange.DropUsers;
      case Definition.ChangeConnector(ConnectorChange change) ->
          pending.stream().anyMatch(Pending::takesConnectors)
              || (change instanceof ConnectorChange.Create create
                  && relations().map(Relation::name).anyMatch(create.connector()::uses));
      case Definition.Alter _, Definition.Drop _, Definition.ChangeTables _, Definition.Restore _ ->
          false;
    };
  }

  /** Throws if something has come to depend on a table that is dropped with no CASCADE. */
  public void checkAgainst(Catalog whole) {
    PendingDrops again = new PendingDrops();
    for (Definition.ChangeTables.Dropped drop : tables()) {
      List<String> name = whole.find(drop.table()).map(Relation::name).stream().toList();
      var _ =
          again.add(new Definition.Drop(name, Relation.Kind.TABLE, true, drop.cascade()), whole);
    }
  }

  /** The tables to drop. */
  public List<Definition.ChangeTables.Dropped> tables() {
    return pending.stream()
        .flatMap(one ->
            one.relations().stream()
                .filter(Relation.Table.class::isInstance)
                .map(table -> new Definition.ChangeTables.Dropped(table.id(), one.cascade())))
        .toList();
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
