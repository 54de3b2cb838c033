package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Marks;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.engine.machine.shard.TrialMeter;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.OpenEnded;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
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

  private static final int SLICE_ROWS = 16;

  /** After a slice that has made more long values than this, the next has one row. */
  private static final long SLICE_BYTES = 1 << 20;

  /** Only a transaction can tell whether the list fails on a row that is returned. */
  static final class CannotJudge extends RuntimeException {
    private static final long serialVersionUID = 1;

    CannotJudge() {
      super(null, null, false, false);
    }
  }

  private ReturningGuard() {}

  /** The expressions that may fail. One that reads the version cannot be tried before the save. */
  static List<Expr> computed(Statement.Write write) {
    return write.returning().stream()
        .flatMap(returning -> returning.columns().stream())
        .filter(column ->
            column instanceof Expr.Call && !column.inputs().get(write.table().fields().size()))
        .toList();
  }

  /** Whether the owners of its keys can find every failure, and no failure that is none. */
  static boolean canJudge(Mutation mutation, List<Expr> computed) {
    if (mutation instanceof Mutation.Insert || mutation instanceof Mutation.Upsert) {
      // A new row that would fail may meet a stored one, and so never be returned.
      Batch rows = project(computed, mutation.rows());
      if (IntStream.range(0, rows.size()).anyMatch(row -> Marks.isError(rows.worstMark(row)))) {
        return false;
      }
    }
    return switch (mutation) {
      case Mutation.Update update -> fits(update.newRow(), computed);
      case Mutation.Upsert upsert -> fits(upsert.newRow(), computed);
      case Mutation.Insert _, Mutation.Delete _ -> true;
      // A delete of revisions has no condition, in which the list could be tried.
      case Mutation.Put _, Mutation.Sourced _, Mutation.CompareAndSet _ -> false;
    };
  }

  /** Whether it is of a limit on logged work, which the list itself is not subject to. */
  static boolean mayBeOfItsCost(SqlException error) {
    return TrialMeter.isRefusal(error)
        || (error.state().equals(SqlState.LIMIT_EXCEEDED)
            && String.valueOf(error.getMessage()).startsWith("a value is too large"));
  }

  /** Has the owners try the list on the rows that exist. */
  static Mutation around(Mutation mutation, Relation.Table table, List<Expr> computed) {
    return switch (mutation) {
      case Mutation.Delete(Batch rows, Expr condition, int argumentCount) ->
          new Mutation.Delete(rows, guarded(condition, passes(computed)), argumentCount);
      case Mutation.Update(Batch rows, Expr condition, List<Expr> newRow) ->
          new Mutation.Update(rows, guarded(condition, passes(newRow, table, computed)), newRow);
      case Mutation.Upsert(Batch rows, Expr condition, List<Expr> newRow) ->
          new Mutation.Upsert(rows, guarded(condition, passes(newRow, table, computed)), newRow);
      case Mutation.Insert _, Mutation.Put _, Mutation.Sourced _, Mutation.CompareAndSet _ ->
          mutation;
    };
  }

  /** Throws the error of the first row that has one. */
  static Batch evaluate(List<Expr> columns, Batch input) {
    Batch rows = project(columns, input);
    if (columns.stream().noneMatch(OpenEnded::isIn)) {
      // A row is encoded whole, and the list may name a long value many times.
      Meter.current().charge(RowBytes.widest(rows));
    }
    for (int row = 0; row < rows.size(); row++) {
      if (Marks.isError(rows.worstMark(row))) {
        throw Marks.exception(rows.worstMark(row));
      }
    }
    return rows;
  }

  /** Each value may grow to a megabyte, so those of all rows must not be in memory at once. */
  private static Batch project(List<Expr> columns, Batch input) {
    Projection projection = Projection.compile(columns);
    if (input.isEmpty() || columns.stream().noneMatch(OpenEnded::isIn)) {
      return projection.apply(input);
    }
    List<Batch> parts = new ArrayList<>();
    for (int from = 0, count = 1; from < input.size(); ) {
      Batch slice = input.slice(from, Math.min(input.size(), from + count));
      try (SliceMeter meter = new SliceMeter()) {
        parts.add(meter.during(() -> projection.apply(slice)));
        count = meter.madeBytes() > SLICE_BYTES ? 1 : SLICE_ROWS;
      }
      Meter.current().charge(RowBytes.onHeap(parts.getLast()));
      from += slice.size();
    }
    return Batch.concat(parts);
  }

  private static boolean fits(List<Expr> newRow, List<Expr> computed) {
    List<Long> sizes = newRow.stream().map(value -> nodes(value, _ -> 1)).toList();
    return computed.stream()
            .mapToLong(column -> nodes(column, input -> sizes.get(input.index())))
            .sum()
        <= NODES_MAX;
  }

  private static long nodes(Expr expression, ToLongFunction<Expr.Input> ofInput) {
    if (expression instanceof Expr.Call call) {
      return 1 + call.arguments().stream().mapToLong(argument -> nodes(argument, ofInput)).sum();
    }
    return expression instanceof Expr.Input input ? ofInput.applyAsLong(input) : 1;
  }

  /** A row that lowers its revision loses, and is not returned. */
  private static Expr passes(List<Expr> newRow, Relation.Table table, List<Expr> computed) {
    Expr passes = passes(computed.stream().map(column -> column.through(newRow)).toList());
    if (table.options().revision().isEmpty()) {
      return passes;
    }
    int revision = table.options().revision().orElseThrow();
    Expr stored = new Expr.Input(revision, table.types().get(revision));
    Expr wins = Functions.call(Ops.GREATER_OR_EQUAL, List.of(newRow.get(revision), stored));
    return new Expr.Call(Ops.CASE, List.of(wins, passes, Ops.TRUE), Type.BOOLEAN);
  }

  private static Expr passes(List<Expr> computed) {
    return new Expr.Call(Ops.UNLESS_ERROR, Lists.concat(List.of(Ops.TRUE), computed), Type.BOOLEAN);
  }

  private static Expr guarded(Expr condition, Expr passes) {
    return new Expr.Call(Ops.CASE, List.of(condition, passes, Ops.FALSE), Type.BOOLEAN);
  }
}
