package dev.dunlin.dataflow;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The prefilters of one version of the plan. Immutable.
 *
 * @param excluded the aggregates that are leaving a prefilter, or have left one. They never go
 *     behind another, so that their rows do not go to and fro
 */
record Prefilters(SortedSet<Integer> operators, SortedSet<Integer> excluded) {
  static final Prefilters NONE = new Prefilters(new TreeSet<>(), new TreeSet<>());

  static Prefilters read(WireReader in) {
    return new Prefilters(new TreeSet<>(in.readInts()), new TreeSet<>(in.readInts()));
  }

  void write(WireWriter out) {
    out.writeInts(List.copyOf(operators)).writeInts(List.copyOf(excluded));
  }

  /** Whether a prefilter's members are on their way out. */
  boolean isLeft(PrefilterMove move) {
    return excluded.contains(move.members().getFirst().number());
  }

  Prefilters with(int threshold) {
    return new Prefilters(union(operators, List.of(threshold)), excluded);
  }

  Prefilters excluding(Collection<Integer> aggregates) {
    return new Prefilters(operators, union(excluded, aggregates));
  }

  /** For any operator that leaves the plan. */
  Prefilters without(int operator) {
    if (!operators.contains(operator) && !excluded.contains(operator)) {
      return this;
    }
    Prefilters rest = new Prefilters(new TreeSet<>(operators), new TreeSet<>(excluded));
    rest.operators.remove(operator);
    rest.excluded.remove(operator);
    return rest;
  }

  private static SortedSet<Integer> union(SortedSet<Integer> some, Collection<Integer> more) {
    SortedSet<Integer> all = new TreeSet<>(some);
    all.addAll(more);
    return all;
  }
}
