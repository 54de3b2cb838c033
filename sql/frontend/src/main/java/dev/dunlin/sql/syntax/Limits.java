package dev.dunlin.sql.syntax;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Alteration;

/** How large a statement may be. Whatever passes these can be walked by plain recursion. */
public final class Limits {
  public static final int TEXT_CHARACTERS_MAX = 64 << 20;
  public static final int TOKENS_MAX = 1_000_000;
  static final int PARENTHESES_DEPTH_MAX = 64;
  static final int RULE_DEPTH_MAX = 500;
  public static final int NAME_BYTES_MAX = 63;
  static final int PARAMETERS_MAX = 65_535;

  /** Of an expression, also once the expressions of the columns that it reads are put in place. */
  public static final int EXPRESSION_DEPTH_MAX = 100;

  public static final int EXPRESSION_SIZE_MAX = 200_000;
  public static final int PLAN_DEPTH_MAX = 100;
  public static final int PLAN_STEPS_MAX = 2_000;

  /** Of all the expressions of a plan together. */
  public static final int PLAN_SIZE_MAX = 2_000_000;

  /** Of the constants that a statement has or computes. A few words can make a million. */
  public static final int CONSTANT_CHARACTERS_MAX = 80 << 20;

  public static final int COLUMNS_MAX = Alteration.COLUMNS_MAX;

  private Limits() {}

  public static void checkDepth(int depth, int depthMax, String what) {
    if (depth > depthMax) {
      throw new SqlException(
          Errors.TOO_COMPLEX, what + " is nested more than " + depthMax + " levels deep");
    }
  }

  public static void checkSize(long size, int sizeMax, String what, String units) {
    if (size > sizeMax) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED, what + " has more than " + sizeMax + " " + units);
    }
  }

  public static void checkColumns(int count, String what) {
    if (count > COLUMNS_MAX) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS, what + " can have at most " + COLUMNS_MAX + " columns");
    }
  }
}
