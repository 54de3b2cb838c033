package dev.dunlin.dataflow.normal;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Rel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Turns a join of two aggregates on all their keys into one aggregate over both inputs. Each of its
 * groups has the calls of both sides, and a count that tells whether each side has that group. The
 * join is then only a filter and a projection, so a row reaches one operator and not three.
 */
final class GroupJoin {
  private static final int EXPRESSION_NODES_MAX = 100;

  private final Rel.Join join;
  private final List<Side> sides;

  /** For each side, the columns that its input gives the one aggregate. */
  private final List<List<Expr>> inputs = List.of(new ArrayList<>(), new ArrayList<>());

  private final List<Expr> keys = new ArrayList<>();
  private final List<AggregateCall> calls = new ArrayList<>();

  /**
   * An input of the join.
   *
   * @param rows its filters and projections, over the groups
   * @param keyPlaces for each of the join's keys, its place in the aggregate's key
   */
  private record Side(Rel.Aggregate groups, FilterProject rows, List<Integer> keyPlaces) {}

  private GroupJoin(Rel.Join join, List<Side> sides) {
    this.join = join;
    this.sides = sides;
  }

  /** A plan with the join's rows, errors included, if the join is of this sort. */
  static Optional<Rel> of(Rel.Join join) {
    // A full join gives two rows for a pair that its condition rejects, and a group is one row.
    if (join.keys().isEmpty()
        || (join.kind() == Rel.JoinKind.FULL && !join.condition().equals(Ops.TRUE))
        || !join.keys().stream().allMatch(key -> key.left().type().equals(key.right().type()))) {
      return Optional.empty();
    }
    return side(join, join.left(), Rel.JoinKey::left)
        .flatMap(left ->
            side(join, join.right(), Rel.JoinKey::right)
                .map(right -> new GroupJoin(join, List.of(left, right)).plan()));
  }

  private static Optional<Side> side(Rel.Join join, Rel input, Function<Rel.JoinKey, Expr> keyOf) {
    return overGroups(input)
        .flatMap(side -> {
          List<Expr> groupKeys = Ops.identity(Ops.types(side.groups().keys()));
          List<Expr> joinKeys =
              FilterProject.through(
                  join.keys().stream().map(keyOf).toList(), side.rows().columns());
          return joinKeys.size() == groupKeys.size() && joinKeys.containsAll(groupKeys)
              ? Optional.of(
                  new Side(
                      side.groups(),
                      side.rows(),
                      joinKeys.stream().map(groupKeys::indexOf).toList()))
              : Optional.empty();
        });
  }

  /** A plan as filters and projections of an aggregate, unless those compose to too much. */
  private static Optional<Side> overGroups(Rel rel) {
    return switch (rel) {
      case Rel.Aggregate groups ->
          Optional.of(
              new Side(groups, FilterProject.of(0, Ops.identity(groups.types())), List.of()));
      case Rel.Filter filter ->
          overGroups(filter.input())
              .flatMap(below -> with(below, below.rows().filter(List.of(filter.condition()))));
      case Rel.Project project ->
          overGroups(project.input())
              .flatMap(below -> with(below, below.rows().project(project.columns())));
      default -> Optional.empty();
    };
  }

  private static Optional<Side> with(Side side, FilterProject rows) {
    boolean isSmall =
        Stream.concat(Stream.of(Ops.and(List.copyOf(rows.conditions()))), rows.columns().stream())
            .allMatch(each -> Normaliser.hasAtMost(EXPRESSION_NODES_MAX, each));
    return isSmall ? Optional.of(new Side(side.groups(), rows, List.of())) : Optional.empty();
  }

  private Rel plan() {
    for (int place = 0; place < join.keys().size(); place++) {
      keys.add(column(keyOf(sides.getFirst(), place), keyOf(sides.getLast(), place)));
    }
    Expr matchesNothing = matchesNothing(keys);
    if (join.kind() == Rel.JoinKind.FULL) {
      // Both sides show their group of such a key, so those two groups must stay apart.
      keys.add(column(matchesNothing(inputs.getFirst()), Ops.FALSE));
    }
    FilterProject left = add(0);
    FilterProject right = add(1);
    Rel groups =
        new Rel.Aggregate(
            new Rel.Union(
                List.of(
                    new Rel.Project(sides.getFirst().groups().input(), inputs.getFirst()),
                    new Rel.Project(sides.getLast().groups().input(), inputs.getLast()))),
            keys,
            calls);
    Expr hasLeft = holds(left.conditions());
    List<Expr> both = Step.concat(left.columns(), right.columns());
    Expr matches =
        Ops.and(
            List.of(
                holds(right.conditions()),
                not(matchesNothing),
                withoutErrors(join.condition().through(both))));
    return switch (join.kind()) {
      case INNER -> rows(groups, Ops.and(List.of(hasLeft, matches)), both);
      case SEMI -> rows(groups, Ops.and(List.of(hasLeft, matches)), left.columns());
      case ANTI -> rows(groups, Ops.and(List.of(hasLeft, unless(matches))), left.columns());
      case LEFT -> rows(groups, hasLeft, Step.concat(left.columns(), padded(right, matches)));
      case FULL -> {
        Expr hasRight = holds(right.conditions());
        yield rows(
            groups,
            test(Ops.OR, List.of(hasLeft, hasRight)),
            Step.concat(padded(left, hasLeft), padded(right, hasRight)));
      }
    };
  }

  /** Adds a side's calls, and gives its rows as those of the one aggregate. */
  private FilterProject add(int index) {
    Side side = sides.get(index);
    List<Expr> columns = new ArrayList<>();
    for (int place = 0; place < side.keyPlaces().size(); place++) {
      columns.add(keys.get(side.keyPlaces().indexOf(place)));
    }
    Expr rowCount =
        add(
            index,
            new AggregateCall(AggregateCall.Kind.COUNT, Ops.TRUE, false, Ops.TRUE, Type.BIGINT));
    side.groups().calls().forEach(call -> columns.add(add(index, call)));
    Expr hasGroup = test(Ops.GREATER, List.of(rowCount, new Expr.Literal(Type.BIGINT, 0L)));
    return new FilterProject(0, Set.of(hasGroup), columns)
        .filter(side.rows().conditions())
        .project(side.rows().columns());
  }

  /** Adds a call that ignores the other side's rows, and gives its result. */
  private Expr add(int side, AggregateCall call) {
    Expr argument = call.argument();
    boolean isConstant = argument instanceof Expr.Literal;
    AggregateCall own =
        new AggregateCall(
            call.kind(),
            isConstant ? argument : ofSide(side, argument, new Expr.Literal(argument.type(), null)),
            call.distinct(),
            isConstant || !call.filter().equals(Ops.TRUE)
                ? ofSide(side, call.filter(), Ops.FALSE)
                : Ops.TRUE,
            call.type(),
            call.reading());
    calls.add(own);
    return new Expr.Input(keys.size() + calls.size() - 1, call.type());
  }

  private Expr ofSide(int side, Expr own, Expr other) {
    return side == 0 ? column(own, other) : column(other, own);
  }

  /** A new column of the union, given for each side. */
  private Expr column(Expr left, Expr right) {
    inputs.getFirst().add(left);
    inputs.getLast().add(right);
    return new Expr.Input(inputs.getFirst().size() - 1, left.type());
  }

  private static Expr keyOf(Side side, int place) {
    return side.groups().keys().get(side.keyPlaces().get(place));
  }

  /** Whether a key has an error, or a NULL that does not match. That is never an error itself. */
  private Expr matchesNothing(List<Expr> key) {
    List<Expr> causes = new ArrayList<>();
    for (int place = 0; place < join.keys().size(); place++) {
      causes.add(test(Ops.IS_ERROR, List.of(key.get(place))));
      if (!join.keys().get(place).nullsMatch()) {
        causes.add(test(Ops.IS_NULL, List.of(key.get(place))));
      }
    }
    return causes.size() == 1 ? causes.getFirst() : test(Ops.OR, causes);
  }

  /** The first condition is a side's count, which cannot fail. */
  private static Expr holds(Set<Expr> conditions) {
    List<Expr> all = List.copyOf(conditions);
    return Ops.and(List.of(all.getFirst(), withoutErrors(Ops.and(all.subList(1, all.size())))));
  }

  /** A filter or a join takes a condition that fails for one that is false. */
  private static Expr withoutErrors(Expr condition) {
    return condition.equals(Ops.TRUE)
        ? condition
        : Ops.and(List.of(not(test(Ops.IS_ERROR, List.of(condition))), condition));
  }

  private static List<Expr> padded(FilterProject side, Expr isThere) {
    return side.columns().stream()
        .map(column -> LookupJoin.when(isThere, column, new Expr.Literal(column.type(), null)))
        .toList();
  }

  private static Rel rows(Rel groups, Expr condition, List<Expr> columns) {
    return new Rel.Project(new Rel.Filter(groups, condition), columns);
  }

  private static Expr unless(Expr condition) {
    return LookupJoin.when(condition, Ops.FALSE, Ops.TRUE);
  }

  private static Expr not(Expr condition) {
    return test(Ops.NOT, List.of(condition));
  }

  private static Expr test(String function, List<Expr> arguments) {
    return new Expr.Call(function, List.copyOf(arguments), Type.BOOLEAN);
  }
}
