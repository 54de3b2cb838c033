package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.overlay.Ring;
import dev.dunlin.segment.SegmentSettings;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

/** The cut after the one that a shard starts from is safe before the shard is connected. */
@SuppressWarnings("NullAway") // The shard sends nothing.
class LateCopyTest {
  private final Ring ring = new Script(3).ring;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final ShardWorker worker =
      new ShardWorker(
          ring.roster().shards().getFirst(),
          new WorkerThread(tasks::add, tasks::add, tasks::add),
          new CacheBudget(() -> 0),
          SegmentSettings.TINY,
          _ -> {},
          null);

  @Test
  void aCopyOwesNobodyTheEpochsInBetween() {
    worker.safe(5);
    worker.connectAsCopy(null, ring, 4, 7);
    assertThatCode(this::runTasks).doesNotThrowAnyException();
  }

  @Test
  void anOwnerThatIsAskedForThemStillStops() {
    worker.safe(5);
    worker.connect(null, ring, new long[] {4, 4, 4}, 7, 5);
    assertThatThrownBy(this::runTasks).hasMessage("epoch 5 is needed, but 5 was safe");
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
