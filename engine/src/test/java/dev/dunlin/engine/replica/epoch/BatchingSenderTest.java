package dev.dunlin.engine.replica.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Loop;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.machine.shard.ShardWorker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class BatchingSenderTest implements Loop, ShardWorker.ExchangeSender {
  private static final ShardId SHARD = new ShardId(1);
  private static final long HOLD_MILLIS = 10;
  private static final List<Section> ROWS = List.of(Barrier.cost(1));

  private final List<Integer> sent = new ArrayList<>();
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final BatchingSender batching = new BatchingSender(this, this, HOLD_MILLIS);
  private long nowMillis;

  @Test
  void theOutcomesLeaveWithTheFirstExchange() {
    assertThat(give(1, 0)).containsExactly(0);
    assertThat(give(2, Routes.WRITES, Routes.BARRIER, Routes.WRITE_OUTCOMES, 0))
        .containsExactly(Routes.WRITES, Routes.BARRIER);
    batching.flush(SHARD);
    assertThat(sent).containsExactly(Routes.WRITES, Routes.BARRIER, Routes.WRITE_OUTCOMES, 0);
  }

  @Test
  void aWorkerThatNeverPausesHoldsNothingForLong() {
    assertThat(give(1, Routes.WRITES, 0)).containsExactly(Routes.WRITES);
    nowMillis += HOLD_MILLIS;
    timers.remove().run();
    assertThat(sent).containsExactly(Routes.WRITES, 0);
  }

  @Test
  void nothingIsHeldWithNoViewOrNoRoundOfWrites() {
    assertThat(give(1, Routes.WRITES, Routes.BARRIER, Routes.WRITE_OUTCOMES)).hasSize(3);
    assertThat(give(2, Routes.BARRIER, 0)).hasSize(2);
    assertThat(give(3, Routes.BARRIER, 0)).hasSize(2);
  }

  private List<Integer> give(long epoch, int... routes) {
    sent.clear();
    for (int route : routes) {
      batching.send(SHARD, route, epoch, route == Routes.WRITES ? ROWS : List.of());
    }
    return sent;
  }

  @Override
  public void send(ShardId shard, int route, long epoch, List<Section> sections) {
    sent.add(route);
  }

  @Override
  public void whenClear(Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    timers.add(task);
  }

  @Override
  public void execute(Runnable task) {
    throw new UnsupportedOperationException();
  }
}
