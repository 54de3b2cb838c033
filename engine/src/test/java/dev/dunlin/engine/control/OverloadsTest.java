package dev.dunlin.engine.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.CpuPeriod;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadsTest {
  private static final RelationId LIVE = new RelationId(1);
  private static final RelationId BUILDING = new RelationId(2);

  private final List<RelationId> logged = new ArrayList<>();
  private final List<Consumer<CpuPeriod>> asked = new ArrayList<>();
  private List<RelationId> overLive = List.of(LIVE);
  private long nowMillis;
  private final Overloads overloads =
      new Overloads(
          () -> nowMillis,
          withBuilds -> Optional.of(_ -> withBuilds ? List.of(BUILDING) : overLive),
          answer -> {
            asked.add(answer);
            return 1;
          },
          logged::add);

  @ParameterizedTest
  @CsvSource({
    "100, 90, 90, false",
    "700, 90, 90, true",
    "700, 90, 30, true",
    "700, 40, 40, false",
    "700, 100, 5, false"
  })
  void onlyLatenessOnABusyShardSuspends(
      long lagMillis, long busyPercent, long corePercent, boolean suspends) {
    run(1_500, lagMillis, busyPercent, corePercent);
    assertThat(logged).isEqualTo(suspends ? List.of(LIVE) : List.of());
  }

  @Test
  void aBuildIsJudgedOnlyOnceTheLatenessHasLasted() {
    overLive = List.of();
    run(2_000, 700, 90, 90);
    assertThat(logged).isEmpty();
    run(1_000, 700, 90, 90);
    assertThat(logged).containsExactly(BUILDING);
  }

  /** An epoch closes every 10 ms. */
  private void run(long millis, long lagMillis, long busyPercent, long corePercent) {
    for (long end = nowMillis + millis; nowMillis < end && logged.isEmpty(); nowMillis += 10) {
      overloads.advance(nowMillis / 10, Math.max(0, nowMillis - lagMillis) / 10);
      asked.forEach(answer ->
          answer.accept(
              new CpuPeriod(
                  200_000_000, 2_000_000 * busyPercent, Map.of(1, 2_000_000 * corePercent))));
      asked.clear();
    }
  }
}
