package dev.dunlin.sql;

import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Rebinder;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Parameters;
import java.util.List;

/** Binds the texts of materialized views again, in no session. */
public final class StoredTexts implements Rebinder {
  @Override
  public List<Rebound> bindAgain(List<Relation.View> views, Catalog catalog) {
    return Replacement.again(views, binding(catalog));
  }

  @Override
  public Definition.Replace replaceAgain(Relation.View next, Catalog catalog) {
    return Replacement.again(next, binding(catalog));
  }

  static Binding binding(Catalog catalog) {
    return new Binding(BindContext.of(catalog), Parameters.withValues(List.of()));
  }
}
