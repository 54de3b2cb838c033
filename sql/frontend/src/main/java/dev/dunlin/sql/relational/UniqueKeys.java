package dev.dunlin.sql.relational;

import static dev.dunlin.core.Lists.concat;

import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowMask;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds columns that tell a plan's rows apart, by functional dependencies. An <em>attribute</em> is
 * a number for a column, or for the identity of a step's rows. "A determines b" says that rows with
 * the same cells for A have the same cell for b, where NULL is the same as NULL.
 */
public final class UniqueKeys {
  /** After this much work on a huge plan, nothing more is proved. That is always safe. */
  private static final long STEPS_MAX = 10_000_000;

  private record Dependency(List<Integer> from, List<Integer> to) {}

  /** The attributes of one step's columns, and that of its rows. */
  private record Attributes(List<Integer> columns, int row) {}

  private final Catalog catalog;
  private final List<Dependency> dependencies = new ArrayList<>();
  private int count;
  private long stepsLeft;

  private UniqueKeys(Catalog catalog, long stepsLeft) {
    this.stepsLeft = stepsLeft;
    this.catalog = catalog;
  }

  /** A key from which no column can be dropped, if one is known. Early columns are preferred. */
  public static Optional<List<Integer>> of(Rel plan, Catalog catalog) {
    UniqueKeys facts = new UniqueKeys(catalog, STEPS_MAX);
    return facts.smallestKey(facts.visit(plan), List.of());
  }

  /** Whether {@link #of} would find a key. */
  public static boolean exists(Rel plan, Catalog catalog) {
    UniqueKeys facts = new UniqueKeys(catalog, STEPS_MAX);
    Attributes rows = facts.visit(plan);
    return facts.determines(rows.columns(), rows.row());
  }

  /** The places of columns that tell rows apart, together with the attributes that are given. */
  private Optional<List<Integer>> smallestKey(Attributes rows, List<Integer> given) {
    List<Integer> all = IntStream.range(0, rows.columns().size()).boxed().toList();
    if (!determines(concat(given, rows.columns()), rows.row())) {
      return Optional.empty();
    }
    List<Integer> key = all;
    for (int column : all.reversed()) {
      List<Integer> smaller = key.stream().filter(kept -> kept != column).toList();
      if (determines(concat(given, pick(rows.columns(), smaller)), rows.row())) {
        key = smaller;
      }
    }
    return Optional.of(key);
  }

  private Attributes visit(Rel plan) {
    return switch (plan) {
      case Rel.Scan scan -> {
        Attributes rows = unrelated(scan.types().size());
        catalog
            .find(scan.relation())
            .flatMap(Relation::key)
            .ifPresent(key -> add(pick(rows.columns(), key), rows.row()));
        yield rows;
      }
      case Rel.Values values -> {
        Attributes rows = unrelated(values.types().size());
        if (values.rows().size() <= 1) {
          add(List.of(), rows.row());
        }
        yield rows;
      }
      case Rel.Filter filter -> {
        Attributes input = visit(filter.input());
        learn(filter.condition(), input.columns());
        yield input;
      }
      case Rel.Project project -> {
        Attributes input = visit(project.input());
        yield new Attributes(attributes(project.columns(), input.columns()), input.row());
      }
      case Rel.Join join -> join(join);
      case Rel.AsOf join ->
          join.count() == 1
              ? withResults(join.left(), join.right().types().size())
              : join(join.onKeys());
      case Rel.Aggregate aggregate -> aggregate(aggregate);
      case Rel.Rank rank -> rank(rank);
      case Rel.Window window -> withResults(window.input(), window.calls().size());
      case Rel.Repeat repeat -> repeat(repeat);
      case Rel.Timed timed -> withResults(timed.input(), timed.tests().size());
      case Rel.Union union -> unrelated(union.types().size());
    };
  }

  private Attributes join(Rel.Join join) {
    if (join.kind() == Rel.JoinKind.FULL) {
      // A padded row from each side may be NULL in every column.
      return unrelated(join.types().size());
    }
    Attributes left = visit(join.left());
    if (join.kind() == Rel.JoinKind.SEMI || join.kind() == Rel.JoinKind.ANTI) {
      return left;
    }
    if (join.kind() == Rel.JoinKind.LEFT) {
      return leftJoin(join, left);
    }
    Attributes right = visit(join.right());
    for (Rel.JoinKey key : join.keys()) {
      same(attribute(key.left(), left.columns()), attribute(key.right(), right.columns()));
    }
    Attributes pairs = new Attributes(concat(left.columns(), right.columns()), count++);
    learn(join.condition(), pairs.columns());
    identify(pairs.row(), List.of(left.row(), right.row()));
    return pairs;
  }

  /** Padding breaks the right side's dependencies, so they are worked out apart. */
  private Attributes leftJoin(Rel.Join join, Attributes left) {
    UniqueKeys apart = new UniqueKeys(catalog, stepsLeft);
    Attributes right = apart.visit(join.right());
    List<Integer> known =
        apart.attributes(join.keys().stream().map(Rel.JoinKey::right).toList(), right.columns());
    Attributes padded = unrelated(right.columns().size());
    // One left row is either padded once or matched, so a key of its matches is enough.
    apart
        .smallestKey(right, known)
        .ifPresent(
            key -> add(concat(List.of(left.row()), pick(padded.columns(), key)), padded.row()));
    stepsLeft = apart.stepsLeft;
    add(List.of(padded.row()), left.row());
    return new Attributes(concat(left.columns(), padded.columns()), padded.row());
  }

  private Attributes aggregate(Rel.Aggregate aggregate) {
    Attributes input = visit(aggregate.input());
    List<Integer> keys = attributes(aggregate.keys(), input.columns());
    Attributes groups = unrelated(aggregate.calls().size());
    identify(groups.row(), keys);
    for (int place = 0; place < aggregate.calls().size(); place++) {
      AggregateCall call = aggregate.calls().get(place);
      int key = aggregate.keys().indexOf(Casts.canonical(call.argument()));
      if (key >= 0 && call.equals(Flow.representative(call.argument()))) {
        add(List.of(groups.columns().get(place)), keys.get(key));
      }
    }
    return new Attributes(concat(keys, groups.columns()), groups.row());
  }

  private Attributes rank(Rel.Rank rank) {
    Attributes input = visit(rank.input());
    int place = count++;
    add(rank.placeMax() == 1 ? List.of() : List.of(input.row()), place);
    if (rank.kind() == Rel.RankKind.ROW_NUMBER) {
      add(concat(attributes(rank.partition(), input.columns()), List.of(place)), input.row());
    }
    return new Attributes(concat(input.columns(), List.of(place)), input.row());
  }

  private Attributes withResults(Rel rows, int resultCount) {
    Attributes input = visit(rows);
    Attributes results = unrelated(resultCount);
    add(List.of(input.row()), results.row());
    return new Attributes(concat(input.columns(), results.columns()), input.row());
  }

  private Attributes repeat(Rel.Repeat repeat) {
    Attributes input = visit(repeat.input());
    int number = count++;
    int row = count++;
    identify(row, List.of(input.row(), number));
    return new Attributes(concat(input.columns(), List.of(number)), row);
  }

  /** Notes what is known of rows that pass a condition. */
  private void learn(Expr condition, List<Integer> columns) {
    for (Expr part : Ops.conjuncts(condition)) {
      // The planner sees only the result of a test of the time, so no key may rest on that.
      if (part instanceof Expr.Call call
          && !TimeBounds.readsTime(call)
          && call.function().equals(Ops.EQUAL)
          && Ops.types(call.arguments()).stream().allMatch(Equality::isCanonical)) {
        List<Integer> sides = attributes(call.arguments(), columns);
        same(sides.getFirst(), sides.getLast());
      }
    }
  }

  private List<Integer> attributes(List<Expr> expressions, List<Integer> columns) {
    return expressions.stream().map(expression -> attribute(expression, columns)).toList();
  }

  private int attribute(Expr expression, List<Integer> columns) {
    if (RowMask.unmasked(expression) instanceof Expr.Input input) {
      return columns.get(input.index());
    }
    int computed = count++;
    add(pick(columns, expression.inputs().stream().boxed().toList()), computed);
    return computed;
  }

  private Attributes unrelated(int width) {
    Attributes rows =
        new Attributes(IntStream.range(count, count + width).boxed().toList(), count + width);
    count += width + 1;
    dependencies.add(new Dependency(List.of(rows.row()), rows.columns()));
    return rows;
  }

  private void same(int one, int other) {
    identify(one, List.of(other));
  }

  private void identify(int whole, List<Integer> parts) {
    add(parts, whole);
    dependencies.add(new Dependency(List.of(whole), parts));
  }

  private void add(List<Integer> from, int to) {
    dependencies.add(new Dependency(from, List.of(to)));
  }

  private boolean determines(List<Integer> given, int wanted) {
    BitSet known = new BitSet();
    given.forEach(known::set);
    List<Dependency> unused = dependencies;
    boolean grew = true;
    while (grew && !known.get(wanted) && stepsLeft > 0) {
      stepsLeft -= unused.size();
      List<Dependency> waiting = new ArrayList<>();
      for (Dependency dependency : unused) {
        if (dependency.from().stream().allMatch(known::get)) {
          dependency.to().forEach(known::set);
        } else {
          waiting.add(dependency);
        }
      }
      grew = waiting.size() < unused.size();
      unused = waiting;
    }
    return known.get(wanted);
  }

  private static List<Integer> pick(List<Integer> items, List<Integer> places) {
    return places.stream().map(items::get).toList();
  }
}
