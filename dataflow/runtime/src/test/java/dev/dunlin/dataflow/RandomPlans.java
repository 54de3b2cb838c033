package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.Reading;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes plans of every kind of step, from few enough parts that many share some. */
public final class RandomPlans {
  public static final List<Type> TABLE_TYPES =
      List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.TEXT);
  public static final List<RelationId> TABLES =
      List.of(new RelationId(1), new RelationId(2), new RelationId(3));
  private static final List<String> COMPARISONS = List.of("=", "=", "<>", "<", "<=", ">", ">=");

  private final Random random;
  private final List<Rel> made = new ArrayList<>();
  private final Map<RelationId, Map<Long, Object[]>> rowsByTable = new HashMap<>();

  public RandomPlans(Random random) {
    this.random = random;
  }

  /** Inserts, replaces and deletes among a table's first keys. */
  public Batch revise(RelationId table, int count, int keyCount) {
    Map<Long, Object[]> rows = rowsByTable.computeIfAbsent(table, _ -> new HashMap<>());
    BatchBuilder changes = new BatchBuilder(TABLE_TYPES, count);
    for (int i = 0; i < count; i++) {
      long key = random.nextInt(keyCount);
      Object[] old = rows.remove(key);
      if (old != null) {
        changes.add(-1, old);
      }
      if (random.nextInt(4) > 0) {
        Object[] row = {key, cell(Type.BIGINT), cell(Type.BIGINT), cell(Type.TEXT)};
        rows.put(key, row);
        changes.add(1, row);
      }
    }
    return changes.build();
  }

  /** A plan over the tables and these views. Its first column is a BIGINT. */
  public Rel plan(int depth, List<Relation.View> views) {
    List<RelationId> readable = new ArrayList<>(TABLES);
    views.forEach(view -> readable.add(view.id()));
    made.removeIf(rel -> !readable.containsAll(Rels.relations(rel)));
    return step(depth, views);
  }

  public Rel filteredAggregate(Rel input) {
    return aggregate(new Rel.Filter(input, Ops.and(some(1, 3, () -> condition(input.types())))));
  }

  private Rel step(int depth, List<Relation.View> views) {
    if (depth == 0) {
      return leaf(views);
    }
    Rel input = !made.isEmpty() && random.nextInt(5) == 0 ? pick(made) : step(depth - 1, views);
    List<Type> types = input.types();
    Rel rel =
        switch (random.nextInt(12)) {
          case 0, 1 -> new Rel.Filter(input, Ops.and(some(1, 3, () -> condition(types))));
          case 2 -> project(input, some(0, 3, () -> pick(TABLE_TYPES)));
          case 3, 4, 5 -> join(input, step(random.nextInt(depth), views));
          case 6, 7 -> aggregate(input);
          case 8 -> rank(input);
          case 9 -> window(input);
          case 10 ->
              new Rel.Repeat(
                  input,
                  Functions.call(
                      "%", List.of(value(Type.BIGINT, types), new Expr.Literal(Type.BIGINT, 3L))));
          default -> {
            Rel other = project(step(random.nextInt(depth), views), types.subList(1, types.size()));
            yield new Rel.Union(List.of(input, other));
          }
        };
    if (depth == 1 && Rels.inputs(input).isEmpty()) {
      made.add(rel);
    }
    return rel;
  }

  private Rel leaf(List<Relation.View> views) {
    int choice = random.nextInt(12);
    if (choice == 0) {
      return new Rel.Values(
          TABLE_TYPES, some(0, 3, () -> TABLE_TYPES.stream().map(this::literal).toList()));
    }
    List<Relation.View> small =
        views.stream().filter(view -> view.types().size() <= 5 && isSmall(view.query())).toList();
    return choice < 4 && !small.isEmpty()
        ? pick(small).scan()
        : new Rel.Scan(pick(TABLES), TABLE_TYPES);
  }

  private static boolean isSmall(Rel rel) {
    return rel instanceof Rel.Aggregate
        || (!(rel instanceof Rel.Join) && Rels.inputs(rel).stream().allMatch(RandomPlans::isSmall));
  }

  private Rel project(Rel input, List<Type> afterFirst) {
    List<Expr> columns = new ArrayList<>(List.of(value(Type.BIGINT, input.types())));
    afterFirst.forEach(type -> columns.add(value(type, input.types())));
    return new Rel.Project(input, columns);
  }

  private Rel join(Rel left, Rel right) {
    List<Type> both = Stream.concat(left.types().stream(), right.types().stream()).toList();
    List<Rel.JoinKey> keys = new ArrayList<>();
    for (int count = pick(List.of(0, 1, 1, 1, 1, 2)); count > 0; count--) {
      Type type = pick(TABLE_TYPES);
      keys.add(
          new Rel.JoinKey(
              value(type, left.types()), value(type, right.types()), random.nextInt(4) == 0));
    }
    List<Expr> conditions = some(0, 1, () -> condition(both));
    if (keys.isEmpty()) {
      Expr first = new Expr.Input(0, Type.BIGINT);
      conditions.add(
          call(pick(COMPARISONS), new Expr.Input(left.types().size(), Type.BIGINT), first));
    }
    Rel.JoinKind kind =
        random.nextBoolean() ? Rel.JoinKind.INNER : pick(List.of(Rel.JoinKind.values()));
    return new Rel.Join(kind, left, right, keys, Ops.and(conditions));
  }

  private Rel aggregate(Rel input) {
    List<Type> types = input.types();
    List<Expr> keys = some(0, 2, () -> value(pick(TABLE_TYPES), types));
    Rel groups =
        new Rel.Aggregate(input, keys, some(keys.isEmpty() ? 1 : 0, 3, () -> aggregateCall(types)));
    List<Expr> columns = new ArrayList<>(Ops.identity(groups.types()));
    columns.replaceAll(column ->
        column.type().equals(Type.NUMERIC) ? Casts.explicit(column, Type.BIGINT) : column);
    if (!columns.getFirst().type().equals(Type.BIGINT)) {
      columns.addFirst(new Expr.Literal(Type.BIGINT, 1L));
    }
    return new Rel.Project(groups, columns);
  }

  private AggregateCall aggregateCall(List<Type> types) {
    AggregateCall.Kind kind = pick(List.of(AggregateCall.Kind.values()));
    Expr filter = random.nextInt(4) == 0 ? condition(types) : Ops.TRUE;
    boolean distinct = random.nextInt(4) == 0;
    Expr argument = value(pick(TABLE_TYPES), types);
    return switch (kind) {
      case COUNT ->
          new AggregateCall(
              kind,
              distinct || random.nextBoolean() ? argument : Ops.TRUE,
              distinct,
              filter,
              Type.BIGINT);
      case SUM ->
          new AggregateCall(kind, value(Type.BIGINT, types), distinct, filter, Type.NUMERIC);
      case MIN, MAX -> new AggregateCall(kind, argument, false, filter, argument.type());
      case ORDERED ->
          new AggregateCall(
              kind,
              argument,
              false,
              filter,
              argument.type(),
              new Reading(Reading.Form.REACHED, 0.5, random.nextBoolean(), ""));
    };
  }

  private Rel rank(Rel input) {
    List<Type> types = input.types();
    return new Rel.Rank(
        input,
        pick(List.of(Rel.RankKind.values())),
        some(0, 2, () -> value(pick(TABLE_TYPES), types)),
        some(
            1,
            2,
            () ->
                new SortKey(
                    value(pick(TABLE_TYPES), types), random.nextBoolean(), random.nextBoolean())),
        pick(List.of(1L, 3L, 6L)));
  }

  private Rel window(Rel input) {
    List<Type> types = input.types();
    List<Frame.Edge> edges = List.of(Frame.UNBOUNDED, Frame.PEERS, new Frame.Rows(-1));
    Frame frame = new Frame(pick(edges), pick(edges));
    return new Rel.Window(
        input,
        some(0, 2, () -> value(pick(TABLE_TYPES), types)),
        List.of(new SortKey(value(pick(TABLE_TYPES), types), random.nextBoolean(), false)),
        List.of(
            new WindowCall(WindowCall.Kind.MAX, value(Type.BIGINT, types), frame, Type.BIGINT)));
  }

  private Expr condition(List<Type> types) {
    Type type = pick(TABLE_TYPES);
    Expr value = value(type, types);
    return switch (random.nextInt(8)) {
      case 0 -> call("or", call("is_null", value), condition(types));
      case 1 -> call("in", value, literal(type), literal(type), literal(type));
      case 2 -> call(pick(COMPARISONS), value, value(type, types));
      case 3 -> call(pick(COMPARISONS), literal(type), value);
      default -> call(pick(COMPARISONS), value, literal(type));
    };
  }

  private Expr value(Type type, List<Type> types) {
    List<Expr> columns =
        Ops.identity(types).stream().filter(column -> column.type().equals(type)).toList();
    if (columns.isEmpty()) {
      return literal(type);
    }
    Expr column = pick(columns);
    if (!type.equals(Type.BIGINT) || random.nextInt(5) > 0) {
      return column;
    }
    return random.nextBoolean()
        ? call("%", column, new Expr.Literal(type, 3L))
        : call("coalesce", column, new Expr.Literal(type, 2L));
  }

  private Expr literal(Type type) {
    return new Expr.Literal(type, cell(type));
  }

  private Object cell(Type type) {
    if (random.nextInt(10) == 0) {
      return null;
    }
    return type.equals(Type.TEXT)
        ? pick(List.of("a", "b", "c", "d"))
        : (Object) random.nextLong(-1, 7);
  }

  private static Expr call(String name, Expr... arguments) {
    return Functions.call(name, List.of(arguments));
  }

  private <T> List<T> some(int least, int most, Supplier<T> item) {
    return Stream.generate(item)
        .limit(random.nextInt(least, most + 1))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
