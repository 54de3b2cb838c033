package dev.dunlin.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.tollgate.Burst;
import dev.dunlin.bench.tollgate.Generator;
import dev.dunlin.bench.tollgate.Inputs;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.Scale;
import dev.dunlin.bench.tollgate.Scenario;
import dev.dunlin.bench.tollgate.Stretch;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.bench.tollgate.Workload;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  private static final Duration BATCH = Duration.ofMillis(10);
  private static final Scale SCALE = new Scale(100, 100);
  private static final long END_SLOT = SCALE.history() + 20_123;

  private final Generator generator =
      new Generator(new Workload(QuerySet.named("core"), Scenario.STEADY, SCALE, 1), 0);

  @Test
  void aBurstHasItsRateAndTheFormerOneFollows() {
    Burst burst = new Burst(Duration.ofSeconds(2), Duration.ofSeconds(3), 2.5);
    Stretch stretch = new Stretch(0, 100, 0, null, burst);
    long[] bySecond = new long[7];

    LongStream.range(0, burst.evenLength(Duration.ofSeconds(7)).toMillis() / 10)
        .forEach(
            slot -> bySecond[(int) Duration.ofNanos(stretch.plannedNanos(slot)).toSeconds()]++);

    assertThat(bySecond).containsExactly(100, 100, 250, 250, 250, 100, 100);
  }

  @Test
  void everyInputLeavesOnceWithinABatchOfItsTimeAndFromItsKeysWriter() {
    for (int writers : List.of(1, 7, 800)) {
      for (long rate : List.of(50L, 33_333L, 1_500_000L)) {
        Stretch stretch = new Stretch(SCALE.history(), rate, 0, null);
        List<Schedule.Write> writes = writes(writers, stretch);

        assertThat(rows(writes.stream().map(Schedule.Write::inputs)))
            .isEqualTo(rows(generator.inputs(stretch, SCALE.history(), END_SLOT).stream()));
        assertThat(writes.stream().map(Schedule.Write::dueNanos).toList()).isSorted();
        Map<Object, Integer> writerByKey = new HashMap<>();
        for (Schedule.Write write : writes) {
          long[] planned = write.inputs().plannedNanos().values();
          assertThat(write.dueNanos())
              .isBetween(planned[planned.length - 1], planned[0] + BATCH.toNanos());
          for (int row = 0; row < planned.length; row++) {
            Object key = write.inputs().rows().row(row).getFirst();
            assertThat(writerByKey.computeIfAbsent(key, _ -> write.writer()))
                .isEqualTo(write.writer());
          }
        }
      }
    }
  }

  @Test
  void eachWriterSendsOnceInABatchAtATimeOfItsOwn() {
    List<Schedule.Write> writes =
        writes(10, new Stretch(SCALE.history(), 100_000, 0, null)).stream()
            .filter(write -> write.inputs().table() == Table.PAYMENTS)
            .skip(50)
            .limit(100)
            .toList();
    for (int i = 1; i < writes.size(); i++) {
      assertThat(writes.get(i).writer()).isEqualTo((writes.get(i - 1).writer() + 1) % 10);
      assertThat(writes.get(i).dueNanos() - writes.get(i - 1).dueNanos()).isEqualTo(1_000_000);
    }
  }

  private List<Schedule.Write> writes(int writers, Stretch stretch) {
    Schedule schedule =
        new Schedule(
            new Rig(Crew.ALONE, BATCH, Duration.ZERO, false, writers, Burst.NONE),
            stretch,
            END_SLOT);
    return LongStream.range(0, schedule.parts())
        .boxed()
        .flatMap(part -> schedule.writes(part, generator).stream())
        .toList();
  }

  private static List<String> rows(Stream<Inputs> all) {
    return all.flatMap(inputs ->
            IntStream.range(0, inputs.rows().size())
                .mapToObj(row ->
                    "%d %s %s"
                        .formatted(
                            inputs.plannedNanos().values()[row],
                            inputs.revisions().get(row),
                            inputs.rows().row(row))))
        .sorted()
        .toList();
  }
}
