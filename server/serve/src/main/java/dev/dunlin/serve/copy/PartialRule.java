package dev.dunlin.serve.copy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import org.jspecify.annotations.Nullable;

/** What a row that leaves out columns does to the values which its key has in them. */
public enum PartialRule {
  /** The write is refused if the other two rules would give different rows. */
  REFUSE,

  /**
   * Gives the column its default, and spares the shards a trial, by a gain that was not measured.
   * It is off because it wipes stored values in silence. Ask for it if senders leave NULLs out.
   * journal/bugs/record-wipes-omitted-column.md has the same choice for Kafka.
   */
  REPLACE,

  /**
   * Keeps the stored value, so that only changed columns need be sent. That gain was not measured.
   * It is off because it keeps stale values if senders leave NULLs out. Ask for it if rows are
   * patches. See the same journal entry.
   */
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
