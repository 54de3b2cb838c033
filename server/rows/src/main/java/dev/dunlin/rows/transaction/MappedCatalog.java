package dev.dunlin.rows.transaction;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Migrations;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Signatures;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.connect.Connectors;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A catalog in which some relations are hidden, or have other names. */
public class MappedCatalog implements Catalog {
  private final Catalog whole;
  private final Function<Relation, Optional<Relation>> shown;

  public MappedCatalog(Catalog whole, Function<Relation, Optional<Relation>> shown) {
    this.whole = whole;
    this.shown = shown;
  }

  @Override
  public Optional<Relation> find(String name) {
    return whole.find(name).flatMap(shown);
  }

  @Override
  public Optional<Relation> find(RelationId id) {
    return whole.find(id).flatMap(shown);
  }

  @Override
  public Level level() {
    return whole.level();
  }

  @Override
  public List<Relation> relations() {
    return whole.relations().stream().map(shown).flatMap(Optional::stream).toList();
  }

  @Override
  public Access access() {
    return whole.access();
  }

  @Override
  public Migrations migrations() {
    return whole.migrations();
  }

  @Override
  public Signatures signatures() {
    return whole.signatures();
  }

  @Override
  public Connectors connectors() {
    return whole.connectors();
  }

  @Override
  public Numbering numbering() {
    return whole.numbering();
  }

  @Override
  public QueryVersions queryVersions(Relation relation) {
    return whole.queryVersions(relation);
  }

  @Override
  public Relation asOf(Relation live, long version) {
    return whole.asOf(live, version);
  }
}
