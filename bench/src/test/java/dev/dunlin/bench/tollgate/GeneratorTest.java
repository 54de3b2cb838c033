package dev.dunlin.bench.tollgate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GeneratorTest {
  private static final Scale SCALE = new Scale(100_000, 250_000);
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final int COUNT = 400_000;
  private static final Stretch STRETCH = new Stretch(SCALE.history(), 4000, START_MICROS, null);

  @Test
  void newPaymentsFollowTheStatedShares() {
    Inputs inputs = run(Scenario.STEADY, 1).getFirst();
    int[] fresh =
        IntStream.range(0, inputs.rows().size())
            .filter(row -> !inputs.revisions().get(row))
            .toArray();
    Batch rows = inputs.rows().gather(fresh, 0, fresh.length);

    assertThat(rows.size() / (double) COUNT).isCloseTo(0.979, within(0.002));
    assertThat(Arrays.stream(longs(rows, 0)).filter(id -> id >= 0).distinct().count())
        .isEqualTo(rows.size());
    assertThat(share(rows, row -> longs(rows, 1)[row] <= 20)).isCloseTo(0.35, within(0.005));
    assertThat(share(rows, row -> longs(rows, 1)[row] == 1))
        .isCloseTo(0.35 / 3.5977, within(0.003));
    assertThat(share(rows, row -> longs(rows, 2)[row] <= 20)).isCloseTo(0.0002, within(0.0001));
    assertThat(share(rows, row -> longs(rows, 2)[row] == longs(rows, 3)[row]))
        .isCloseTo(0.75 * 0.97, within(0.005));
    assertThat(
            share(
                rows,
                row ->
                    (rows.column(3).cell(row) == null) == "pos".equals(rows.column(7).cell(row))))
        .isEqualTo(1);
    assertThat(share(rows, row -> longs(rows, 4)[row] < 3000)).isCloseTo(0.5, within(0.005));
    assertThat(share(rows, row -> longs(rows, 4)[row] < 3000 * Math.exp(1.3)))
        .isCloseTo(0.8413, within(0.005));
    assertThat(share(rows, row -> "USD".equals(rows.column(5).cell(row))))
        .isCloseTo(1 / 3.5977, within(0.01));
    assertThat(share(rows, row -> "refund".equals(rows.column(8).cell(row))))
        .isCloseTo(0.04, within(0.002));
    assertThat(share(rows, row -> "declined".equals(rows.column(9).cell(row))))
        .isCloseTo(0.07, within(0.002));
    for (int row = 0; row < rows.size(); row++) {
      assertThat(
              START_MICROS
                  + inputs.plannedNanos().values()[fresh[row]] / 1000
                  - longs(rows, 10)[row])
          .isBetween(0L, 2_000_000L);
    }
  }

  @Test
  void revisionsChangeOneColumnOfAPaymentThatWasSent() {
    Map<Long, List<Object>> sent = new HashMap<>();
    Batch history = generator(Scenario.STEADY, 1).initial(Table.PAYMENTS, 0, SCALE.history());
    IntStream.range(0, history.size())
        .forEach(row -> sent.put(longs(history, 0)[row], history.row(row)));
    Set<Long> old = new HashSet<>(sent.keySet());
    List<Inputs> inputs = run(Scenario.STEADY, 1);
    Batch rows = inputs.getFirst().rows();
    Map<String, Integer> counts = new HashMap<>();
    for (int row = 0; row < rows.size(); row++) {
      List<Object> now = rows.row(row);
      List<Object> before = sent.putIfAbsent(longs(rows, 0)[row], now);
      String what;
      if (before == null) {
        assertThat(rows.weights()[row]).isEqualTo(1);
        what = inputs.getFirst().revisions().get(row) ? "late" : "new";
      } else {
        counts.merge(old.contains(longs(rows, 0)[row]) ? "of history" : "of run", 1, Integer::sum);
        what =
            rows.weights()[row] < 0
                ? "delete"
                : IntStream.range(0, now.size())
                    .filter(c -> !Objects.equals(before.get(c), now.get(c)))
                    .boxed()
                    .toList()
                    .toString();
      }
      counts.merge(what, 1, Integer::sum);
    }
    Map.of(
            "[4]",
            0.007,
            "[1]",
            0.0015,
            "[10]",
            0.0015,
            "[9]",
            0.005,
            "delete",
            0.003,
            "late",
            0.002,
            "of history",
            0.009,
            "of run",
            0.009)
        .forEach((what, share) ->
            assertThat(counts.get(what) / (double) COUNT)
                .as(what)
                .isCloseTo(share, withinPercentage(15)));
    assertThat(counts.keySet()).noneMatch(what -> what.contains(","));
    assertThat(inputs.get(1).rows().size() + inputs.get(2).rows().size())
        .isCloseTo(COUNT / 1000, withinPercentage(20));
    assertThat(Arrays.stream(longs(inputs.get(1).rows(), 0)).min().orElseThrow())
        .isGreaterThan(Scale.FLEET_CARDS);
    assertThat(Arrays.stream(longs(history, 2)).filter(card -> card == 7).count()).isEqualTo(1000);
  }

  @Test
  void theSeedAloneDecidesTheRowsHoweverTheyAreBatched() {
    Batch whole = run(Scenario.STEADY, 5).getFirst().rows();
    Batch part =
        generator(Scenario.STEADY, 5)
            .inputs(STRETCH, SCALE.history() + COUNT - 5000, SCALE.history() + COUNT)
            .getFirst()
            .rows();
    assertThat(whole.slice(whole.size() - part.size(), whole.size()).toString())
        .isEqualTo(part.toString());
    assertThat(run(Scenario.STEADY, 6).getFirst().rows().row(0)).isNotEqualTo(whole.row(0));
  }

  @Test
  void anotherMerchantIsHotInTheSecondMinute() {
    Batch rows = run(Scenario.HOT_ROOT, 1).getFirst().rows();
    Batch first = rows.slice(0, 200_000);
    Batch second = rows.slice(250_000, rows.size());
    assertThat(share(first, row -> longs(first, 1)[row] == 1)).isCloseTo(1 / 3.0, within(0.01));
    Map<Long, Long> counts =
        Arrays.stream(longs(second, 1))
            .boxed()
            .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
    Map.Entry<Long, Long> hottest =
        Collections.max(counts.entrySet(), Map.Entry.comparingByValue());
    assertThat(hottest.getKey()).isNotEqualTo(1);
    assertThat(hottest.getValue() / (double) second.size()).isCloseTo(1 / 3.0, within(0.01));
  }

  @Test
  void oneMerchantDriftsFromOnePercentToTwentyNineInAHundredSeconds() {
    Batch rows = run(Scenario.DRIFT, 1).getFirst().rows();
    Batch first = rows.slice(0, 4_000);
    Batch last = rows.slice(rows.size() - 10_000, rows.size());
    assertThat(share(first, row -> longs(first, 1)[row] == Scale.MERCHANTS)).isBetween(0.005, 0.02);
    assertThat(share(last, row -> longs(last, 1)[row] == Scale.MERCHANTS))
        .isCloseTo(0.29, within(0.02));
  }

  @Test
  void eachStormChangesStatusAndCountry() {
    Batch cards = generator(Scenario.STORM, 1).initial(Table.CARDS, 0, Scale.FLEET_CARDS);
    Map<Object, List<Object>> held = new HashMap<>();
    IntStream.range(0, cards.size())
        .forEach(row -> held.put(cards.row(row).getFirst(), cards.row(row)));
    Storms storms = new Storms(1);
    for (int storm = 1; storm <= 36; storm++) {
      List<Inputs> inputs = storms.next(0);
      assertThat(inputs.stream().map(one -> one.rows().size()))
          .isEqualTo(storm % 12 == 0 ? List.of(20, 1) : List.of(1));
      for (int row = 0; row < inputs.getFirst().rows().size(); row++) {
        List<Object> now = inputs.getFirst().rows().row(row);
        List<Object> before = held.put(now.getFirst(), now);
        assertThat(IntStream.range(0, now.size()).filter(c -> !now.get(c).equals(before.get(c))))
            .containsExactly(2, 4);
      }
    }
  }

  @Test
  void theSetsHaveTheirViewsAndSubscribers() {
    assertThat(QuerySet.named("core").subscribed()).hasSize(3);
    assertThat(QuerySet.named("full").queries()).hasSize(3000);
    assertThat(QuerySet.named("full").subscribed()).hasSize(400);
    assertThat(
            QuerySet.parse("file", "-- a; b\ncreate materialized view V as SELECT ';--', 1-2")
                .queries())
        .containsExactly(new StandingQuery("v", "SELECT ';--', 1-2"));
    assertThatThrownBy(() -> Scenario.named("calm")).hasMessageContaining("there is no scenario");
  }

  private static Generator generator(Scenario scenario, long seed) {
    return new Generator(new Workload(QuerySet.named("core"), scenario, SCALE, seed), START_MICROS);
  }

  private static List<Inputs> run(Scenario scenario, long seed) {
    return generator(scenario, seed).inputs(STRETCH, SCALE.history(), SCALE.history() + COUNT);
  }

  private static long[] longs(Batch rows, int column) {
    return ((LongColumn) rows.column(column)).values();
  }

  private static double share(Batch rows, IntPredicate test) {
    return (double) IntStream.range(0, rows.size()).filter(test).count() / rows.size();
  }
}
