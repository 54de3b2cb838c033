package dev.dunlin.plan;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.EventTime;
import dev.dunlin.expr.function.OrderKeys;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.expr.value.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * What makes a materialized view an index: it is a copy of one table or view, placed by other
 * values. So it is built, kept, replaced and restored as any view is.
 *
 * <p>Stores find rows only by a hash. So an index is a tree whose nodes are found by their hashes.
 * Each row has a <em>path</em> of values, and lies in the leaf of that path. A node above the
 * leaves has an <em>entry</em> for each value with which some path goes on. An equality computes
 * its leaf, and a range or an order walks down to its leaves.
 *
 * <p>The view's columns are the node, its depth, the child of an entry, a number of rows that the
 * child has at least, the path up to that child, and the columns of a leaf's row.
 *
 * @param terms over the columns of the indexed relation
 * @param predicate the conjuncts of a partial index
 * @param isOrdered false for {@code USING hash}, which has only leaves
 */
public record Index(List<Expr> terms, List<Expr> predicate, boolean isOrdered) {
  public static final Expr NODE = new Expr.Input(0, Type.BIGINT);
  public static final Expr DEPTH = new Expr.Input(1, Type.BIGINT);
  public static final Expr CHILD = new Expr.Input(2, Type.BIGINT);
  public static final Expr ROWS_MIN = new Expr.Input(3, Type.BIGINT);
  private static final int PATH_START = 4;

  /** The leaf of the rows that have an error in a term. Any read might want those. */
  public static final long FAILED_LEAF = 0;

  /** In microseconds: about two weeks, a quarter of an hour, and a second. */
  private static final long[] TIME_WIDTHS = {1L << 40, 1L << 30, 1L << 20};

  /** Of a number's order key: a quarter of each doubling, and a 4,096th. */
  private static final long[] NUMBER_WIDTHS = {1L << 50, 1L << 40};

  /** Of a text's order key: its first two bytes, and its first seven. */
  private static final long[] TEXT_WIDTHS = {1L << 40, 1};

  /** One value of a path. It reads only its term, as column 0, and never falls as that rises. */
  public record Step(int term, Expr value) {}

  public static Optional<Index> of(Relation relation) {
    return relation instanceof Relation.View view ? view.text().index() : Optional.empty();
  }

  /** The name of the relation that an index is on. */
  public static String indexedName(Relation index) {
    return Readers.inputsOf(index).getFirst().name();
  }

  public static SqlException notReadable(Relation index) {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE, "\"%s\" is an index".formatted(index.name()));
  }

  /**
   * Whether a read may start at the root. That would cost every write of most composite indexes.
   */
  public boolean hasRoot() {
    return isOrdered && coarseWidths().length > 0;
  }

  private long[] coarseWidths() {
    return switch (terms.getFirst().type().kind()) {
      case TIMESTAMP, TIMESTAMPTZ -> Arrays.copyOf(TIME_WIDTHS, 2);
      case DATE, NUMERIC, REAL, DOUBLE -> NUMBER_WIDTHS;
      case SMALLINT, INTEGER, BIGINT -> terms.size() == 1 ? NUMBER_WIDTHS : new long[0];
      case TEXT, VARCHAR, UUID -> terms.size() == 1 ? TEXT_WIDTHS : new long[0];
      default -> new long[0];
    };
  }

  public List<Step> path() {
    List<Step> path = new ArrayList<>();
    for (int term = 0; term < terms.size(); term++) {
      Expr value = new Expr.Input(0, terms.get(term).type());
      boolean isTime = Types.isTimestamp(value.type());
      if (term == 0 && hasRoot()) {
        Expr key = isTime ? value : new Expr.Call(OrderKeys.NAME, List.of(value), Type.BIGINT);
        for (long width : coarseWidths()) {
          path.add(new Step(0, bucket(key, width)));
        }
      }
      // Nearly every time is another, and an entry for each would double the index.
      boolean isCoarse = isOrdered && isTime && term == terms.size() - 1;
      path.add(
          new Step(
              term,
              isCoarse ? bucket(value, TIME_WIDTHS[term == 0 ? 2 : 1]) : Casts.canonical(value)));
    }
    return path;
  }

  /** The column in which the entries at a depth have the value of their child. */
  public Expr entryValue(int depth) {
    return new Expr.Input(PATH_START + depth, path().get(depth).value().type());
  }

  /** Where the columns of the indexed relation start. */
  public int rowStart() {
    return PATH_START + path().size();
  }

  /** The node to which the first values of a path lead. */
  public static Expr node(List<Expr> values) {
    List<Expr> hashed = new ArrayList<>(List.of(number(values.size())));
    // A NULL hashes as a zero does.
    values.forEach(value -> hashed.addAll(List.of(value, Ops.isNull(value))));
    return new Expr.Call(Ops.KEY_HASH, List.copyOf(hashed), Type.BIGINT);
  }

  /** The query of the view. It passes on the errors in the rows as they are. */
  public Rel query(Rel.Scan source) {
    Rel rows = FilterPushdown.filter(source, predicate.stream().map(Ops::trueOrError).toList());
    List<Expr> path =
        path().stream().map(step -> step.value().through(List.of(terms.get(step.term())))).toList();
    Expr any =
        new Expr.Call(Ops.UNLESS_ERROR, Lists.concat(List.of(Ops.TRUE), terms), Type.BOOLEAN);
    Expr hasFailed = new Expr.Call(Ops.IS_ERROR, List.of(any), Type.BOOLEAN);
    List<Expr> leaf = new ArrayList<>();
    leaf.add(
        new Expr.Call(Ops.CASE, List.of(hasFailed, number(FAILED_LEAF), node(path)), Type.BIGINT));
    leaf.add(number(path.size()));
    leaf.addAll(nulls(Lists.concat(List.of(CHILD, ROWS_MIN), path)));
    leaf.addAll(Ops.identity(source.types()));
    List<Rel> levels = new ArrayList<>(List.of(new Rel.Project(rows, List.copyOf(leaf))));
    // Entries count leaves and not rows, so most writes change none.
    Rel leaves =
        new Rel.Aggregate(
            new Rel.Filter(rows, Ops.not(hasFailed)),
            path.stream().map(EventTime::markNoWindow).toList(),
            List.of());
    for (int depth = hasRoot() ? 0 : 1; isOrdered && depth < path.size(); depth++) {
      levels.add(entries(leaves, depth, nulls(leaf)));
    }
    return new Rel.Union(List.copyOf(levels));
  }

  private static Rel entries(Rel leaves, int depth, List<Expr> blank) {
    List<Expr> values = Ops.identity(leaves.types()).subList(0, depth + 1);
    boolean isLast = values.size() == leaves.types().size();
    List<Expr> columns = new ArrayList<>();
    columns.add(node(values.subList(0, depth)));
    columns.add(number(depth));
    columns.add(node(values));
    columns.add(isLast ? number(1) : new Expr.Input(values.size(), Type.BIGINT));
    columns.addAll(values);
    columns.addAll(blank.subList(columns.size(), blank.size()));
    AggregateCall count =
        new AggregateCall(AggregateCall.Kind.COUNT, Ops.TRUE, false, Ops.TRUE, Type.BIGINT);
    return new Rel.Project(
        isLast
            ? leaves
            : new Rel.Aggregate(
                leaves, values.stream().map(EventTime::markNoWindow).toList(), List.of(count)),
        List.copyOf(columns));
  }

  /** Whether a term or the predicate reads a column that a table has dropped. */
  public boolean needsDroppedColumn(Relation table) {
    return Lists.concat(terms, predicate).stream()
        .flatMapToInt(expression -> expression.inputs().stream())
        .anyMatch(column -> table.fields().get(column).isDropped());
  }

  private static List<Expr> nulls(List<Expr> columns) {
    return columns.stream().<Expr>map(column -> new Expr.Literal(column.type(), null)).toList();
  }

  private static Expr bucket(Expr value, long width) {
    return new Expr.Call(
        PlanFunctions.BUCKET, List.of(value, number(width), number(0)), Type.BIGINT);
  }

  private static Expr number(long value) {
    return new Expr.Literal(Type.BIGINT, value);
  }

  void write(WireWriter out) {
    RelCodec.writeExpressions(terms, out);
    RelCodec.writeExpressions(predicate, out);
    out.writeBoolean(isOrdered);
  }

  static Index read(WireReader in) {
    return new Index(RelCodec.readExpressions(in), RelCodec.readExpressions(in), in.readBoolean());
  }
}
