package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.dataflow.prefilter.PrefilterState;
import dev.dunlin.operators.state.InputPart;
import dev.dunlin.operators.state.Stores;
import dev.dunlin.plan.Relation;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.SegmentSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Aggregates with bounds behind a threshold. Every version is compared with a recomputation. */
class PrefilterTest {
  private static final int SEEDS = Integer.getInteger("seeds", 12);
  private static final long MINUTE = 60_000_000;
  private static final long HOT_LEAD_ROWS = 1_000;
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.TEXT, Type.TIMESTAMP);
  private static final List<String> FILTERS =
      List.of("true", "s = 'a'", "s <> 'a'", "price > 3", "id % 3 = 0", "s IS NULL OR price < 0");
  private static final List<String> WINDOWS =
      List.of(
          "date_trunc('minute', at)",
          "date_bin('2 minutes', at, TIMESTAMP '2000-01-01')",
          "date_bin('4 minutes', at, TIMESTAMP '2000-01-01')",
          "date_bin('4 minutes', at, TIMESTAMP '2000-01-01 00:01')");
  private static final List<String> MEASURES =
      List.of(
          "count(*)",
          "sum(price)",
          "sum(-price) FILTER (WHERE s = 'b')",
          "count(DISTINCT price)",
          "count(s)");

  @Test
  void everyVersionIsRightWhileAggregatesGoBehindAThresholdAndComeOut() {
    Map<PrefilterMove.Phase, Integer> epochsByPhase = new HashMap<>();
    for (long seed = 0; seed < SEEDS; seed++) {
      Shop shop = new Shop(seed, 1 + (int) seed % 3);
      if (seed % 2 == 0) {
        shop.run.buildSlowly(shop.table);
      }
      if (seed % 3 == 0) {
        shop.run.cluster().evictOften();
      }
      for (int view = 0; view < 10; view++) {
        shop.addRandomView();
      }
      for (int epoch = 0; epoch < 60; epoch++) {
        shop.churn(epoch);
        shop.thresholds().forEach(move -> epochsByPhase.merge(move.phase(), 1, Integer::sum));
      }
      assertThat(shop.run.finish()).isPositive();
      shop.run.views().forEach(view -> shop.run.remove(view.id()));
      assertThat(shop.run.plan().nodes().isEmpty()).isTrue();
      assertThat(shop.run.plan().prefilters()).isEqualTo(Prefilters.NONE);
      assertThat(shop.run.plan().stages()).hasSize(1);
    }
    assertThat(epochsByPhase).hasSize(PrefilterMove.Phase.values().length);
    assertThat(epochsByPhase.get(PrefilterMove.Phase.BOUNDED_GROUPS)).isGreaterThan(10 * SEEDS);
  }

  @Test
  void aReplacedViewKeepsItsLastRowsWhereverItsAggregateIs() {
    long rowsCompared = 0;
    for (long seed = 0; seed < SEEDS; seed++) {
      Shop shop = new Shop(seed, 1 + (int) seed % 3);
      shop.run.buildSlowly(shop.table);
      for (int view = 0; view < 20; view++) {
        shop.addRandomView();
      }
      for (int epoch = 0; epoch < 60; epoch++) {
        RelationId view = shop.pick(shop.run.views()).id();
        if (epoch % 4 == 0 && shop.run.isBuilt(view)) {
          shop.run.retire(view);
        }
        shop.churn(epoch);
      }
      rowsCompared += shop.run.compareLastRows();
      shop.run.views().forEach(view -> shop.run.remove(view.id()));
      assertThat(shop.run.plan().nodes().isEmpty()).isTrue();
      assertThat(shop.run.plan().stages()).hasSize(1);
    }
    assertThat(rowsCompared).isGreaterThan(10L * SEEDS);
  }

  @Test
  void keysThatSeldomRepeatGetAThresholdAndAHotKeyEndsIt() {
    Shop shop = new Shop(1, 2);
    List<RelationId> views = new ArrayList<>();
    for (int least = 0; least < 6; least++) {
      views.add(shop.addRule("price >= " + -least, 5));
    }
    shop.appendAndFollowAdvice(() -> shop.random.nextLong(50));
    assertThat(shop.thresholds()).as("with few keys").isEmpty();

    shop.appendAndFollowAdvice(() -> shop.random.nextLong(1_000_000));
    assertThat(shop.thresholds())
        .singleElement()
        .matches(move -> move.phase() == PrefilterMove.Phase.BOUNDED_GROUPS);
    assertThat(shop.run.plan().explain(views.getFirst(), RelationId::toString))
        .anyMatch(line -> line.contains("behind threshold"));
    long before = shop.rowsOf(views.getFirst());
    shop.append(() -> shop.random.nextLong(1_000_000));
    assertThat(shop.rowsOf(views.getFirst()) - before)
        .as("rows that reach an aggregate")
        .isLessThan(10);

    int operator = shop.run.plan().tailOf(views.getFirst());
    assertThat(shop.tailOfNewRule(9)).as("a stricter bound").isEqualTo(operator);
    assertThat(shop.tailOfNewRule(2)).as("a looser bound").isNotEqualTo(operator);

    shop.appendAndFollowAdvice(() -> 7);
    assertThat(shop.run.operators(Step.HavingPrefilter.class)).as("with a hot key").isEmpty();
    shop.appendAndFollowAdvice(() -> shop.random.nextLong(1_000_000));
    assertThat(shop.run.operators(Step.HavingPrefilter.class)).as("after it has cooled").isEmpty();
  }

  @Test
  void manyRowsWithFewDistinctValuesStayBehindTheThreshold() {
    Shop shop = new Shop(1, 2);
    List<RelationId> views = new ArrayList<>();
    for (int modulus = 2; modulus < 8; modulus++) {
      views.add(
          shop.add(
              "SELECT card, date_trunc('minute', at) FROM t WHERE id %% %d > 0 GROUP BY 1, 2 HAVING count(DISTINCT price / 5) >= 3"
                  .formatted(modulus)));
    }
    shop.appendAndFollowAdvice(() -> shop.random.nextLong(1_000_000));
    long before = shop.rowsOf(views.getFirst());
    // Each of these cards gets about 18 rows, which have two values.
    shop.appendAndFollowAdvice(() -> -1 - shop.random.nextLong(500));
    assertThat(shop.thresholds())
        .singleElement()
        .matches(move -> move.phase() == PrefilterMove.Phase.BOUNDED_GROUPS);
    assertThat(shop.rowsOf(views.getFirst())).as("rows that reach an aggregate").isEqualTo(before);
  }

  @Test
  void theCacheLetsGoOfDeletedRowsWhileTheirWindowLasts() {
    Shop shop = new Shop(1, 1);
    for (int least = 0; least < 4; least++) {
      shop.addRule("price >= " + least, 4);
    }
    shop.run.finish();
    shop.run.moveThreshold(
        shop.run.operators(Step.Aggregate.class).getFirst(), PrefilterOrder.IN_AT_ONCE);
    Deque<Batch> kept = new ArrayDeque<>();
    long[] mostBytes = new long[2];
    for (int epoch = 0; epoch < 240; epoch++) {
      BatchBuilder rows = new BatchBuilder(TYPES, 0);
      for (long id = 50L * epoch; id < 50L * (epoch + 1); id++) {
        rows.add(
            1,
            id,
            shop.random.nextLong(300),
            shop.random.nextLong(10),
            "a",
            shop.random.nextLong(MINUTE));
      }
      kept.add(rows.build());
      shop.run.change(
          shop.table,
          kept.size() <= 16
              ? kept.getLast()
              : Batch.concat(List.of(kept.getLast(), kept.removeFirst().negate())));
      shop.run.epoch();
      mostBytes[epoch / 120] = Math.max(mostBytes[epoch / 120], shop.run.cluster().cacheBytes());
    }
    shop.run.finish();
    assertThat(shop.thresholds())
        .singleElement()
        .matches(move -> move.phase() == PrefilterMove.Phase.BOUNDED_GROUPS);

    // These files are never merged, so each scan takes longer, and the cache still grows a little.
    long appendedBytes = 120 * 100 * 3L * Long.BYTES;
    assertThat(mostBytes[1] - mostBytes[0]).isLessThan(appendedBytes / 3);
  }

  @Test
  void aRowCostsNoMoreAsItsWindowFills() {
    Shop shop = new Shop(1, 1);
    for (int rule = 0; rule < 40; rule++) {
      shop.add(
          "SELECT card, date_trunc('hour', at) FROM t WHERE price %% %d = 0 GROUP BY 1, 2 HAVING count(*) >= 8"
              .formatted(rule + 1));
    }
    shop.run.moveThreshold(
        shop.run.operators(Step.Aggregate.class).getFirst(), PrefilterOrder.IN_AT_ONCE);
    PrefilterMove prefilter = shop.thresholds().getFirst();
    PrefilterState state = new PrefilterState(prefilter.step());
    RowSet store =
        new LsmTree(_ -> true, SegmentSettings.DEFAULT)
            .open(1, StatefulInstance.layoutOf(prefilter.threshold(), 0));
    int cards = 100;
    for (int epoch = 1; epoch <= 15; epoch++) {
      // The card, its window, its rounded time and the price.
      BatchBuilder rows = new BatchBuilder(FilterProject.types(prefilter.step().input()), 0);
      for (long row = 0; row < 10L * cards; row++) {
        rows.add(1, row % cards, 0L, 0L, 720L);
      }
      state.apply(
          List.of(new InputPart(0, rows.build())), new Stores.Live(_ -> store, epoch), _ -> {});
    }
    // 18 rules take that price. Each walks a card's first ten rows, and none of the later 140.
    assertThat(state.rowsWalked()).isEqualTo(18L * 10 * cards);
    assertThat(state.releasedLead()).as("nothing speaks for leaving it").isZero();
  }

  @Test
  void everyVersionIsRightInFullCellsOfManyRules() {
    Shop shop = new Shop(1, 2);
    for (int rule = 0; rule < 90; rule++) {
      String measure = shop.pick(MEASURES);
      // Most windows of the shortest kind are too many to have counters.
      shop.add(
          "SELECT card, date_bin('%s', at, TIMESTAMP '2000-01-01'), %s FROM t WHERE id %% %d < 3 GROUP BY 1, 2 HAVING %s >= %d"
              .formatted(
                  shop.pick(List.of("10 milliseconds", "2 minutes", "4 minutes")),
                  measure,
                  rule + 2,
                  measure,
                  shop.random.nextInt(2, 12)));
    }
    shop.run.finish();
    shop.run.moveThreshold(
        shop.run.operators(Step.Aggregate.class).getFirst(), PrefilterOrder.IN_AT_ONCE);
    List<Object[]> stored = new ArrayList<>();
    for (long id = 0; id < 1_500; ) {
      BatchBuilder rows = new BatchBuilder(TYPES, 0);
      // Cells grow past the size of a small one, and shrink again.
      for (int left = id < 1_200 ? 5 : 150; left > 0 && !stored.isEmpty(); left--) {
        rows.add(-1, stored.remove(shop.random.nextInt(stored.size())));
      }
      for (int left = 50; left > 0; left--) {
        stored.add(
            new Object[] {
              id++,
              shop.random.nextLong(3),
              shop.random.nextLong(-4, 6),
              shop.pick(List.of("a", "b")),
              MINUTE * shop.random.nextInt(4)
            });
        rows.add(1, stored.getLast());
      }
      shop.run.change(shop.table, rows.build());
      shop.run.epoch();
    }
    assertThat(shop.run.finish()).isPositive();
    assertThat(shop.thresholds())
        .singleElement()
        .matches(move -> move.members().size() > Long.SIZE);
  }

  private static final class Shop {
    final SqlViews sql = new SqlViews();
    final RelationId table =
        sql.table(
                "CREATE TABLE t (id BIGINT PRIMARY KEY, card BIGINT, price BIGINT, s TEXT, at TIMESTAMP)")
            .id();
    final RelationId prices = sql.table("CREATE TABLE u (price BIGINT PRIMARY KEY)").id();
    final Random random;
    final CheckedRun run;
    private final List<@Nullable Object[]> stored = new ArrayList<>();
    private final String from;
    private final Set<Long> listedPrices = new HashSet<>();
    private long nextId;

    Shop(long seed, int shardCount) {
      random = new Random(seed);
      run = new CheckedRun(seed, shardCount);
      from = seed % 4 < 2 ? "t" : "t JOIN u USING (price)";
    }

    /** One card's cells grow past the size of a small cell, and shrink again. */
    void churn(int epoch) {
      if (random.nextInt(3) == 0) {
        thresholds()
            .forEach(move -> run.moveThreshold(move.threshold().number(), PrefilterOrder.DROP));
      }
      if (random.nextInt(6) == 0) {
        addRandomView();
      } else if (random.nextInt(12) == 0) {
        run.remove(pick(run.views()).id());
      }
      // Orders may come late, twice, and several in one epoch.
      for (int orders = random.nextInt(3); orders > 0; orders--) {
        run.moveThreshold(
            pick(run.operators(Step.Aggregate.class)),
            random.nextInt(3) == 0 ? PrefilterOrder.IN_AT_ONCE : PrefilterOrder.IN);
        run.operators(Step.HavingPrefilter.class)
            .forEach(threshold ->
                run.moveThreshold(
                    threshold,
                    epoch < 40 || random.nextInt(3) == 0 ? PrefilterOrder.IN : PrefilterOrder.OUT));
      }
      BatchBuilder rows = new BatchBuilder(TYPES, 0);
      for (int deletes = random.nextInt(epoch % 20 < 12 ? 10 : 90);
          deletes > 0 && !stored.isEmpty();
          deletes--) {
        rows.add(-1, stored.remove(random.nextInt(stored.size())));
      }
      for (int inserts = random.nextInt(60); inserts > 0; inserts--) {
        boolean isBusy = random.nextBoolean();
        stored.add(
            new @Nullable Object[] {
              nextId++,
              isBusy ? Long.valueOf(0) : orNull(random.nextLong(12)),
              orNull(random.nextLong(-4, 10)),
              orNull(pick(List.of("a", "b", "c"))),
              orNull(random.nextLong(isBusy ? 0 : -2 * MINUTE, (isBusy ? 5 : 9) * MINUTE))
            });
        rows.add(1, stored.getLast());
      }
      run.change(table, rows.build());
      long price = random.nextLong(-4, 10);
      long weight = listedPrices.add(price) ? 1 : -1;
      if (weight < 0) {
        listedPrices.remove(price);
      }
      run.change(prices, new BatchBuilder(List.of(Type.BIGINT), 1).add(weight, price).build());
      run.epoch();
    }

    void addRandomView() {
      String measure = pick(MEASURES);
      add(
          "SELECT card, %s, %s AS m, count(DISTINCT s) AS kinds FROM %s WHERE %s GROUP BY 1, 2 HAVING %s %s %d"
              .formatted(
                  WINDOWS.get(random.nextInt(random.nextInt(3) == 0 ? 4 : 3)),
                  measure,
                  from,
                  pick(FILTERS),
                  measure,
                  random.nextInt(12) == 0 ? "<" : pick(List.of(">", ">=")),
                  random.nextInt(2, measure.startsWith("sum") ? 30 : 6)));
    }

    RelationId addRule(String filter, int least) {
      return add(
          "SELECT card, date_trunc('minute', at), count(*) FROM t WHERE %s GROUP BY 1, 2 HAVING count(*) >= %d"
              .formatted(filter, least));
    }

    int tailOfNewRule(int least) {
      RelationId view = addRule("price >= 0", least);
      run.finish();
      return run.plan().tailOf(view);
    }

    /** Does what the engine would with the shards' surveys. */
    void appendAndFollowAdvice(LongSupplier cards) {
      for (int epoch = 0; epoch < 6; epoch++) {
        append(cards);
        run.cluster().surveys().stream()
            .flatMap(survey -> survey.thresholds().stream())
            .filter(step -> step.leadRows() >= HOT_LEAD_ROWS)
            .distinct()
            .forEach(step -> run.moveThreshold(step.operator(), step.order()));
      }
      run.finish();
    }

    void append(LongSupplier cards) {
      BatchBuilder rows = new BatchBuilder(TYPES, 0);
      for (int row = 0; row < 1_500; row++) {
        rows.add(1, nextId++, cards.getAsLong(), random.nextLong(10), "a", random.nextLong(MINUTE));
      }
      run.change(table, rows.build());
      run.finish();
    }

    long rowsOf(RelationId view) {
      return run.cluster().rowsOf(run.plan().tailOf(view));
    }

    List<PrefilterMove> thresholds() {
      return run.operators(Step.HavingPrefilter.class).stream()
          .flatMap(number -> PrefilterMove.of(number, run.plan().nodes()).stream())
          .toList();
    }

    RelationId add(String select) {
      Relation.View view = sql.view(select);
      run.add(view);
      return view.id();
    }

    private <T> @Nullable T orNull(T value) {
      return random.nextInt(25) == 0 ? null : value;
    }

    <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
