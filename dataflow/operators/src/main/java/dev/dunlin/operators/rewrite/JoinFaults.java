package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.EventTime;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.JoinConditions;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rel.JoinKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Carries errors through a join. A pair whose condition is an error is kept. A row whose key is an
 * error matches nothing, so the join becomes an outer one that keeps it. Neither input is used
 * twice, which would double the plan at every join.
 */
final class JoinFaults {
  private JoinFaults() {}

  /**
   * The same join, but a key that may fail is NULL in the rows that the rest of the condition rules
   * out. So {@code ON x <> 0 AND k = 6 / x} is safe.
   */
  static Rel.Join guarded(Rel.Join join, Carried left, Carried right) {
    List<Expr> leftGuards = new ArrayList<>();
    List<Expr> rightGuards = new ArrayList<>();
    for (Expr conjunct : Ops.conjuncts(join.condition())) {
      if (JoinConditions.readsOnlyLeft(conjunct, left.width())) {
        leftGuards.add(conjunct);
      } else if (JoinConditions.readsOnlyRight(conjunct, left.width())) {
        rightGuards.add(conjunct.shifted(-left.width()));
      }
    }
    List<Rel.JoinKey> keys =
        join.keys().stream()
            .map(key ->
                new Rel.JoinKey(
                    guarded(key.left(), left, leftGuards),
                    guarded(key.right(), right, rightGuards),
                    key.nullsMatch()))
            .toList();
    return new Rel.Join(join.kind(), join.left(), join.right(), keys, join.condition());
  }

  private static Expr guarded(Expr key, Carried side, List<Expr> guards) {
    if (guards.isEmpty() || !side.risks(key)) {
      return key;
    }
    Expr passes = Ops.trueOrError(Ops.and(guards));
    return new Expr.Call(
        Ops.CASE, List.of(passes, key, new Expr.Literal(key.type(), null)), key.type());
  }

  /**
   * The join's own inputs are ignored, in favour of {@code left} and {@code right}.
   *
   * @param single whether a left row has at most one match
   */
  static Carried carry(Rel.Join join, Carried left, Carried right, boolean single) {
    Side leftSide = Side.of(left, join.keys().stream().map(Rel.JoinKey::left).toList());
    Side rightSide = Side.of(right, join.keys().stream().map(Rel.JoinKey::right).toList());
    boolean isExistence = join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI;
    Carried direct = joined(join.kind(), left, right, join.keys(), join.condition());
    Expr condition = widened(join.condition(), left);
    // A row in doubt on the other side decides whether a row shows on its own.
    boolean matchesMayFail =
        (join.kind() != JoinKind.INNER && !right.faults().isEmpty())
            || (join.kind() == JoinKind.FULL && !left.faults().isEmpty());
    if (matchesMayFail
        || leftSide.keyMayFail()
        || rightSide.keyMayFail()
        || direct.risks(condition)) {
      return isExistence ? existence(join, left, right) : pairs(join, leftSide, rightSide, single);
    }
    if (isExistence) {
      return left.withRel(direct.rel());
    }
    if (left.rel().types().size() == left.width()) {
      return direct;
    }
    List<Expr> columns = new ArrayList<>(left.visibleColumns());
    int first = left.rel().types().size();
    columns.addAll(direct.columns().subList(first, first + right.width()));
    return direct.project(columns, List.of());
  }

  /** The same for an as-of join, none of whose right rows has an error in its key or order. */
  static Carried carry(Rel.AsOf join, Carried left, Carried right) {
    int offset = left.rel().types().size();
    Carried rows =
        new Carried(
            join.with(left.rel(), term -> term, right.rel(), term -> term),
            offset + right.width(),
            left.faults(),
            beside(left.fallible(), offset, right.fallible()),
            beside(left.groupKeys(), offset, right.groupKeys()));
    List<Expr> rightColumns = rows.columns().subList(offset, rows.columns().size());
    List<Expr> causes = doubts(left.risky(join.leftTerms()), right, rightColumns);
    if (causes.isEmpty() && offset == left.width()) {
      return rows;
    }
    List<Expr> columns = new ArrayList<>(left.visibleColumns());
    for (Expr column : rightColumns.subList(0, right.width())) {
      columns.add(ErrorExprs.unless(column, causes));
    }
    // With one match at most, the left row is there once in any case.
    return rows.project(columns, join.count() == 1 ? List.of() : causes);
  }

  /** Whether one of the equalities that decide what matches may be an error. */
  static boolean equalityMayFail(Rel.Join join, Carried left, Carried right) {
    Carried pairs = joined(JoinKind.INNER, left, right, List.of(), Ops.TRUE);
    return join.keys().stream().anyMatch(key -> left.risks(key.left()) || right.risks(key.right()))
        || pairs.risky(Ops.conjuncts(widened(join.condition(), left))).stream()
            .anyMatch(KeyedErrors::mayProveKey);
  }

  /**
   * One side, with a last column that is true, or an error if its key is one. Padding makes it
   * NULL.
   */
  private record Side(Carried flagged, boolean keyMayFail) {
    static Side of(Carried side, List<Expr> key) {
      List<Expr> risky = side.risky(key);
      List<Expr> columns = new ArrayList<>(side.columns());
      BitSet fallible =
          risky.isEmpty() ? side.fallible() : FaultCarrier.with(side.fallible(), columns.size());
      columns.add(ErrorExprs.any(risky));
      Rel flagged = new Rel.Project(side.rel(), columns);
      return new Side(
          new Carried(flagged, side.width(), side.faults(), fallible, side.groupKeys()),
          !risky.isEmpty());
    }
  }

  /** Joins all columns of both sides. {@code condition} is over the visible ones. */
  private static Carried joined(
      JoinKind kind, Carried left, Carried right, List<Rel.JoinKey> keys, Expr condition) {
    int offset = left.rel().types().size();
    return new Carried(
        new Rel.Join(kind, left.rel(), right.rel(), keys, widened(condition, left)),
        offset + right.width(),
        beside(left.faults(), offset, right.faults()),
        beside(left.fallible(), offset, right.fallible()),
        beside(left.groupKeys(), offset, right.groupKeys()));
  }

  private static Carried pairs(Rel.Join join, Side leftSide, Side rightSide, boolean single) {
    Carried left = leftSide.flagged();
    Carried right = rightSide.flagged();
    Carried unfiltered = joined(JoinKind.INNER, left, right, join.keys(), Ops.TRUE);
    List<Expr> conjuncts = new ArrayList<>();
    List<Expr> risky = new ArrayList<>();
    for (Expr conjunct : Ops.conjuncts(join.condition())) {
      (unfiltered.risks(widened(conjunct, left)) ? risky : conjuncts).add(conjunct);
    }
    if (!risky.isEmpty()) {
      conjuncts.add(Ops.trueOrError(Ops.and(risky)));
    }
    JoinKind kind = join.kind();
    if (rightSide.keyMayFail()) {
      kind = JoinKind.FULL;
    } else if (leftSide.keyMayFail() && kind == JoinKind.INNER) {
      kind = JoinKind.LEFT;
    }
    Carried rows = joined(kind, left, right, join.keys(), Ops.and(conjuncts));

    List<Expr> all = rows.columns();
    int offset = left.rel().types().size();
    Expr leftFlag = all.get(offset - 1);
    Expr rightFlag = all.getLast();
    Expr paired = Ops.and(List.of(leftFlag, rightFlag));
    if (kind != join.kind()) {
      Expr belongs = join.kind() == JoinKind.INNER ? paired : leftFlag;
      Expr keyFailed = ErrorExprs.isError(ErrorExprs.any(List.of(leftFlag, rightFlag)));
      rows =
          rows.withRel(
              new Rel.Filter(rows.rel(), ErrorExprs.test(Ops.OR, List.of(belongs, keyFailed))));
    }

    List<Expr> leftFailed = leftSide.keyMayFail() ? List.of(leftFlag) : List.of();
    List<Expr> rightFailed = rightSide.keyMayFail() ? List.of(rightFlag) : List.of();
    List<Expr> causes = new ArrayList<>(leftFailed);
    causes.addAll(rightFailed);
    if (!risky.isEmpty()) {
      Expr outcome = widened(Ops.and(risky), left);
      causes.add(
          kind == JoinKind.INNER
              ? outcome
              : ErrorExprs.test(Ops.CASE, List.of(paired, outcome, Ops.TRUE)));
    }
    // What a failed key would have matched is unknown. So is a side that might have been padding.
    List<Expr> hidesLeft = join.kind() == JoinKind.FULL ? doubts(causes, left, all) : rightFailed;
    List<Expr> rightColumns = all.subList(offset, all.size());
    List<Expr> hidesRight =
        join.kind() == JoinKind.INNER ? leftFailed : doubts(causes, right, rightColumns);
    List<Expr> columns = new ArrayList<>();
    for (Expr column : all.subList(0, left.width())) {
      columns.add(ErrorExprs.unless(column, hidesLeft));
    }
    for (Expr column : rightColumns.subList(0, right.width())) {
      columns.add(ErrorExprs.unless(column, hidesRight));
    }
    if (single && join.kind() == JoinKind.LEFT) {
      // The left row is there once in any case, so only what reads the right side can fail.
      return new Carried(rows.rel(), rows.width(), left.faults(), rows.fallible(), rows.groupKeys())
          .project(columns, rightFailed);
    }
    return rows.project(columns, causes);
  }

  /** The causes, and a side's faults, given where that side's {@code columns} are in the join. */
  private static List<Expr> doubts(List<Expr> causes, Carried side, List<Expr> columns) {
    return Stream.concat(causes.stream(), side.faults().stream().mapToObj(columns::get)).toList();
  }

  /**
   * A semi or anti join cannot hand on what it saw in right rows. So it becomes a left join to the
   * distinct right rows, and then a test of whether that found any.
   */
  private static Carried existence(Rel.Join join, Carried left, Carried right) {
    boolean mayMatchMany = !join.condition().equals(Ops.TRUE);
    Carried probes = left.plain();
    if (mayMatchMany) {
      // Numbering a row's copies lets each be put together again after the join.
      Rel numbered =
          new Rel.Rank(
              left.rel(), Rel.RankKind.ROW_NUMBER, left.columns(), List.of(), Long.MAX_VALUE);
      probes = left.withRel(numbered).plain();
    }
    Carried found = matchDistinct(join, probes, left.width(), right);
    List<Expr> probeColumns = probes.columns();
    Expr mark = found.columns().get(probes.width());
    Expr fault = ErrorExprs.any(found.faultColumns());
    Rel rows = found.rel();
    if (mayMatchMany) {
      AggregateCall anyMark =
          new AggregateCall(AggregateCall.Kind.MAX, mark, false, Ops.TRUE, Type.BOOLEAN);
      rows =
          new Rel.Aggregate(rows, asKeys(probeColumns), List.of(anyMark, ErrorExprs.count(fault)));
      fault = ErrorExprs.any(List.of(new Expr.Input(probes.width() + 1, Type.BIGINT)));
    }
    Expr unmatched = ErrorExprs.test(Ops.IS_NULL, List.of(mark));
    Expr belongs = join.kind() == JoinKind.SEMI ? mark : unmatched;
    rows =
        new Rel.Filter(rows, ErrorExprs.test(Ops.OR, List.of(belongs, ErrorExprs.isError(fault))));
    BitSet fallible = found.fallible().get(0, left.rel().types().size());
    return new Carried(rows, left.width(), left.faults(), fallible, left.groupKeys())
        .project(left.visibleColumns(), List.of(fault));
  }

  /** The probes' columns, then one that is true where they matched, then some of the right's. */
  private static Carried matchDistinct(
      Rel.Join join, Carried probes, int leftWidth, Carried right) {
    List<Expr> rightColumns = right.columns();
    List<Expr> read = new ArrayList<>(List.of(Ops.TRUE));
    join.keys().forEach(key -> read.add(key.right()));
    join.condition().inputs().stream()
        .filter(index -> index >= leftWidth)
        .forEach(index -> read.add(rightColumns.get(index - leftWidth)));
    BitSet faults = FaultCarrier.with(new BitSet(), read.size());
    BitSet fallible = (BitSet) faults.clone();
    IntStream.range(0, read.size()).filter(at -> right.risks(read.get(at))).forEach(fallible::set);
    Rel groups =
        new Rel.Aggregate(
            right.rel(),
            asKeys(read),
            List.of(ErrorExprs.count(ErrorExprs.any(right.faultColumns()))));
    Carried distinct = new Carried(groups, read.size(), faults, fallible, new BitSet());

    List<Rel.JoinKey> keys = new ArrayList<>();
    for (Rel.JoinKey key : join.keys()) {
      keys.add(
          new Rel.JoinKey(key.left(), distinct.columns().get(1 + keys.size()), key.nullsMatch()));
    }
    Expr condition =
        Renumbering.map(
            join.condition(),
            index ->
                index < leftWidth
                    ? index
                    : probes.width() + read.indexOf(rightColumns.get(index - leftWidth)));
    return carry(
        new Rel.Join(JoinKind.LEFT, probes.rel(), groups, keys, condition),
        probes,
        distinct,
        false);
  }

  /** A condition over both sides' visible columns, made to skip the left side's hidden ones. */
  private static Expr widened(Expr condition, Carried left) {
    int hiddenCount = left.rel().types().size() - left.width();
    return Renumbering.map(condition, index -> index < left.width() ? index : index + hiddenCount);
  }

  private static BitSet beside(BitSet left, int offset, BitSet right) {
    BitSet both = (BitSet) left.clone();
    right.stream().forEach(index -> both.set(offset + index));
    return both;
  }

  private static List<Expr> asKeys(List<Expr> columns) {
    return columns.stream().map(EventTime::markNoWindow).toList();
  }
}
