package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.protocol.Allowance;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.plan.Rel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An endless scan beside a shard's epochs. */
class LongReadsTest {
  private static final int TASKS = 100;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Message.Reply> replies = new ArrayList<>();
  private final LongReads reads =
      new LongReads(
          new ShardId(0),
          new Turns(new WorkerThread(tasks::add, Runnable::run), Runnable::run, _ -> {}),
          (_, reply) -> replies.add(reply));
  private long slices;

  @BeforeEach
  void startScan() {
    start(1, _ -> ++slices > 0);
    assertThat(slicesOfSomeTasks()).isGreaterThan(TASKS);
  }

  @Test
  void itWaitsUntilALateShardHasCaughtUp() {
    reads.advanced(3, 0, true);
    var _ = slicesOfSomeTasks();
    assertThat(slicesOfSomeTasks()).isZero();

    reads.advanced(3, 2, true);
    assertThat(slicesOfSomeTasks()).isGreaterThan(TASKS);
  }

  @Test
  void itGetsSomeTurnsOnAShardThatNeverCatchesUp() {
    for (int epoch = 0; epoch < 30; epoch += 10) {
      reads.advanced(epoch + 13, epoch + 10, true);
      assertThat(slicesOfSomeTasks()).isPositive();
      assertThat(tasks).isEmpty();
    }
  }

  @Test
  void itGoesOnWhileTheShardOnlyWaitsForOthers() {
    reads.advanced(30, 0, true);
    var _ = slicesOfSomeTasks();
    reads.advanced(30, 0, false);

    assertThat(slicesOfSomeTasks()).isGreaterThan(TASKS);
  }

  @Test
  void aShortScanPassesItOnALateShard() {
    reads.advanced(3, 0, true);
    int[] slicesLeft = {40};
    start(2, _ -> --slicesLeft[0] > 0);
    var _ = slicesOfSomeTasks();

    assertThat(replies).singleElement().isInstanceOf(Message.Answered.class);
  }

  private void start(long ticket, LongRead.Slices input) {
    RelationId table = new RelationId(1);
    List<Rel> fragments = List.of(new Rel.Scan(table, List.of(Type.BIGINT)));
    reads.start(
        new LongRead(
            new Message.Ask(new NodeId(0), ticket, 0, new Question.Rows(fragments)),
            List.of(table),
            fragments,
            List.of(new PinnedSlices(List.of(), true, input)),
            new Allowance(1 << 20, _ -> true)));
  }

  private long slicesOfSomeTasks() {
    long before = slices;
    for (int task = 0; task < TASKS && !tasks.isEmpty(); task++) {
      tasks.remove().run();
    }
    return slices - before;
  }
}
