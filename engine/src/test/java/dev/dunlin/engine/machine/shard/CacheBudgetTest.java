package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.dataflow.Eviction;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.segment.EncodedRun;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.Segment;
import dev.dunlin.segment.SegmentManifest;
import dev.dunlin.segment.SegmentSettings;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard whose history has more index pages than its caches could ever hold. */
class CacheBudgetTest {
  private static final int ROWS = 1_000_000;
  private static final long BUDGET_BYTES = 800_000;
  private static final Layout LAYOUT = Layout.keyed(List.of(0));

  private final LsmTree tree = new LsmTree(_ -> true, SegmentSettings.DEFAULT);
  private final CacheBudget.Account account =
      new CacheBudget(() -> BUDGET_BYTES).open(tree, flow());
  private long operatorBytes;
  private long regrownBytes;

  @BeforeEach
  void fillWithPages() {
    EncodedRun run = EncodedRun.of(1, LAYOUT, Batch.inserts(keys(ROWS), ROWS), tree.settings());
    tree.startFrom(new SegmentManifest(1, List.of(Segment.inMemory(List.of(run))), () -> {}));
    var _ = account.settle(0);
    tree.open(1, LAYOUT).latest().get(keys(2_000), 2_000, _ -> {});
    assertThat(tree.cacheBytes()).isGreaterThan(BUDGET_BYTES / 8 * 7);
  }

  @Test
  void pagesGiveWayToOperators() {
    operatorBytes = BUDGET_BYTES / 3;

    assertThat(account.settle(0)).isLessThanOrEqualTo(BUDGET_BYTES);
    assertThat(operatorBytes).isEqualTo(BUDGET_BYTES / 3);
  }

  @Test
  void pagesKeepHalfOfTheRoom() {
    operatorBytes = BUDGET_BYTES / 3 * 2;

    assertThat(account.settle(0)).isBetween(BUDGET_BYTES / 2, BUDGET_BYTES);
    assertThat(operatorBytes).isZero();
  }

  @Test
  void operatorsMayGrowAgainIntoTheRoomOfPages() {
    var _ = account.settle(0);
    var _ = account.settle(0);

    assertThat(regrownBytes).isBetween(BUDGET_BYTES / 4, BUDGET_BYTES / 2);
  }

  private static List<Column> keys(int count) {
    return List.of(new LongColumn(LongStream.range(0, count).toArray()));
  }

  /** It has one cache, with no past windows. */
  private ShardFlow flow() {
    return (ShardFlow)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ShardFlow.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "bytes" -> operatorBytes;
                  case "shrink" -> shrink((long) arguments[0]);
                  case "regrow" -> {
                    regrownBytes = (long) arguments[0];
                    yield null;
                  }
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private Eviction shrink(long neededBytes) {
    long freedBytes = neededBytes > 0 ? operatorBytes : 0;
    operatorBytes -= freedBytes;
    return new Eviction(freedBytes, Optional.empty());
  }
}
