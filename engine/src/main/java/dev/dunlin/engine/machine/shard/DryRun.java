package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Projection;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.TableOptions;
import java.util.ArrayList;
import java.util.List;

/** Works out what a shard would make of a mutation, over rows that the caller gives. */
public final class DryRun {
  /**
   * Rows in their stored form.
   *
   * @param touched the rows that the statement counts: written with weight +1, or removed with -1
   * @param puts what becomes of each key that changes. In a table with a revision column, a row of
   *     weight -1 has its tombstone's revision
   */
  public record Result(Batch touched, Batch puts) {}

  private DryRun() {}

  /** {@code before} is what the mutation's keys hold, in the form of {@link Result#puts}. */
  public static Result of(
      Relation.Table declared, Batch before, Mutation mutation, long clockMicros, Level level) {
    Judge empty = Judge.ofEmpty(RowIds.stored(declared), level);
    Judge judge =
        empty.after(
            empty.effectsOf(new Mutation.Put(before), TableOptions.Retention.BEFORE_ALL_MICROS));
    Effects effects = judge.effectsOf(mutation, clockMicros);
    return new Result(effects.puts(), putsOf(effects, judge.table()));
  }

  /** In the form of {@link Result#puts}. A {@link Mutation.Put} of them has the same effects. */
  static Batch putsOf(Effects effects, Relation.Table stored) {
    return effects
        .tombstones()
        .map(graves ->
            Batch.concat(List.of(positive(effects.puts()), deletes(positive(graves), stored))))
        .orElse(effects.puts());
  }

  private static Batch positive(Batch rows) {
    return rows.where(row -> rows.weights()[row] > 0);
  }

  static Batch deletes(Batch tombstones, Relation.Table table) {
    List<Integer> places =
        Lists.concat(table.primaryKey(), List.of(table.options().revision().orElseThrow()));
    List<Expr> row = new ArrayList<>();
    for (Type type : table.types()) {
      int place = places.indexOf(row.size());
      row.add(place < 0 ? new Expr.Literal(type, null) : new Expr.Input(place, type));
    }
    return Projection.compile(row).apply(tombstones).negate();
  }
}
