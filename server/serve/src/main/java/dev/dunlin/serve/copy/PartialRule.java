package dev.dunlin.serve.copy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import org.jspecify.annotations.Nullable;

/** What a row that leaves out columns does to the values which its key has in them. */
public enum PartialRule {
  /** The write is refused if the other two rules would give different rows. */
  REFUSE,
  REPLACE,
  MERGE;

  /** From the value of a request's parameter, if it has one. */
  public static PartialRule of(@Nullable String text) {
    return switch (text) {
      case null -> REFUSE;
      case "replace" -> REPLACE;
      case "merge" -> MERGE;
      default ->
          throw new SqlException(SqlState.INVALID_PARAMETER, "partial must be merge or replace");
    };
  }
}
