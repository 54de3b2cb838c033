package dev.dunlin.plan;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ranks that tell equal rows apart, so that a sort does not mix their series. Such a rank has
 * no order, and one hash for its partition. Its places need only differ, so any filter may go below
 * it.
 */
public final class CopyNumbers {
  private CopyNumbers() {}

  public static boolean are(Rel.Rank rank) {
    return rank.kind() == Rel.RankKind.ROW_NUMBER
        && rank.order().isEmpty()
        && rank.placeMax() == Long.MAX_VALUE
        && rank.partition().size() == 1
        && rank.partition().getFirst() instanceof Expr.Call hash
        && hash.function().equals(Ops.KEY_HASH);
  }

  /** A whole plan, without those that nothing reads. */
  public static Rel withoutUnread(Rel plan) {
    BitSet all = new BitSet();
    all.set(0, plan.types().size());
    return areIn(plan) ? withoutUnread(plan, all) : plan;
  }

  /** A plan that numbers the rows of shards before each series, so equal ones take turns. */
  public static Rel beforeEachSeries(Rel plan) {
    Rel below = Rels.map(plan, CopyNumbers::beforeEachSeries, expr -> expr);
    if (!(below instanceof Rel.Repeat(Rel rows, Expr count))
        || Rels.isListed(rows)
        || Rels.isSeries(rows)) {
      return below;
    }
    List<Expr> columns = Ops.identity(rows.types());
    List<Expr> hashed = columns.isEmpty() ? List.of(Ops.TRUE) : columns;
    List<Expr> hash = List.of(new Expr.Call(Ops.KEY_HASH, hashed, Type.BIGINT));
    Rel numbered = new Rel.Rank(rows, Rel.RankKind.ROW_NUMBER, hash, List.of(), Long.MAX_VALUE);
    return new Rel.Repeat(new Rel.Project(numbered, columns), count);
  }

  private static boolean areIn(Rel plan) {
    return (plan instanceof Rel.Rank rank && are(rank))
        || Rels.inputs(plan).stream().anyMatch(CopyNumbers::areIn);
  }

  private static Rel withoutUnread(Rel rel, BitSet read) {
    if (rel instanceof Rel.Rank rank && are(rank) && !read.get(rank.input().types().size())) {
      return new Rel.Project(
          withoutUnread(rank.input(), read),
          Lists.concat(
              Ops.identity(rank.input().types()), List.of(new Expr.Literal(Type.BIGINT, 1L))));
    }
    BitSet below = readOfInputs(rel, read);
    int[] offset = {0};
    return Rels.map(
        rel,
        input -> {
          int from = offset[0];
          int width = input.types().size();
          offset[0] += rel instanceof Rel.Union ? 0 : width;
          return withoutUnread(input, below.get(from, from + width));
        },
        expr -> expr);
  }

  /** The columns that a step needs to give some of its own. A join's sides lie side by side. */
  private static BitSet readOfInputs(Rel rel, BitSet read) {
    BitSet below =
        rel instanceof Rel.Project || rel instanceof Rel.Aggregate
            ? new BitSet()
            : (BitSet) read.clone();
    List<Expr> computed =
        switch (rel) {
          case Rel.Scan _, Rel.Values _, Rel.Union _ -> List.of();
          case Rel.Filter filter -> List.of(filter.condition());
          case Rel.Project project -> read.stream().mapToObj(project.columns()::get).toList();
          case Rel.Partitioned step -> step.expressions();
          case Rel.Aggregate groups ->
              Lists.concat(
                  groups.keys(),
                  groups.calls().stream()
                      .flatMap(call -> Stream.of(call.argument(), call.filter()))
                      .toList());
          case Rel.Join join ->
              Lists.concat(
                  List.of(join.condition()),
                  beside(
                      join.left(),
                      join.keys().stream().map(Rel.JoinKey::left).toList(),
                      join.keys().stream().map(Rel.JoinKey::right).toList()));
          case Rel.AsOf join -> beside(join.left(), join.leftTerms(), join.rightTerms());
        };
    computed.forEach(expr -> below.or(expr.inputs()));
    return below;
  }

  private static List<Expr> beside(Rel left, List<Expr> ofLeft, List<Expr> ofRight) {
    int width = left.types().size();
    return Lists.concat(ofLeft, ofRight.stream().map(term -> term.shifted(width)).toList());
  }
}
