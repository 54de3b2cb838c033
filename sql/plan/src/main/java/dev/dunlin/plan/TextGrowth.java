package dev.dunlin.plan;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Ctype;
import java.util.List;
import java.util.Set;

/**
 * Keeps short rows from turning into long texts or numbers where the work is logged: in views,
 * checks and updates. A total, as a one-off query has, would fail whichever rows share a batch, and
 * a replay could differ. So each value has a limit, which is written into the expression.
 */
public final class TextGrowth {
  /** What a function may always add to twice the text that it reads from its row. */
  private static final long CHARACTERS_PER_ROW = 4_096;

  /** The rows of a small update share this, and so may each have more. */
  private static final long CHARACTERS_PER_UPDATE = 16 << 20;

  private static final Set<String> MULTIPLYING =
      Set.of("repeat", "lpad", "rpad", "replace", "regexp_replace", Ctype.C.name("regexp_replace"));

  /** These can make a long NUMERIC of short arguments. */
  private static final Set<String> RAISING = Set.of("^", "power", "pow", "exp");

  /** These add as many zeros as their second argument says. */
  private static final Set<String> PADDING = Set.of("round", "trunc");

  /** These give one of their arguments as it is. */
  private static final Set<String> CHOOSING =
      Set.of(
          Ops.CASE, Ops.COALESCE, Ops.NULLIF, Ops.GREATEST, Ops.LEAST, Ops.UNLESS_ERROR, Ops.CAST);

  private final long charactersMax;

  private TextGrowth(long charactersMax) {
    this.charactersMax = charactersMax;
  }

  /** A view's plan, in which a value that grows too much is an error of its row. */
  public static Rel limit(Rel plan) {
    return Rels.mapExpressions(plan, TextGrowth::limit);
  }

  public static Expr limit(Expr expression) {
    return new TextGrowth(CHARACTERS_PER_ROW).value(expression);
  }

  /** A mutation, once its rows are known. */
  public static Mutation limit(Mutation mutation) {
    long share = CHARACTERS_PER_UPDATE / Math.max(1, mutation.rows().size());
    TextGrowth growth = new TextGrowth(Math.max(CHARACTERS_PER_ROW, share));
    return switch (mutation) {
      case Mutation.Put _, Mutation.Sourced _, Mutation.Insert _, Mutation.CompareAndSet _ ->
          mutation;
      case Mutation.Delete delete ->
          new Mutation.Delete(
              delete.rows(), growth.value(delete.condition()), delete.argumentCount());
      case Mutation.Update update ->
          new Mutation.Update(
              update.rows(), growth.value(update.condition()), growth.values(update.newRow()));
      case Mutation.Upsert upsert ->
          new Mutation.Upsert(
              upsert.rows(), growth.value(upsert.condition()), growth.values(upsert.newRow()));
    };
  }

  private List<Expr> values(List<Expr> expressions) {
    return expressions.stream().map(this::value).toList();
  }

  /** An expression whose result each row may get a copy of. */
  private Expr value(Expr expression) {
    if (isLong(expression)) {
      throw new SqlException(
              SqlState.LIMIT_EXCEEDED,
              "a constant that is copied to each row may have at most %d characters here"
                  .formatted(charactersMax))
          .withDetail("Keep it in a table of its own, or update fewer rows at a time.");
    }
    if (!(expression instanceof Expr.Call call)) {
      return expression;
    }
    boolean mayBeLong = call.type().heldAsString() || isUnboundedNumber(call.type());
    boolean chooses = mayBeLong && CHOOSING.contains(call.function());
    List<Expr> arguments =
        call.arguments().stream()
            .map(argument -> isLong(argument) && !chooses ? argument : value(argument))
            .toList();
    Expr limited = new Expr.Call(call.function(), arguments, call.type());
    return mayBeLong && (multiplies(call) || arguments.stream().anyMatch(this::isLong))
        ? new Expr.Call(
            Ops.LIMIT_GROWTH,
            List.of(limited, new Expr.Literal(Type.BIGINT, charactersMax)),
            call.type())
        : limited;
  }

  private boolean multiplies(Expr.Call call) {
    String name = call.function();
    List<Expr> arguments = call.arguments();
    if (call.type().heldAsString()) {
      return MULTIPLYING.contains(name);
    }
    return RAISING.contains(name)
        || (name.equals(Ops.CAST) && arguments.getFirst().type().heldAsString())
        || (PADDING.contains(name)
            && arguments.size() == 2
            && !(arguments.getLast() instanceof Expr.Literal(Type _, Long places)
                && places <= charactersMax));
  }

  /** A number may be any constant, so that sums can be exact up to the type's own limit. */
  private boolean isLong(Expr expression) {
    return expression instanceof Expr.Literal(Type _, String text) && text.length() > charactersMax;
  }

  private static boolean isUnboundedNumber(Type type) {
    return type.kind() == Type.Kind.NUMERIC && type.precision() == Type.ANY;
  }
}
