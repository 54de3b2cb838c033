package dev.dunlin.core;

import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** An error that a client is told about. It harms nothing on the node. */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** The hashes of the stack traces that have been logged, so that repeats cannot fill a disk. */
  private static final Set<Integer> LOGGED = ConcurrentHashMap.newKeySet();

  private static final int TELLING_FRAMES = 8;

  private final String state;
  private final String reason;
  private final String detail;
  private final String context;
  private final int position;

  public SqlException(String state, String reason) {
    this(state, reason, "", "", 0);
  }

  private SqlException(String state, String reason, String detail, String context, int position) {
    super(reason);
    this.state = state;
    this.reason = reason;
    this.detail = detail;
    this.context = context;
    this.position = position;
  }

  public static SqlException notSupported(String feature) {
    return new SqlException(SqlState.NOT_SUPPORTED, feature + " is not supported");
  }

  /** For an upsert or a delete whose key does not fit its column exactly. */
  public static SqlException roundedKey(Type type) {
    return new SqlException(
            SqlState.INVALID_PARAMETER,
            "the value would be rounded to fit a key column of the type " + type.sqlName())
        .withDetail("Two keys could become one. Round it before you send it, or use a wider type.");
  }

  /**
   * What to tell a client about a failure that changed no state. Anything unforeseen is XX000, and
   * is logged.
   */
  public static SqlException of(RuntimeException failure) {
    if (failure instanceof SqlException error) {
      return error;
    }
    if (LOGGED.add(
        Arrays.stream(failure.getStackTrace()).limit(TELLING_FRAMES).toList().hashCode())) {
      System.getLogger(SqlException.class.getName())
          .log(
              Level.ERROR,
              "a bug failed a client's request. The node goes on: report this",
              failure);
    }
    SqlException error = new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + failure);
    error.initCause(failure);
    return error;
  }

  /** The five-character SQLSTATE. */
  public String state() {
    return state;
  }

  @Override
  public String getMessage() {
    return reason;
  }

  /** More about the cause, or empty. */
  public String detail() {
    return detail;
  }

  /** Where in the data the error arose, such as a line of a COPY, or empty. */
  public String context() {
    return context;
  }

  /** The place in the SQL text, in characters from 1, or 0 if it has none. */
  public int position() {
    return position;
  }

  public SqlException withDetail(String text) {
    return new SqlException(state, reason, text, context, position);
  }

  public SqlException withContext(String text) {
    return new SqlException(state, reason, detail, text, position);
  }

  /** This error at a place in the SQL text, unless it has one already. */
  public SqlException at(int place) {
    return position > 0 ? this : new SqlException(state, reason, detail, context, place);
  }

  public void write(WireWriter out) {
    out.writeString(state)
        .writeString(reason)
        .writeString(detail)
        .writeString(context)
        .writeInt(position);
  }

  public static SqlException read(WireReader in) {
    return new SqlException(
        in.readString(), in.readString(), in.readString(), in.readString(), in.readInt());
  }
}
