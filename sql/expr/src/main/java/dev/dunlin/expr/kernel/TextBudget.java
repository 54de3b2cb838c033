package dev.dunlin.expr.kernel;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.function.Supplier;

/**
 * Bounds the text that one run of a one-off query makes beyond what it reads. Each value is within
 * its own limit, but a batch has thousands of them at once.
 */
public final class TextBudget {
  /** Shorter values are not counted. */
  static final int SHORT_MAX = 1024;

  private static final long CHARACTERS_MAX =
      Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 32);
  private static final ScopedValue<TextBudget> CURRENT = ScopedValue.newInstance();

  private long spent;

  private TextBudget() {}

  public static <T> T during(Supplier<T> run) {
    return ScopedValue.where(CURRENT, new TextBudget()).call(run::get);
  }

  /** Fails the whole run, and no single row, since the rows of a batch are together by chance. */
  static void spend(long characters) {
    if (!CURRENT.isBound()) {
      return;
    }
    TextBudget budget = CURRENT.get();
    budget.spent += characters;
    if (budget.spent > CHARACTERS_MAX) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED,
          "the query makes more than " + CHARACTERS_MAX + " characters of long text");
    }
  }
}
