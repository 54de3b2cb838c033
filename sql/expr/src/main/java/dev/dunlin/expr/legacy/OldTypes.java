package dev.dunlin.expr.legacy;

import dev.dunlin.core.Type;
import java.util.function.Supplier;

/**
 * Makes expressions with the types that they had before format 8, when {@code nullif} of a {@code
 * cidr} gave a {@code cidr}. A view from then has such a column, and its text is bound again.
 */
public final class OldTypes {
  private static final ScopedValue<Boolean> APPLY = ScopedValue.newInstance();

  private OldTypes() {}

  public static <T> T within(boolean apply, Supplier<T> step) {
    return ScopedValue.where(APPLY, apply).call(step::get);
  }

  /** Whether a column of this type may have another today. */
  public static boolean mayHaveGiven(Type type) {
    return type.equals(Type.CIDR) || type.equals(Type.arrayOf(Type.CIDR));
  }

  public static boolean apply() {
    return APPLY.orElse(false);
  }
}
