package dev.dunlin.dataflow;

import dev.dunlin.core.Type;
import dev.dunlin.dataflow.match.CompiledExpression;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.OpenEnded;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * What a read or a build wants of a table's rows. The reader still applies its own filters, so a
 * scan may give more rows. It may give NULL in the other columns.
 *
 * @param columns those that the reader looks at. Not to be changed
 * @param condition no row matters unless it makes this true. It is cheap, and cannot fail. That of
 *     a build may read the time, and then lets fewer rows pass as that rises
 * @param micros the time for that
 */
public record ScanDemand(BitSet columns, Expr condition, long micros) {
  /**
   * More feeds than this keep most rows between them. Their rows would also seem to multiply, to a
   * meter that sees only those that have passed.
   */
  public static final int FILTERED_FEEDS_MAX = 16;

  public ScanDemand(BitSet columns, Expr condition) {
    this(columns, condition, 0);
  }

  /** Of a plan whose steps each have one input, over the columns of its scan. */
  public static ScanDemand of(Rel fragment) {
    List<Rel> steps = new ArrayList<>(List.of(fragment));
    while (!(steps.getLast() instanceof Rel.Scan)) {
      steps.add(Rels.inputs(steps.getLast()).getFirst());
    }
    List<Expr> columns = Ops.identity(steps.removeLast().types());
    List<Expr> conditions = new ArrayList<>();
    for (Rel step : steps.reversed()) {
      List<Expr> input = columns;
      if (step instanceof Rel.Filter filter) {
        conditions.addAll(Ops.conjuncts(filter.condition().through(input)));
      } else if (step instanceof Rel.Project project) {
        columns = project.columns().stream().map(column -> column.through(input)).toList();
        if (!columns.stream().allMatch(Expr.Input.class::isInstance)) {
          break;
        }
      } else {
        break;
      }
    }
    BitSet read = new BitSet();
    columns.forEach(column -> read.or(column.inputs()));
    conditions.forEach(condition -> read.or(condition.inputs()));
    return new ScanDemand(read, safePart(conditions));
  }

  /** Of some feeds from a table's operator, over the table's stored columns. */
  static ScanDemand of(List<Edge> feeds, SharedPlan plan) {
    BitSet read = new BitSet();
    feeds.forEach(feed -> feed.addInputsTo(read));
    if (feeds.size() > FILTERED_FEEDS_MAX) {
      return new ScanDemand(read, Ops.TRUE);
    }
    List<Expr> ways = feeds.stream().map(feed -> conditionOf(feed, plan)).distinct().toList();
    if (ways.size() == 1) {
      return new ScanDemand(read, ways.getFirst());
    }
    return new ScanDemand(
        read,
        ways.isEmpty() || ways.contains(Ops.TRUE)
            ? Ops.TRUE
            : new Expr.Call(Ops.OR, ways, Type.BOOLEAN));
  }

  /** Every row and column of a table of this width. */
  public static ScanDemand all(int width) {
    BitSet columns = new BitSet();
    columns.set(0, width);
    return new ScanDemand(columns, Ops.TRUE);
  }

  /** The same demand at another time. */
  public ScanDemand at(long otherMicros) {
    return new ScanDemand(columns, condition, otherMicros);
  }

  /** Its condition, with a constant for the time. */
  public Expr fixedCondition() {
    return TimeBounds.at(micros, condition);
  }

  /** Whether a scan for this demand surely gives all that another wants. */
  public boolean covers(ScanDemand other) {
    return other.columns.stream().allMatch(columns::get)
        && micros <= other.micros
        && (condition.equals(Ops.TRUE) || waysOf(condition).containsAll(waysOf(other.condition)));
  }

  private static Expr conditionOf(Edge feed, SharedPlan plan) {
    Expr own = safePart(feed.conditions().stream().map(CompiledExpression::expression).toList());
    return plan.nodes().get(feed.target()).operator().step() instanceof Step.TimeIndex index
        ? Ops.and(
            Step.concat(Ops.conjuncts(own), TimeIndexInstance.conditionOf(index).stream().toList()))
        : own;
  }

  private static List<Expr> waysOf(Expr condition) {
    return condition instanceof Expr.Call call && call.function().equals(Ops.OR)
        ? call.arguments().stream().flatMap(way -> waysOf(way).stream()).toList()
        : List.of(condition);
  }

  /** The others must be left to the reader, whose meter and whose rules for errors they need. */
  private static Expr safePart(List<Expr> conjuncts) {
    return Ops.and(
        conjuncts.stream()
            .filter(part -> !Ops.isTrueOrError(part))
            .filter(part -> !Failures.mayFail(part) && !OpenEnded.isIn(part))
            .toList());
  }
}
