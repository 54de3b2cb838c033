package dev.dunlin.sql;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A catalog that CREATE statements add to. */
final class TestCatalog implements Catalog {
  private final Map<String, Relation> relations = new LinkedHashMap<>();

  TestCatalog(String definitions) {
    Sql.parse(definitions).forEach(this::create);
  }

  Relation create(String sql) {
    return create(Sql.parse(sql).getFirst());
  }

  void put(Relation relation) {
    relations.put(relation.name(), relation);
  }

  Statement bind(String sql) {
    return Binder.bind(Sql.parse(sql).getFirst(), BindContext.of(this));
  }

  /** A view of a query, which is not added. */
  Relation.View view(String query) {
    return (Relation.View) defined(bind("CREATE MATERIALIZED VIEW v AS " + query));
  }

  private Relation create(ParsedStatement statement) {
    RelationId id = new RelationId(relations.size() + 1);
    Relation relation =
        switch (defined(Binder.bind(statement, BindContext.of(this)))) {
          case Relation.Table t -> t.withId(id);
          case Relation.View v -> v.withId(id);
          case Relation.PlainView v -> v.withId(id);
        };
    put(relation);
    return relation;
  }

  private static Relation defined(Statement statement) {
    return ((Definition.Create) ((Statement.Define) statement).definition()).relation();
  }

  @Override
  public Level level() {
    return Level.NEWEST;
  }

  @Override
  public Optional<Relation> find(String name) {
    return Optional.ofNullable(relations.get(name));
  }

  @Override
  public Optional<Relation> find(RelationId id) {
    return relations.values().stream().filter(relation -> relation.id().equals(id)).findFirst();
  }

  @Override
  public List<Relation> relations() {
    return List.copyOf(relations.values());
  }
}
