package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A plan that has been rewritten to keep the rows whose presence is in doubt. It has the original
 * columns, and then any hidden ones. The sets are never changed.
 *
 * @param width how many columns the original has
 * @param faults the columns in which an error puts the whole row in doubt
 * @param fallible the columns that may hold an error, which include {@code faults}
 * @param groupKeys the columns that are plain copies of a group key
 */
record Carried(Rel rel, int width, BitSet faults, BitSet fallible, BitSet groupKeys) {
  Carried withRel(Rel other) {
    return new Carried(other, width, faults, fallible, groupKeys);
  }

  /** Whether an expression over these rows may be an error. */
  boolean risks(Expr expr) {
    return Failures.mayFail(expr) || expr.inputs().intersects(fallible);
  }

  List<Expr> risky(List<Expr> expressions) {
    return expressions.stream().filter(this::risks).toList();
  }

  List<Expr> columns() {
    return Ops.identity(rel.types());
  }

  List<Expr> visibleColumns() {
    return columns().subList(0, width);
  }

  List<Expr> faultColumns() {
    return faults.stream().mapToObj(columns()::get).toList();
  }

  /**
   * Other visible columns. A row is in doubt if it was, or if one of {@code causes} is an error.
   * Whatever of that is not among the new columns goes into one hidden column.
   */
  Carried project(List<Expr> visible, List<Expr> causes) {
    BitSet newFaults = new BitSet();
    List<Expr> hidden = new ArrayList<>();
    for (Expr cause : Lists.concat(faultColumns(), causes)) {
      if (visible.contains(cause)) {
        newFaults.set(visible.indexOf(cause));
      } else {
        hidden.add(cause);
      }
    }
    List<Expr> all = new ArrayList<>(visible);
    if (!hidden.isEmpty()) {
      newFaults.set(all.size());
      boolean isFlag = hidden.size() == 1 && hidden.getFirst().type().equals(Type.BOOLEAN);
      all.add(isFlag ? hidden.getFirst() : ErrorExprs.any(hidden));
    }
    BitSet newFallible = (BitSet) newFaults.clone();
    BitSet newGroupKeys = new BitSet();
    for (int at = 0; at < visible.size(); at++) {
      if (risks(visible.get(at))) {
        newFallible.set(at);
      }
      if (visible.get(at) instanceof Expr.Input input && groupKeys.get(input.index())) {
        newGroupKeys.set(at);
      }
    }
    return new Carried(
        new Rel.Project(rel, all), visible.size(), newFaults, newFallible, newGroupKeys);
  }

  /** The same rows, with nothing in doubt and no column hidden. */
  Carried plain() {
    return new Carried(rel, rel.types().size(), new BitSet(), fallible, groupKeys);
  }
}
