package dev.dunlin.core;

/** The PostgreSQL error codes that more than one module raises or tests for. */
public final class SqlState {
  public static final String CONNECTION_FAILURE = "08006";
  public static final String PROTOCOL_VIOLATION = "08P01";
  public static final String NOT_SUPPORTED = "0A000";
  public static final String CARDINALITY_VIOLATION = "21000";
  public static final String STRING_TOO_LONG = "22001";
  public static final String NUMBER_OUT_OF_RANGE = "22003";
  public static final String INVALID_DATETIME = "22007";
  public static final String DATETIME_OUT_OF_RANGE = "22008";
  public static final String INVALID_ZONE_OFFSET = "22009";
  public static final String SUBSTRING_ERROR = "22011";
  public static final String DIVISION_BY_ZERO = "22012";
  public static final String INTERVAL_FIELD_OVERFLOW = "22015";
  public static final String INVALID_REGULAR_EXPRESSION = "2201B";
  public static final String INVALID_LOGARITHM = "2201E";
  public static final String INVALID_BUCKETS = "2201G";
  public static final String INVALID_POWER = "2201F";
  public static final String INVALID_CHARACTER = "22021";
  public static final String INVALID_PARAMETER = "22023";
  public static final String INVALID_ESCAPE = "22025";
  public static final String INVALID_TEXT = "22P02";
  public static final String UNTRANSLATABLE_CHARACTER = "22P05";
  public static final String NOT_NULL_VIOLATION = "23502";
  public static final String UNIQUE_VIOLATION = "23505";
  public static final String CHECK_VIOLATION = "23514";
  public static final String LOGIN_REFUSED = "28000";
  public static final String INVALID_PASSWORD = "28P01";
  public static final String DEPENDENTS_EXIST = "2BP01";

  /** Another definition came first, or is under way. Nothing was done: bind the statement again. */
  public static final String OUTDATED_PLAN = "40001";

  /** The write may be saved in whole, in part or not at all. Send it again. */
  public static final String OUTCOME_UNKNOWN = "40003";

  public static final String PERMISSION_DENIED = "42501";
  public static final String SYNTAX_ERROR = "42601";
  public static final String DUPLICATE_COLUMN = "42701";
  public static final String UNDEFINED_COLUMN = "42703";
  public static final String DATATYPE_MISMATCH = "42804";
  public static final String WRONG_OBJECT_TYPE = "42809";
  public static final String UNDEFINED_FUNCTION = "42883";
  public static final String UNDEFINED_OBJECT = "42704";
  public static final String UNDEFINED_TABLE = "42P01";
  public static final String DUPLICATE_TABLE = "42P07";

  /** Refused for overload. None of the write is saved. */
  public static final String OVERLOADED = "53000";

  public static final String DISK_FULL = "53100";
  public static final String OUT_OF_MEMORY = "53200";
  public static final String TOO_MANY_CONNECTIONS = "53300";
  public static final String LIMIT_EXCEEDED = "54000";

  public static final String TOO_MANY_COLUMNS = "54011";

  /** A view has run away, and takes no more input. */
  public static final String SUSPENDED = "55000";

  public static final String CANCELED = "57014";

  /** Refused because the cluster cannot be reached. None of the write is saved. */
  public static final String UNAVAILABLE = "57P03";

  /** The version asked for is no longer kept. */
  public static final String VERSION_TOO_OLD = "72000";

  public static final String INTERNAL_ERROR = "XX000";

  private SqlState() {}
}
