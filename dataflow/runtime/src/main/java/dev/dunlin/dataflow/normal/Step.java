package dev.dunlin.dataflow.normal;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.GroupWindow;
import dev.dunlin.plan.Rel;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** What an operator computes. Steps are values, and views whose steps are equal share one state. */
public sealed interface Step {
  /** The arms whose union is each input. */
  default List<List<FilterProject>> inputs() {
    return switch (this) {
      case Table _, Constants _ -> List.of();
      case Join join -> List.of(join.left(), join.right());
      case Aggregate aggregate -> List.of(aggregate.input());
      case Partitioned step -> List.of(step.input());
      case Materialize materialize -> List.of(materialize.input());
      case HavingPrefilter havingPrefilter -> List.of(havingPrefilter.input());
      case TimeIndex index -> List.of(index.input());
      case TimeTest test -> List.of(List.of(test.index()));
    };
  }

  /** The types of the rows that it gives. */
  default List<Type> types() {
    return switch (this) {
      case Table table -> table.scan().types();
      case Constants constants -> constants.values().types();
      case Join join ->
          join.kind() == Rel.JoinKind.SEMI || join.kind() == Rel.JoinKind.ANTI
              ? FilterProject.types(join.left())
              : concat(FilterProject.types(join.left()), FilterProject.types(join.right()));
      case Aggregate aggregate ->
          concat(aggregate.keyTypes(), aggregate.calls().stream().map(CallShape::type).toList());
      case Partitioned step -> step.rel().types();
      case Materialize materialize -> FilterProject.types(materialize.input());
      case HavingPrefilter havingPrefilter ->
          concat(FilterProject.types(havingPrefilter.input()), List.of(Type.BIGINT));
      case TimeIndex index -> FilterProject.types(index.input());
      case TimeTest test -> concat(Ops.types(test.index().columns()), Ops.types(test.tests()));
    };
  }

  /** The first columns of its input, by whose hash its rows are placed, unless it is a join. */
  default List<Type> keyTypes() {
    return switch (this) {
      case Table _, Constants _, Join _ -> List.of();
      case Aggregate aggregate -> FilterProject.types(aggregate.input());
      case Partitioned step ->
          FilterProject.types(step.input()).subList(0, step.rel().partition().size());
      case Materialize materialize ->
          FilterProject.types(materialize.input()).subList(0, materialize.keyCount());
      case HavingPrefilter havingPrefilter ->
          FilterProject.types(havingPrefilter.input()).subList(0, havingPrefilter.keyCount());
      case TimeIndex index -> FilterProject.types(index.input());
      case TimeTest test -> Ops.types(test.index().columns());
    };
  }

  /** Whether views are read from its state. That of a whole table or join would be too much. */
  default boolean canBeScanned() {
    return switch (this) {
      case Table _, Constants _, Join _, HavingPrefilter _, TimeIndex _, TimeTest _ -> false;
      case Partitioned step -> !(step.rel() instanceof Rel.Repeat);
      case Aggregate _, Materialize _ -> true;
    };
  }

  /** One type for all whose cells are held alike, where cells are only compared bit for bit. */
  static Type heldAs(Type type) {
    if (type.heldAsLong()) {
      return Type.BIGINT;
    }
    return type.kind() == Type.Kind.VARCHAR || type.kind() == Type.Kind.CHAR
        ? Type.TEXT
        : type.unconstrained();
  }

  static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** A table's changes. The shard holds its rows. */
  record Table(Rel.Scan scan) implements Step {}

  /** Constant rows, on the shard that holds hash 0. */
  record Constants(Rel.Values values) implements Step {}

  /** A join on columns of its inputs. */
  record Join(
      Rel.JoinKind kind,
      List<FilterProject> left,
      List<FilterProject> right,
      List<Integer> leftKey,
      List<Integer> rightKey,
      List<Boolean> nullsMatch,
      Expr condition,
      Storage storage)
      implements Step {
    /** How a join keeps its rows. These are saved by their order. */
    public enum Storage {
      /** All columns of both sides, as under the first plan version. */
      WHOLE_ROWS,

      /** The columns that are read. */
      READ_COLUMNS,

      /**
       * It is an anti join with no right rows. So it only keeps its left rows by their key, for the
       * joins that read it, and passes them on.
       */
      ARRANGEMENT,

      /** Its right input is an arrangement, whose rows it reads in place. */
      RIGHT_ARRANGED
    }

    /** The key of a side, of which 0 is the left. */
    public List<Integer> key(int side) {
      return side == 0 ? leftKey : rightKey;
    }

    /** Whether it stores all columns, is built by whole rows, and is spread only for a hot key. */
    public boolean isOfFirstPlanVersion() {
      return storage == Storage.WHOLE_ROWS;
    }
  }

  /** The input's columns are the group key. Its groups leave whole only by its {@code windows}. */
  record Aggregate(List<FilterProject> input, List<Measure> measures, List<GroupWindow> windows)
      implements Step {

    public List<CallShape> calls() {
      return measures.stream().map(Measure::shape).toList();
    }

    /** This aggregate, followed by those measures of another over the same input that it lacks. */
    public Aggregate merge(Aggregate other) {
      return new Aggregate(
          input, concat(measures, other.measures).stream().distinct().toList(), windows);
    }
  }

  /**
   * A rank, window or repeat. The input's first columns are the partition.
   *
   * @param rel what it computes, over no rows of the input's types
   */
  record Partitioned(List<FilterProject> input, Rel.Partitioned rel) implements Step {}

  /**
   * Stores rows once for some aggregates that are placed by one key, and gives each the rows of
   * only those groups that may reach its bound. A row that it gives ends with that aggregate's
   * number. It also gives each row once with {@link #ALL_ROWS}. It runs just before those
   * aggregates, on their shard.
   *
   * @param input the key that places its rows, a window that holds each aggregate's whole, the time
   *     in that window, and the other columns that are read
   * @param keyCount the columns up to that window
   * @param givenCount the columns before those that only filters read. Those are NULL in the rows
   *     that it gives to one aggregate
   */
  record HavingPrefilter(
      List<FilterProject> input, int keyCount, int givenCount, List<GroupBound> bounds)
      implements Step {
    public static final long ALL_ROWS = -1;
  }

  /**
   * Stores its input by buckets of time, for the {@link TimeTest}s that read it in place. Its rows
   * are placed by all their columns, so the rows of one second spread over all shards.
   *
   * @param input the bucket of a value, that value, and the other columns
   * @param spanMicros it forgets the rows whose value is further behind the time than this, or
   *     NULL. All its tests have a gate that those rows fail
   */
  record TimeIndex(List<FilterProject> input, long spanMicros) implements Step {
    /** As a span: it keeps every row. */
    public static final long FOR_EVER = Long.MAX_VALUE;

    /** One that forgets has values in microseconds, and a bucket for each second. */
    public static final long BUCKET_MICROS = 1_000_000;

    public boolean forgets() {
      return spanMicros != FOR_EVER;
    }
  }

  /**
   * Gives the rows of a {@link TimeIndex}, each with the results of some tests as in {@link
   * Rel.Timed}. It stores nothing, and runs in the stage of its index.
   *
   * @param index all rows and columns of that operator
   * @param gate the place of a test that only values from its bound on can pass. A row is not given
   *     while that test is false or NULL
   */
  record TimeTest(FilterProject index, List<Expr> tests, long bucketWidth, OptionalInt gate)
      implements Step {}

  /**
   * Stores its input and passes it on. Each row lives where the hash of its first {@code keyCount}
   * columns does, so a split can place it and a lookup can find it.
   */
  record Materialize(List<FilterProject> input, int keyCount) implements Step {
    /** One whose rows are placed by all their columns. */
    public Materialize(List<FilterProject> input) {
      this(input, FilterProject.types(input).size());
    }
  }
}
