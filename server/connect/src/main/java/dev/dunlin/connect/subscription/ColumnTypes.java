package dev.dunlin.connect.subscription;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.PlainText;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.wire.PgType;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Which types here hold the values of PostgreSQL's, and how those are read from their text. */
final class ColumnTypes {
  private static final int MODIFIER_OFFSET = 4;
  private static final List<Type.Kind> INTEGERS =
      List.of(Type.Kind.SMALLINT, Type.Kind.INTEGER, Type.Kind.BIGINT);

  private ColumnTypes() {}

  /** Empty if Dunlin lacks the type. */
  static Optional<Type> of(long oid, int modifier) {
    Optional<PgType> element = PgType.elementOf((int) oid);
    if (element.isPresent()) {
      return of(element.get().oid(), modifier).map(Type::arrayOf);
    }
    int packed = modifier - MODIFIER_OFFSET;
    return Stream.of(Type.Kind.values())
        .filter(kind -> kind != Type.Kind.UNKNOWN && PgType.of(Type.of(kind)).oid() == oid)
        .findFirst()
        .map(kind ->
            switch (kind) {
              case CHAR -> PgType.BPCHAR.modified(modifier);
              case VARCHAR -> packed < 0 ? Type.TEXT : Type.varchar(packed);
              // A scale that is negative or over the precision fits only the plain type.
              case NUMERIC ->
                  packed < 0 || (packed & 0xFFFF) > packed >> 16
                      ? Type.NUMERIC
                      : Type.numeric(packed >> 16, packed & 0xFFFF);
              default -> Type.of(kind);
            });
  }

  /** Whether a column of the local type holds every value with no rounding. TEXT holds any. */
  static boolean fits(long oid, int modifier, Type local) {
    Type element = local.element();
    if (element.hasTimePrecision() && (modifier < 0 || modifier > element.precision())) {
      return false;
    }
    return local.equals(Type.TEXT)
        || of(oid, modifier).filter(given -> isWithin(given, local)).isPresent();
  }

  private static boolean isWithin(Type given, Type local) {
    if (given.isArray() && local.isArray()) {
      // An element that is too long would lose its last spaces in silence.
      Type from = given.element();
      Type to = local.element();
      return to.equals(Type.TEXT)
          || (isWithin(from, to)
              && ((to.kind() != Type.Kind.VARCHAR && to.kind() != Type.Kind.CHAR)
                  || to.precision() == Type.ANY
                  || (from.precision() != Type.ANY && from.precision() <= to.precision())));
    }
    if (given.kind() != local.kind()) {
      return (given.equals(Type.JSON) && local.equals(Type.JSONB))
          || (INTEGERS.contains(given.kind())
              && INTEGERS.indexOf(given.kind()) < INTEGERS.indexOf(local.kind()));
    }
    // A text that is too long or a number that is too large is an error when it comes.
    return given.kind() != Type.Kind.NUMERIC
        || local.equals(Type.NUMERIC)
        || (!given.equals(Type.NUMERIC) && given.scale() == local.scale());
  }

  static Object parse(Relation.Table table, int column, byte[] text, int from, int to) {
    Field field = table.fields().get(column);
    long plain = PlainText.parse(field.type(), text, from, to, ZoneOffset.UTC);
    if (plain != PlainText.NOT_PLAIN) {
      return plain;
    }
    String value = new String(text, from, to - from, StandardCharsets.UTF_8);
    try {
      // A cast would drop the spaces at the end of a text that is too long.
      Object cell = TextFormat.parse(field.type(), value, ZoneOffset.UTC);
      if (field.type().kind() == Type.Kind.VARCHAR && !cell.equals(value)) {
        throw new SqlException(SqlState.STRING_TOO_LONG, "value too long for its type here");
      }
      return cell;
    } catch (SqlException error) {
      throw error
          .withContext("table %s, column %s".formatted(table.name(), field.name()))
          .withDetail(
              "Change the value there and refresh the subscription, or create that again with a TEXT column here.");
    }
  }
}
