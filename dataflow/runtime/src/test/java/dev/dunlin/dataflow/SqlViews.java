package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;
import dev.dunlin.operators.Faults;
import dev.dunlin.operators.rewrite.FaultCarrier;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.ListedCatalog;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.Sql;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** Defines tables and views from SQL, as the engine does. */
final class SqlViews implements ListedCatalog {
  private final List<Relation> relations = new ArrayList<>();

  Relation.Table table(String sql) {
    Relation.Table table = (Relation.Table) bind(sql);
    return register(
        new Relation.Table(
            nextId(), table.name(), table.fields(), table.primaryKey(), table.defaults()));
  }

  /** A table as it would be with other options. */
  Relation.Table altered(RelationId id, String sql) {
    return ((Relation.Table) new SqlViews().bind(sql)).withId(id);
  }

  /** Later views are bound to the table as it is declared here. */
  void redefine(RelationId id, String sql) {
    relations.set(id.number() - 1, altered(id, sql));
  }

  Relation.View view(String select) {
    return view(select, true);
  }

  /** Without {@code shortcuts}, sliding windows, sessions and joins in time run as written. */
  Relation.View view(String select, boolean shortcuts) {
    String sql = "CREATE MATERIALIZED VIEW v" + nextId().number() + " AS " + select;
    Relation.View view = (Relation.View) bind(sql);
    Function<RelationId, Relation> lookUp = id -> find(id).orElseThrow();
    Rel query =
        shortcuts
            ? Faults.carry(view, lookUp)
            : new FaultCarrier(lookUp, _ -> new BitSet(), view.planVersion())
                .rewrite(view.query(), view.key(), 0);
    return register(view.withId(nextId())).withQuery(query);
  }

  @Override
  public List<Relation> relations() {
    return relations;
  }

  private Relation bind(String sql) {
    Statement statement = Binder.bind(Sql.parse(sql).getFirst(), BindContext.of(this));
    return ((Definition.Create) ((Statement.Define) statement).definition()).relation();
  }

  private RelationId nextId() {
    return new RelationId(relations.size() + 1);
  }

  private <R extends Relation> R register(R relation) {
    relations.add(relation);
    return relation;
  }
}
