package dev.dunlin.operators;

import static dev.dunlin.operators.Revisions.pick;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.WindowCall;
import dev.dunlin.plan.WindowCall.Kind;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Random window functions over any plan. */
final class RandomWindows {
  private RandomWindows() {}

  /** Its partition is made of the first columns, and its order and arguments of {@code values}. */
  static Rel.Window over(Rel input, List<Expr> values, Random random) {
    List<SortKey> order =
        Stream.generate(
                () -> new SortKey(pick(random, values), random.nextBoolean(), random.nextBoolean()))
            .limit(pick(random, List.of(0, 1, 1, 1, 1, 2)))
            .toList();
    List<WindowCall> calls =
        Stream.generate(() -> call(pick(random, values), order, random))
            .limit(pick(random, List.of(1, 1, 1, 2, 4)))
            .toList();
    List<Expr> columns = Ops.identity(input.types());
    return new Rel.Window(
        input, columns.subList(0, Math.min(columns.size(), random.nextInt(2))), order, calls);
  }

  private static WindowCall call(Expr value, List<SortKey> order, Random random) {
    Frame frame = new Frame(edge(order, random), edge(order, random));
    Kind kind =
        pick(
            random,
            List.of(Kind.COUNT, Kind.SUM, Kind.SUM, Kind.MIN, Kind.MAX, Kind.FIRST, Kind.LAST));
    Type type =
        switch (kind) {
          case COUNT -> Type.BIGINT;
          case SUM ->
              switch (value.type().kind()) {
                case INTEGER -> Type.BIGINT;
                case BIGINT -> Type.numeric(Type.ANY, 0);
                case NUMERIC -> Type.numeric(Type.ANY, value.type().scale());
                case DOUBLE, INTERVAL -> value.type();
                default -> null;
              };
          default -> value.type();
        };
    return type == null ? call(value, order, random) : new WindowCall(kind, value, frame, type);
  }

  private static Frame.Edge edge(List<SortKey> order, Random random) {
    int form = random.nextInt(7);
    if (form < 3 && order.size() == 1) {
      Expr key = order.getFirst().value();
      if (List.of(Type.INTEGER, Type.BIGINT, Type.NUMERIC, Type.DOUBLE).contains(key.type())) {
        boolean following = random.nextBoolean();
        String operator = following == order.getFirst().descending() ? "-" : "+";
        Expr limit = Plans.call(operator, key, Plans.integer(pick(random, List.of(0, 1, 2, 40))));
        return new Frame.Range(key, limit, following, 0);
      }
    }
    return switch (form) {
      case 0, 3 -> new Frame.Rows(random.nextInt(-4, 5));
      case 4 -> Frame.PEERS;
      default -> Frame.UNBOUNDED;
    };
  }
}
