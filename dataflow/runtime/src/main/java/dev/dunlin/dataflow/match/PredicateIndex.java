package dev.dunlin.dataflow.match;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.operators.state.Ids;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a batch that meet each of many filters. Comparisons with constants are answered
 * by indexes, for {@linkplain FilterBlock 64 filters at once} or from {@link Postings}, so a filter
 * that no row meets costs next to nothing. Its other conditions are evaluated on the rows that are
 * left. Immutable.
 */
final class PredicateIndex {
  /** Takes a filter's number and the rows that meet it, of which there is at least one. */
  interface Matches {
    void accept(int filter, int[] rows);
  }

  /**
   * An index computes its value for all rows. With fewer conditions on it than this, each does
   * better to compute it for the rows that its filter's other conditions have left.
   */
  private static final int COMPUTED_USERS_MIN = 6;

  /** An index of equalities with more classes has postings, and no words in the blocks. */
  private static final int BLOCK_CLASSES_MAX = 128;

  /**
   * So many filters share their indexes of bounds. With one for all, the blocks' words would grow
   * with the square of the filters.
   */
  private static final int RANGE_FILTERS_MAX = 16 * FilterBlock.FILTERS_MAX;

  // How a filter's first rows are found, unless by the postings of an index with a number.
  private static final int ALL_ROWS = -2;
  private static final int BY_BLOCK = -1;

  /** A condition that no index answers. */
  private record Residual(int number, Evaluator evaluator, long cost, int users) {}

  /**
   * @param posted the comparison that postings answer, if the access is by those
   * @param compared those that its block answers
   */
  private record Filter(
      int number,
      int access,
      Comparison.@Nullable OneOf posted,
      List<Comparison> compared,
      List<Residual> residuals) {}

  /** The filters with one access. */
  private record Group(
      int access, List<Filter> filters, List<FilterBlock> blocks, @Nullable Postings postings) {}

  private final List<ValueIndex> indexes = new ArrayList<>();
  private final Map<Expr, Integer> equalities = new HashMap<>();
  private final Map<Expr, Integer> boundedValues = new HashMap<>();
  private final Map<CompiledExpression, Residual> residuals = new HashMap<>();
  private final List<Group> groups = new ArrayList<>();

  /** A filter is a list of conditions that must all be true. */
  PredicateIndex(List<List<CompiledExpression>> filters) {
    Map<CompiledExpression, Integer> users = new LinkedHashMap<>();
    filters.forEach(filter -> filter.forEach(condition -> users.merge(condition, 1, Integer::sum)));
    List<Comparison> comparisons =
        users.keySet().stream()
            .map(CompiledExpression::comparison)
            .filter(Objects::nonNull)
            .toList();
    byValue(comparisons, Comparison.OneOf.class)
        .forEach((value, own) -> {
          if (isWorthAnIndex(value, own.size())) {
            equalities.put(value, add(new EqualityIndex(value, own)));
          }
        });
    byValue(comparisons, Comparison.Bound.class)
        .forEach((value, own) -> {
          if (isWorthAnIndex(value, own.size())) {
            boundedValues.put(value, indexes.size() + boundedValues.size());
          }
        });
    Map<Integer, List<Filter>> byAccess = new TreeMap<>();
    for (int number = 0; number < filters.size(); number++) {
      Filter filter = plan(number, filters.get(number), users);
      byAccess.computeIfAbsent(filter.access(), _ -> new ArrayList<>()).add(filter);
    }
    byAccess.forEach((access, own) -> groups.add(group(access, own)));
  }

  /** Reports, in no particular order, the wanted filters that some row of a batch meets. */
  void match(Batch batch, IntPredicate isWanted, Matches matches) {
    if (!batch.isEmpty()) {
      Probe probe = new Probe(batch, isWanted, matches);
      for (Group group : groups) {
        probe.match(group);
      }
    }
  }

  private static Map<Expr, List<Comparison>> byValue(
      List<Comparison> comparisons, Class<? extends Comparison> kind) {
    return comparisons.stream()
        .filter(kind::isInstance)
        .collect(Collectors.groupingBy(Comparison::value, LinkedHashMap::new, Collectors.toList()));
  }

  /** An index on a value that only one condition reads would be slower than that condition. */
  private static boolean isWorthAnIndex(Expr value, int conditionCount) {
    return conditionCount >= (value instanceof Expr.Input ? 2 : COMPUTED_USERS_MIN);
  }

  private int add(ValueIndex index) {
    indexes.add(index);
    return indexes.size() - 1;
  }

  private Filter plan(
      int number, List<CompiledExpression> conditions, Map<CompiledExpression, Integer> users) {
    Comparison.OneOf posted =
        conditions.stream()
            .map(CompiledExpression::comparison)
            .filter(Comparison.OneOf.class::isInstance)
            .map(Comparison.OneOf.class::cast)
            .filter(each -> !each.negated() && classCount(each) > BLOCK_CLASSES_MAX)
            .findFirst()
            .orElse(null);
    List<Comparison> compared = new ArrayList<>();
    List<Residual> rest = new ArrayList<>(0);
    for (CompiledExpression condition : conditions) {
      switch (condition.comparison()) {
        case Comparison.Bound bound when boundedValues.containsKey(bound.value()) ->
            compared.add(bound);
        case Comparison.OneOf oneOf
            when equalities.containsKey(oneOf.value()) && classCount(oneOf) <= BLOCK_CLASSES_MAX ->
            compared.add(oneOf);
        case Comparison.OneOf oneOf when oneOf.equals(posted) -> {}
        case null, default ->
            rest.add(
                residuals.computeIfAbsent(
                    condition,
                    _ ->
                        new Residual(
                            residuals.size(),
                            condition.evaluator(),
                            condition.cost(),
                            requireNonNull(users.get(condition)))));
      }
    }
    // The users of a condition share its cost.
    rest.sort(Comparator.comparingLong(each -> each.cost() / each.users()));
    int access = posted != null ? numberOf(posted) : compared.isEmpty() ? ALL_ROWS : BY_BLOCK;
    return new Filter(number, access, posted, compared, List.copyOf(rest));
  }

  /** That of an equality's index. The values with bounds have the numbers after those. */
  private int numberOf(Comparison comparison) {
    return requireNonNull(
        (comparison instanceof Comparison.OneOf ? equalities : boundedValues)
            .get(comparison.value()));
  }

  /** 0 if its value has no index. */
  private int classCount(Comparison.OneOf oneOf) {
    return equalities.containsKey(oneOf.value()) ? indexes.get(numberOf(oneOf)).classCount() : 0;
  }

  private Group group(int access, List<Filter> unsorted) {
    // Filters that compare the same values go together, so that a block needs few indexes.
    Map<BitSet, List<Filter>> byValues = new LinkedHashMap<>();
    for (Filter filter : unsorted) {
      BitSet values = new BitSet();
      filter.compared().forEach(each -> values.set(numberOf(each)));
      byValues.computeIfAbsent(values, _ -> new ArrayList<>()).add(filter);
    }
    List<Filter> filters = new ArrayList<>();
    byValues.values().forEach(filters::addAll);
    List<FilterBlock> blocks = new ArrayList<>();
    filters.stream()
        .gather(Gatherers.windowFixed(RANGE_FILTERS_MAX))
        .forEachOrdered(some -> blocks.addAll(blocksOf(some)));
    return new Group(
        access,
        filters,
        blocks,
        access < 0 ? null : postingsOf(filters, (EqualityIndex) indexes.get(access)));
  }

  private static Postings postingsOf(List<Filter> filters, EqualityIndex index) {
    return new Postings(
        filters.stream()
            .map(filter ->
                requireNonNull(filter.posted()).cells().stream().mapToInt(index::classOf).toArray())
            .toList(),
        index.classCount());
  }

  private List<FilterBlock> blocksOf(List<Filter> filters) {
    Map<Expr, Integer> ranges = new HashMap<>();
    byValue(
            filters.stream().flatMap(each -> each.compared().stream()).toList(),
            Comparison.Bound.class)
        .forEach((value, own) -> ranges.put(value, add(new RangeIndex(value, own))));
    return filters.stream()
        .map(filter -> classesOf(filter, ranges))
        .gather(Gatherers.windowFixed(FilterBlock.FILTERS_MAX))
        .map(some -> new FilterBlock(some, indexes))
        .toList();
  }

  private Map<Integer, BitSet> classesOf(Filter filter, Map<Expr, Integer> ranges) {
    Map<Integer, BitSet> byIndex = new HashMap<>();
    for (Comparison comparison : filter.compared()) {
      int index =
          comparison instanceof Comparison.Bound
              ? requireNonNull(ranges.get(comparison.value()))
              : numberOf(comparison);
      BitSet classes = indexes.get(index).classesOf(comparison);
      byIndex.computeIfAbsent(index, _ -> classes).and(classes);
    }
    return byIndex;
  }

  /** What is known of one batch so far. As a function, it gives the rows' classes in an index. */
  private final class Probe implements IntFunction<int[]> {
    private final Batch batch;
    private final IntPredicate isWanted;
    private final Matches matches;
    private final int[] @Nullable [] classesByIndex = new int[indexes.size()][];

    /** A bit for each row that meets a residual, once that has been evaluated on all rows. */
    private final long[] @Nullable [] bitsByResidual = new long[residuals.size()][];

    /** The same rows as a list, for the filters that begin with it. */
    private final int[] @Nullable [] rowsByResidual = new int[residuals.size()][];

    Probe(Batch batch, IntPredicate isWanted, Matches matches) {
      this.isWanted = isWanted;
      this.batch = batch;
      this.matches = matches;
    }

    @Override
    public int[] apply(int index) {
      int[] classes = classesByIndex[index];
      if (classes == null) {
        classes = indexes.get(index).classify(batch);
        classesByIndex[index] = classes;
      }
      return classes;
    }

    void match(Group group) {
      List<Filter> filters = group.filters();
      Postings postings = group.postings();
      if (postings != null) {
        postings.match(
            apply(group.access()),
            place -> isWanted.test(filters.get(place).number()),
            (place, rows) ->
                finish(
                    filters.get(place),
                    group
                        .blocks()
                        .get(place / FilterBlock.FILTERS_MAX)
                        .select(place % FilterBlock.FILTERS_MAX, this, rows)));
      } else if (group.access() == BY_BLOCK) {
        int[] rows = new int[batch.size()];
        long[] met = BitMatrix.withRoomFor(batch.size());
        for (int block = 0; block < group.blocks().size(); block++) {
          int count = group.blocks().get(block).match(this, rows, met);
          finishBlock(filters, block * FilterBlock.FILTERS_MAX, rows, met, count);
        }
      } else {
        int[] all = Ids.range(0, batch.size());
        for (Filter filter : filters) {
          if (isWanted.test(filter.number())) {
            finish(filter, all);
          }
        }
      }
    }

    /** Turns the bits of a block's filters for each row into the rows of each filter. */
    private void finishBlock(List<Filter> filters, int first, int[] rows, long[] met, int count) {
      long present = 0;
      for (int at = 0; at < count; at++) {
        present |= met[at];
      }
      int end = BitMatrix.transpose(met, count);
      for (; present != 0; present &= present - 1) {
        int bit = Long.numberOfTrailingZeros(present);
        Filter filter = filters.get(first + bit);
        if (isWanted.test(filter.number())) {
          finish(filter, BitMatrix.select(met, end, bit, rows));
        }
      }
    }

    private void finish(Filter filter, int[] candidates) {
      int[] rows = candidates;
      for (int at = 0; at < filter.residuals().size() && rows.length > 0; at++) {
        rows = select(filter.residuals().get(at), rows);
      }
      if (rows.length > 0) {
        matches.accept(filter.number(), rows);
      }
    }

    private int[] select(Residual residual, int[] candidates) {
      int[] rows = rowsByResidual[residual.number()];
      if (rows == null) {
        Evaluator evaluator = residual.evaluator();
        if (CompiledExpression.isCheaperOnSome(candidates.length, residual.users(), batch)) {
          return evaluator.select(batch, candidates);
        }
        rows = evaluator.select(batch);
        rowsByResidual[residual.number()] = rows;
      }
      if (candidates.length == batch.size()) {
        return rows;
      }
      long[] bits = bitsByResidual[residual.number()];
      if (bits == null) {
        bits = new long[Math.ceilDiv(batch.size(), Long.SIZE)];
        for (int row : rows) {
          bits[row / Long.SIZE] |= 1L << row;
        }
        bitsByResidual[residual.number()] = bits;
      }
      int[] kept = new int[candidates.length];
      int count = 0;
      for (int row : candidates) {
        kept[count] = row;
        count += (int) (bits[row >>> 6] >>> row) & 1;
      }
      return Ids.first(kept, count);
    }
  }
}
