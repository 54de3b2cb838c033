package dev.dunlin.engine.replica.resident;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.engine.Blanks;
import dev.dunlin.engine.machine.shard.CacheBudget;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.machine.shard.WorkerThread;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.SegmentSettings;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class LocalShardTest {
  @Test
  @SuppressWarnings("NullAway") // It fails before it needs the catalog.
  void anUnknownKindOfInputIsNotSkipped() {
    assertThatThrownBy(() -> newShard().take(new byte[] {Byte.MIN_VALUE}, null, false))
        .hasMessageContaining("cannot read");
  }

  @Test
  void aShadowKeepsTheDeltasThatItWouldHaveToSave() {
    LocalShard shadow = newShard();

    shadow.isMigrating = true;
    shadow.cut(new LsmTree.Checkpoint(0, 5, List.of()));
    shadow.cut(new LsmTree.Checkpoint(5, 9, List.of()));
    shadow.safe(5);
    assertThat(shadow.savedThrough()).isEqualTo(5);
    shadow.safe(9);
    assertThat(shadow.savedThrough()).isEqualTo(9);
  }

  @SuppressWarnings("NullAway") // The worker never runs, and takes no step.
  private static LocalShard newShard() {
    Shard shard = Blanks.SHARD;
    Executor idle = _ -> {};
    ShardWorker worker =
        new ShardWorker(
            shard,
            new WorkerThread(idle, idle, idle),
            new CacheBudget(() -> 0),
            SegmentSettings.TINY,
            idle,
            null);
    return new LocalShard(
        shard,
        idle,
        worker,
        new LocalShards.Tap() {
          @Override
          public void took(LocalShard localShard, Step step) {}

          @Override
          public boolean awaitsCutAfter(long safeCut) {
            return false;
          }
        });
  }
}
