package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.connect.ConnectorTables;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The tables that every catalog has by id, and none by name. Backups have their rows. */
public final class HiddenTables {
  /** How many numbers of each {@link Identity} have been taken. */
  public static final Relation.Table IDENTITIES =
      new Relation.Table(
          new RelationId(Integer.MAX_VALUE - 1),
          "",
          Stream.of("table", "column", "restarts", "taken")
              .map(name -> new Field(name, Type.BIGINT, false))
              .toList(),
          List.of(0, 1, 2),
          Collections.nCopies(4, new Expr.Literal(Type.BIGINT, null)));

  public static final List<Relation.Table> ALL = List.of(IDENTITIES, ConnectorTables.PROGRESS);

  private HiddenTables() {}

  public static boolean has(RelationId id) {
    return id.number() >= IDENTITIES.id().number();
  }
}
