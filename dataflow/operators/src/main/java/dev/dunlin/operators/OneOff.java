package dev.dunlin.operators;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import dev.dunlin.operators.aggregate.AggregateRun;
import dev.dunlin.operators.join.JoinSpec;
import dev.dunlin.operators.join.OneOffJoin;
import dev.dunlin.operators.order.SortColumns;
import dev.dunlin.operators.rewrite.Renumbering;
import dev.dunlin.plan.CopyNumbers;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs a plan once, in one thread, with the operators that keep views up to date. Rows stream
 * through filters, projections and the left side of joins. The current {@link Meter} bounds its
 * memory, and can stop it.
 */
public final class OneOff {
  private static final Batch ONE_EMPTY_ROW = Batch.inserts(List.of(), 1);

  private final Source source;
  private final Charges charges;

  /** Gives the rows of a table or view. They need not be consolidated. */
  public interface Source {
    void scan(Rel.Scan scan, Consumer<Batch> rows);
  }

  OneOff(Source source, Charges charges) {
    this.source = source;
    this.charges = charges;
  }

  /** The plan's rows. A row may come more than once, but is never given and then retracted. */
  public static List<Batch> run(Rel rel, Source source) {
    List<Batch> result = new ArrayList<>();
    Charges charges = new Charges();
    Batch rows = new OneOff(source, charges).collect(rel);
    charges.release();
    Batches.slices(rows, Batches.ROWS_MAX, result::add);
    return result;
  }

  /** The plan's rows, with whatever cancels taken out. */
  Batch collect(Rel rel) {
    List<Batch> batches = new ArrayList<>();
    stream(
        rel,
        rows -> {
          if (!rows.isEmpty()) {
            charges.holdRows(rows);
            batches.add(rows);
          }
        });
    return batches.isEmpty() ? Batch.empty(rel.types()) : Batches.net(batches);
  }

  void stream(Rel rel, Consumer<Batch> reader) {
    Consumer<Batch> out =
        rows -> {
          Meter.current().check();
          reader.accept(rows);
        };
    switch (rel) {
      case Rel.Scan scan -> source.scan(scan, out);
      case Rel.Values values -> out.accept(evaluate(values));
      case Rel.Filter filter -> {
        Evaluator condition = Evaluator.compile(filter.condition());
        stream(filter.input(), rows -> out.accept(condition.filter(rows)));
      }
      case Rel.Project project -> {
        Projection projection = Projection.compile(project.columns());
        stream(project.input(), rows -> out.accept(noted(project, projection.apply(rows))));
      }
      case Rel.Join join -> join(join, out);
      case Rel.AsOf join -> asOf(join, out);
      case Rel.Aggregate aggregate -> aggregate(aggregate, out);
      case Rel.Timed timed -> stream(timed.asProject(), out);
      case Rel.Rank rank when CopyNumbers.are(rank) -> numberCopies(rank, out);
      case Rel.Repeat repeat when followsCopyNumbers(repeat.input()) -> {
        RepeatState state = new RepeatState(repeat.count());
        stream(repeat.input(), rows -> state.repeat(rows, out));
      }
      case Rel.Partitioned step -> partitioned(step, out);
      case Rel.Union union -> union.inputs().forEach(input -> stream(input, out));
    }
  }

  private Batch noted(Rel.Project project, Batch results) {
    for (int at = 0; at < results.width(); at++) {
      if (project.columns().get(at) instanceof Expr.Call) {
        charges.noteMade(results.column(at));
      }
    }
    return results;
  }

  private static Batch evaluate(Rel.Values values) {
    BatchBuilder rows = new BatchBuilder(values.types(), values.rows().size());
    for (List<Expr> row : values.rows()) {
      for (int c = 0; c < row.size(); c++) {
        if (row.get(c) instanceof Expr.Literal literal) {
          rows.column(c).add(literal.cell());
        } else {
          rows.column(c).addFrom(Evaluator.compile(row.get(c)).evaluate(ONE_EMPTY_ROW), 0);
        }
      }
      rows.endRow(1);
    }
    return rows.build();
  }

  private void join(Rel.Join join, Consumer<Batch> out) {
    Keyed left = Keyed.of(join.left(), join.keys().stream().map(Rel.JoinKey::left).toList());
    Keyed right = Keyed.of(join.right(), join.keys().stream().map(Rel.JoinKey::right).toList());
    int leftWidth = join.left().types().size();
    int gap = left.rel().types().size() - leftWidth;
    IntUnaryOperator place = index -> index < leftWidth ? index : index + gap;
    OneOffJoin state =
        new OneOffJoin(
            new JoinSpec(
                join.kind(),
                left.rel().types(),
                right.rel().types(),
                left.key(),
                right.key(),
                join.keys().stream().map(Rel.JoinKey::nullsMatch).toList(),
                Renumbering.map(join.condition(), place)),
            _ -> Meter.current().check());
    List<Integer> shown = IntStream.range(0, join.types().size()).map(place).boxed().toList();
    Consumer<Batch> narrow =
        rows -> {
          charges.giveCopies(rows.weights());
          out.accept(rows.withColumns(rows.columns(shown)));
        };
    Runnable meter = charges.meter(state::bytes);
    stream(
        right.rel(),
        rows -> {
          state.addRight(rows);
          meter.run();
        });
    stream(left.rel(), rows -> state.addLeft(rows, narrow));
    state.finish(narrow);
  }

  private void asOf(Rel.AsOf join, Consumer<Batch> out) {
    OneOffAsOf state = new OneOffAsOf(join, Batches.withSign(collect(join.right()), 1));
    Consumer<Batch> counted =
        rows -> {
          charges.giveCopies(rows.weights());
          out.accept(rows);
        };
    stream(join.left(), rows -> state.addLeft(rows, counted));
  }

  private void aggregate(Rel.Aggregate aggregate, Consumer<Batch> out) {
    Grouped groups = new Grouped(aggregate, true, charges);
    stream(groups.input, groups::add);
    groups.run.finish(out);
  }

  private void numberCopies(Rel.Rank rank, Consumer<Batch> out) {
    List<Batch> input = new ArrayList<>();
    stream(
        rank.input(),
        some -> {
          if (rank.input() instanceof Rel.Scan) {
            // The shards' rows are held already, so only their hashes are new.
            charges.holdRows(some.size(), 0);
          } else {
            charges.holdRows(some);
          }
          input.add(some);
        });
    List<Batch> rows = input;
    if (input.stream().anyMatch(Batch::hasDeletes)) {
      rows = List.of(Batches.withSign(Batches.net(input), 1));
    }
    rows.forEach(some -> chargeCopies(rank, some));
    List<Batch> others = new OneOffCopyNumbers(rank, rows).number(out);
    if (!others.isEmpty()) {
      Rel held = new Rel.Scan(new RelationId(0), rank.input().types());
      new OneOff((_, reader) -> others.forEach(reader), charges)
          .partitioned((Rel.Rank) Rels.map(rank, _ -> held, expr -> expr), out);
    }
  }

  /** Such rows have been collected once already, so none of them is taken back. */
  private static boolean followsCopyNumbers(Rel rel) {
    return switch (rel) {
      case Rel.Filter filter -> followsCopyNumbers(filter.input());
      case Rel.Project project -> followsCopyNumbers(project.input());
      case Rel.Rank rank -> CopyNumbers.are(rank);
      default -> false;
    };
  }

  private void partitioned(Rel.Partitioned step, Consumer<Batch> out) {
    Keyed input = Keyed.of(step.input(), step.partition());
    Batch rows = Batches.withSign(collect(input.rel()), 1);
    Rel.Partitioned keyed = Rels.over(step, input.rel(), 0, input.key());
    List<Integer> shown =
        IntStream.concat(
                IntStream.range(0, step.input().types().size()),
                IntStream.range(rows.width(), keyed.types().size()))
            .boxed()
            .toList();
    Consumer<Batch> narrow = given -> out.accept(given.withColumns(given.columns(shown)));
    if (keyed instanceof Rel.Repeat repeat) {
      new RepeatState(repeat.count()).repeat(rows, narrow);
      return;
    }
    PartitionedState state = PartitionedState.of(keyed);
    Charges ofState = new Charges();
    Runnable meter = ofState.meter(state::bytes);
    Batches.slices(
        keyed instanceof Rel.Rank rank ? contenders(rank, rows) : rows,
        Batches.ROWS_MAX,
        some -> {
          Meter.current().check();
          state.add(some);
          meter.run();
        });
    state.reportGrowthTo(ofState::hold);
    state.flush(narrow);
    ofState.release();
  }

  /** The rows that may get a place. */
  private Batch contenders(Rel.Rank rank, Batch all) {
    if (rank.kind() != Rel.RankKind.ROW_NUMBER) {
      return all;
    }
    Batch rows = all;
    if (rank.partition().isEmpty() && rank.placeMax() < all.size()) {
      SortColumns sorting = new SortColumns(rank.input().types(), rank.order());
      int[] first = sorting.firstRows(all, rank.placeMax());
      Batch best = all.gather(first, 0, first.length);
      // Rows in error sort first, but take no place.
      rows = sorting.startsWithError(best) ? all : best;
    }
    chargeCopies(rank, rows);
    return rows;
  }

  /** Each copy of a row gets a place of its own, so the work follows the weights. */
  private void chargeCopies(Rel.Rank rank, Batch rows) {
    for (long weight : rows.weights()) {
      charges.holdRows(Math.max(0, Math.min(weight, rank.placeMax()) - 1), 0);
    }
  }

  /** An aggregate under way. */
  static final class Grouped {
    /** What it takes: its keys, and then the columns of the aggregate's input. */
    final Rel input;

    final AggregateRun run;
    private final Runnable meter;

    Grouped(Rel.Aggregate aggregate, boolean mayHaveDeletes, Charges charges) {
      int keyCount = aggregate.keys().size();
      List<Expr> columns = new ArrayList<>(aggregate.keys());
      columns.addAll(Ops.identity(aggregate.input().types()));
      input = new Rel.Project(aggregate.input(), columns);
      run =
          new Aggregation(
                  Ops.types(columns),
                  keyCount,
                  aggregate.calls().stream()
                      .map(call -> call.map(expr -> expr.shifted(keyCount)))
                      .toList())
              .newRun(mayHaveDeletes);
      meter = charges.meter(run::bytes);
    }

    void add(Batch rows) {
      run.add(rows);
      meter.run();
    }
  }

  /** An input, with any computed key columns appended, and the places of its key. */
  private record Keyed(Rel rel, List<Integer> key) {
    static Keyed of(Rel input, List<Expr> key) {
      List<Expr> columns =
          Stream.concat(Ops.identity(input.types()).stream(), key.stream()).distinct().toList();
      return new Keyed(
          new Rel.Project(input, columns), key.stream().map(columns::indexOf).toList());
    }
  }
}
