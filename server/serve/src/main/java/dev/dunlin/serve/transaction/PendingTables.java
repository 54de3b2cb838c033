package dev.dunlin.serve.transaction;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.StagedNames;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.connect.ConnectorChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The tables that a transaction makes from a query, or in the place of one that it drops. Each is
 * saved under a {@link StagedName}, and only this session sees it, under the name that it is to
 * get.
 */
public final class PendingTables {
  /**
   * {@code holdsUncommitted} is whether its rows were made from writes that wait for the commit.
   */
  public record Pending(String name, StagedName staged, RelationId id, boolean holdsUncommitted) {
    /** What makes it a table like any other. */
    public Definition.ChangeTables.Altered renaming() {
      return new Definition.ChangeTables.Altered(id, List.of(new Alteration.Rename(name)));
    }

    private boolean isNeededBy(Definition definition) {
      return switch (definition) {
        case Definition.Create create -> isReadBy(create.relation());
        case Definition.Replace replace -> replace.views().stream().anyMatch(this::isReadBy);
        case Definition.ReplacePlain replace -> isReadBy(replace.view());
        case Definition.ChangeAccess(AccessChange change) ->
            change instanceof AccessChange.Grant grant
                && (grant.relations().isEmpty() || grant.relations().contains(name));
        case Definition.ChangeConnector(ConnectorChange change) ->
            change instanceof ConnectorChange.Create create && create.connector().uses(name);
        case Definition.Alter _,
            Definition.Drop _,
            Definition.ChangeTables _,
            Definition.Restore _ ->
            false;
      };
    }

    private boolean isReadBy(Relation relation) {
      return switch (relation) {
        case Relation.Table _ -> false;
        case Relation.View view ->
            isAmong(view.text().inputs()) || Rels.relations(view.query()).contains(id);
        case Relation.PlainView view -> isAmong(view.inputs());
      };
    }

    private boolean isAmong(List<Relation.PlainView.Input> inputs) {
      return inputs.stream().anyMatch(input -> input.id().equals(id));
    }
  }

  private final StagedNames names;
  private final List<Pending> pending = new ArrayList<>();

  public PendingTables(StagedNames names) {
    this.names = names;
  }

  public void add(Pending table) {
    pending.add(table);
  }

  public List<Pending> all() {
    return List.copyOf(pending);
  }

  public int size() {
    return pending.size();
  }

  /** The tables that {@link #keepFirst} would give up. */
  public List<RelationId> after(int count) {
    return pending.stream().skip(count).map(Pending::id).toList();
  }

  /** The node drops the others. */
  public void keepFirst(int count) {
    while (pending.size() > count) {
      names.release(pending.removeLast().staged());
    }
  }

  /** For those that have got their names, or are to be dropped. */
  public void release(Predicate<Pending> which) {
    for (Pending table : all()) {
      if (which.test(table)) {
        pending.remove(table);
        names.release(table.staged());
      }
    }
  }

  /** Those that the definition names, and so must have their names first. */
  public List<Pending> neededBy(Definition definition) {
    return pending.stream().filter(table -> table.isNeededBy(definition)).toList();
  }

  /** The one that has this name, of those that a catalog still shows. */
  public Optional<Pending> find(String name, Catalog catalog) {
    return pending.stream()
        .filter(table -> table.name().equals(name) && catalog.find(table.id()).isPresent())
        .findFirst();
  }

  /** The same DROP, by the names that the cluster knows. */
  public Definition.Drop withStagedNames(Definition.Drop drop, Catalog catalog) {
    return new Definition.Drop(
        drop.names().stream()
            .map(name -> find(name, catalog).map(table -> table.staged().text()).orElse(name))
            .toList(),
        drop.kind(),
        drop.ifExists(),
        drop.cascade());
  }

  /** The catalog as the transaction sees it. */
  public Catalog shownIn(Catalog whole) {
    List<Pending> tables = all();
    return tables.isEmpty()
        ? whole
        : new MappedCatalog(whole, relation -> shown(relation, tables, whole)) {
          @Override
          public Optional<Relation> find(String name) {
            return PendingTables.this
                .find(name, whole)
                .flatMap(table -> find(table.id()))
                .or(() -> super.find(name));
          }
        };
  }

  /** Another session may have taken one of the names meanwhile. Its relation is then hidden. */
  private static Optional<Relation> shown(Relation relation, List<Pending> tables, Catalog whole) {
    for (Pending table : tables) {
      if (relation.id().equals(table.id())) {
        return Optional.of(((Relation.Table) relation).named(table.name()));
      }
      if (relation.name().equals(table.name()) && whole.find(table.id()).isPresent()) {
        return Optional.empty();
      }
    }
    return Optional.of(relation);
  }
}
