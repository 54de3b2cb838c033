package dev.dunlin.serve.json;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;

/**
 * Strings for the values of Avro that JSON cannot say. No text may hold a zero, so no good value is
 * taken for one.
 */
public final class StandIns {
  /** The JSON document {@code null}, as against NULL. */
  public static final String JSON_NULL = "\0the document null\0";

  /** It makes its record bad only if a column takes it. */
  public static final String TIME_OUT_OF_RANGE = "\0a time out of range\0";

  private static final String QUOTED_JSON_NULL = JsonRow.quoted(JSON_NULL);
  private static final String QUOTED_TIME_OUT_OF_RANGE = JsonRow.quoted(TIME_OUT_OF_RANGE);

  private StandIns() {}

  /** An array or an object as a column keeps it. */
  static String replacedIn(String json) {
    if (json.contains(QUOTED_TIME_OUT_OF_RANGE)) {
      throw outOfRange();
    }
    return json.replace(QUOTED_JSON_NULL, "null");
  }

  static SqlException outOfRange() {
    return new SqlException(SqlState.DATETIME_OUT_OF_RANGE, "a date or time is out of range");
  }
}
