package dev.dunlin.dataflow.normal;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Reading;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate call without its expressions: all that decides what its partials look like.
 *
 * @param argument the type of its argument, or null for {@code count(*)}
 */
public record CallShape(
    AggregateCall.Kind kind,
    boolean distinct,
    @Nullable Type argument,
    boolean filtered,
    Type type,
    @Nullable Reading reading) {
  public static final CallShape ROW_COUNT =
      new CallShape(AggregateCall.Kind.COUNT, false, null, false, Type.BIGINT, null);
  public static final CallShape FILTERED_COUNT =
      new CallShape(AggregateCall.Kind.COUNT, false, null, true, Type.BIGINT, null);

  static CallShape of(AggregateCall call) {
    Type argument = call.argument().type();
    if (call.kind() == AggregateCall.Kind.COUNT) {
      boolean star = call.argument().equals(Ops.TRUE) && !call.distinct();
      argument = star ? null : Step.heldAs(argument);
    }
    return new CallShape(
        call.kind(),
        call.distinct(),
        argument,
        !call.filter().equals(Ops.TRUE),
        call.type(),
        call.reading());
  }

  /** The columns that a call of this shape reads, given its argument and its filter. */
  public List<Expr> operands(Expr value, Expr filter) {
    return Step.concat(
        argument == null ? List.of() : List.of(value), filtered ? List.of(filter) : List.of());
  }

  /** Operands that make the call ignore every row. */
  public List<Expr> idleOperands() {
    return operands(new Expr.Literal(argument == null ? Type.BOOLEAN : argument, null), Ops.FALSE);
  }

  private int operandCount() {
    return (argument == null ? 0 : 1) + (filtered ? 1 : 0);
  }

  /** The call whose operands start at this column. */
  public AggregateCall callAt(int column) {
    return new AggregateCall(
        kind,
        argument == null ? Ops.TRUE : new Expr.Input(column, argument),
        distinct,
        filtered ? new Expr.Input(column + operandCount() - 1, Type.BOOLEAN) : Ops.TRUE,
        type,
        reading);
  }
}
