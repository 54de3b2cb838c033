package dev.dunlin.expr;

import static dev.dunlin.expr.Term.call;

import dev.dunlin.core.Type;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every operator, conditional form and cast, on every pair of types, including those it refuses.
 */
class OperatorsAgainstPostgresTest {
  static final List<Type> TYPES =
      List.of(
          Type.BOOLEAN,
          Type.SMALLINT,
          Type.INTEGER,
          Type.BIGINT,
          Type.numeric(12, 2),
          Type.numeric(5, 3),
          Type.numeric(30, 2),
          Type.NUMERIC,
          Type.REAL,
          Type.DOUBLE,
          Type.TEXT,
          Type.varchar(3),
          Type.UUID,
          Type.DATE,
          Type.TIMESTAMP,
          Type.TIMESTAMPTZ,
          Type.INTERVAL,
          Type.JSONB,
          Type.JSON,
          Type.TIME,
          Type.BYTEA,
          new Type(Type.Kind.CHAR, 2, Type.ANY),
          new Type(Type.Kind.CHAR, 4, Type.ANY));

  private static final List<String> NUMBERS =
      Samples.split("0|-1|3|100000|2.50|58.07|58.075|0.1|1e13|1e30");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "+",
        "-",
        "*",
        "/",
        "%",
        "||",
        "&",
        "=",
        "<>",
        "<",
        "<=",
        ">",
        ">=",
        "is_not_distinct",
        "nullif",
        "coalesce",
        "greatest",
        "least"
      })
  void onColumnsAndConstants(String name) throws SQLException {
    try (Twin twin = new Twin()) {
      boolean infiniteIntervals = twin.since(17) && name.equals("*");
      BiPredicate<String, String> excused =
          (ours, theirs) ->
              bothRefuse(ours, theirs)
                  || (infiniteIntervals && ours.equals("!22008") && theirs.endsWith("infinity"));
      List<Term> rights = columns(twin);
      for (Type type : TYPES) {
        Term left = twin.column(type);
        for (Term right : rights) {
          twin.compare(call(name, left, right), excused);
        }
        for (Term constant : constants(twin, type)) {
          twin.compare(
              twin.random.nextBoolean() ? call(name, left, constant) : call(name, constant, left),
              excused);
        }
      }
    }
  }

  @Test
  void casts() throws SQLException {
    try (Twin twin = new Twin()) {
      boolean jsonNullCasts = twin.since(18);
      for (Term column : columns(twin)) {
        for (Type type : TYPES) {
          twin.compare(
              column.cast(type),
              (ours, theirs) ->
                  (ours.equals("!0A000") && theirs.matches("=NaN|=-?Infinity|!22003"))
                      || (jsonNullCasts && ours.equals("!22023") && theirs.equals("NULL")));
        }
      }
    }
  }

  @Test
  void inLists() throws SQLException {
    try (Twin twin = new Twin()) {
      for (Type type : TYPES) {
        Term value = twin.column(type);
        Term other = twin.column(type);
        List<String> texts = Samples.of(type, twin.random);
        for (int round = 0; round < 6; round++) {
          Term a = Term.quoted(twin.pick(texts));
          Term b = Term.quoted(twin.pick(texts));
          twin.compare(call("in", value, a, b, Term.quoted(twin.pick(texts))));
          twin.compare(call("not", call("in", value, a, Term.NULL, b)));
          twin.compare(call("in", value, other, a));
          twin.compare(
              call("in", value, Term.number(twin.pick(NUMBERS)), Term.number(twin.pick(NUMBERS))));
        }
      }
    }
  }

  private static List<Term> columns(Twin twin) throws SQLException {
    List<Term> columns = new ArrayList<>();
    for (Type type : TYPES) {
      columns.add(twin.column(type));
    }
    return columns;
  }

  private static List<Term> constants(Twin twin, Type type) {
    List<Term> constants = new ArrayList<>(List.of(Term.NULL));
    List<String> texts = Samples.of(type, twin.random);
    constants.add(Term.quoted(twin.pick(texts)));
    constants.add(Term.quoted(twin.pick(texts)).cast(type));
    NUMBERS.forEach(number -> constants.add(Term.number(number)));
    return constants;
  }

  /**
   * PostgreSQL refuses to match UUID and JSONB a step later, and reads a bad interval from its end,
   * so it may name another fault.
   */
  private static boolean bothRefuse(String ours, String theirs) {
    return (ours.equals("!42804") && theirs.equals("!42846"))
        || (ours.equals("!22015") && theirs.equals("!22007"));
  }
}
