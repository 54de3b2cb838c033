package dev.dunlin.expr;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.function.PatternFunctions;
import dev.dunlin.expr.kernel.Kernels;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.expr.value.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether a call's constant arguments make it fail whatever its others are, as a misspelt
 * zone or pattern does. It runs the function on samples, so it needs no list of functions.
 */
public final class ConstantArguments {
  private static final Batch ONE_ROW = Batch.inserts(List.of(), 1);

  /** Of each type's samples, one at least suits any argument of that type. */
  private static final List<String> NUMBERS = List.of("1", "0", "2", "2000", "-1");

  private static final List<String> TEXTS = List.of("", "1", "UTC", "day", "2000-01-01");

  private ConstantArguments() {}

  /** The error that the call always gives. Its message names the constants. */
  public static Optional<SqlException> failure(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    List<Expr> variables =
        arguments.stream().filter(argument -> !(argument instanceof Expr.Literal)).toList();
    if (variables.size() == arguments.size() || !Failures.failsItself(call)) {
      return Optional.empty();
    }
    return bySamples(call, variables)
        .or(() -> PatternFunctions.failureAtEveryMatch(call))
        .map(error -> naming(call, error));
  }

  private static Optional<SqlException> bySamples(Expr.Call call, List<Expr> variables) {
    int count = variables.isEmpty() ? 1 : NUMBERS.size() + call.arguments().size();
    List<SqlException> errors = new ArrayList<>();
    for (int stride = 0; stride < (variables.size() > 1 ? 3 : 1); stride++) {
      for (int start = 0; start < count; start++) {
        SqlException error = errorOf(sampled(call, start, stride));
        if (error == null) {
          return Optional.empty();
        }
        errors.add(error);
      }
    }
    // A text may have to be one of few, which no sample is. Its error then quotes it.
    boolean readsText = variables.stream().anyMatch(value -> Types.isText(value.type()));
    boolean areAlike =
        errors.stream()
                .map(error -> readsText ? error.getMessage() : error.state())
                .distinct()
                .count()
            == 1;
    return errors.stream()
        .filter(error ->
            areAlike || namesConstant(error, call) || error.state().equals(SqlState.NOT_SUPPORTED))
        .findFirst();
  }

  private static boolean namesConstant(SqlException error, Expr.Call call) {
    return call.arguments().stream()
        .anyMatch(value ->
            value instanceof Expr.Literal(Type _, String constant)
                && String.valueOf(error.getMessage()).contains('"' + constant + '"'));
  }

  private static Expr.Call sampled(Expr.Call call, int start, int stride) {
    List<Expr> arguments = new ArrayList<>(call.arguments());
    int next = start;
    for (int at = 0; at < arguments.size(); at++) {
      if (!(arguments.get(at) instanceof Expr.Literal)) {
        List<Expr> samples = samples(arguments.get(at).type(), call);
        arguments.set(at, samples.get(next % samples.size()));
        next += stride;
      }
    }
    return new Expr.Call(call.function(), arguments, call.type());
  }

  /** With the call's own constants, since a value may have to be near one, as in a series. */
  private static List<Expr> samples(Type type, Expr.Call call) {
    List<String> texts =
        switch (type.kind()) {
          case BOOLEAN -> List.of("true", "false");
          case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> NUMBERS;
          case TIME -> List.of("00:00", "12:00");
          case ARRAY -> List.of("{}", "{NULL}");
          case INET, CIDR -> List.of("10.0.0.0/8", "::1");
          case TEXT, VARCHAR, CHAR, BYTEA, UNKNOWN -> TEXTS;
          case DATE, TIMESTAMP, TIMESTAMPTZ -> List.of("2000-01-01", "2030-01-01");
          case INTERVAL -> List.of("1 hour", "0", "-1 hour");
          case UUID -> List.of(new UUID(0, 0).toString());
          case JSON, JSONB -> List.of("{}", "[]", "1");
        };
    List<Expr> samples = new ArrayList<>();
    texts.stream()
        .map(text -> Casts.convert(new Expr.Literal(Type.TEXT, text), type))
        .forEach(samples::add);
    if (!Types.isText(type)) {
      call.arguments().stream()
          .filter(
              argument -> argument instanceof Expr.Literal && argument.type().kind() == type.kind())
          .map(constant -> Casts.convert(constant, type))
          .forEach(samples::add);
    }
    samples.removeIf(sample -> !(sample instanceof Expr.Literal));
    return samples.isEmpty() ? List.of(new Expr.Literal(type, null)) : samples;
  }

  private static @Nullable SqlException errorOf(Expr.Call constant) {
    byte mark = Evaluator.compile(constant).evaluate(ONE_ROW).mark(0);
    if (!Marks.isError(mark) || mark == Marks.halted()) {
      return null;
    }
    return Kernels.errorOfConstants(constant).orElseGet(() -> Marks.exception(mark));
  }

  private static SqlException naming(Expr.Call call, SqlException error) {
    List<Expr> shown =
        call.arguments().stream()
            .map(value -> value instanceof Expr.Literal ? value : new Expr.Input(0, value.type()))
            .toList();
    String text =
        Texts.left(
            ExprText.describe(new Expr.Call(call.function(), shown, call.type()), _ -> "..."), 200);
    return new SqlException(
            error.state(), error.getMessage() + (namesConstant(error, call) ? "" : ", in " + text))
        .withDetail(text + " would fail for every row that reaches it.");
  }
}
