package dev.dunlin.operators;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Field;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.operators.order.SortColumns;
import dev.dunlin.operators.rewrite.ColumnPruning;
import dev.dunlin.operators.rewrite.ErrorExprs;
import dev.dunlin.operators.rewrite.Fragments;
import dev.dunlin.plan.CopyNumbers;
import dev.dunlin.plan.FilterPushdown;
import dev.dunlin.plan.Overlay;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A one-off query, split into fragments that run on every shard, and the rest, which runs on their
 * results. Filters, the choice of columns, partial aggregates and ORDER BY with LIMIT go to the
 * shards.
 */
public final class SplitQuery {
  /**
   * An answer of up to this many rows is sorted even if it need not be, so that it reads the same
   * every time.
   */
  public static final int TIDY_ROWS_MAX = 10_000;

  private static final int DESCRIBED_COLUMNS_MAX = 20;
  private static final int DESCRIBED_LENGTH_MAX = 64;

  private static final String FAILING_ROW = "The failing row is ";

  private final Query query;
  private final Fragments split;

  /** The columns of the split plan's result that are sorted by. */
  private final List<SortKey> order;

  private SplitQuery(Query query) {
    this.query = query;
    List<Expr> columns = new ArrayList<>(Ops.identity(query.rows().types()));
    List<Expr> terms = new ArrayList<>();
    order = new ArrayList<>();
    for (SortKey key : query.order()) {
      if (!columns.contains(key.value())) {
        columns.add(key.value());
      }
      terms.add(new Expr.Input(columns.indexOf(key.value()), key.value().type()));
      order.add(key.map(_ -> terms.getLast()));
    }
    if (!terms.isEmpty() && query.limit() != Long.MAX_VALUE) {
      // A row that cannot be sorted might belong anywhere, so no LIMIT may hide it.
      order.addFirst(ErrorExprs.first(ErrorExprs.any(terms)));
    }
    Rel rows = FilterPushdown.apply(new Rel.Project(query.rows(), columns));
    Rel pruned = ColumnPruning.apply(rows);
    split =
        new Fragments(
            query.isAsItComes() ? CopyNumbers.beforeEachSeries(pruned) : pruned,
            order,
            rowsWanted());
  }

  public static SplitQuery of(Query query) {
    return new SplitQuery(query);
  }

  /** Whether {@link #finish} has thrown this for a row that holds an error. */
  public static boolean isOfRow(SqlException error) {
    return error.detail().startsWith(FAILING_ROW);
  }

  /** What to run on every shard. Each reads one Scan. */
  public List<Rel> fragments() {
    return split.fragments().stream().map(this::lessOverlaid).toList();
  }

  /**
   * Whether the answer is the fragment's rows in any order, so that it can be finished in parts.
   */
  public boolean canFinishInParts() {
    return order.isEmpty()
        && query.offset() == 0
        && query.limit() == Long.MAX_VALUE
        && query.overlays().isEmpty()
        && isUnionOfScans(split.rest());
  }

  /** Whether finishing it evaluates nothing. */
  public boolean isOnlyGathered() {
    return split.rest() instanceof Rel.Scan && order.isEmpty() && query.overlays().isEmpty();
  }

  private static boolean isUnionOfScans(Rel rel) {
    return switch (rel) {
      case Rel.Scan _ -> true;
      case Rel.Project _, Rel.Union _ ->
          Rels.inputs(rel).stream().allMatch(SplitQuery::isUnionOfScans);
      default -> false;
    };
  }

  private Rel lessOverlaid(Rel rel) {
    if (rel instanceof Rel.Scan scan) {
      Overlay overlay = query.overlays().get(scan.relation());
      return overlay == null ? scan : overlay.unchanged(scan);
    }
    return query.overlays().isEmpty() ? rel : Rels.map(rel, this::lessOverlaid, expr -> expr);
  }

  /** An overlay answers a fragment as one more shard would. */
  private void answerFromOverlay(Rel fragment, Charges charges, Consumer<Batch> out) {
    Overlay overlay = query.overlays().get(Rels.relations(fragment).getFirst());
    if (overlay != null) {
      Batches.slices(new OneOff(overlay::scan, charges).collect(fragment), Batches.ROWS_MAX, out);
    }
  }

  /**
   * The answer, in order, with weights of 1.
   *
   * @throws SqlException if a row up to the last one given holds an error, or if the answer or a
   *     step towards it is past the limits of {@link OneOff}
   */
  public Batch finish(List<List<Batch>> resultsByFragment) {
    return finish(resultsByFragment, new Charges());
  }

  /** If it {@link #canFinishInParts}: the answer of each query of its UNION ALL, in turn. */
  public List<Batch> finishEach(List<List<Batch>> resultsByFragment) {
    Charges charges = new Charges();
    return branches(split.rest())
        .map(branch -> finish(branch, resultsByFragment, charges))
        .toList();
  }

  private static Stream<Rel> branches(Rel rel) {
    return switch (rel) {
      case Rel.Union union -> union.inputs().stream().flatMap(SplitQuery::branches);
      case Rel.Project project ->
          branches(project.input()).map(branch -> new Rel.Project(branch, project.columns()));
      default -> Stream.of(rel);
    };
  }

  Batch finish(List<List<Batch>> resultsByFragment, Charges charges) {
    return finish(split.rest(), resultsByFragment, charges);
  }

  private Batch finish(Rel rest, List<List<Batch>> resultsByFragment, Charges charges) {
    OneOff.Source source =
        (scan, out) -> {
          resultsByFragment.get(scan.relation().number()).forEach(out);
          answerFromOverlay(split.fragments().get(scan.relation().number()), charges, out);
        };
    Batch rows = Batches.withSign(collect(new OneOff(source, charges), rest, charges), 1);
    int[] sorted = inOrder(rows);
    int width = query.fields().size();
    IntArrayList answer = new IntArrayList();
    long skipsLeft = query.offset();
    for (int i = 0; i < sorted.length && answer.size() < query.limit(); i++) {
      int row = sorted[i];
      checkHasNoError(rows, row);
      long skipped = Math.min(skipsLeft, rows.weights()[row]);
      skipsLeft -= skipped;
      long copies = Math.min(rows.weights()[row] - skipped, query.limit() - answer.size());
      charges.holdRows(Math.max(0, copies - 1), width);
      for (long copy = 0; copy < copies; copy++) {
        answer.add(row);
      }
    }
    Batch shown = rows.withColumns(rows.columns().subList(0, width));
    return Batch.inserts(shown.gather(answer.buffer, 0, answer.size()).columns(), answer.size());
  }

  /**
   * A result that is too large to be tidied lets go of the columns that are only there for that.
   */
  private Batch collect(OneOff run, Rel rest, Charges charges) {
    if (!order.isEmpty() && rowsWanted() < Integer.MAX_VALUE && Rels.isSeries(rest)) {
      return contenders(run, rest, charges);
    }
    if (!anyOrderWillDo() || rest.types().size() == query.fields().size() || mayRetract(rest)) {
      return run.collect(rest);
    }
    List<Batch> held = new ArrayList<>(List.of(Batch.empty(rest.types())));
    long[] count = {0};
    run.stream(
        rest,
        rows -> {
          if (count[0] <= TIDY_ROWS_MAX && count[0] + rows.size() > TIDY_ROWS_MAX) {
            held.replaceAll(this::shown);
            charges.releaseCells(count[0] * (rows.width() - query.fields().size()));
          }
          count[0] += rows.size();
          held.add(count[0] > TIDY_ROWS_MAX ? shown(rows) : rows);
          charges.holdRows(rows.size(), held.getLast().width());
        });
    return Batches.net(held);
  }

  /** A series takes no row back, so those that already come after the LIMIT can go. */
  private Batch contenders(OneOff run, Rel series, Charges charges) {
    SortColumns sorting = new SortColumns(series.types(), order);
    List<Batch> held = new ArrayList<>(List.of(Batch.empty(series.types())));
    long[] count = {0};
    run.stream(
        series,
        rows -> {
          charges.holdRows(rows);
          held.add(rows);
          count[0] += rows.size();
          if (count[0] > 2 * rowsWanted() + TIDY_ROWS_MAX) {
            Batch all = Batches.net(held);
            int[] first = sorting.firstRows(all, rowsWanted());
            held.clear();
            held.add(all.gather(first, 0, first.length));
            charges.releaseCells((count[0] - first.length) * (rows.width() + 1));
            count[0] = first.length;
          }
        });
    return Batches.net(held);
  }

  /** Only a join takes back a row that it has given. */
  private static boolean mayRetract(Rel rel) {
    return rel instanceof Rel.Join
        || (!(rel instanceof Rel.Repeat)
            && Rels.inputs(rel).stream().anyMatch(SplitQuery::mayRetract));
  }

  private Batch shown(Batch rows) {
    for (int row = 0; row < rows.size(); row++) {
      checkHasNoError(rows, row);
    }
    return rows.withColumns(List.copyOf(rows.columns().subList(0, query.fields().size())));
  }

  private void checkHasNoError(Batch rows, int row) {
    byte mark = rows.worstMark(row);
    if (Marks.isError(mark) && !query.keepsErrors()) {
      throw Marks.exception(mark).withDetail(describe(rows, row));
    }
  }

  /** An error keeps only its kind, so the row's other values are what leads to its cause. */
  private String describe(Batch rows, int row) {
    StringJoiner names = new StringJoiner(", ", "(", ")");
    StringJoiner values = new StringJoiner(", ", "(", ")");
    for (int c = 0; c < Math.min(query.fields().size(), DESCRIBED_COLUMNS_MAX); c++) {
      Field field = query.fields().get(c);
      Column column = rows.column(c);
      String text =
          switch (column.mark(row)) {
            case Marks.VALUE -> TextFormat.format(field.type(), requireNonNull(column.cell(row)));
            case Marks.NULL -> "null";
            default -> "error";
          };
      names.add(field.name());
      values.add(
          text.codePointCount(0, text.length()) > DESCRIBED_LENGTH_MAX
              ? text.substring(0, text.offsetByCodePoints(0, DESCRIBED_LENGTH_MAX)) + "..."
              : text);
    }
    return FAILING_ROW + names + "=" + values + ".";
  }

  private boolean anyOrderWillDo() {
    return order.isEmpty() && query.offset() == 0 && query.limit() >= Integer.MAX_VALUE;
  }

  private int[] inOrder(Batch rows) {
    return (anyOrderWillDo() && (rows.size() > TIDY_ROWS_MAX || query.isAsItComes()))
            || (order.isEmpty() && Rels.isListed(split.rest()))
        ? IntStream.range(0, rows.size()).toArray()
        : new SortColumns(split.rest().types(), order.isEmpty() ? byHiddenColumns() : order)
            .firstRows(rows, rowsWanted());
  }

  /** These hold the order of a UNION ALL or a series, which tidying must not mix. */
  private List<SortKey> byHiddenColumns() {
    return Ops.identity(split.rest().types()).stream()
        .skip(query.fields().size())
        .map(column -> new SortKey(column, false, false))
        .toList();
  }

  private long rowsWanted() {
    return query.offset() + Math.min(query.limit(), Long.MAX_VALUE - query.offset());
  }
}
