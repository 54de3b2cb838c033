package dev.dunlin.sql.relational;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.ConstantArguments;
import dev.dunlin.expr.Constants;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Refuses a definition with a constant that can never work, such as a misspelt zone. It would
 * otherwise go live, and turn each row that reaches the constant into an error.
 */
public final class FailingConstants {
  private static final Set<String> CONDITIONAL = Set.of(Ops.CASE, Ops.COALESCE, Ops.AND, Ops.OR);

  private final Set<Expr> checked = new HashSet<>();

  /** On the right of a left join, which may be a subquery that stands behind a condition. */
  private boolean mayBeGuarded;

  private FailingConstants() {}

  public static void refuseIn(Rel plan) {
    var _ = new FailingConstants().columns(plan);
  }

  public static void refuseIn(Expr expression) {
    new FailingConstants().check(folded(expression, List.of()), false);
  }

  /** Checks a plan. Gives its columns, as literals where they are constant, if it can have rows. */
  private Optional<List<Expr>> columns(Rel plan) {
    List<Optional<List<Expr>>> inputs = new ArrayList<>();
    boolean wasGuarded = mayBeGuarded;
    for (Rel input : Rels.inputs(plan)) {
      inputs.add(columns(input));
      mayBeGuarded |=
          plan instanceof Rel.AsOf
              || (plan instanceof Rel.Join join && join.kind() == Rel.JoinKind.LEFT);
    }
    mayBeGuarded = wasGuarded;
    List<Expr> unknown = Ops.identity(plan.types());
    if (plan instanceof Rel.Union) {
      return Optional.of(unknown);
    } else if (inputs.stream().anyMatch(Optional::isEmpty)) {
      return Optional.empty();
    }
    List<Expr> input = inputs.stream().flatMap(each -> each.orElseThrow().stream()).toList();
    return switch (plan) {
      case Rel.Filter filter ->
          Optional.of(input).filter(_ -> !isNeverTrue(visit(filter.condition(), input)));
      case Rel.Project project ->
          Optional.of(project.columns().stream().map(value -> visit(value, input)).toList());
      case Rel.Values values when values.rows().size() == 1 ->
          Optional.of(values.rows().getFirst().stream().map(cell -> visit(cell, input)).toList());
      case Rel.Join join -> {
        boolean isInner = join.kind() == Rel.JoinKind.INNER;
        if (isNeverTrue(visit(join.condition(), input))) {
          yield Optional.of(unknown).filter(_ -> !isInner);
        }
        for (Rel.JoinKey key : join.keys()) {
          // A left join may be a subquery that stands behind a condition.
          check(folded(key.left(), input), join.kind() == Rel.JoinKind.LEFT);
          visit(key.right(), inputs.getLast().orElseThrow());
        }
        yield Optional.of(isInner ? input : unknown);
      }
      default -> {
        var _ = Rels.map(plan, UnaryOperator.identity(), value -> visit(value, input));
        yield Optional.of(plan instanceof Rel.Partitioned ? input : unknown);
      }
    };
  }

  private Expr visit(Expr expression, List<Expr> columns) {
    Expr folded = folded(expression, columns);
    check(folded, mayBeGuarded);
    return folded;
  }

  /** A division by zero behind a condition is how SQL raises an error on purpose. */
  private void check(Expr expression, boolean isConditional) {
    if (!(expression instanceof Expr.Call call)) {
      return;
    }
    boolean chooses = CONDITIONAL.contains(call.function());
    call.arguments().forEach(argument -> check(argument, isConditional || chooses));
    for (Expr.Call variant : chooses ? List.<Expr.Call>of() : variants(call)) {
      if (!checked.contains(variant)) {
        SqlException error = ConstantArguments.failure(variant).orElse(null);
        if (error == null) {
          checked.add(variant);
        } else if (!isConditional || !error.state().equals(SqlState.DIVISION_BY_ZERO)) {
          throw error;
        }
      }
    }
  }

  /** The call with a column for each computed argument, and with each text that one may choose. */
  private static List<Expr.Call> variants(Expr.Call call) {
    List<Expr> flat =
        call.arguments().stream()
            .map(value -> value instanceof Expr.Literal ? value : new Expr.Input(0, value.type()))
            .toList();
    List<Expr.Call> variants = new ArrayList<>();
    variants.add(new Expr.Call(call.function(), flat, call.type()));
    // What is only converted may well be a marker, such as 'n/a', that a condition keeps away.
    for (int at = 0; at < flat.size() && !Casts.isCast(call); at++) {
      if (call.arguments().get(at) instanceof Expr.Call choice && Types.isText(choice.type())) {
        for (Expr text : choices(choice)) {
          List<Expr> arguments = new ArrayList<>(flat);
          arguments.set(at, text);
          variants.add(new Expr.Call(call.function(), arguments, call.type()));
        }
      }
    }
    return variants;
  }

  private static List<Expr> choices(Expr value) {
    if (value instanceof Expr.Call call
        && Set.of(Ops.CASE, Ops.COALESCE).contains(call.function())) {
      return call.arguments().stream()
          .filter(branch -> Types.isText(branch.type()))
          .flatMap(branch -> choices(branch).stream())
          .toList();
    }
    return value instanceof Expr.Literal ? List.of(value) : List.of();
  }

  /** With the constant columns put in, and without the branches that constants rule out. */
  private static Expr folded(Expr expression, List<Expr> columns) {
    if (expression instanceof Expr.Input(int index, Type _)) {
      return index < columns.size() && columns.get(index) instanceof Expr.Literal constant
          ? constant
          : expression;
    }
    if (!(expression instanceof Expr.Call call)) {
      return expression;
    }
    List<Expr> parts = new ArrayList<>();
    call.arguments().forEach(argument -> parts.add(folded(argument, columns)));
    if (call.function().equals(Ops.AND) && parts.contains(Ops.FALSE)) {
      return Ops.FALSE;
    } else if (call.function().equals(Ops.OR) && parts.contains(Ops.TRUE)) {
      return Ops.TRUE;
    }
    Expr nothing = new Expr.Literal(call.type(), null);
    boolean isDecided = false;
    for (int at = 0; at < parts.size(); at++) {
      if (call.function().equals(Ops.COALESCE)) {
        parts.set(at, isDecided ? nothing : parts.get(at));
        isDecided |= parts.get(at) instanceof Expr.Literal(Type _, Object cell) && cell != null;
      } else if (call.function().equals(Ops.CASE) && at % 2 == 0 && at + 1 < parts.size()) {
        parts.set(at, isDecided ? Ops.FALSE : parts.get(at));
        isDecided |= parts.get(at).equals(Ops.TRUE);
        parts.set(at + 1, isNeverTrue(parts.get(at)) ? nothing : parts.get(at + 1));
      } else if (call.function().equals(Ops.CASE) && at % 2 == 0 && isDecided) {
        parts.set(at, nothing);
      }
    }
    return parts.equals(call.arguments())
        ? call
        : Constants.fold(new Expr.Call(call.function(), parts, call.type()));
  }

  private static boolean isNeverTrue(Expr condition) {
    return condition instanceof Expr.Literal && !condition.equals(Ops.TRUE);
  }
}
