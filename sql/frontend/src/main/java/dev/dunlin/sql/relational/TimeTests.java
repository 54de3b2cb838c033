package dev.dunlin.sql.relational;

import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.expr.kernel.Comparison;
import dev.dunlin.expr.value.Intervals;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.FilterPushdown;
import dev.dunlin.plan.JoinConditions;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Takes {@code now()} out of a view's expressions. Each comparison of a row's value with a
 * {@linkplain TimeBounds bound} becomes a column, which a {@link Rel.Timed} beneath keeps up to
 * date. The step that had the comparison reads that column, so it may stand anywhere in a condition
 * or a value.
 */
public final class TimeTests {
  /** A bound is tried at this time, and at each of the next years. Any time would do. */
  private static final long FIRST_PROBE_MICROS = 1_700_000_000 * Timestamps.SECOND;

  private static final long PROBE_SECONDS = 400 * 86_400 + 12_345;
  private static final int PROBES = 8;

  /** Each stores its rows, so a view cannot have any number of them. */
  private static final int STEPS_MAX = 32;

  private int stepCount;

  private TimeTests() {}

  /**
   * A plan with the same rows at any time, and an equal plan if it does not read the time.
   *
   * @throws SqlException if the time is used in any other way
   */
  public static Rel plan(Rel rel) {
    return new TimeTests().rewrite(rel);
  }

  public static SqlException refusal() {
    return SqlException.notSupported("this use of now() in a materialized view")
        .withDetail(
            "A view may compare a time of its rows with a rising function of now(), as in"
                + " at + ttl > now() - INTERVAL '1 hour'. Keep the row's columns on one side, and"
                + " now() on the other. To show an age, select the row's time here, and subtract it"
                + " from now() in a query or a plain view.");
  }

  private Rel rewrite(Rel rel) {
    return withoutTests(Rels.map(rel, this::rewrite, TimeTests::withBoundsOnRight));
  }

  /** Takes the tests of one value at a time out of a step whose inputs are done. */
  private Rel withoutTests(Rel step) {
    List<Expr> own = new ArrayList<>();
    var _ =
        Rels.map(
            step,
            UnaryOperator.identity(),
            expression -> {
              own.add(expression);
              return expression;
            });
    if (own.stream().noneMatch(TimeBounds::readsTime)) {
      return step;
    }
    return switch (step) {
      case Rel.Values _ -> throw refusal();
      case Rel.Join join -> join(join);
      case Rel.Filter filter -> filter(filter);
      default -> {
        Rel.Timed rows = timed(Rels.inputs(step).getFirst(), own);
        Rel next = withoutTests(Rels.map(step, _ -> rows, each -> reading(rows, each)));
        yield step instanceof Rel.Partitioned ? dropResults(next, rows, 0) : next;
      }
    };
  }

  /** The other conditions come first, so the rows that they leave out are not stored. */
  private Rel filter(Rel.Filter filter) {
    List<Expr> plain = new ArrayList<>(Ops.conjuncts(filter.condition()));
    List<Expr> tested = plain.stream().filter(TimeBounds::readsTime).toList();
    plain.removeAll(tested);
    Rel.Timed rows = timed(FilterPushdown.filter(filter.input(), plain), tested);
    return dropResults(withoutTests(new Rel.Filter(rows, reading(rows, Ops.and(tested)))), rows, 0);
  }

  /** A test of one side's rows is made before the join, and only an inner join can have others. */
  private Rel join(Rel.Join join) {
    int leftWidth = join.left().types().size();
    List<Expr> left = new ArrayList<>(join.keys().stream().map(Rel.JoinKey::left).toList());
    List<Expr> right = new ArrayList<>(join.keys().stream().map(Rel.JoinKey::right).toList());
    for (Expr test : testsIn(List.of(join.condition()))) {
      if (JoinConditions.readsOnlyLeft(test, leftWidth)) {
        left.add(test);
      } else if (JoinConditions.readsOnlyRight(test, leftWidth)) {
        right.add(test.shifted(-leftWidth));
      }
    }
    if (left.stream().anyMatch(TimeBounds::readsTime)) {
      return testingLeft(join, timed(join.left(), left));
    } else if (right.stream().anyMatch(TimeBounds::readsTime)) {
      return testingRight(join, timed(join.right(), right));
    } else if (join.kind() != Rel.JoinKind.INNER) {
      throw refusal()
          .withDetail(
              "In an outer join or a subquery, each comparison with now() may read the columns of"
                  + " only one side. Compare them after the join.");
    }
    List<Expr> plain = new ArrayList<>(Ops.conjuncts(join.condition()));
    List<Expr> tested = plain.stream().filter(TimeBounds::readsTime).toList();
    plain.removeAll(tested);
    Rel pairs = new Rel.Join(join.kind(), join.left(), join.right(), join.keys(), Ops.and(plain));
    return filter(new Rel.Filter(pairs, Ops.and(tested)));
  }

  private Rel testingLeft(Rel.Join join, Rel.Timed rows) {
    int width = join.left().types().size();
    Expr moved =
        join.condition()
            .mapLeaves(leaf ->
                leaf instanceof Expr.Input input && input.index() >= width
                    ? leaf.shifted(rows.tests().size())
                    : leaf);
    List<Rel.JoinKey> keys =
        join.keys().stream()
            .map(key -> new Rel.JoinKey(reading(rows, key.left()), key.right(), key.nullsMatch()))
            .toList();
    Rel next = new Rel.Join(join.kind(), rows, join.right(), keys, reading(rows, moved));
    return dropResults(withoutTests(next), rows, 0);
  }

  private Rel testingRight(Rel.Join join, Rel.Timed rows) {
    int width = join.left().types().size();
    Expr condition = reading(rows, join.condition().shifted(-width)).shifted(width);
    List<Rel.JoinKey> keys =
        join.keys().stream()
            .map(key -> new Rel.JoinKey(key.left(), reading(rows, key.right()), key.nullsMatch()))
            .toList();
    Rel next = withoutTests(new Rel.Join(join.kind(), join.left(), rows, keys, condition));
    return join.types().size() == width ? next : dropResults(next, rows, width);
  }

  /** Makes the first test in some expressions, and all others there of the same value. */
  private Rel.Timed timed(Rel input, List<Expr> expressions) {
    List<Expr> tests = testsIn(expressions);
    if (tests.isEmpty()) {
      throw refusal();
    } else if (++stepCount > STEPS_MAX) {
      throw SqlException.notSupported(
          "a view that compares over " + STEPS_MAX + " values with now()");
    }
    Expr value = Rel.Timed.valueOf(tests.getFirst());
    long width = bucketWidth(tests.getFirst());
    return new Rel.Timed(
        input,
        tests.stream()
            .filter(test -> Rel.Timed.valueOf(test).equals(value) && bucketWidth(test) == width)
            .toList(),
        width);
  }

  /** An expression that reads the results of a step's tests in their place. */
  private static Expr reading(Rel.Timed rows, Expr expression) {
    int place = rows.tests().indexOf(expression);
    if (place >= 0) {
      return new Expr.Input(rows.input().types().size() + place, Type.BOOLEAN);
    }
    return withArguments(expression, argument -> reading(rows, argument));
  }

  /** {@code first} is where the columns of {@code rows} start among those of {@code rel}. */
  private static Rel dropResults(Rel rel, Rel.Timed rows, int first) {
    List<Expr> columns = new ArrayList<>(Ops.identity(rel.types()));
    columns.subList(first + rows.input().types().size(), first + rows.types().size()).clear();
    return new Rel.Project(rel, List.copyOf(columns));
  }

  private static List<Expr> testsIn(List<Expr> expressions) {
    Set<Expr> tests = new LinkedHashSet<>();
    for (Expr expression : expressions) {
      if (isTest(expression)) {
        tests.add(expression);
      } else if (expression instanceof Expr.Call call) {
        tests.addAll(testsIn(call.arguments()));
      }
    }
    return List.copyOf(tests);
  }

  private static boolean isTest(Expr expression) {
    return expression instanceof Expr.Call call
        && Comparison.named(call.function()) != null
        && !TimeBounds.readsTime(Rel.Timed.valueOf(call))
        && TimeBounds.isBound(Rel.Timed.boundOf(call))
        && TimeBounds.hasBuckets(Rel.Timed.valueOf(call).type());
  }

  /** A power of ten, so that bounds which differ only in their interval agree on it. */
  private static long bucketWidth(Expr test) {
    Expr whole = TimeBounds.bucket(Rel.Timed.boundOf(test), 1);
    List<Long> values = new ArrayList<>();
    for (int probe = 0; probe <= PROBES; probe++) {
      long micros = FIRST_PROBE_MICROS + probe * PROBE_SECONDS * Timestamps.SECOND;
      if (!(TimeBounds.at(micros, whole) instanceof Expr.Literal(Type _, Long value))
          || (probe > 0 && value < values.getLast())) {
        throw refusal();
      }
      values.add(value);
    }
    double perSecond =
        ((double) values.getLast() - (double) values.getFirst()) / (PROBES * PROBE_SECONDS);
    if (perSecond == 0) {
      throw refusal();
    }
    return Math.round(Math.pow(10, (double) Math.max(0, Math.round(Math.log10(perSecond)))));
  }

  private static Expr withBoundsOnRight(Expr expression) {
    if (!TimeBounds.readsTime(expression)
        || !(withArguments(expression, TimeTests::withBoundsOnRight) instanceof Expr.Call call)) {
      return expression;
    }
    Comparison comparison = Comparison.named(call.function());
    if (comparison == null) {
      return call;
    }
    Expr left = call.arguments().getFirst();
    Expr right = call.arguments().getLast();
    return TimeBounds.isBound(left) && !TimeBounds.isBound(right)
        ? compare(comparison.mirrored(), right, left)
        : ofAge(comparison, left, right).orElse(call);
  }

  /** Turns {@code now() - at < span} into {@code at > now() - span}, and so on. */
  private static Optional<Expr> ofAge(Comparison comparison, Expr age, Expr span) {
    if (!(age instanceof Expr.Call(String function, List<Expr> sides, Type _))
        || !function.equals("-")
        || sides.size() != 2
        || !TimeBounds.isTime(sides.getLast().type())) {
      return Optional.empty();
    }
    boolean isBoundFirst = TimeBounds.isBound(sides.getFirst());
    Expr bound = isBoundFirst ? sides.getFirst() : sides.getLast();
    Expr value = isBoundFirst ? sides.getLast() : sides.getFirst();
    return fixedLength(span)
        .filter(_ -> TimeBounds.isBound(bound) && !TimeBounds.readsTime(value))
        .map(length -> Functions.call(isBoundFirst ? "-" : "+", List.of(bound, length)))
        .map(moved -> compare(isBoundFirst ? comparison.mirrored() : comparison, value, moved));
  }

  /** Intervals are compared as if each day had 24 hours, and each month 30 days. */
  private static Optional<Expr> fixedLength(Expr span) {
    if (span instanceof Expr.Literal(Type type, Interval written)) {
      return Optional.of(Intervals.length(written))
          .filter(micros -> micros.bitLength() < Long.SIZE)
          .map(micros -> new Expr.Literal(type, new Interval(0, 0, micros.longValue())));
    }
    return Optional.of(span)
        .filter(days -> days instanceof Expr.Literal && days.type().equals(Type.INTEGER));
  }

  private static Expr compare(Comparison comparison, Expr value, Expr bound) {
    return new Expr.Call(comparison.operator(), List.of(value, bound), Type.BOOLEAN);
  }

  private static Expr withArguments(Expr expression, UnaryOperator<Expr> change) {
    return expression instanceof Expr.Call call
        ? new Expr.Call(
            call.function(), call.arguments().stream().map(change).toList(), call.type())
        : expression;
  }
}
