package dev.dunlin.core;

import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type. The type alone decides how a value is held, as a <em>cell</em>:
 *
 * <ul>
 *   <li>a {@code long}: booleans (0 or 1), integers, floats (the bits of a double, with one NaN),
 *       dates (days since 1970), timestamps (microseconds since 1970), times (since midnight) and a
 *       NUMERIC of at most 18 digits (unscaled);
 *   <li>an object: {@link String} for text, JSON, JSONB, a CHAR with its padding and {@linkplain
 *       ByteaCells BYTEA}, {@link java.math.BigDecimal} for any other NUMERIC, {@link
 *       java.util.UUID} and {@link Interval}.
 * </ul>
 *
 * @param precision the most digits of a NUMERIC, characters of a VARCHAR or decimals of a
 *     timestamp's seconds, or {@link #ANY}
 * @param scale the scale that every value of a NUMERIC has, or {@link #ANY}
 */
public record Type(Kind kind, int precision, int scale, @Nullable Type elementType) {
  /** For any kind but an array, whose elements would be text. */
  public Type(Kind kind, int precision, int scale) {
    this(kind, precision, scale, kind == Kind.ARRAY ? TEXT : null);
  }

  public static final int ANY = -1;
  public static final int LONG_DIGITS_MAX = 18;

  /**
   * The kinds of type. UNKNOWN is a quoted literal, NULL or parameter that has no type yet. Their
   * order is stored.
   */
  public enum Kind {
    BOOLEAN,
    SMALLINT,
    INTEGER,
    BIGINT,
    NUMERIC,
    REAL,
    DOUBLE,
    TEXT,
    VARCHAR,
    UUID,
    DATE,
    TIMESTAMP,
    TIMESTAMPTZ,
    INTERVAL,
    JSONB,
    UNKNOWN,
    CHAR,
    TIME,
    JSON,
    BYTEA,
    /** Of one dimension, from 1. It is held as its text, with times in UTC. */
    ARRAY,
    /** An address with the length of its network's prefix, held as its text. So is a CIDR. */
    INET,
    CIDR
  }

  public static final Type BOOLEAN = of(Kind.BOOLEAN);
  public static final Type SMALLINT = of(Kind.SMALLINT);
  public static final Type INTEGER = of(Kind.INTEGER);
  public static final Type BIGINT = of(Kind.BIGINT);
  public static final Type NUMERIC = of(Kind.NUMERIC);
  public static final Type REAL = of(Kind.REAL);
  public static final Type DOUBLE = of(Kind.DOUBLE);
  public static final Type TEXT = of(Kind.TEXT);
  public static final Type UUID = of(Kind.UUID);
  public static final Type DATE = of(Kind.DATE);
  public static final Type TIMESTAMP = of(Kind.TIMESTAMP);
  public static final Type TIMESTAMPTZ = of(Kind.TIMESTAMPTZ);
  public static final Type INTERVAL = of(Kind.INTERVAL);
  public static final Type JSONB = of(Kind.JSONB);
  public static final Type UNKNOWN = of(Kind.UNKNOWN);
  public static final Type CHAR = of(Kind.CHAR);
  public static final Type TIME = of(Kind.TIME);
  public static final Type JSON = of(Kind.JSON);
  public static final Type BYTEA = of(Kind.BYTEA);

  public static final Type INET = of(Kind.INET);
  public static final Type CIDR = of(Kind.CIDR);

  public static Type arrayOf(Type element) {
    if (element.isArray()) {
      throw SqlException.notSupported("an array of several dimensions");
    }
    return new Type(Kind.ARRAY, ANY, ANY, element);
  }

  public boolean isArray() {
    return kind == Kind.ARRAY;
  }

  /** The type of an array's elements. Any other type gives itself. */
  public Type element() {
    return elementType == null ? this : elementType;
  }

  /** The same type with no precision, scale or length. */
  public Type unconstrained() {
    return isArray() ? arrayOf(element().unconstrained()) : of(kind);
  }

  /** The widest type that a column of this one can take while its subscribers carry on. */
  public Type widest() {
    return kind == Kind.NUMERIC && heldAsLong() ? numeric(LONG_DIGITS_MAX, scale) : unconstrained();
  }

  public static Type of(Kind kind) {
    return new Type(kind, ANY, ANY);
  }

  public static Type numeric(int precision, int scale) {
    return new Type(Kind.NUMERIC, precision, scale);
  }

  public static Type varchar(int length) {
    return new Type(Kind.VARCHAR, length, ANY);
  }

  /** Whether values are held in a {@link LongColumn}, not an {@link ObjectColumn}. */
  public boolean heldAsLong() {
    return switch (kind) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          true;
      case NUMERIC -> precision != ANY && precision <= LONG_DIGITS_MAX;
      case TEXT, VARCHAR, CHAR, UUID, INTERVAL, JSON, JSONB, BYTEA, ARRAY, INET, CIDR, UNKNOWN ->
          false;
    };
  }

  /** Whether a value of the other type has the same cell in this one, if it fits here. */
  public boolean hasCellsOf(Type other) {
    if (kind == Kind.NUMERIC && other.kind == Kind.NUMERIC) {
      return scale == other.scale && heldAsLong() == other.heldAsLong();
    }
    return (kind == Kind.CHAR || isArray()) ? equals(other) : family() == other.family();
  }

  public boolean heldAsString() {
    return switch (kind) {
      case TEXT, VARCHAR, CHAR, JSON, JSONB, BYTEA, ARRAY, INET, CIDR -> true;
      default -> false;
    };
  }

  public boolean isJson() {
    return kind == Kind.JSON || kind == Kind.JSONB;
  }

  /** Whether a client gives a cell as any text of it, which the server checks and normalises. */
  public boolean isSentAsText() {
    return isJson() || isArray() || kind == Kind.INET || kind == Kind.CIDR;
  }

  public boolean hasTimePrecision() {
    return precision != ANY
        && (kind == Kind.TIME || kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ);
  }

  /**
   * The type that its values have in a plan. A timestamp's precision only rounds what is stored or
   * cast, so no expression has one.
   */
  public Type ofValues() {
    return hasTimePrecision() ? of(kind) : this;
  }

  /** A text with the spaces that a {@code char(n)} adds. */
  public String padded(String text) {
    return kind == Kind.CHAR
        ? text + " ".repeat(Math.max(0, precision - text.codePointCount(0, text.length())))
        : text;
  }

  private Kind family() {
    return switch (kind) {
      case SMALLINT, INTEGER -> Kind.BIGINT;
      case VARCHAR -> Kind.TEXT;
      default -> kind;
    };
  }

  /** The name that PostgreSQL gives this type in messages, without precision or scale. */
  public String sqlName() {
    return switch (kind) {
      case DOUBLE -> "double precision";
      case VARCHAR -> "character varying";
      case CHAR -> "character";
      case ARRAY -> element().sqlName() + "[]";
      case TIME -> "time without time zone";
      case TIMESTAMP -> "timestamp without time zone";
      case TIMESTAMPTZ -> "timestamp with time zone";
      default -> kind.name().toLowerCase(Locale.ROOT);
    };
  }

  public void write(WireWriter out) {
    out.writeEnum(kind).writeInt(precision).writeInt(scale);
    if (isArray()) {
      element().write(out);
    }
  }

  public static Type read(WireReader in) {
    Type type = readOwn(in);
    return type.isArray() ? arrayOf(readOwn(in)) : type;
  }

  private static Type readOwn(WireReader in) {
    return new Type(in.readEnum(Kind.class), in.readInt(), in.readInt());
  }
}
