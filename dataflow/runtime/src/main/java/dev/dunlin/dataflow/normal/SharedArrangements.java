package dev.dunlin.dataflow.normal;

import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.Step.Join.Storage;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.OpenEnded;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lets many-to-many joins read one arrangement of a table by their key, in place of a filtered copy
 * each. Every such join still has its own left rows, conditions and bounds.
 */
final class SharedArrangements {
  /** A few filtered copies are likely to be smaller than one copy of the whole table. */
  private static final int FILTERED_COPIES_MAX = 2;

  private final Normaliser.Operators operators;

  SharedArrangements(Normaliser.Operators operators) {
    this.operators = operators;
  }

  /** The join as it is, or else with its right rows in a shared arrangement. */
  Step.Join apply(Step.Join join) {
    if (!canShare(join)) {
      return join;
    }
    Arm right = join.right().getFirst();
    Arm whole = whole(join);
    List<Step.Join> alike =
        operators
            .multiplyingJoins()
            .filter(other -> hasRightLike(other, whole, keyOf(join)))
            .toList();
    if (!whole.conditions().containsAll(right.conditions())
        && alike.size() < FILTERED_COPIES_MAX
        && alike.stream().noneMatch(other -> other.storage() == Storage.RIGHT_ARRANGED)) {
      return join;
    }
    List<Type> keyTypes = Ops.types(keyOf(join));
    Arm arranged =
        operators.share(
            new Step.Join(
                Rel.JoinKind.ANTI,
                List.of(whole),
                List.of(operators.share(new Step.Constants(new Rel.Values(keyTypes, List.of())))),
                keyOf(join).stream().map(whole.columns()::indexOf).toList(),
                IntStream.range(0, keyTypes.size()).boxed().toList(),
                Collections.nCopies(keyTypes.size(), false),
                Ops.TRUE,
                Storage.ARRANGEMENT));
    return new Step.Join(
        join.kind(),
        join.left(),
        List.of(new Arm(arranged.source(), right.conditions(), right.columns())),
        join.leftKey(),
        join.rightKey(),
        join.nullsMatch(),
        join.condition(),
        Storage.RIGHT_ARRANGED);
  }

  /**
   * The join must run in the arrangement's stage, so it reads only tables. An expression that may
   * be slow stays with the table, where it can be stopped by itself.
   */
  private boolean canShare(Step.Join join) {
    Arm right = join.right().getFirst();
    return join.kind() != Rel.JoinKind.FULL
        && !join.rightKey().isEmpty()
        && !join.nullsMatch().contains(true)
        && join.right().size() == 1
        && Step.concat(join.left(), join.right()).stream()
            .allMatch(arm -> operators.step(arm.source()) instanceof Step.Table)
        && right.readsWithin(operators.step(right.source()).types().size())
        && Stream.concat(right.conditions().stream(), right.columns().stream())
            .noneMatch(OpenEnded::isIn)
        && keyOf(join).stream().noneMatch(JoinSharing::hasCase)
        && operators.multiplies(join);
  }

  /** All of the right table's rows that have a key, with the parts of it that are computed. */
  private Arm whole(Step.Join join) {
    int table = tableOf(join);
    List<Expr> columns = Ops.identity(operators.step(table).types());
    return Arm.of(table, columns)
        .filter(keyOf(join).stream().map(Arm::isNotNull).toList())
        .project(Step.concat(columns, keyOf(join)).stream().distinct().toList());
  }

  private boolean hasRightLike(Step.Join other, Arm whole, List<Expr> key) {
    return !other.isOfFirstPlanVersion()
        && other.right().size() == 1
        && tableOf(other) == whole.source()
        && keyOf(other).equals(key);
  }

  private int tableOf(Step.Join join) {
    int source = join.right().getFirst().source();
    return join.storage() == Storage.RIGHT_ARRANGED
        ? ((Step.Join) operators.step(source)).left().getFirst().source()
        : source;
  }

  private static List<Expr> keyOf(Step.Join join) {
    return join.rightKey().stream().map(join.right().getFirst().columns()::get).toList();
  }
}
