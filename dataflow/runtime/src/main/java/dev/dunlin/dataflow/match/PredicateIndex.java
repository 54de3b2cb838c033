package dev.dunlin.dataflow.match;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.expr.Expr;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a batch that meet each of many filters. Each distinct condition is answered at
 * most once, as a set of rows, and a filter intersects its conditions' sets. A filter that has an
 * equality is looked at only if some row meets that equality. Immutable.
 */
final class PredicateIndex {
  /** Takes a filter's number and the rows that meet it, of which there is at least one. */
  interface Matches {
    void accept(int filter, int[] rows);
  }

  /** How a condition is answered, cheapest first. */
  private sealed interface Check {}

  private record Hashed(int condition) implements Check {}

  private record Bounded(int index, long bound, int level, boolean below) implements Check {}

  private record Evaluated(int condition, CompiledExpression compiledExpression, int users)
      implements Check {}

  /**
   * An index computes its value for all rows. With fewer conditions on it than this, each does
   * better to compute it for the rows that its filter's other conditions have left.
   */
  private static final int COMPUTED_USERS_MIN = 6;

  /** A bound is compared with each candidate if no more than this many in 64 rows are left. */
  private static final int COMPARED_PER_WORD = 16;

  private final List<EqualityIndex> equalities = new ArrayList<>();
  private final List<RangeIndex> ranges = new ArrayList<>();
  private final Check[][] checksByFilter;

  /** For each condition, the filters that it wakes. */
  private final IntArrayList[] woken;

  private final IntArrayList alwaysAwake = new IntArrayList();

  /** A filter is a list of conditions that must all be true. */
  PredicateIndex(List<List<CompiledExpression>> filters) {
    Map<CompiledExpression, Integer> users = new LinkedHashMap<>();
    filters.forEach(filter ->
        filter.forEach(compiledExpression -> users.merge(compiledExpression, 1, Integer::sum)));
    Map<CompiledExpression, Check> checks = plan(users);
    woken = new IntArrayList[users.size()];
    Arrays.setAll(woken, _ -> new IntArrayList(1));
    checksByFilter = new Check[filters.size()][];
    // Of a filter's equalities, the one that fewest filters have is likely the rarest in the rows.
    Comparator<CompiledExpression> order =
        Comparator.<CompiledExpression>comparingInt(
                compiledExpression -> cost(requireNonNull(checks.get(compiledExpression))))
            // The users of an evaluated condition share its cost.
            .thenComparingLong(each ->
                checks.get(each) instanceof Evaluated own
                    ? each.cost() / own.users()
                    : requireNonNull(users.get(each)));
    for (int filter = 0; filter < filters.size(); filter++) {
      Check[] own =
          filters.get(filter).stream().sorted(order).map(checks::get).toArray(Check[]::new);
      checksByFilter[filter] = own;
      (own.length > 0 && own[0] instanceof Hashed first ? woken[first.condition()] : alwaysAwake)
          .add(filter);
    }
  }

  /** Reports, in no particular order, the wanted filters that some row of a batch meets. */
  void match(Batch batch, IntPredicate isWanted, Matches matches) {
    if (batch.isEmpty()) {
      return;
    }
    Probe probe = new Probe(batch, isWanted, matches);
    IntArrayList met = new IntArrayList();
    for (EqualityIndex index : equalities) {
      index.probe(batch, probe.rowsByCondition, met);
    }
    for (int i = 0; i < met.size(); i++) {
      probe.test(woken[met.get(i)]);
    }
    probe.test(alwaysAwake);
  }

  private Map<CompiledExpression, Check> plan(Map<CompiledExpression, Integer> users) {
    Map<CompiledExpression, Check> checks = new HashMap<>();
    Map<Expr, Map<CompiledExpression, Comparison.OneOf>> oneOfs = new LinkedHashMap<>();
    Map<Expr, Map<CompiledExpression, Comparison.Bound>> bounds = new LinkedHashMap<>();
    for (CompiledExpression compiledExpression : users.keySet()) {
      switch (compiledExpression.comparison()) {
        case null -> {}
        case Comparison.OneOf oneOf ->
            oneOfs
                .computeIfAbsent(oneOf.value(), _ -> new LinkedHashMap<>())
                .put(compiledExpression, oneOf);
        case Comparison.Bound bound ->
            bounds
                .computeIfAbsent(bound.value(), _ -> new LinkedHashMap<>())
                .put(compiledExpression, bound);
      }
    }
    // An index on a value that only one condition reads would be slower than that condition.
    oneOfs.entrySet().removeIf(group -> !isWorthAnIndex(group.getKey(), group.getValue().size()));
    bounds.entrySet().removeIf(group -> !isWorthAnIndex(group.getKey(), group.getValue().size()));
    oneOfs.forEach((value, group) -> {
      EqualityIndex index = new EqualityIndex(value);
      group.forEach((compiledExpression, oneOf) -> {
        index.add(checks.size(), oneOf.cells());
        checks.put(compiledExpression, new Hashed(checks.size()));
      });
      equalities.add(index);
    });
    bounds.forEach((value, group) -> {
      RangeIndex index =
          new RangeIndex(
              value, group.values().stream().mapToLong(Comparison.Bound::bound).toArray());
      group.forEach((compiledExpression, bound) ->
          checks.put(
              compiledExpression,
              new Bounded(
                  ranges.size(), bound.bound(), index.level(bound.bound()), bound.below())));
      ranges.add(index);
    });
    users.forEach((compiledExpression, count) ->
        checks.putIfAbsent(
            compiledExpression, new Evaluated(checks.size(), compiledExpression, count)));
    return checks;
  }

  private static boolean isWorthAnIndex(Expr value, int conditionCount) {
    return conditionCount >= (value instanceof Expr.Input ? 2 : COMPUTED_USERS_MIN);
  }

  private static int cost(Check check) {
    return switch (check) {
      case Hashed _ -> 0;
      case Bounded _ -> 1;
      case Evaluated _ -> 2;
    };
  }

  /** What is known of one batch so far. */
  private final class Probe {
    private final Batch batch;
    private final IntPredicate isWanted;
    private final Matches matches;
    private final long[] @Nullable [] rowsByCondition = new long[woken.length][];
    private final long[] @Nullable [] reachedByIndex = new long[ranges.size()][];
    private final @Nullable LongColumn[] valuesByIndex = new LongColumn[ranges.size()];
    private final long[] all;
    private final long[] candidates;

    Probe(Batch batch, IntPredicate isWanted, Matches matches) {
      this.isWanted = isWanted;
      this.batch = batch;
      this.matches = matches;
      all = RowSets.all(batch.size());
      candidates = new long[all.length];
    }

    void test(IntArrayList filters) {
      for (int i = 0; i < filters.size(); i++) {
        int filter = filters.get(i);
        if (isWanted.test(filter) && narrow(checksByFilter[filter])) {
          matches.accept(filter, RowSets.rows(candidates));
        }
      }
    }

    private boolean narrow(Check[] checks) {
      System.arraycopy(all, 0, candidates, 0, all.length);
      for (Check check : checks) {
        boolean anyLeft =
            switch (check) {
              case Hashed hashed -> {
                long[] rows = rowsByCondition[hashed.condition()];
                yield rows != null && RowSets.retain(candidates, rows);
              }
              case Bounded bounded -> retain(bounded);
              case Evaluated evaluated -> RowSets.retain(candidates, evaluate(evaluated));
            };
        if (!anyLeft) {
          return false;
        }
      }
      return true;
    }

    /**
     * The sets of all levels take a word for each bound and 64 rows, so few candidates do without.
     */
    private boolean retain(Bounded check) {
      int index = check.index();
      LongColumn values = valuesByIndex[index];
      if (values == null) {
        values = ranges.get(index).values(batch);
        valuesByIndex[index] = values;
      }
      long[] reached = reachedByIndex[index];
      if (reached == null && RowSets.count(candidates) <= COMPARED_PER_WORD * candidates.length) {
        return RangeIndex.compare(candidates, values, check.bound(), check.below());
      }
      if (reached == null) {
        reached = ranges.get(index).probe(values);
        reachedByIndex[index] = reached;
      }
      return RangeIndex.retain(candidates, reached, check.level(), check.below());
    }

    /** A set that holds the candidates that meet the condition, and no candidate that does not. */
    private long[] evaluate(Evaluated check) {
      long[] known = rowsByCondition[check.condition()];
      if (known != null) {
        return known;
      }
      if (CompiledExpression.isCheaperOnSome(RowSets.count(candidates), check.users(), batch)) {
        return RowSets.of(
            check.compiledExpression().evaluator().select(batch, RowSets.rows(candidates)),
            batch.size());
      }
      known = RowSets.of(check.compiledExpression().evaluator().select(batch), batch.size());
      rowsByCondition[check.condition()] = known;
      return known;
    }
  }
}
