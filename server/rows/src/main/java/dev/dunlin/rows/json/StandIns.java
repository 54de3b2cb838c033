package dev.dunlin.rows.json;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.UUID;

/**
 * Strings for the values of Avro that JSON cannot say. No text may hold a zero, so no good value is
 * taken for one. They are never stored, and differ in each process, so no bad one is either.
 */
public final class StandIns {
  private static final String END = UUID.randomUUID() + "\0";

  /** The JSON document {@code null}, as against NULL. */
  public static final String JSON_NULL = "\0the document null " + END;

  /** It makes its record bad only if a column takes it. */
  public static final String TIME_OUT_OF_RANGE = "\0a time out of range " + END;

  /** It follows a time whose nanoseconds were cut off, which no key may take. */
  private static final String CUT = "\0nanoseconds " + END;

  private static final String ESCAPED_CUT = CUT.replace("\0", "\\u0000");
  private static final String QUOTED_JSON_NULL = JsonRow.quoted(JSON_NULL);
  private static final String QUOTED_TIME_OUT_OF_RANGE = JsonRow.quoted(TIME_OUT_OF_RANGE);

  private StandIns() {}

  /** Marks the text of a time that was counted in nanoseconds, if it lacks some of those. */
  public static String ofNanos(String text, long nanos) {
    return nanos % 1000 == 0 ? text : text + CUT;
  }

  /** A value, or JSON, without the marks of {@link #ofNanos}. */
  static String withoutCuts(String text) {
    return text.length() < CUT.length() ? text : text.replace(CUT, "").replace(ESCAPED_CUT, "");
  }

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
