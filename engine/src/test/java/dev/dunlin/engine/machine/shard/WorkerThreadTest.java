package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class WorkerThreadTest {
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private final WorkerThread thread = new WorkerThread(queue::add, queue::add, queue::add);
  private final List<String> done = new ArrayList<>();

  @Test
  void aTaskWaitsForOneSliceAndAChoreForAll() {
    thread.addChore(() -> done.add("chore"));
    thread.addSlice(() -> done.add("first slice"));
    thread.addSlice(() -> done.add("second slice"));
    thread.execute(() -> done.add("write"));
    thread.executeNext(() -> done.add("lookup"));
    runAll();

    assertThat(done).containsExactly("lookup", "first slice", "write", "second slice", "chore");
  }

  @Test
  void endlessSlicesDoNotStarveAChore() {
    thread.addChore(() -> done.add("chore"));
    addSlices(1000);
    runAll();

    assertThat(done.indexOf("chore")).isBetween(1, 100);
  }

  private void addSlices(int count) {
    if (count > 0) {
      thread.addSlice(() -> {
        done.add("slice");
        addSlices(count - 1);
      });
    }
  }

  private void runAll() {
    while (!queue.isEmpty()) {
      queue.remove().run();
    }
  }
}
