package dev.dunlin.expr;

import static dev.dunlin.expr.Term.call;
import static dev.dunlin.expr.Term.number;
import static dev.dunlin.expr.Term.quoted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What is refused on purpose, though PostgreSQL may take it. */
class LimitsTest {
  private static final Term HUGE = number("999999999");
  private static final Term THOUSAND_LETTERS = quoted("a".repeat(1000));

  @Test
  void aShortCallCannotMakeAHugeValue() {
    Term million = call("repeat", THOUSAND_LETTERS, number("1000"));
    for (Term term :
        List.of(
            call("repeat", quoted("abc"), HUGE),
            call("lpad", quoted("x"), HUGE),
            call("rpad", quoted("x"), HUGE, quoted("ab")),
            call("replace", million, quoted("a"), million),
            call("||", million, million),
            call("concat", million, million),
            call("log", call("+", number("1"), number("1e-16000")), number("7")),
            quoted("[" + "1e999,".repeat(2000) + "1]").cast(Type.JSONB),
            quoted("1e100000").cast(Type.JSONB),
            quoted("[".repeat(100_000)).cast(Type.JSONB))) {
      assertThat(state(term)).isEqualTo(SqlState.LIMIT_EXCEEDED);
    }
    for (Term term :
        List.of(
            call("power", number("9.9"), HUGE),
            call("power", number("9.9"), number("1e30")),
            call("exp", number("1e9")),
            call("*", number("1e100000"), number("1e100000")),
            number("1e999999999"),
            number("9".repeat(1_000_000)))) {
      assertThat(state(term)).isEqualTo(SqlState.NUMBER_OUT_OF_RANGE);
    }
    assertThat(call("length", call("round", number("1.5"), HUGE).cast(Type.TEXT)).bound().get())
        .isEqualTo(new Expr.Literal(Type.INTEGER, 16_385L));
  }

  @Test
  void patternsThatMakeBacktrackersHangStillEnd() {
    assertThat(call("~", THOUSAND_LETTERS, quoted("^(a|aa)+(a*)*b$")).bound().get())
        .isEqualTo(Ops.FALSE);
    assertThat(call("like", THOUSAND_LETTERS, quoted("%a".repeat(100) + "b")).bound().get())
        .isEqualTo(Ops.FALSE);
    assertThat(call("~", THOUSAND_LETTERS, quoted("a?".repeat(1000))).bound().get())
        .isEqualTo(Ops.TRUE);
    assertThat(call("~", THOUSAND_LETTERS, quoted("()".repeat(1000))).bound().get())
        .isEqualTo(Ops.TRUE);
    assertThat(call("~*", THOUSAND_LETTERS, quoted("\u1C80|[\u0100-\uFFFD]")).bound().get())
        .isEqualTo(Ops.FALSE);
    assertThat(state(call("~", THOUSAND_LETTERS, quoted("(((a{200}){200}){200}){200}"))))
        .isEqualTo(SqlState.LIMIT_EXCEEDED);
    assertThat(state(call("~", THOUSAND_LETTERS, quoted("(".repeat(50_000)))))
        .isEqualTo(SqlState.LIMIT_EXCEEDED);
  }

  @Test
  void whatWouldHaveAnotherMeaningIsRefusedByName() {
    for (Term term :
        List.of(
            quoted("NaN").cast(Type.NUMERIC),
            quoted("-Infinity").cast(Type.numeric(12, 2)),
            quoted("infinity").cast(Type.DATE),
            quoted("now").cast(Type.TIMESTAMP),
            call("~", THOUSAND_LETTERS, quoted("(a)\\1")),
            call("~", THOUSAND_LETTERS, quoted("\\ba")),
            call("~", THOUSAND_LETTERS, quoted("a(?=b)")),
            call("substring", THOUSAND_LETTERS, quoted("a+?")),
            call("substring", THOUSAND_LETTERS, quoted("a"), quoted("#")),
            call("to_char", HUGE, quoted("999PR")),
            call("to_char", quoted("epoch").cast(Type.DATE), quoted("DDth")))) {
      assertThat(state(term)).as(term.sql()).isEqualTo(SqlState.NOT_SUPPORTED);
    }
    assertThat(state(quoted("01/02/03").cast(Type.DATE))).isEqualTo(SqlState.INVALID_DATETIME);
    assertThat(state(quoted("a\0b").cast(Type.TEXT))).isEqualTo(SqlState.INVALID_CHARACTER);
  }

  @Test
  void aMessageQuotesOnlyTheStartOfLongInput() {
    assertThatThrownBy(() -> TextFormat.parse(Type.INTEGER, "x".repeat(100_000)))
        .message()
        .hasSizeLessThan(300)
        .endsWith("...\"");
  }

  private static String state(Term term) {
    try {
      byte mark =
          Evaluator.compile(term.bound().get()).evaluate(Batch.inserts(List.of(), 1)).mark(0);
      return Marks.isError(mark) ? Marks.exception(mark).state() : "no error";
    } catch (SqlException e) {
      return e.state();
    }
  }
}
