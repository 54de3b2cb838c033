package dev.dunlin.operators.rewrite;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.CopyNumbers;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Drops each column of a plan as soon as nothing above reads it. */
public final class ColumnPruning {
  private ColumnPruning() {}

  public static Rel apply(Rel rel) {
    return prune(rel, range(rel.types().size()));
  }

  /** The plan with just the {@code wanted} columns. */
  private static Rel prune(Rel rel, BitSet wanted) {
    return switch (rel) {
      case Rel.Scan _, Rel.Values _ -> narrow(rel, range(rel.types().size()), wanted);
      case Rel.Filter filter -> {
        BitSet read = union(wanted, List.of(filter.condition()));
        yield narrow(over(filter, read), read, wanted);
      }
      case Rel.Project project -> {
        List<Expr> columns = wanted.stream().mapToObj(project.columns()::get).toList();
        yield over(new Rel.Project(project.input(), columns), union(new BitSet(), columns));
      }
      case Rel.Join join -> pruneJoin(join, wanted);
      case Rel.AsOf join -> pruneAsOf(join, wanted);
      case Rel.Aggregate aggregate -> pruneAggregate(aggregate, wanted);
      case Rel.Partitioned step when ignoresTies(step) -> {
        int width = step.input().types().size();
        BitSet read = union(wanted.get(0, width), step.expressions());
        BitSet present = (BitSet) read.clone();
        present.set(width, rel.types().size());
        yield narrow(over(step, read), present, wanted);
      }
      // All of the input's columns break ties.
      case Rel.Partitioned step ->
          narrow(over(step, range(step.input().types().size())), range(rel.types().size()), wanted);
      case Rel.Union _ -> Rels.map(rel, input -> prune(input, wanted), expr -> expr);
    };
  }

  /** Whether a step gives the same whatever the order of the rows that tie. */
  static boolean ignoresTies(Rel.Partitioned step) {
    return switch (step) {
      case Rel.Rank rank -> CopyNumbers.are(rank);
      case Rel.Repeat _, Rel.Timed _ -> true;
      case Rel.Window window ->
          window.calls().stream()
              .noneMatch(call ->
                  call.frame().countsRows()
                      || call.kind() == WindowCall.Kind.FIRST
                      || call.kind() == WindowCall.Kind.LAST
                      || call.kind() == WindowCall.Kind.NTH);
    };
  }

  private static Rel pruneJoin(Rel.Join join, BitSet wanted) {
    int leftWidth = join.left().types().size();
    int width = leftWidth + join.right().types().size();
    BitSet read = union(wanted, List.of(join.condition()));
    for (Rel.JoinKey key : join.keys()) {
      read.or(key.left().inputs());
      key.right().inputs().stream().forEach(index -> read.set(leftWidth + index));
    }
    BitSet left = read.get(0, leftWidth);
    BitSet right = read.get(leftWidth, width);
    List<Rel.JoinKey> keys =
        join.keys().stream()
            .map(key ->
                new Rel.JoinKey(
                    Renumbering.onto(left, key.left()),
                    Renumbering.onto(right, key.right()),
                    key.nullsMatch()))
            .toList();
    Rel pruned =
        new Rel.Join(
            join.kind(),
            prune(join.left(), left),
            prune(join.right(), right),
            keys,
            Renumbering.onto(read, join.condition()));
    return narrow(pruned, read.get(0, join.types().size()), wanted);
  }

  private static Rel pruneAsOf(Rel.AsOf join, BitSet wanted) {
    int leftWidth = join.left().types().size();
    BitSet left = union(wanted.get(0, leftWidth), join.leftTerms());
    BitSet right = union(wanted.get(leftWidth, join.types().size()), join.rightTerms());
    BitSet present = (BitSet) left.clone();
    right.stream().forEach(index -> present.set(leftWidth + index));
    Rel pruned =
        join.with(
            prune(join.left(), left),
            term -> Renumbering.onto(left, term),
            prune(join.right(), right),
            term -> Renumbering.onto(right, term));
    return narrow(pruned, present, wanted);
  }

  private static Rel pruneAggregate(Rel.Aggregate aggregate, BitSet wanted) {
    int keyCount = aggregate.keys().size();
    BitSet kept = range(keyCount);
    kept.or(wanted);
    List<AggregateCall> calls =
        kept.stream().skip(keyCount).mapToObj(at -> aggregate.calls().get(at - keyCount)).toList();
    List<Expr> read = new ArrayList<>(aggregate.keys());
    calls.forEach(call -> read.addAll(List.of(call.argument(), call.filter())));
    Rel fewer = aggregate.with(aggregate.input(), aggregate.keys(), calls);
    return narrow(over(fewer, union(new BitSet(), read)), kept, wanted);
  }

  /** A step of one input, over just the columns of it that are {@code read}. */
  private static Rel over(Rel rel, BitSet read) {
    return Rels.map(rel, input -> prune(input, read), expr -> Renumbering.onto(read, expr));
  }

  /** From a plan that has the {@code present} columns, the {@code wanted} ones. */
  private static Rel narrow(Rel rel, BitSet present, BitSet wanted) {
    if (present.equals(wanted)) {
      return rel;
    }
    List<Expr> columns = Ops.identity(rel.types());
    return new Rel.Project(
        rel, wanted.stream().mapToObj(at -> columns.get(Renumbering.place(present, at))).toList());
  }

  private static BitSet union(BitSet columns, List<Expr> readers) {
    BitSet all = (BitSet) columns.clone();
    readers.forEach(reader -> all.or(reader.inputs()));
    return all;
  }

  static BitSet range(int count) {
    BitSet all = new BitSet();
    all.set(0, count);
    return all;
  }
}
