package dev.dunlin.expr;

import static dev.dunlin.expr.Term.call;
import static dev.dunlin.expr.Term.number;
import static dev.dunlin.expr.Term.quoted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The shapes and types that planners rely on, which no comparison of answers would show. */
class TypingTest {
  private static final Type MONEY = Type.numeric(12, 2);
  private static final Term AMOUNT = input(MONEY);
  private static final Term COUNT = input(Type.BIGINT);
  private static final Term TIME = input(Type.TIMESTAMP);

  @Test
  void aConstantIsConvertedToItsColumnAndPutOnTheRight() {
    assertComparison(call(">", AMOUNT, number("200")), ">", MONEY, 20_000L);
    assertComparison(call("<=", number("58.07"), AMOUNT), ">=", MONEY, 5807L);
    assertComparison(call("=", AMOUNT, quoted("1.5")), "=", MONEY, 150L);
    assertComparison(call("!=", input(Type.SMALLINT), number("3")), "<>", Type.SMALLINT, 3L);
    assertComparison(call("=", COUNT, number("3.0")), "=", Type.BIGINT, 3L);
    assertComparison(call("in", COUNT, number("3")), "=", Type.BIGINT, 3L);
    Type sum = Type.numeric(Type.ANY, 2);
    assertComparison(call(">", input(sum), number("12100")), ">", sum, new BigDecimal("12100.00"));
  }

  @Test
  void aListKeepsItsColumnAsItIs() {
    Expr.Call in = (Expr.Call) bind(call("in", AMOUNT, number("1"), number("2.5")));
    assertThat(in.arguments())
        .containsExactly(
            bind(AMOUNT), new Expr.Literal(MONEY, 100L), new Expr.Literal(MONEY, 250L));
    assertThat(describe(call("in", input(Type.varchar(2)), quoted("US"), quoted("it's"))))
        .isEqualTo("(#0 IN ('US', 'it''s'))");
  }

  @Test
  void aConstantThatTheColumnCannotHoldIsNotRounded() {
    assertThat(describe(call(">", AMOUNT, number("58.075"))))
        .isEqualTo("(#0::numeric(13,3) > 58.075)");
    assertThat(describe(call("=", input(Type.SMALLINT), number("100000"))))
        .isEqualTo("(#0 = 100000)");
  }

  @Test
  void moneyStaysInLongsWhileItsScaleIsStatic() {
    Term refund = call("=", input(Type.TEXT), quoted("refund"));
    assertThat(bind(call("case", refund, call("-", AMOUNT), AMOUNT)).type()).isEqualTo(MONEY);
    assertThat(bind(call("+", AMOUNT, number("1"))).type()).isEqualTo(Type.numeric(13, 2));
    assertThat(bind(call("*", AMOUNT, number("0.029"))).type()).isEqualTo(Type.numeric(15, 5));
    assertThat(bind(call("coalesce", AMOUNT, number("0.00"))).type()).isEqualTo(MONEY);
    assertThat(bind(call("coalesce", AMOUNT, number("0"))).type()).isEqualTo(Type.NUMERIC);
    assertThat(bind(call("round", call("/", AMOUNT, COUNT), number("4"))).type())
        .isEqualTo(Type.numeric(Type.ANY, 4));
  }

  @Test
  void aParameterTakesTheTypeOfWhatItMeets() {
    Term parameter = new Term("$1", () -> new Expr.Parameter(0, Type.UNKNOWN));
    assertThat(((Expr.Call) bind(call(">", AMOUNT, parameter))).arguments())
        .contains(new Expr.Parameter(0, Type.NUMERIC));
    assertThat(((Expr.Call) bind(call("+", parameter, COUNT))).arguments())
        .contains(new Expr.Parameter(0, Type.BIGINT));
    assertThat(((Expr.Call) bind(call("date_bin", parameter, TIME, TIME))).arguments())
        .contains(new Expr.Parameter(0, Type.INTERVAL));
    assertThat(Casts.assign(bind(parameter), MONEY)).isEqualTo(new Expr.Parameter(0, MONEY));
  }

  @Test
  void commonExpressionsAreKnownNotToFail() {
    for (Term safe :
        List.of(
            call("%", COUNT, number("7")),
            call("-", AMOUNT),
            call("+", AMOUNT, number("1")),
            call("date_trunc", quoted("minute"), TIME),
            call("date_bin", quoted("5 minutes"), TIME, quoted("2000-01-01")),
            call("like", input(Type.TEXT), quoted("a%")),
            call("is_error", call("/", COUNT, COUNT)))) {
      assertThat(Failures.mayFail(bind(safe))).as(safe.sql()).isFalse();
    }
    for (Term risky :
        List.of(
            call("/", COUNT, number("-1")),
            call("-", COUNT),
            call("date_trunc", quoted("fortnight"), TIME),
            call("is_null", call("/", AMOUNT, COUNT)))) {
      assertThat(Failures.mayFail(bind(risky))).as(risky.sql()).isTrue();
    }
  }

  @Test
  void onlyAWrittenCastCutsText() {
    assertThat(bind(quoted("abcd").cast(Type.varchar(3))))
        .isEqualTo(new Expr.Literal(Type.varchar(3), "abc"));
    assertThatThrownBy(() -> Casts.assign(bind(quoted("abcd")), Type.varchar(3)))
        .hasMessage("value too long for type character varying(3)");
    assertThatThrownBy(() -> Casts.assign(bind(number("1e10")), MONEY))
        .hasMessage("numeric field overflow");
    assertThatThrownBy(() -> Casts.assign(bind(input(Type.TEXT)), MONEY))
        .hasMessage("expected type numeric but expression is of type text");
    assertThatThrownBy(() -> Casts.implicit(bind(AMOUNT), Type.INTEGER))
        .isInstanceOf(SqlException.class);
  }

  @Test
  void refusalsNameTheCall() {
    assertThatThrownBy(() -> bind(call("<", number("1"), TIME)))
        .hasMessage("operator does not exist: integer < timestamp without time zone");
    assertThatThrownBy(() -> bind(call("lower", COUNT, quoted("x"))))
        .hasMessage("function lower(bigint, unknown) does not exist");
    assertThatThrownBy(() -> bind(call("+", quoted("1"), quoted("2"))))
        .hasMessage("operator is not unique: unknown + unknown");
    assertThatThrownBy(() -> bind(call("and", COUNT, COUNT)))
        .hasMessage("argument of AND must be type boolean, not type bigint");
    assertThatThrownBy(() -> bind(call("random"))).hasMessage("function random is not supported");
    assertThatThrownBy(() -> bind(quoted("abc").cast(Type.INTEGER)))
        .hasMessage("invalid input syntax for type integer: \"abc\"");
  }

  private static void assertComparison(Term term, String operator, Type type, Object cell) {
    assertThat(bind(term))
        .isEqualTo(
            new Expr.Call(
                operator,
                List.of(new Expr.Input(0, type), new Expr.Literal(type, cell)),
                Type.BOOLEAN));
  }

  private static Term input(Type type) {
    return new Term("x", () -> new Expr.Input(0, type));
  }

  private static Expr bind(Term term) {
    return term.bound().get();
  }

  private static String describe(Term term) {
    return ExprText.describe(bind(term));
  }
}
