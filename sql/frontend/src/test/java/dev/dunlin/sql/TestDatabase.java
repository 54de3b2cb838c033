package dev.dunlin.sql;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import dev.dunlin.operators.Faults;
import dev.dunlin.operators.OneOff;
import dev.dunlin.operators.SplitQuery;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs bound statements over tables in memory, as the contracts of plans and mutations say. */
final class TestDatabase {
  final TestCatalog catalog = new TestCatalog("");
  private final Map<RelationId, Map<List<Object>, List<Object>>> tables = new HashMap<>();

  /** With the tables and rows of schema.sql. */
  static TestDatabase loaded() {
    TestDatabase database = new TestDatabase();
    Scripts.lines("schema.sql").forEach(database::run);
    return database;
  }

  Outcome run(String sql) {
    List<ParsedStatement> statements = Sql.parse(sql);
    return switch (Binder.bind(statements.getFirst(), BindContext.of(catalog))) {
      case Statement.Select select -> Outcome.of(select.query().fields(), read(select.query()));
      case Statement.Write write -> write(write);
      default -> {
        tables.put(catalog.create(sql).id(), new LinkedHashMap<>());
        yield Outcome.NONE;
      }
    };
  }

  List<List<Object>> read(Query query) {
    Rel plan =
        Rels.mapExpressions(
            query.rows(),
            part ->
                part.mapLeaves(leaf ->
                    leaf instanceof Expr.ReadVersion ? new Expr.Literal(Type.BIGINT, 1L) : leaf));
    SplitQuery split =
        SplitQuery.of(
            query.withRows(
                Faults.carry(plan, id -> catalog.find(id).orElseThrow(), query.hidesRows())));
    return rows(
        split.finish(
            split.fragments().stream().map(part -> OneOff.run(part, this::scan)).toList()));
  }

  private void scan(Rel.Scan scan, Consumer<Batch> rows) {
    if (catalog.find(scan.relation()).orElseThrow() instanceof Relation.View view) {
      OneOff.run(view.query(), this::scan).forEach(rows);
    } else {
      rows.accept(batch(scan.types(), tables.get(scan.relation()).values()));
    }
  }

  private Outcome write(Statement.Write write) {
    Map<List<Object>, List<Object>> table = tables.get(write.table().id());
    List<List<Object>> written = new ArrayList<>();
    for (List<Object> row :
        write.rows().map(this::read).orElseGet(() -> rows(write.mutation().rows()))) {
      List<Object> key = write.table().primaryKey().stream().map(row::get).toList();
      List<Object> after = apply(write, table.get(key), row);
      if (after != null) {
        if (write.verb() == Statement.Verb.DELETE) {
          table.remove(key);
        } else {
          table.put(key, after);
        }
        written.add(after);
      }
    }
    if (write.returning().isEmpty()) {
      return Outcome.NONE;
    }
    Statement.Returning returning = write.returning().get();
    Batch rows = batch(write.table().types(), written);
    return Outcome.of(
        returning.fields(), rows(Projection.compile(returning.columns()).apply(rows)));
  }

  /** The row that is written or deleted, or null if there is none. */
  private static List<Object> apply(
      Statement.Write write, List<Object> stored, List<Object> given) {
    Mutation mutation = write.mutation();
    List<Type> types = write.table().types();
    if (stored == null) {
      return mutation instanceof Mutation.Insert || mutation instanceof Mutation.Upsert
          ? given
          : null;
    }
    // An upsert sees the proposed row beside the stored one, and the others their arguments.
    int from = mutation instanceof Mutation.Upsert ? 0 : types.size();
    List<Type> givenTypes = write.rows().map(query -> Field.types(query.fields())).orElse(types);
    Batch both =
        batch(
            Lists.concat(types, givenTypes.subList(from, givenTypes.size())),
            List.of(Lists.concat(stored, given.subList(from, given.size()))));

    return switch (mutation) {
      case Mutation.Upsert upsert -> ifTrue(upsert.condition(), upsert.newRow(), both);
      case Mutation.Update update -> ifTrue(update.condition(), update.newRow(), both);
      case Mutation.Delete delete -> ifTrue(delete.condition(), Ops.identity(types), both);
      case Mutation.Insert _, Mutation.Put _, Mutation.Sourced _, Mutation.CompareAndSet _ -> null;
    };
  }

  private static List<Object> ifTrue(Expr condition, List<Expr> result, Batch row) {
    Batch kept = Evaluator.compile(condition).filter(row);
    return kept.isEmpty() ? null : Projection.compile(result).apply(kept).row(0);
  }

  private static Batch batch(List<Type> types, Collection<List<Object>> rows) {
    BatchBuilder batch = new BatchBuilder(types, rows.size());
    rows.forEach(row -> batch.add(1, row.toArray()));
    return batch.build();
  }

  static List<List<Object>> rows(Batch batch) {
    return IntStream.range(0, batch.size()).mapToObj(batch::row).toList();
  }
}
