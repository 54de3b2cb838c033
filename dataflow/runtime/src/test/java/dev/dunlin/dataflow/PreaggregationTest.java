package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Joins that keep only totals of their many side. Every version is compared with a recomputation.
 */
class PreaggregationTest {
  private static final int SEEDS = Integer.getInteger("seeds", 42);
  private static final long MINUTE = 60_000_000;
  private static final List<Type> SALES =
      List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.TEXT, Type.TIMESTAMP);
  private static final List<Type> SHOPS = List.of(Type.BIGINT, Type.BIGINT);
  private static final String CREATE_SALES =
      "CREATE TABLE sales (id BIGINT PRIMARY KEY, shop BIGINT, price BIGINT, kind TEXT, at TIMESTAMP)";
  private static final String TOTALS =
      "SELECT tier, date_trunc('minute', at), count(*), sum(price) FROM sales JOIN shops USING (shop) GROUP BY 1, 2";
  private static final List<String> JOINS =
      List.of(
          "sales JOIN shops USING (shop)",
          "shops JOIN sales USING (shop)",
          "(SELECT max(tier) AS tier FROM tiers) highest, sales",
          "sales, (SELECT max(tier) AS tier FROM shops) highest",
          "(SELECT * FROM sales UNION ALL SELECT * FROM sales WHERE kind = 'a') twice JOIN shops USING (shop)",
          "sales LEFT JOIN shops USING (shop)",
          "sales JOIN shops USING (shop) JOIN tiers USING (tier)");
  private static final List<String> WINDOWS =
      List.of(
          "date_trunc('hour', at)",
          "date_bin('10 minutes', at, TIMESTAMP '2000-01-01')",
          "date_bin('15 minutes', at, TIMESTAMP '2000-01-01')",
          "date_bin('14 minutes', at, TIMESTAMP '1999-01-01 00:01')",
          "kind");
  private static final List<String> ADDITIVE =
      List.of(
          "sum(price)",
          "avg(price)",
          "count(price)",
          "sum(price) FILTER (WHERE kind = 'a')",
          "sum(price), max(kind), count(DISTINCT kind) AS kinds");

  /** Each needs single prices or times. The arguments are a window and a join. */
  private static final List<String> DETAILED =
      List.of(
          "SELECT tier, %s, max(price) FROM %s GROUP BY 1, 2",
          "SELECT tier, %s, count(*) FILTER (WHERE price > 3) FROM %s GROUP BY 1, 2",
          "SELECT tier, %s, sum(price %% 3), sum(DISTINCT price) AS once FROM %s GROUP BY 1, 2",
          "SELECT tier, %s, min(at) FROM %s GROUP BY 1, 2",
          "SELECT tier, %s, count(*) FILTER (WHERE price < 0) FROM %s GROUP BY 1, 2",
          "SELECT tier, %s, price FROM %s",
          "SELECT %s, price, rank() OVER (PARTITION BY tier ORDER BY price) FROM %s");

  @Test
  void everyVersionIsRightWhileViewsComeThatNeedMoreDetail() {
    int preaggregatedEpochs = 0;
    long rowsCompared = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Mall mall = new Mall(seed, 1 + seed % 3);
      if (mall.random.nextBoolean()) {
        mall.run.buildSlowly(mall.sales);
      }
      String from = JOINS.get(seed % JOINS.size());
      for (int epoch = 0; epoch < 30; epoch++) {
        if (epoch == 0 || mall.random.nextInt(4) == 0) {
          mall.add(
              "SELECT tier, %s, %s FROM %s GROUP BY 1, 2"
                  .formatted(mall.pick(WINDOWS), mall.pick(ADDITIVE), from));
        }
        if (epoch > 8 && mall.random.nextInt(4) == 0) {
          mall.add(mall.pick(DETAILED).formatted(mall.pick(WINDOWS), from));
        }
        int join = mall.pick(mall.run.operators(Step.Join.class));
        switch (mall.random.nextInt(16)) {
          case 0 -> mall.run.spread(join);
          case 1 -> mall.run.gather(join);
          case 2 -> mall.run.spread(mall.pick(mall.run.operators(Step.Aggregate.class)));
          default -> {}
        }
        mall.revise();
        mall.run.epochWithLateSteps(join);
        preaggregatedEpochs += mall.isPreaggregated() ? 1 : 0;
      }
      for (int turn = 0; turn < 6; turn++) {
        mall.run.finish();
      }
      rowsCompared += mall.run.finish();
      assertThat(mall.run.views()).as("seed " + seed).allMatch(view -> mall.run.isBuilt(view.id()));
      mall.run.views().forEach(view -> mall.run.remove(view.id()));
      assertThat(mall.run.plan().exchangeInputsByLane().isEmpty()).isTrue();
    }
    assertThat(preaggregatedEpochs).isGreaterThan(10 * SEEDS);
    assertThat(rowsCompared).isGreaterThan(100L * SEEDS);
  }

  @Test
  void aBusyShopsSalesFoldAndItsCorrectionCostsItsGroups() {
    Mall mall = new Mall(1, 4);
    mall.add(TOTALS);
    mall.setTier(7, 1L);
    BatchBuilder rows = new BatchBuilder(SALES, 0);
    for (long id = 0; id < 20_000; id++) {
      rows.add(1, id, 7L, id, "a", mall.random.nextLong(3 * MINUTE));
    }
    mall.run.change(mall.sales, rows.build());
    mall.run.finish();
    assertThat(Arrays.stream(mall.run.cluster().rowsTaken()).sum()).isLessThan(100);
    assertThat(mall.run.cluster().surveys())
        .flatMap(Survey::joins)
        .as("nothing speaks for copies of the shops")
        .allMatch(join -> join.leadRows() == 0 && join.settledChanges() == 0);

    long before = mall.run.cluster().pairsTried();
    mall.setTier(7, 2L);
    mall.run.finish();
    assertThat(mall.run.cluster().pairsTried() - before).isLessThan(20);
  }

  /** Such a join has no key, so a scan goes by the hash of all columns of its many side. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aMoveOverAJoinWithOneRowLosesNoRow(int seed) {
    Mall mall = new Mall(seed, 2);
    mall.run.buildSlowly(mall.sales);
    mall.add(
        "SELECT tier, sum(price), max(kind) FROM (SELECT max(tier) AS tier FROM tiers) highest CROSS JOIN sales GROUP BY 1");
    mall.revise();
    mall.run.finish();
    mall.run.spread(mall.run.operators(Step.Aggregate.class).getLast());
    assertThat(mall.run.plan().scans()).isNotEmpty();
    while (!mall.run.plan().scans().isEmpty()) {
      mall.revise();
      mall.run.epoch();
    }
    mall.deleteKind("b");
    assertThat(mall.run.finish()).isPositive();
  }

  @Test
  void everyVersionIsRightWhileSalesExpireAndTheRetentionChanges() {
    long rowsCompared = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Mall mall = new Mall(seed, 1 + seed % 3);
      if (mall.random.nextBoolean()) {
        mall.run.buildSlowly(mall.sales);
      }
      String from = JOINS.get(seed % JOINS.size());
      int firstRetained = mall.random.nextInt(8);
      for (int epoch = 0; epoch < 30; epoch++) {
        if (epoch == firstRetained || (epoch > firstRetained && mall.random.nextInt(12) == 0)) {
          mall.retain(mall.pick(List.of(30, 60)));
        }
        if (epoch == 0 || mall.random.nextInt(5) == 0) {
          mall.addWindowed(from, mall.pick(List.of(5, 5, 10, 10, 15, 20)));
        } else if (mall.random.nextInt(30) == 0) {
          mall.add(
              mall.pick(
                      List.of(
                          "SELECT tier, sum(price) FROM %s GROUP BY 1",
                          "SELECT tier, date_trunc('hour', at) FROM %s"))
                  .formatted(from));
        }
        if (epoch > firstRetained && mall.random.nextBoolean()) {
          mall.expire(mall.random.nextLong(7 * MINUTE));
        }
        mall.revise();
        mall.run.epoch();
      }
      rowsCompared += mall.run.finish();
    }
    assertThat(rowsCompared).isGreaterThan(100L * SEEDS);
  }

  /**
   * The horizon lags by the views' longest window, so a longer one begins before it and stays. As
   * in the engine, it takes no step in an epoch that changes the views.
   */
  @Test
  void theOldestWindowOfANewViewHasAllRowsOfTheTable() {
    long rowsCompared = 0;
    for (int seed = 0; seed < 2 * SEEDS; seed++) {
      Mall mall = new Mall(seed, 1 + seed % 3);
      mall.run.lagByWindows();
      if (mall.random.nextBoolean()) {
        mall.run.buildSlowly(mall.sales);
      }
      mall.retain(120);
      String from = JOINS.get(seed % JOINS.size());
      mall.addWindowed(from, mall.pick(List.of(4, 6, 12)));
      for (int epoch = 0; epoch < 40; epoch++) {
        List<Relation.View> views = mall.run.views();
        switch (mall.random.nextInt(8)) {
          case 0, 1 -> mall.addWindowed(from, mall.pick(List.of(2, 4, 6, 12, 12, 24, 24, 30)));
          case 2, 3 -> {
            if (views.size() > 1) {
              mall.run.remove(mall.pick(views).id());
            }
          }
          case 4 -> mall.expire(1 + mall.random.nextLong(7 * MINUTE));
          default -> {}
        }
        mall.revise();
        mall.run.epoch();
      }
      for (int turn = 0; turn < 6; turn++) {
        mall.run.finish();
      }
      rowsCompared += mall.run.finish();
      assertThat(mall.run.views()).as("seed " + seed).allMatch(view -> mall.run.isBuilt(view.id()));
    }
    assertThat(rowsCompared).isGreaterThan(100L * SEEDS);
  }

  @Test
  void aLongerWindowSendsTheSalesAgainOnceAndSharesTheJoin() {
    Mall mall = new Mall(1, 2);
    mall.run.lagByWindows();
    mall.run.buildSlowly(mall.sales);
    mall.retain(120);
    mall.addWindowed(JOINS.getFirst(), 5);
    mall.revise();
    mall.run.finish();
    mall.expire(MINUTE);
    mall.run.finish();
    int join = mall.run.operators(Step.Join.class).getFirst();

    List<Integer> inputCounts = new ArrayList<>();
    for (int minutes : List.of(5, 30, 30, 15)) {
      mall.addWindowed(JOINS.getFirst(), minutes);
      mall.run.finish();
      inputCounts.add(mall.run.plan().nodes().get(join).operator().exchangeInputs().size());
    }

    assertThat(inputCounts).containsExactly(2, 3, 3, 3);
    assertThat(mall.run.operators(Step.Join.class)).containsExactly(join);
    assertThat(mall.isPreaggregated()).isTrue();
  }

  /** The views stay as they are for long, so their aggregates write behind. */
  @Test
  void followedSumsStayRightThroughEvictionsReadsAndExpiry() {
    long rowsCompared = 0;
    for (int seed = 0; seed < SEEDS / 2; seed++) {
      Mall mall = new Mall(seed, 1 + seed % 2);
      mall.run.followAll();
      mall.run.cluster().cutEvery(3 + seed % 9);
      mall.retain(60);
      for (int minutes : List.of(5, 10, 15)) {
        mall.addWindowed(JOINS.get(seed % JOINS.size()), minutes);
      }
      mall.add("SELECT shop, kind, count(*), sum(100 / (price - 3)) FROM sales GROUP BY 1, 2");
      mall.add(
          "SELECT n, count(*) FROM (SELECT count(*) AS n FROM sales GROUP BY shop) s GROUP BY 1");
      // So many are withdrawn all at once.
      for (int least = 0; seed % 4 == 0 && least < 40; least++) {
        mall.add(
            "SELECT shop, id % 30, count(*) FROM sales WHERE id > " + least + " GROUP BY 1, 2");
      }
      for (int epoch = 0; epoch < 60; epoch++) {
        if (mall.random.nextInt(6) == 0) {
          mall.expire(mall.random.nextLong(5 * MINUTE));
        }
        if (mall.random.nextInt(6) == 0) {
          mall.run.cluster().evictOnce();
        }
        mall.revise();
        mall.run.epoch();
      }
      rowsCompared += mall.run.finish();
    }
    assertThat(rowsCompared).isGreaterThan(100L * SEEDS);
  }

  @Test
  void expiredSalesAreNotSentToTheJoin() {
    Mall mall = new Mall(1, 2);
    mall.retain(60);
    mall.addWindowed(JOINS.getLast(), 5);
    for (int epoch = 0; epoch < 10; epoch++) {
      mall.revise();
      mall.run.finish();
    }
    long before = mall.run.cluster().sentRows();
    mall.expire(33 * MINUTE);
    mall.run.finish();
    assertThat(mall.isPreaggregated()).isTrue();
    assertThat(mall.run.cluster().sentRows()).isEqualTo(before);
  }

  /** A longer retention stops the horizon, and windows that were long do not yet leave whole. */
  @Test
  void aWindowThatHasJustBecomeShortHasItsRowsAfterTheHorizon() {
    Mall mall = new Mall(1, 2);
    mall.retain(30);
    mall.addWindowed(JOINS.getFirst(), 5);
    for (int epoch = 0; epoch < 20; epoch++) {
      mall.revise();
      mall.run.epoch();
    }
    mall.expire(MINUTE);
    mall.run.epoch();
    mall.retain(60);
    mall.addWindowed(JOINS.getFirst(), 10);
    assertThat(mall.run.finish()).isPositive();
  }

  private static final class Mall {
    final SqlViews sql = new SqlViews();
    final RelationId sales = sql.table(CREATE_SALES).id();
    final RelationId shops =
        sql.table("CREATE TABLE shops (shop BIGINT PRIMARY KEY, tier BIGINT)").id();
    final RelationId tiers = sql.table("CREATE TABLE tiers (tier BIGINT PRIMARY KEY)").id();
    final Random random;
    final CheckedRun run;
    private final List<@Nullable Object[]> stored = new ArrayList<>();
    private final Map<Long, Long> tierByShop = new HashMap<>();
    private long nextId;
    private long horizon = -20 * MINUTE;
    private final Map<RelationId, Runnable> rebuilds = new HashMap<>();

    Mall(long seed, int shardCount) {
      random = new Random(seed * 7919);
      run = new CheckedRun(seed, shardCount);
      run.change(tiers, new BatchBuilder(List.of(Type.BIGINT), 2).add(1, 0L).add(1, 1L).build());
    }

    void add(String select) {
      Relation.View view = sql.view(select);
      rebuilds.put(view.id(), () -> add(select));
      run.add(view);
    }

    void addWindowed(String from, int minutes) {
      Relation.View view =
          sql.view(
              "SELECT tier, date_bin('%d minutes', at, TIMESTAMP '2000-01-01'), count(*), sum(price) FROM %s GROUP BY 1, 2"
                  .formatted(minutes, from));
      rebuilds.put(view.id(), () -> addWindowed(from, minutes));
      run.addWindowed(view, 1, minutes * MINUTE);
    }

    void retain(int minutes) {
      String options = " WITH (event_time = 'at', retention = '%d minutes')".formatted(minutes);
      run.retain(sql.altered(sales, CREATE_SALES + options))
          .forEach(lost -> requireNonNull(rebuilds.get(lost.id())).run());
    }

    void expire(long micros) {
      horizon += micros;
      run.expire(sales, horizon, take(row -> row[4] instanceof Long at && at < horizon));
    }

    boolean isPreaggregated() {
      return run.plan().explain(run.views().getFirst().id(), RelationId::toString).stream()
          .anyMatch(line -> line.contains("pre-aggregated"));
    }

    void revise() {
      BatchBuilder rows = new BatchBuilder(SALES, 0);
      for (int left = random.nextInt(15); left > 0 && !stored.isEmpty(); left--) {
        @Nullable Object[] old = stored.remove(random.nextInt(stored.size()));
        rows.add(-1, old);
        if (random.nextBoolean()) {
          stored.add(new @Nullable Object[] {old[0], old[1], price(), old[3], old[4]});
          rows.add(1, stored.getLast());
        }
      }
      for (int left = random.nextInt(30); left > 0; left--) {
        stored.add(
            new @Nullable Object[] {
              nextId++,
              orNull(random.nextLong(4)),
              price(),
              orNull(pick(List.of("a", "b"))),
              orNull(horizon + random.nextLong(60 * MINUTE))
            });
        rows.add(1, stored.getLast());
      }
      run.change(sales, rows.build());
      setTier(random.nextLong(4), random.nextInt(4) == 0 ? null : random.nextLong(3));
    }

    void deleteKind(String kind) {
      run.change(sales, take(row -> kind.equals(row[3])).negate());
    }

    private Batch take(Predicate<@Nullable Object[]> leaves) {
      BatchBuilder rows = new BatchBuilder(SALES, 0);
      stored.stream().filter(leaves).forEach(row -> rows.add(1, row));
      stored.removeIf(leaves);
      return rows.build();
    }

    void setTier(long shop, @Nullable Long tier) {
      BatchBuilder rows = new BatchBuilder(SHOPS, 2);
      Long old = tier == null ? tierByShop.remove(shop) : tierByShop.put(shop, tier);
      if (old != null) {
        rows.add(-1, shop, old);
      }
      if (tier != null) {
        rows.add(1, shop, tier);
      }
      run.change(shops, rows.build());
    }

    private @Nullable Long price() {
      return orNull(
          random.nextInt(20) == 0
              ? pick(List.of(Long.MIN_VALUE, Long.MAX_VALUE, 1L << 31, (1L << 31) - 1))
              : Long.valueOf(random.nextLong(-4, 10)));
    }

    private <T> @Nullable T orNull(T value) {
      return random.nextInt(15) == 0 ? null : value;
    }

    <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
