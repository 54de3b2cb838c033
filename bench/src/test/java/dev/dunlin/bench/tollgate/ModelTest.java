package dev.dunlin.bench.tollgate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ModelTest {
  private static final long RATE = 150_000;
  private static final Model MODEL = new Model(Model.SIX_HOURS_DEFAULT, RATE * 180);
  private static final Scale SCALE = Scale.of(MODEL, MODEL.cards());
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final Stretch STRETCH = new Stretch(0, RATE, START_MICROS, null);

  private final Generator generator =
      new Generator(
          new Workload(QuerySet.named("core"), Scenario.HOUR_SIX, SCALE, 1), START_MICROS);

  @Test
  void windowsLastFromHalfASecondToThirty() {
    assertThat(shorten("date_trunc('minute', p.at), date_bin(INTERVAL '60 minutes', at, o)"))
        .isEqualTo(
            "date_bin(INTERVAL '500000 microseconds', p.at, TIMESTAMP '2000-01-01 00:00:00'), date_bin(INTERVAL '30000000 microseconds', at, o)");
    assertThatThrownBy(() -> shorten("date_trunc('month', at)"))
        .hasMessageContaining("cannot shorten the date_trunc");
    assertThatThrownBy(() -> shorten("at + INTERVAL '1 hour 5 minutes'"))
        .hasMessageContaining("cannot shorten the INTERVAL");
  }

  @Test
  void fewCardsAndMerchantsAreInUseAndTheirIdsKeepTheirSpread() {
    Batch payments = generator.inputs(STRETCH, 0, 300_000).getFirst().rows();
    Set<Long> cards =
        column(generator.initial(Table.CARDS, 0, SCALE.cards()), 0)
            .boxed()
            .collect(Collectors.toSet());

    assertThat(cards).hasSize(Scale.FLEET_CARDS + 50_000);
    assertThat(column(payments, 2).boxed().allMatch(cards::contains)).isTrue();
    assertThat(column(payments, 2).max().orElseThrow()).isBetween(59_000_000L, 60_000_020L);
    assertThat(column(payments, 2).filter(id -> id % 40 == 7).count()).isBetween(6500L, 8500L);
    assertThat(column(payments, 1).distinct().count()).isEqualTo(20 + 50);
    assertThat(column(payments, 1).max().orElseThrow()).isBetween(58_000L, 60_000L);
  }

  @Test
  void correctionsReachAllAgesThatAreSafeToSend() {
    Inputs inputs = generator.inputs(STRETCH, 300 * RATE, 302 * RATE).getFirst();
    Batch rows = inputs.rows();
    long[] times = ((LongColumn) rows.columns().getLast()).values();
    Map<Boolean, LongSummaryStatistics> agesMillis =
        IntStream.range(0, rows.size())
            .filter(row -> rows.weights()[row] > 0)
            .boxed()
            .collect(
                Collectors.partitioningBy(
                    inputs.revisions()::get,
                    Collectors.summarizingLong(row ->
                        (START_MICROS + inputs.plannedNanos().values()[row] / 1000 - times[row])
                            / 1000)));

    assertThat(agesMillis.get(false).getMax()).isEqualTo(2000 / 120);
    assertThat(agesMillis.get(true).getMax()).isBetween(159_000L, 160_000L);
    assertThat(agesMillis.get(true).getAverage()).isBetween(75_000.0, 85_000.0);
  }

  @Test
  void changesOfCardsDoNotPileUp() {
    Batch first = generator.initial(Table.CARDS, 0, SCALE.cards());
    Map<@Nullable Object, List<@Nullable Object>> cards = new HashMap<>();
    IntStream.range(0, first.size())
        .mapToObj(first::row)
        .forEach(row -> cards.put(row.getFirst(), row));
    for (long slot = 999; slot < 420 * RATE; slot += 1000) {
      Inputs change = generator.inputs(STRETCH, slot, slot + 1).getFirst();
      if (change.table() == Table.CARDS) {
        cards.put(change.rows().row(0).getFirst(), change.rows().row(0));
      }
    }
    assertThat(
            IntStream.range(0, first.size())
                .mapToObj(first::row)
                .filter(row -> !row.equals(cards.get(row.getFirst())))
                .count())
        .isBetween(20L, 50L);
  }

  private static String shorten(String text) {
    return MODEL.shorten(new StandingQuery("v", text)).select();
  }

  /** Of the rows that are no deletes. */
  private static LongStream column(Batch rows, int place) {
    Batch kept = rows.where(row -> rows.weights()[row] > 0);
    return Arrays.stream(((LongColumn) kept.column(place)).values());
  }
}
