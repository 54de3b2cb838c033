package dev.dunlin.operators;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import java.util.List;

/** Shorthand for the plans and expressions of tests. */
final class Plans {
  private Plans() {}

  static Rel.Scan scan(int relation, List<Type> types) {
    return new Rel.Scan(new RelationId(relation), types);
  }

  static Expr column(Rel rel, int index) {
    return new Expr.Input(index, rel.types().get(index));
  }

  static Expr integer(long value) {
    return new Expr.Literal(Type.INTEGER, value);
  }

  static Expr call(String name, Expr... arguments) {
    return Functions.call(name, List.of(arguments));
  }

  static AggregateCall aggregate(AggregateCall.Kind kind, Expr argument, Type type) {
    return new AggregateCall(kind, argument, false, Ops.TRUE, type);
  }

  static AggregateCall countRows() {
    return aggregate(AggregateCall.Kind.COUNT, Ops.TRUE, Type.BIGINT);
  }

  /** A Scan's relation number is an index into {@code relations}. */
  static OneOff.Source source(List<List<Batch>> relations) {
    return (scan, out) -> relations.get(scan.relation().number()).forEach(out);
  }

  /** Runs a query as the engine does, given each shard's relations. */
  static Batch answer(Query query, List<List<List<Batch>>> shards) {
    SplitQuery split = SplitQuery.of(query);
    return split.finish(split.fragments().stream().map(fragment -> run(fragment, shards)).toList());
  }

  static List<Batch> run(Rel fragment, List<List<List<Batch>>> shards) {
    return shards.stream().flatMap(shard -> OneOff.run(fragment, source(shard)).stream()).toList();
  }

  static Query query(Rel rel, List<SortKey> order, long offset, long limit) {
    List<Field> fields = rel.types().stream().map(type -> new Field("c", type, true)).toList();
    return new Query(rel, fields, order, offset, limit);
  }

  static Query query(Rel rel) {
    return query(rel, List.of(), 0, Long.MAX_VALUE);
  }
}
