package dev.dunlin.rows.wire;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** How PostgreSQL's catalog knows each of our types. */
public enum PgType {
  BOOL(16, 1000, Type.Kind.BOOLEAN, 1),
  INT2(21, 1005, Type.Kind.SMALLINT, 2),
  INT4(23, 1007, Type.Kind.INTEGER, 4),
  INT8(20, 1016, Type.Kind.BIGINT, 8),
  NUMERIC(1700, 1231, Type.Kind.NUMERIC, -1),
  FLOAT4(700, 1021, Type.Kind.REAL, 4),
  FLOAT8(701, 1022, Type.Kind.DOUBLE, 8),
  TEXT(25, 1009, Type.Kind.TEXT, -1),
  VARCHAR(1043, 1015, Type.Kind.VARCHAR, -1),
  UUID(2950, 2951, Type.Kind.UUID, 16),
  DATE(1082, 1182, Type.Kind.DATE, 4),
  TIMESTAMP(1114, 1115, Type.Kind.TIMESTAMP, 8),
  TIMESTAMPTZ(1184, 1185, Type.Kind.TIMESTAMPTZ, 8),
  INTERVAL(1186, 1187, Type.Kind.INTERVAL, 16),
  JSONB(3802, 3807, Type.Kind.JSONB, -1),
  JSON(114, 199, Type.Kind.JSON, -1),
  BPCHAR(1042, 1014, Type.Kind.CHAR, -1),
  TIME(1083, 1183, Type.Kind.TIME, 8),
  BYTEA(17, 1001, Type.Kind.BYTEA, -1),
  INET(869, 1041, Type.Kind.INET, -1),
  CIDR(650, 651, Type.Kind.CIDR, -1),
  /** The catalog's type for names. We hold it as text. */
  NAME(19, 1003, Type.Kind.TEXT, 64),
  /** The catalog's type for the numbers of its objects. We hold it as an integer. */
  OID(26, 1028, Type.Kind.INTEGER, 4);

  private static final int UNSPECIFIED_OID = 0;
  private static final int UNKNOWN_OID = 705;
  private static final int MODIFIER_OFFSET = 4;
  private static final Map<Integer, PgType> BY_ARRAY_OID =
      Arrays.stream(values()).collect(Collectors.toMap(it -> it.arrayOid, it -> it));

  private final int oid;
  private final int arrayOid;
  private final Type.Kind kind;
  private final int length;

  PgType(int oid, int arrayOid, Type.Kind kind, int length) {
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.kind = kind;
    this.length = length;
  }

  /** A value that never got a type is text. */
  public static PgType of(Type type) {
    return Arrays.stream(values()).filter(it -> it.kind == type.kind()).findFirst().orElse(TEXT);
  }

  public static int oidOf(Type type) {
    return type.isArray() ? of(type.element()).arrayOid : of(type).oid;
  }

  public static Optional<PgType> find(int oid) {
    return Arrays.stream(values()).filter(it -> it.oid == oid).findAny();
  }

  /** The type of the elements, if the OID is that of an array. */
  public static Optional<PgType> elementOf(int oid) {
    return Optional.ofNullable(BY_ARRAY_OID.get(oid));
  }

  /** The types of the elements of those among some OIDs that are of arrays. */
  public static Map<Integer, Type> elementsByPlace(List<Integer> oids) {
    Map<Integer, Type> elements = new TreeMap<>();
    for (int place = 0; place < oids.size(); place++) {
      PgType element = BY_ARRAY_OID.get(oids.get(place));
      if (element != null) {
        elements.put(place, element.type());
      }
    }
    return elements;
  }

  /**
   * The type that a client declared for a parameter, which is UNKNOWN if it left that to us. An
   * array is held as its text.
   */
  public static Type declared(int oid) {
    return switch (oid) {
      case UNSPECIFIED_OID, UNKNOWN_OID -> Type.UNKNOWN;
      default ->
          find(oid)
              .or(() -> elementOf(oid).map(_ -> TEXT))
              .map(PgType::type)
              .orElseThrow(() ->
                  SqlException.notSupported("a parameter of the type with OID " + oid)
                      .withDetail("Use a type that a table may have, or an array of one."));
    };
  }

  /** The precision, scale or length, as PostgreSQL packs them. */
  public static int modifier(Type type) {
    if (type.isArray()) {
      return modifier(type.element());
    }
    if (type.precision() == Type.ANY) {
      return -1;
    }
    return switch (type.kind()) {
      case NUMERIC -> ((type.precision() << 16) | type.scale()) + MODIFIER_OFFSET;
      case VARCHAR, CHAR -> type.precision() + MODIFIER_OFFSET;
      case TIME, TIMESTAMP, TIMESTAMPTZ -> type.precision();
      default -> -1;
    };
  }

  /** The opposite of {@link #modifier}. */
  public Type modified(int modifier) {
    if (modifier >= 0 && (this == TIME || this == TIMESTAMP || this == TIMESTAMPTZ)) {
      return new Type(kind, modifier, Type.ANY);
    }
    int packed = modifier - MODIFIER_OFFSET;
    return switch (packed < 0 ? TEXT : this) {
      case NUMERIC -> Type.numeric(packed >> 16, packed & 0xFFFF);
      case VARCHAR, BPCHAR -> new Type(kind, packed, Type.ANY);
      default -> type();
    };
  }

  public Type type() {
    return Type.of(kind);
  }

  public int arrayOid() {
    return arrayOid;
  }

  public String sqlName() {
    return this == NAME || this == OID ? catalogName() : type().sqlName();
  }

  /** The letter by which {@code pg_type} groups it. */
  public String category() {
    return switch (Types.preferred(type())) {
      case BOOLEAN -> "B";
      case DOUBLE -> "N";
      case TEXT -> "S";
      case INET -> "I";
      case TIMESTAMPTZ -> "D";
      case INTERVAL -> this == TIME ? "D" : "T";
      default -> "U";
    };
  }

  public int oid() {
    return oid;
  }

  /** The bytes of a value, or -1 if that varies. */
  public int length() {
    return length;
  }

  public String catalogName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
