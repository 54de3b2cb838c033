package dev.dunlin.dataflow.normal;

import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.Step.Join.Storage;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.OpenEnded;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.rewrite.BandJoins;
import dev.dunlin.operators.rewrite.Renumbering;
import dev.dunlin.plan.Rel;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** All rows of a join, whose right rows may be those of a shared arrangement. */
  FilterProject share(Step.Join join) {
    if (!canShare(join)) {
      return operators.share(join);
    }
    Step.Join wider = isArranged(join) ? null : inWiderBuckets(join);
    if (wider == null || !isArranged(wider)) {
      return operators.share(arranged(join));
    }
    int leftWidth = FilterProject.types(join.left()).size();
    return operators
        .share(arranged(wider))
        .project(
            Ops.identity(join.types()).stream()
                .map(column -> skipping(leftWidth, column))
                .toList());
  }

  /** Whether some join reads an arrangement that would serve this one. */
  private boolean isArranged(Step.Join join) {
    return alike(join).anyMatch(other -> other.storage() == Storage.RIGHT_ARRANGED);
  }

  private Stream<Step.Join> alike(Step.Join join) {
    List<Expr> key = keyOf(join);
    int table = tableOf(join);
    return operators.multiplyingJoins().filter(other -> hasRightLike(other, table, key));
  }

  /**
   * A join whose key ends with a bucket of time, by the next wider buckets. Reading some more rows
   * costs less than one more copy of the table. Each side gains a last column, and the narrow
   * buckets must still be equal, since a left row's two may lie in one wide bucket.
   */
  private static Step.@Nullable Join inWiderBuckets(Step.Join join) {
    Expr bucket = keyOf(join).getLast();
    if (!BandJoins.isBucket(bucket)) {
      return null;
    }
    List<Expr> left = Ops.identity(FilterProject.types(join.left()));
    List<Expr> right = Ops.identity(FilterProject.types(join.right()));
    Expr leftBucket = left.get(join.leftKey().getLast());
    Expr rightBucket = right.get(join.rightKey().getLast()).shifted(left.size() + 1);
    FilterProject rows = join.right().getFirst();
    Expr wideBucket = BandJoins.widened(bucket);
    return wideBucket == null
        ? null
        : new Step.Join(
            join.kind(),
            FilterProject.project(
                join.left(), Step.concat(left, List.of(BandJoins.widerThan(leftBucket)))),
            List.of(
                new FilterProject(
                    rows.source(),
                    rows.conditions(),
                    Step.concat(rows.columns(), List.of(wideBucket)))),
            withLast(join.leftKey(), left.size()),
            withLast(join.rightKey(), right.size()),
            join.nullsMatch(),
            Ops.and(
                List.of(
                    skipping(left.size(), join.condition()),
                    new Expr.Call(Ops.EQUAL, List.of(leftBucket, rightBucket), Type.BOOLEAN))),
            join.storage());
  }

  /** An expression over columns that have gained one at a place. */
  private static Expr skipping(int place, Expr expression) {
    return Renumbering.map(expression, column -> column < place ? column : column + 1);
  }

  private static List<Integer> withLast(List<Integer> key, int column) {
    return Step.concat(key.subList(0, key.size() - 1), List.of(column));
  }

  /**
   * The join with its right rows in a shared arrangement, unless it is among the first of its kind.
   */
  private Step.Join arranged(Step.Join join) {
    FilterProject right = join.right().getFirst();
    FilterProject whole = whole(join);
    List<Step.Join> alike = alike(join).toList();
    if (!whole.conditions().containsAll(right.conditions())
        && alike.size() < FILTERED_COPIES_MAX
        && alike.stream().noneMatch(other -> other.storage() == Storage.RIGHT_ARRANGED)) {
      return join;
    }
    List<Type> keyTypes = Ops.types(keyOf(join));
    FilterProject arranged =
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
        List.of(new FilterProject(arranged.source(), right.conditions(), right.columns())),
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
    FilterProject right = join.right().getFirst();
    return join.kind() != Rel.JoinKind.FULL
        && !join.rightKey().isEmpty()
        && !join.nullsMatch().contains(true)
        && join.right().size() == 1
        && Step.concat(join.left(), join.right()).stream()
            .allMatch(filterProject -> operators.step(filterProject.source()) instanceof Step.Table)
        && right.readsWithin(operators.step(right.source()).types().size())
        && Stream.concat(right.conditions().stream(), right.columns().stream())
            .noneMatch(OpenEnded::isIn)
        && keyOf(join).stream().noneMatch(JoinSharing::hasCase)
        && operators.multiplies(join);
  }

  /** All of the right table's rows that have a key, with the parts of it that are computed. */
  private FilterProject whole(Step.Join join) {
    int table = tableOf(join);
    List<Expr> columns = operators.sourceColumns(join.right().getFirst());
    return FilterProject.of(table, columns)
        .filter(keyOf(join).stream().map(FilterProject::isNotNull).toList())
        .project(Step.concat(columns, keyOf(join)).stream().distinct().toList());
  }

  private boolean hasRightLike(Step.Join other, int table, List<Expr> key) {
    return !other.isOfFirstPlanVersion()
        && other.right().size() == 1
        && tableOf(other) == table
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
