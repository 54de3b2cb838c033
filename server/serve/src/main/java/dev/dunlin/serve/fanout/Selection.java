package dev.dunlin.serve.fanout;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.dataflow.match.Comparison;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The part of a condition that an index can answer: the values that some columns must have. Only
 * hashes of those are kept, so a selection may let other rows through. The subscriber still tests
 * each row that it is given with its whole condition.
 *
 * @param columns places among all the relation's columns, also the dropped ones
 * @param hashes one for each combination of values
 */
public record Selection(List<Integer> columns, Set<Integer> hashes) {
  /** A list that would multiply the combinations past this is left to the subscriber's test. */
  private static final int COMBINATIONS_MAX = 1_024;

  /** Empty if {@code where}, which is over the live columns, fixes none of them. */
  public static Optional<Selection> of(Relation relation, Expr where) {
    return of(where, DroppedColumns.livePlaces(relation.fields())::get);
  }

  /** Empty unless it is all that the condition asks for. Its columns are the condition's inputs. */
  static Optional<Selection> ofWhole(Expr where) {
    return of(where, column -> column)
        .filter(selection -> selection.columns().size() == Ops.conjuncts(where).size());
  }

  private static Optional<Selection> of(Expr where, IntUnaryOperator places) {
    Map<Integer, Set<Object>> cellsByColumn = new TreeMap<>();
    long combinations = 1;
    for (Expr conjunct : Ops.conjuncts(where)) {
      if (Comparison.of(conjunct) instanceof Comparison.OneOf oneOf
          && !oneOf.negated()
          && oneOf.value() instanceof Expr.Input input
          && combinations * oneOf.cells().size() <= COMBINATIONS_MAX
          && cellsByColumn.putIfAbsent(places.applyAsInt(input.index()), oneOf.cells()) == null) {
        combinations *= oneOf.cells().size();
      }
    }
    Set<Integer> hashes = Set.of(0);
    for (Set<Object> cells : cellsByColumn.values()) {
      hashes =
          hashes.stream()
              .flatMap(hash -> cells.stream().map(cell -> extend(hash, cell)))
              .collect(Collectors.toUnmodifiableSet());
    }
    return cellsByColumn.isEmpty()
        ? Optional.empty()
        : Optional.of(new Selection(List.copyOf(cellsByColumn.keySet()), hashes));
  }

  static int hashOf(List<@Nullable Object> cells) {
    int hash = 0;
    for (Object cell : cells) {
      hash = extend(hash, cell);
    }
    return hash;
  }

  static int hashOf(Batch rows, int row, List<Integer> columns) {
    int hash = 0;
    for (int column : columns) {
      hash = extend(hash, rows.column(column).cell(row));
    }
    return hash;
  }

  private static int extend(int hash, @Nullable Object cell) {
    return (int) Hashing.combine(hash, Objects.hashCode(cell));
  }
}
