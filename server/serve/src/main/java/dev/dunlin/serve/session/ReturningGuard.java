package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import dev.dunlin.plan.Mutation;
import dev.dunlin.sql.Statement;
import dev.dunlin.sql.syntax.Limits;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Makes a lone write fail, with nothing saved, on a row for which its RETURNING would. That list is
 * computed once the rows are saved, so the write computes it beforehand too.
 */
final class ReturningGuard {
  /** A column may be named many times, and each stands for the whole of its SET. */
  private static final int NODES_MAX = 100_000;

  private ReturningGuard() {}

  /** The expressions that may fail. One that reads the version cannot be tried before the save. */
  static List<Expr> computed(Statement.Write write) {
    return write.returning().stream()
        .flatMap(returning -> returning.columns().stream())
        .filter(column ->
            column instanceof Expr.Call && !column.inputs().get(write.table().fields().size()))
        .toList();
  }

  /** Whether only a transaction can tell if the list fails on a row that is returned. */
  static boolean cannotJudge(Statement.Write write) {
    List<Expr> computed = computed(write);
    Mutation mutation = write.mutation();
    if (computed.isEmpty() || write.verb() != Statement.Verb.INSERT) {
      // A delete of revisions has no condition, in which the list could be tried.
      return !computed.isEmpty() && mutation instanceof Mutation.Put;
    }
    // A new row that would fail may meet a stored one, and so never be returned.
    if (write.rows().isPresent()) {
      return !(mutation instanceof Mutation.Insert insert) || insert.skipConflicts();
    }
    Batch rows = Projection.compile(computed).apply(mutation.rows());
    return IntStream.range(0, rows.size()).anyMatch(row -> Marks.isError(rows.worstMark(row)));
  }

  /** Throws for a new row. The rows that exist are left to their owners. */
  static Mutation around(Mutation mutation, List<Expr> computed) {
    if (computed.isEmpty()) {
      return mutation;
    }
    if (mutation instanceof Mutation.Insert || mutation instanceof Mutation.Upsert) {
      var _ = evaluate(computed, mutation.rows());
    }
    return switch (mutation) {
      case Mutation.Delete(Batch rows, Expr condition, int argumentCount) ->
          new Mutation.Delete(rows, guarded(condition, computed), argumentCount);
      case Mutation.Update(Batch rows, Expr condition, List<Expr> newRow) ->
          new Mutation.Update(rows, guarded(condition, over(newRow, computed)), newRow);
      case Mutation.Upsert(Batch rows, Expr condition, List<Expr> newRow) ->
          new Mutation.Upsert(rows, guarded(condition, over(newRow, computed)), newRow);
      case Mutation.Insert _, Mutation.Put _, Mutation.Sourced _, Mutation.CompareAndSet _ ->
          mutation;
    };
  }

  /** Throws the error of the first row that has one. */
  static Batch evaluate(List<Expr> columns, Batch input) {
    Batch rows = Projection.compile(columns).apply(input);
    for (int row = 0; row < rows.size(); row++) {
      if (Marks.isError(rows.worstMark(row))) {
        throw Marks.exception(rows.worstMark(row));
      }
    }
    return rows;
  }

  private static List<Expr> over(List<Expr> newRow, List<Expr> computed) {
    List<Long> sizes = newRow.stream().map(value -> nodes(value, _ -> 1)).toList();
    long total =
        computed.stream()
            .mapToLong(column -> nodes(column, input -> sizes.get(input.index())))
            .sum();
    Limits.checkSize(total, NODES_MAX, "RETURNING, with the values of SET in it,", "parts");
    return computed.stream().map(column -> column.through(newRow)).toList();
  }

  private static long nodes(Expr expression, ToLongFunction<Expr.Input> ofInput) {
    if (expression instanceof Expr.Call call) {
      return 1 + call.arguments().stream().mapToLong(argument -> nodes(argument, ofInput)).sum();
    }
    return expression instanceof Expr.Input input ? ofInput.applyAsLong(input) : 1;
  }

  private static Expr guarded(Expr condition, List<Expr> computed) {
    Expr passes =
        new Expr.Call(Ops.UNLESS_ERROR, Lists.concat(List.of(Ops.TRUE), computed), Type.BOOLEAN);
    return new Expr.Call(Ops.CASE, List.of(condition, passes, Ops.FALSE), Type.BOOLEAN);
  }
}
