package dev.dunlin.engine.machine.shard;

import static dev.dunlin.expr.value.Timestamps.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.catalog.Horizons;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RetentionZone;
import dev.dunlin.plan.TableOptions;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HorizonPaceTest {
  private static final long NOW = 1_800_000_000 * SECOND;
  private static final ClusterTime TIME = new ClusterTime(NOW, NOW);
  private static final Relation.Table DECLARED =
      new Relation.Table(
              new RelationId(1),
              "t",
              List.of(
                  new Field("k", Type.BIGINT, false),
                  new Field("body", Type.TEXT, false),
                  new Field("at", Type.TIMESTAMP, false)),
              List.of(0),
              List.of())
          .with(
              TableOptions.NONE.withRetention(
                  Optional.of(new TableOptions.Retention(2, SECOND, RetentionZone.UTC))));

  private final Table table = new Table(DECLARED, Level.NEWEST, SavedTree.empty());
  private long epoch = 1;

  @ParameterizedTest
  @CsvSource({"1000, 20000", "200, 100000", "10, 2000000"})
  void aFewWideRowsAmongManyLeaveInStepsOfBoundedBytes(int wideCount, int width) {
    load(0, wideCount, "x".repeat(width), 0);
    load(wideCount, 100_000, "", NOW);
    // Recent writes would pay for a larger step.
    IntStream.range(0, 20).forEach(_ -> plan());

    long expired = 0;
    while (expired < wideCount && epoch < 200) {
      long to = Math.min(plan().limit(), NOW - SECOND);
      table.enter(
          ++epoch,
          Optional.of(
              new Command.Horizon(
                  DECLARED.id(), to, SECOND, TIME, false, to, Command.Horizon.NO_TIME)));
      long passed = Math.clamp(to, 0, wideCount) - expired;
      assertThat(passed * width).isLessThan(8 << 20);
      expired += passed;
    }
    assertThat(expired).isEqualTo(wideCount);
  }

  private ExpiryPlan.Step plan() {
    return table.planExpiry(++epoch, NOW, Horizons.NONE, 1, _ -> {});
  }

  private void load(long firstKey, int count, String body, long firstTime) {
    BatchBuilder rows = new BatchBuilder(DECLARED.types(), count);
    for (int row = 0; row < count; row++) {
      rows.add(1, firstKey + row, body, firstTime + row);
    }
    table.load(epoch, rows.build());
  }
}
