package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.connect.Connectors;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The tables and views at one position. Immutable. */
public interface Catalog {
  Optional<Relation> find(String name);

  Optional<Relation> find(RelationId id);

  /** In the order of their creation. */
  List<Relation> relations();

  default List<Relation.Table> tables() {
    return relations().stream()
        .filter(Relation.Table.class::isInstance)
        .map(Relation.Table.class::cast)
        .toList();
  }

  /**
   * In the order of their creation, at least all the views and functions that depend at any depth
   * on one of these names or ids, by their texts or by their plans.
   */
  default List<Relation> possibleReaders(Collection<String> names, Collection<RelationId> ids) {
    return relations();
  }

  default List<Relation> possibleReaders(Collection<? extends Relation> inputs) {
    return possibleReaders(
        inputs.stream().map(Relation::name).toList(), inputs.stream().map(Relation::id).toList());
  }

  default CatalogChange changeSince(Catalog before) {
    return new CatalogChange(before.relations(), relations());
  }

  /** The tables and materialized views that a view's plan reads. */
  default List<RelationId> scannedBy(Relation.View view) {
    return Rels.relations(view.query());
  }

  /** Without the relations that open transactions have created. */
  default Catalog committed() {
    return this;
  }

  /** The rules by which definitions and writes are applied at this position. */
  Level level();

  /** The positions that a catalog gives are epochs. This makes clients' versions of them. */
  default Numbering numbering() {
    return Numbering.PLAIN;
  }

  /** The users and their grants. */
  default Access access() {
    return Access.NONE;
  }

  default Migrations migrations() {
    return Migrations.NONE;
  }

  default NameHistory names() {
    return NameHistory.NONE;
  }

  /** The sources and sinks. */
  default Signatures signatures() {
    return Signatures.NONE;
  }

  default Connectors connectors() {
    return Connectors.NONE;
  }

  /** The version of a relation that is live now, unless its columns or key have changed since. */
  default Optional<Relation> findByOrigin(RelationId origin) {
    return find(origin);
  }

  /** The past and present of one of its relations. */
  default QueryVersions queryVersions(Relation relation) {
    return QueryVersions.first(relation, 0);
  }

  /** The view that has taken an origin's place with other columns, if that is remembered. */
  default Optional<Relation> successorOf(RelationId origin) {
    return Optional.empty();
  }

  /** As {@link #queryVersions}, but the relation may have been replaced or dropped. */
  default QueryVersions lineageOf(Relation relation) {
    return findByOrigin(relation.origin())
        .or(() -> successorOf(relation.origin()))
        .map(this::queryVersions)
        .orElseGet(() -> QueryVersions.first(relation, 0));
  }

  /**
   * What a subscriber of a relation was following at one of the clients' versions. That is the
   * relation itself, unless it is a view that has since been replaced with other columns. Throws if
   * the former view is forgotten.
   */
  default Relation asOf(Relation live, long version) {
    return live;
  }

  /** What to tell a subscriber of a relation that {@link #findByOrigin} does not find. */
  default SqlException whyEnded(RelationId origin) {
    return Violations.dropped();
  }

  /** Adds a relation's id, and those of all that it reads, by itself or through views. */
  default void addWithInputs(RelationId id, Set<RelationId> read) {
    if (read.add(id) && find(id).orElse(null) instanceof Relation.View view) {
      Rels.relations(view.query()).forEach(input -> addWithInputs(input, read));
    }
  }
}
