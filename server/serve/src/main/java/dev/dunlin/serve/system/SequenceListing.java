package dev.dunlin.serve.system;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.HiddenTables;
import dev.dunlin.plan.Identity;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.wire.PgType;
import dev.dunlin.sql.BindContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The sequence that PostgreSQL would have for a serial or identity column. It can only be read. */
public record SequenceListing(long oid, Relation table, int column, Identity identity) {
  private static final long FIRST_OID = 2_000_000_000;

  public static List<SequenceListing> allOf(Catalog catalog) {
    List<SequenceListing> all = new ArrayList<>();
    for (Relation table : catalog.relations()) {
      for (int column : DroppedColumns.livePlaces(table.fields())) {
        Identity.of(table, column)
            .ifPresent(identity ->
                all.add(new SequenceListing(FIRST_OID + all.size(), table, column, identity)));
      }
    }
    return all;
  }

  public String fullName() {
    return Describing.sequenceName(table, column);
  }

  /** Its one row. {@code read} runs a query on the shards. */
  public BindContext.VirtualRelation state(Function<Query, Batch> read) {
    Relation.Table counters = HiddenTables.IDENTITIES;
    List<Long> key = List.of((long) table.id().number(), (long) column, identity.counter());
    Expr isOwn =
        Ops.and(
            IntStream.range(0, key.size())
                .mapToObj(c ->
                    Functions.call(
                        Ops.EQUAL,
                        List.of(
                            new Expr.Input(c, Type.BIGINT),
                            new Expr.Literal(Type.BIGINT, key.get(c)))))
                .toList());
    Batch found =
        read.apply(
            new Query(new Rel.Filter(counters.scan(), isOwn), counters.fields(), List.of(), 0, 1));
    long taken = found.isEmpty() ? 0 : ((LongColumn) found.column(key.size())).values()[0];
    Listing row = new Listing("last_value:BIGINT, is_called:BOOLEAN");
    row.add(identity.numberAfter(Math.max(0, taken - 1)), taken > 0);
    return row.toRelation();
  }

  /** Its row of {@code pg_sequence}. */
  void addTo(CatalogRows rows) {
    Type type = table.types().get(column);
    boolean rises = identity.increment() > 0;
    rows.add()
        .set("seqrelid", oid)
        .set("seqtypid", PgType.of(type).oid())
        .set("seqstart", identity.start())
        .set("seqincrement", identity.increment())
        .set("seqmin", rises ? Math.min(1, identity.start()) : ~Integers.largest(type))
        .set("seqmax", rises ? Integers.largest(type) : Math.max(-1, identity.start()))
        .set("seqcache", 1);
  }

  /** Its rows of {@code pg_depend}. */
  void addOwnerTo(CatalogRows rows) {
    rows.add()
        .set("classid", References.systemOid("pg_class"))
        .set("objid", oid)
        .set("refclassid", References.systemOid("pg_class"))
        .set("refobjid", Describing.oid(table))
        .set("refobjsubid", column + 1)
        .set("deptype", identity.form() == Identity.Form.SERIAL ? "a" : "i");
    if (identity.form() == Identity.Form.SERIAL) {
      rows.add()
          .set("classid", References.systemOid("pg_attrdef"))
          .set("objid", Describing.defaultOid(table, column))
          .set("refclassid", References.systemOid("pg_class"))
          .set("refobjid", oid)
          .set("deptype", "n");
    }
  }
}
