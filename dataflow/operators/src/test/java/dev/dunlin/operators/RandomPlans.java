package dev.dunlin.operators;

import static dev.dunlin.operators.Plans.call;
import static dev.dunlin.operators.Plans.integer;
import static dev.dunlin.operators.Revisions.pick;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.WindowCall;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Random plans over two relations of three small integers. */
final class RandomPlans {
  static final List<Type> TYPES = List.of(Type.INTEGER, Type.INTEGER, Type.INTEGER);

  private final Random random;
  private final boolean divides;
  private final List<Rel.RankKind> rankKinds;

  /** With {@code divides}, some expressions divide by a column, which may be zero. */
  RandomPlans(Random random, boolean divides, List<Rel.RankKind> rankKinds) {
    this.random = random;
    this.divides = divides;
    this.rankKinds = rankKinds;
  }

  Rel plan(int depth) {
    if (depth == 0) {
      return random.nextInt(12) == 0
          ? new Rel.Values(TYPES, List.of(List.of(integer(1), integer(0), integer(2))))
          : Plans.scan(random.nextInt(2), TYPES);
    }
    Rel input = plan(depth - 1);
    List<Type> types = input.types();
    return switch (random.nextInt(11)) {
      case 0, 1 -> new Rel.Filter(input, condition(types));
      case 2 -> new Rel.Project(input, some(1, 3, () -> value(types)));
      case 3, 4 -> join(input, plan(random.nextInt(depth)));
      case 5, 6 ->
          new Rel.Aggregate(
              input, some(0, 2, () -> value(types)), some(1, 3, () -> aggregate(types)));
      case 7 -> new Rel.Union(List.of(pair(input), pair(plan(random.nextInt(depth)))));
      case 8 -> window(input);
      case 9 -> new Rel.Repeat(input, call("%", value(types), integer(3)));
      default -> rank(input, pick(random, rankKinds));
    };
  }

  private Rel rank(Rel input, Rel.RankKind kind) {
    return new Rel.Rank(
        input,
        kind,
        some(0, 1, () -> value(input.types())),
        order(input.types()),
        pick(random, List.of(1L, 3L, Long.MAX_VALUE)));
  }

  /** Its frames take all of a tie or none, so that no value decides who is in them. */
  private Rel window(Rel input) {
    List<Type> types = input.types();
    List<Frame.Edge> edges = List.of(Frame.UNBOUNDED, Frame.PEERS);
    Supplier<WindowCall> calls =
        () ->
            new WindowCall(
                pick(
                    random,
                    List.of(WindowCall.Kind.COUNT, WindowCall.Kind.SUM, WindowCall.Kind.MAX)),
                Casts.implicit(value(types), Type.BIGINT),
                new Frame(pick(random, edges), pick(random, edges)),
                Type.BIGINT);
    return new Rel.Window(input, some(0, 1, () -> value(types)), order(types), some(1, 2, calls));
  }

  List<SortKey> order(List<Type> types) {
    return some(0, 2, () -> new SortKey(value(types), random.nextBoolean(), random.nextBoolean()));
  }

  private Rel pair(Rel input) {
    return new Rel.Project(
        input, some(2, 2, () -> Casts.implicit(value(input.types()), Type.BIGINT)));
  }

  private Rel join(Rel left, Rel right) {
    List<Type> both = Lists.concat(left.types(), right.types());
    return new Rel.Join(
        pick(random, List.of(Rel.JoinKind.values())),
        left,
        right,
        some(
            random.nextInt(6) == 0 ? 0 : 1,
            random.nextInt(1, 3),
            () -> new Rel.JoinKey(value(left.types()), value(right.types()), random.nextBoolean())),
        random.nextBoolean() ? Ops.TRUE : condition(both));
  }

  private AggregateCall aggregate(List<Type> types) {
    AggregateCall.Kind kind =
        pick(
            random,
            List.of(
                AggregateCall.Kind.COUNT,
                AggregateCall.Kind.SUM,
                AggregateCall.Kind.MIN,
                AggregateCall.Kind.MAX));
    Expr argument = value(types);
    boolean keepsType = kind == AggregateCall.Kind.MIN || kind == AggregateCall.Kind.MAX;
    return random.nextInt(5) == 0
        ? Plans.countRows()
        : new AggregateCall(
            kind,
            argument,
            random.nextInt(3) == 0,
            random.nextInt(3) == 0 ? condition(types) : Ops.TRUE,
            keepsType ? argument.type() : Type.BIGINT);
  }

  private Expr condition(List<Type> types) {
    return Ops.and(
        some(
            1,
            2,
            () ->
                random.nextInt(6) == 0
                    ? call("is_null", value(types))
                    : call(
                        pick(random, List.of("=", "<>", "<>", "<=", ">=")),
                        value(types),
                        random.nextBoolean() ? value(types) : integer(random.nextInt(4)))));
  }

  private Expr value(List<Type> types) {
    Expr column = pick(random, Ops.identity(types));
    return switch (random.nextInt(8)) {
      case 0 -> call("%", column, integer(2));
      case 1, 2 -> divides ? call("/", integer(3), column) : column;
      default -> column;
    };
  }

  private <T> List<T> some(int least, int most, Supplier<T> item) {
    return Stream.generate(item).limit(random.nextInt(least, most + 1)).toList();
  }
}
