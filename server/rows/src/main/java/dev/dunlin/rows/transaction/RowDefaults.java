package dev.dunlin.rows.transaction;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Marks;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Projection;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Defaults;
import dev.dunlin.sql.query.Parameters;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Column defaults for rows that come by no statement, and that more than one node may make. */
public final class RowDefaults {
  private RowDefaults() {}

  /**
   * Each column's boxed cell at a moment. A key gets only a constant, since it must be the same
   * each time.
   */
  public static List<@Nullable Object> forRepeatable(Relation.Table table, Instant now) {

    List<Expr> defaults = new ArrayList<>(resolve(table, now).defaults());
    for (int c : table.primaryKey()) {
      if (!(table.defaults().get(c) instanceof Expr.Literal)) {
        defaults.set(c, new Expr.Literal(table.types().get(c), null));
      }
    }
    Batch row = Projection.compile(defaults).apply(Batch.inserts(List.of(), 1));
    if (Marks.isError(row.worstMark(0))) {
      throw Marks.exception(row.worstMark(0));
    }
    return row.row(0);
  }

  /** Rows that were made with those, with a UUID of its own wherever one was called for. */
  public static Batch withNewUuids(Batch rows, Relation.Table table) {
    if (table.defaults().stream().noneMatch(Defaults::makesUuid)) {
      return rows;
    }
    return NewUuids.fill(rows, resolve(table, Instant.EPOCH), Optional.empty());
  }

  private static Relation.Table resolve(Relation.Table table, Instant now) {
    BindContext context =
        new BindContext() {
          @Override
          public Catalog catalog() {
            return CatalogVersion.EMPTY;
          }

          @Override
          public Optional<Expr> sessionFunction(String name, List<Expr> arguments) {
            return Optional.ofNullable(Clocks.ofTheMoment(name, now));
          }

          @Override
          public Optional<UUID> uuidStandIn() {
            return Optional.of(NewUuids.STAND_IN);
          }
        };

    return Defaults.resolve(table, new Binding(context, Parameters.withValues(List.of())));
  }
}
