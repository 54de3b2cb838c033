package dev.dunlin.expr.kernel;

import dev.dunlin.expr.Ops;
import org.jspecify.annotations.Nullable;

/** The six comparisons. */
public enum Comparison {
  EQUAL(Ops.EQUAL, false, true, false),
  NOT_EQUAL(Ops.NOT_EQUAL, true, false, true),
  LESS(Ops.LESS, true, false, false),
  LESS_OR_EQUAL(Ops.LESS_OR_EQUAL, true, true, false),
  GREATER(Ops.GREATER, false, false, true),
  GREATER_OR_EQUAL(Ops.GREATER_OR_EQUAL, false, true, true);

  private final String operator;
  private final boolean below;
  private final boolean same;
  private final boolean above;

  Comparison(String operator, boolean below, boolean same, boolean above) {
    this.operator = operator;
    this.below = below;
    this.same = same;
    this.above = above;
  }

  public static @Nullable Comparison named(String operator) {
    for (Comparison comparison : values()) {
      if (comparison.operator.equals(operator)) {
        return comparison;
      }
    }
    return null;
  }

  public String operator() {
    return operator;
  }

  /** The comparison that says the same with its sides swapped. */
  public Comparison mirrored() {
    return switch (this) {
      case EQUAL, NOT_EQUAL -> this;
      case LESS -> GREATER;
      case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
      case GREATER -> LESS;
      case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
    };
  }

  /** Whether it holds, given what a comparator said. */
  public boolean holds(int order) {
    return order == 0 ? same : order < 0 ? below : above;
  }

  boolean isEquality() {
    return below == above;
  }
}
