package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.EventTime;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.TimeComparison;
import dev.dunlin.plan.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a view's as-of join as an ordinary join on its key and a short <em>bucket</em> of time. So
 * a busy key spreads over the ring, and a changed right row finds just the left rows of its period.
 *
 * <p>A left row's match is in its own bucket, or was in force when that bucket began. So each
 * bucket that has left rows puts a <em>probe</em> among the right rows, and a window function gives
 * that probe the last rows before it. A partition lives in one shard's memory, so that window
 * covers only one <em>span</em> of buckets. What was in force when the span began is found in the
 * same way, by a window over a probe and the last right rows of each span.
 *
 * <p>The words "before" and "last" are for a join that looks back. One that looks ahead sorts the
 * other way. The journal's as-of-joins.md has the other designs.
 */
public final class AsOfBuckets {
  private static final Frame SO_FAR = new Frame(Frame.UNBOUNDED, new Frame.Rows(0));

  /** A bucket is about as short as an epoch, so that a busy key's newest rows spread too. */
  private static final Widths TIMESTAMPS = new Widths(1L << 15, 1L << 32);

  /** Such numbers are mostly milliseconds or a sequence. */
  private static final Widths LARGE_NUMBERS = new Widths(1L << 4, 1L << 20);

  private static final Widths SMALL_NUMBERS = new Widths(1, 1L << 16);

  private record Widths(long bucket, long span) {}

  private final Rel.AsOf join;

  /** Null for a type that is not a count. Each value is then a bucket, and all are in one span. */
  private final @Nullable Widths widths;

  /** The right columns that are kept: the key, the terms of the order, and others that are read. */
  private final List<Expr> kept;

  // The windows' rows have the kept columns, and then their span and their bucket.
  private final List<Expr> cells;
  private final List<Expr> key;
  private final Expr time;
  private final Expr span;
  private final Expr bucket;

  private AsOfBuckets(Rel.AsOf join, BitSet read) {
    this.join = join;
    widths = widthsOf(join.rightTime().type());
    List<Expr> right = Ops.identity(join.right().types());
    kept = new ArrayList<>(join.rightTerms());
    read.stream().mapToObj(right::get).filter(column -> !kept.contains(column)).forEach(kept::add);
    cells = Ops.identity(Ops.types(kept));
    key = cells.subList(0, join.keys().size());
    time = cells.get(key.size());
    span = new Expr.Input(cells.size(), Type.BIGINT);
    bucket = new Expr.Input(cells.size() + 1, bucketOf(time).type());
  }

  /** A plan with the same rows, but NULL in the right columns that are not {@code read}. */
  public static Rel plan(Rel.AsOf join, BitSet read) {
    BitSet ofRight = read.get(join.left().types().size(), join.types().size());
    return new AsOfBuckets(join, ofRight).joined(ofRight);
  }

  private static @Nullable Widths widthsOf(Type type) {
    return switch (type.kind()) {
      case TIMESTAMP, TIMESTAMPTZ -> TIMESTAMPS;
      case BIGINT, NUMERIC -> type.heldAsLong() ? LARGE_NUMBERS : null;
      case SMALLINT, INTEGER, DATE -> SMALL_NUMBERS;
      default -> null;
    };
  }

  private Rel joined(BitSet read) {
    List<Expr> right = Ops.identity(join.right().types());
    List<Expr> columns = new ArrayList<>(Ops.identity(join.left().types()));
    int leftWidth = columns.size();
    for (int at = 0; at < right.size(); at++) {
      columns.add(
          read.get(at)
              ? cells.get(kept.indexOf(right.get(at))).shifted(leftWidth)
              : new Expr.Literal(right.get(at).type(), null));
    }
    List<Rel.JoinKey> keys = new ArrayList<>();
    for (Rel.JoinKey written : join.keys()) {
      keys.add(new Rel.JoinKey(written.left(), key.get(keys.size()), written.nullsMatch()));
    }
    keys.add(new Rel.JoinKey(bucketOf(join.leftTime()), bucket, false));
    Expr end = new Expr.Input(leftWidth + cells.size(), time.type());
    Expr isInPeriod =
        Ops.and(
            List.of(
                hasBegun(time.shifted(leftWidth)),
                ErrorExprs.test(Ops.OR, List.of(Ops.isNull(end), Ops.not(hasBegun(end))))));
    Expr condition =
        join.count() == 1
            ? ErrorExprs.test(PlanFunctions.ONE_MATCH, List.of(isInPeriod))
            : isInPeriod;
    return new Rel.Project(
        new Rel.Join(Rel.JoinKind.LEFT, join.left(), periods(), List.copyOf(keys), condition),
        List.copyOf(columns));
  }

  private Expr hasBegun(Expr start) {
    return new TimeComparison(join.leftTime(), start, join.looksBack(), join.isStrict())
        .condition();
  }

  /**
   * Each right row for each bucket in which it is in force: its kept columns, the time at which it
   * gives way if that is in the bucket, and the bucket.
   */
  private Rel periods() {
    List<Rel> rows = new ArrayList<>(List.of(rightRows(), probes(bucketOf(join.leftTime()))));
    if (widths != null) {
      rows.add(inForceAtSpans());
    }
    List<WindowCall> nextTimes = new ArrayList<>();
    for (int ahead = 1; ahead <= join.count(); ahead++) {
      Frame.Edge row = new Frame.Rows(ahead);
      nextTimes.add(new WindowCall(WindowCall.Kind.FIRST, time, new Frame(row, row), time.type()));
    }
    Rel sorted = window(rows, Lists.concat(key, List.of(span)), bucket, nextTimes);
    List<Expr> lastFirst = Ops.identity(sorted.types()).reversed();
    Expr isOwn = ErrorExprs.test(Ops.EQUAL, List.of(spanOf(time), span));
    // Rows that tie could be many, and all but the last few are never in force.
    Expr lasts = Ops.not(ErrorExprs.test(Ops.NOT_DISTINCT, List.of(time, lastFirst.getFirst())));
    List<Rel> parts = new ArrayList<>();
    parts.add(
        new Rel.Project(
            new Rel.Filter(sorted, Ops.and(List.of(Ops.isNotNull(time), isOwn, lasts))),
            period(cells, lastFirst.getFirst())));
    for (int back = 0; back < join.count(); back++) {
      parts.add(new Rel.Project(answered(sorted, back), period(found(back), lastFirst.get(back))));
    }
    return new Rel.Union(parts);
  }

  private List<Expr> period(List<Expr> row, Expr end) {
    Expr endsHere = ErrorExprs.test(Ops.EQUAL, List.of(bucketOf(end), bucket));
    return Lists.concat(row, List.of(Ops.onlyIf(endsHere, end), bucket));
  }

  /** For each span that has left rows, the last right rows before it, as rows of that span. */
  private Rel inForceAtSpans() {
    Rel right = rightRows();
    Rel ranked =
        new Rel.Rank(
            right,
            Rel.RankKind.ROW_NUMBER,
            Lists.concat(key, List.of(span)),
            nearestFirst(),
            join.count());
    Rel last = new Rel.Project(ranked, Ops.identity(right.types()));
    Rel sorted = window(List.of(last, probes(null)), key, span, List.of());
    List<Rel> parts = new ArrayList<>();
    for (int back = 0; back < join.count(); back++) {
      List<Expr> row = found(back);
      parts.add(
          new Rel.Project(
              answered(sorted, back),
              Lists.concat(row, List.of(span, bucketOf(row.get(key.size()))))));
    }
    return new Rel.Union(parts);
  }

  /** Sorts probes and right rows by time, and gives each row the last right rows so far. */
  private Rel window(List<Rel> rows, List<Expr> partition, Expr unit, List<WindowCall> others) {
    List<SortKey> order = new ArrayList<>();
    order.add(new SortKey(unit, !join.looksBack(), false));
    // A probe has no time, and stands at the start of its unit.
    order.add(new SortKey(time, !join.looksBack(), true));
    nearestFirst().stream()
        .skip(1)
        .forEach(tie -> order.add(new SortKey(tie.value(), !tie.descending(), !tie.nullsFirst())));
    List<WindowCall> calls = new ArrayList<>();
    for (int back = 0; back < join.count(); back++) {
      for (Expr cell : cells.subList(key.size(), cells.size())) {
        calls.add(new WindowCall(cell, SO_FAR, new WindowCall.Nth(Ops.isNotNull(time), -1 - back)));
      }
    }
    return new Rel.Window(new Rel.Union(rows), partition, order, Lists.concat(calls, others));
  }

  /** The kept columns of a right row that a window has found. {@code back} is 0 for the last. */
  private List<Expr> found(int back) {
    List<Expr> own = cells.subList(key.size(), cells.size());
    int shift = (back + 1) * own.size() + 2;
    return Lists.concat(key, own.stream().map(cell -> cell.shifted(shift)).toList());
  }

  /** The probes for which a window has found such a row. */
  private Rel answered(Rel sorted, int back) {
    Expr isFound = Ops.isNotNull(found(back).get(key.size()));
    return new Rel.Filter(sorted, Ops.and(List.of(Ops.isNull(time), isFound)));
  }

  private List<SortKey> nearestFirst() {
    return IntStream.range(0, join.order().size())
        .mapToObj(at -> join.order().get(at).map(_ -> cells.get(key.size() + at)))
        .toList();
  }

  private Rel rightRows() {
    return new Rel.Project(
        matchable(join.right(), join.rightTerms()),
        Lists.concat(kept, List.of(spanOf(join.rightTime()), bucketOf(join.rightTime()))));
  }

  /** One for each key and span of the left rows, and for each bucket if that is given. */
  private Rel probes(@Nullable Expr leftBucket) {
    List<Expr> groups = new ArrayList<>(join.leftTerms().subList(0, key.size()));
    groups.replaceAll(EventTime::markNoWindow);
    groups.add(spanOf(join.leftTime()));
    if (leftBucket != null) {
      groups.add(leftBucket);
    }
    List<Expr> grouped = Ops.identity(Ops.types(groups));
    List<Expr> columns = new ArrayList<>();
    for (Expr cell : cells) {
      columns.add(
          key.contains(cell)
              ? typedAs(cell, grouped.get(columns.size()))
              : new Expr.Literal(cell.type(), null));
    }
    columns.add(grouped.get(key.size()));
    columns.add(
        leftBucket == null
            ? new Expr.Literal(bucket.type(), null)
            : typedAs(bucket, grouped.getLast()));
    return new Rel.Project(
        new Rel.Aggregate(matchable(join.left(), join.leftTerms()), List.copyOf(groups), List.of()),
        List.copyOf(columns));
  }

  /** The two sides' terms are held alike, but a cast of one to the other's type could fail. */
  private static Expr typedAs(Expr right, Expr left) {
    return left.type().equals(right.type())
        ? left
        : new Expr.Call(Ops.UNLESS_ERROR, List.of(left), right.type());
  }

  private Rel matchable(Rel side, List<Expr> terms) {
    return new Rel.Filter(
        side,
        Ops.and(
            IntStream.rangeClosed(0, key.size())
                .filter(at -> at == key.size() || !join.keys().get(at).nullsMatch())
                .mapToObj(at -> Ops.isNotNull(terms.get(at)))
                .toList()));
  }

  private Expr bucketOf(Expr value) {
    return widths == null ? Casts.canonical(value) : BandJoins.bucket(value, widths.bucket(), 0);
  }

  private Expr spanOf(Expr value) {
    return widths == null
        ? new Expr.Literal(Type.BIGINT, 0L)
        : BandJoins.bucket(value, widths.span(), 0);
  }
}
