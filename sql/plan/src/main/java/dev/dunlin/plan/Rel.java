package dev.dunlin.plan;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.TimeBounds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A checked relational plan. Plans are values: two that are equal give the same rows. Keys of
 * joins, groups and partitions match when their cells are the same bit for bit, so the binder
 * brings them to one type and one canonical form.
 */
public sealed interface Rel {
  List<Type> types();

  /** All columns of a table or view. */
  record Scan(RelationId relation, List<Type> types) implements Rel {}

  /** Constant rows. */
  record Values(List<Type> types, List<List<Expr>> rows) implements Rel {}

  /** The rows for which the condition is true. */
  record Filter(Rel input, Expr condition) implements Rel {
    @Override
    public List<Type> types() {
      return input.types();
    }
  }

  /** One row for each input row. */
  record Project(Rel input, List<Expr> columns) implements Rel {
    @Override
    public List<Type> types() {
      return Ops.types(columns);
    }
  }

  /** SEMI and ANTI give the left columns only. A right join is a left join, turned round. */
  enum JoinKind {
    INNER,
    LEFT,
    FULL,
    SEMI,
    ANTI
  }

  /** One equality of a join, with each side over its own input. */
  record JoinKey(Expr left, Expr right, boolean nullsMatch) {}

  /** Pairs the rows whose keys match and for which {@code condition}, over both rows, is true. */
  record Join(JoinKind kind, Rel left, Rel right, List<JoinKey> keys, Expr condition)
      implements Rel {
    @Override
    public List<Type> types() {
      return kind == JoinKind.SEMI || kind == JoinKind.ANTI
          ? left.types()
          : Lists.concat(left.types(), right.types());
    }
  }

  /**
   * An as-of join: a left join in which a left row matches only the first {@code count} right rows
   * of its key, among those whose time is at or past its own in {@code order}. So a descending
   * order looks back. A NULL or an error for a time matches nothing. All expressions are plain
   * columns.
   *
   * @param order over the right rows: their time, and then the terms that break all ties
   * @param isStrict whether a right row of the very same time is left out
   */
  record AsOf(
      Rel left,
      Rel right,
      List<JoinKey> keys,
      Expr leftTime,
      List<SortKey> order,
      boolean isStrict,
      int count)
      implements Rel {
    /** A view's plan grows with the count. */
    public static final int COUNT_MAX = 20;

    public Expr rightTime() {
      return order.getFirst().value();
    }

    public boolean looksBack() {
      return order.getFirst().descending();
    }

    /** The left key, and then the time. */
    public List<Expr> leftTerms() {
      return Lists.concat(keys.stream().map(JoinKey::left).toList(), List.of(leftTime));
    }

    /** The right key, and then the terms of the order. */
    public List<Expr> rightTerms() {
      return Stream.concat(keys.stream().map(JoinKey::right), order.stream().map(SortKey::value))
          .toList();
    }

    /** The join on the keys alone, which has the same columns. */
    public Join onKeys() {
      return new Join(JoinKind.LEFT, left, right, keys, Ops.TRUE);
    }

    /** The same join of other inputs, with each side's expressions replaced. */
    public AsOf with(
        Rel otherLeft, UnaryOperator<Expr> onLeft, Rel otherRight, UnaryOperator<Expr> onRight) {
      return new AsOf(
          otherLeft,
          otherRight,
          keys.stream()
              .map(key ->
                  new JoinKey(
                      onLeft.apply(key.left()), onRight.apply(key.right()), key.nullsMatch()))
              .toList(),
          onLeft.apply(leftTime),
          order.stream().map(key -> key.map(onRight)).toList(),
          isStrict,
          count);
    }

    /**
     * For one that was given any expressions: a plan that computes them first. It has both sides'
     * columns, and then whether the row has a match.
     */
    public Rel computingTerms() {
      List<Expr> lefts = withTerms(left, leftTerms());
      List<Expr> rights = withTerms(right, rightTerms());
      AsOf plain =
          with(
              new Project(left, lefts),
              term -> new Expr.Input(lefts.indexOf(term), term.type()),
              new Project(right, rights),
              term -> new Expr.Input(rights.indexOf(term), term.type()));
      List<Expr> shown = new ArrayList<>(Ops.identity(left.types()));
      Ops.identity(right.types()).forEach(column -> shown.add(column.shifted(lefts.size())));
      shown.add(Ops.isNotNull(plain.rightTime().shifted(lefts.size())));
      return new Project(plain, List.copyOf(shown));
    }

    private static List<Expr> withTerms(Rel side, List<Expr> terms) {
      return Lists.concat(Ops.identity(side.types()), terms).stream().distinct().toList();
    }

    @Override
    public List<Type> types() {
      return Lists.concat(left.types(), right.types());
    }
  }

  /**
   * The keys, then the calls. With no keys there is always exactly one row.
   *
   * @param writtenKeys the places of the keys that the user's query groups by
   * @param windows those of them by which a view's groups may leave whole. {@link WindowFinder}
   *     sets them before a view runs, and they are not stored
   */
  record Aggregate(
      Rel input,
      List<Expr> keys,
      List<AggregateCall> calls,
      List<Integer> writtenKeys,
      List<GroupWindow> windows)
      implements Rel {
    /** Groups that the planner adds. They never leave whole. */
    public Aggregate(Rel input, List<Expr> keys, List<AggregateCall> calls) {
      this(input, keys, calls, List.of(), List.of());
    }

    /** The same groups, computed in another way. Each key keeps its place. */
    public Aggregate with(Rel otherInput, List<Expr> otherKeys, List<AggregateCall> otherCalls) {
      return new Aggregate(otherInput, otherKeys, otherCalls, writtenKeys, windows);
    }

    public Aggregate withWindows(List<GroupWindow> others) {
      return new Aggregate(input, keys, calls, writtenKeys, others);
    }

    @Override
    public List<Type> types() {
      return Stream.concat(keys.stream().map(Expr::type), calls.stream().map(AggregateCall::type))
          .toList();
    }
  }

  /**
   * A step that keeps its input's rows and adds columns to them. What it gives for a row depends
   * only on the rows of the same partition.
   */
  sealed interface Partitioned extends Rel {
    Rel input();

    List<Expr> partition();

    /** All that it computes from each row. */
    List<Expr> expressions();
  }

  /** How a {@link Rank} numbers ties. */
  enum RankKind {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    /**
     * As RANK, but a row with over {@link #COPIES_MAX} copies comes once, with an error for its
     * place.
     */
    CAPPED;

    /** The product of two such weights fits a long, and so does the sum of billions of them. */
    public static final long COPIES_MAX = Integer.MAX_VALUE;
  }

  /**
   * The input's columns, then each row's place in its partition, as a BIGINT from 1. Ties in {@code
   * order} are broken by the rows' values. Rows placed after {@code placeMax} are left out.
   *
   * <p>A row whose first term in {@code order} is an error takes no place, and shows that error for
   * one unless {@code placeMax} is 0. The other rows of its partition show the largest such error
   * instead of their places.
   *
   * @param windows as those of an {@link Aggregate}, with the partition for the keys. Only the
   *     ranks that number the equal rows of a set operation have any
   */
  record Rank(
      Rel input,
      RankKind kind,
      List<Expr> partition,
      List<SortKey> order,
      long placeMax,
      List<GroupWindow> windows)
      implements Partitioned {
    public Rank(
        Rel input, RankKind kind, List<Expr> partition, List<SortKey> order, long placeMax) {
      this(input, kind, partition, order, placeMax, List.of());
    }

    /** The same partitions, computed in another way. Each term of the partition keeps its place. */
    public Rank with(Rel otherInput, List<Expr> otherPartition, List<SortKey> otherOrder) {
      return new Rank(otherInput, kind, otherPartition, otherOrder, placeMax, windows);
    }

    public Rank withWindows(List<GroupWindow> others) {
      return new Rank(input, kind, partition, order, placeMax, others);
    }

    @Override
    public List<Expr> expressions() {
      return Lists.concat(partition, order.stream().map(SortKey::value).toList());
    }

    @Override
    public List<Type> types() {
      return Stream.concat(input.types().stream(), Stream.of(Type.BIGINT)).toList();
    }
  }

  /**
   * The input's columns, then the calls. Ties in {@code order} are broken by the rows' values.
   * While the first term of any row is an error, every call in its partition gives the largest such
   * error.
   */
  record Window(Rel input, List<Expr> partition, List<SortKey> order, List<WindowCall> calls)
      implements Partitioned {
    @Override
    public List<Type> types() {
      return Lists.concat(input.types(), calls.stream().map(WindowCall::type).toList());
    }

    @Override
    public List<Expr> expressions() {
      List<Expr> all = new ArrayList<>(partition);
      order.forEach(key -> all.add(key.value()));
      calls.forEach(call -> all.addAll(call.expressions()));
      return all;
    }
  }

  /**
   * Each row {@code count} times, and after it the number of the copy, as a BIGINT from 0. A row
   * whose count is an error comes once, with that error for its number.
   */
  record Repeat(Rel input, Expr count) implements Partitioned {
    @Override
    public List<Type> types() {
      return Lists.concat(input.types(), List.of(Type.BIGINT));
    }

    @Override
    public List<Expr> partition() {
      return Ops.identity(input.types());
    }

    @Override
    public List<Expr> expressions() {
      return List.of(count);
    }
  }

  /**
   * The input's columns, then a BOOLEAN for each test. A test compares one value of the row, which
   * is held as a long and is the same for all tests, with a {@linkplain TimeBounds bound}. So its
   * result changes as time passes. No other step of a view's plan reads the time.
   *
   * @param bucketWidth by how much the bounds rise in about a second, or 1. Rows are stored in
   *     buckets of so many values. No result depends on it
   */
  record Timed(Rel input, List<Expr> tests, long bucketWidth) implements Partitioned {
    public static Expr valueOf(Expr test) {
      return ((Expr.Call) test).arguments().getFirst();
    }

    public static Expr boundOf(Expr test) {
      return ((Expr.Call) test).arguments().getLast();
    }

    public Expr value() {
      return valueOf(tests.getFirst());
    }

    /** Whether a test can be an error for a value that is none. */
    public boolean mayFailByBound() {
      return tests.stream().map(Timed::boundOf).anyMatch(TimeBounds::mayFail);
    }

    /** The same rows, for tests in which the time has been replaced by a constant. */
    public Project asProject() {
      return new Project(input, Lists.concat(partition(), tests));
    }

    @Override
    public List<Type> types() {
      return Lists.concat(input.types(), Ops.types(tests));
    }

    @Override
    public List<Expr> partition() {
      return Ops.identity(input.types());
    }

    @Override
    public List<Expr> expressions() {
      return tests;
    }
  }

  /** UNION ALL, of inputs with the same types. */
  record Union(List<Rel> inputs) implements Rel {
    @Override
    public List<Type> types() {
      return inputs.getFirst().types();
    }
  }
}
