package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.dunlin.core.Arc;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.plan.Numbering;
import dev.dunlin.segment.SegmentSettings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainOutcomesTest {
  /** On a large cluster, only some of a client's writes have a row for any one shard. */
  @Test
  void aWriteOfOneOfManyClientsIsRememberedInAFewBytes() {
    Random random = new Random(1);
    List<String> clients =
        Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()))
            .map(id -> WriteId.dated("java-" + id, 0))
            .limit(400)
            .toList();
    SavedTree saved = new SavedTree();
    DeduplicationStore store = new DeduplicationStore(saved.tree());
    long count = 0;
    for (long epoch = 1; epoch <= 100; epoch++) {
      for (String client : clients) {
        for (int write = random.nextInt(4); write < 10; write += 1 + random.nextInt(7), count++) {
          store.rememberUsual(new WriteId(client, 10 * epoch + write), epoch);
        }
      }
      assertThat(store.close(epoch)).isTrue();
    }
    assertThat(new DeduplicationStore(saved.reopenAt(100)).isEmpty()).isFalse();
    assertThat(saved.bytes()).isLessThan(4 * count);
  }

  /** After a stall, all clients repeat their writes at once. What is allocated shows the reads. */
  @Test
  void manyRepeatsShareTheirLookups() {
    DeduplicationStore store = new DeduplicationStore(SavedTree.empty());
    List<WriteId> ids = new ArrayList<>();
    for (long epoch = 1; epoch <= 60; epoch++) {
      for (int client = 0; client < 200; client++) {
        ids.add(new WriteId(WriteId.dated("java-" + client, 0), epoch));
        store.rememberUsual(ids.getLast(), epoch);
      }
      var _ = store.close(epoch);
    }
    List<WriteId> repeated = ids.subList(ids.size() - 2_000, ids.size());
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    long before = threads.getCurrentThreadAllocatedBytes();
    Set<WriteId> unseen = store.unseenOf(repeated);
    List<Outcome> answers = repeated.stream().map(id -> store.earlier(id, 0)).toList();
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;

    assertThat(unseen).isEmpty();
    assertThat(answers)
        .isEqualTo(repeated.stream().map(id -> RoutedOutcome.usual(id.sequence())).toList());
    assertThat(bytes / repeated.size()).isLessThan(15_000);
  }

  /** Among 800 nodes, some client's node is late in nearly every epoch. */
  @Test
  void aRetryOfARecentWriteReadsNothing() {
    DeduplicationStore store = new DeduplicationStore(SavedTree.empty());
    String client = WriteId.dated("java-1", 0);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long bytes = 0;
    for (long epoch = 1; epoch <= 1000; epoch++) {
      List<WriteId> ids = List.of(new WriteId(client, epoch), new WriteId(client, epoch - 20));
      long before = threads.getCurrentThreadAllocatedBytes();
      Set<WriteId> unseen = store.unseenOf(ids);
      bytes = threads.getCurrentThreadAllocatedBytes() - before;
      assertThat(unseen).isEqualTo(Set.copyOf(epoch > 20 ? ids.subList(0, 1) : ids));
      store.rememberUsual(ids.getFirst(), epoch);
      var _ = store.close(epoch);
    }

    assertThat(bytes).isLessThan(8_000);
  }

  /** With the smaller memtables, the cache holds only one or a few of the ranges in use. */
  @ParameterizedTest
  @ValueSource(ints = {8, 24, 65_536})
  void repeatsGetTheirFirstAnswerUntilTheyAreForgotten(int memtableRows) {
    Random random = new Random(memtableRows);
    SavedTree saved = new SavedTree(new SegmentSettings(16, memtableRows, 64));
    DeduplicationStore store = new DeduplicationStore(saved.tree());
    List<WriteId> sent = new ArrayList<>();
    Map<WriteId, Long> remembered = new HashMap<>();
    Map<String, Long> highestForgotten = new HashMap<>();
    Map<String, Integer> answers = new HashMap<>();
    for (long epoch = 1; epoch <= 400; epoch++) {
      for (int write = 0; write < 20; write++) {
        // Sequences come out of order, and pass zero.
        WriteId id =
            sent.isEmpty() || random.nextInt(3) > 0
                ? new WriteId(
                    "p" + random.nextInt(3) + (random.nextInt(8) > 0 ? "@v0" : ""),
                    20 * (epoch - 100) + random.nextInt(200))
                : sent.get(Math.max(0, sent.size() - 1 - random.nextInt(1 << random.nextInt(13))));
        boolean isUnseen = store.unseenOf(List.of(new WriteId("p0@v0", 1), id)).contains(id);
        Outcome earlier = store.earlier(id, 0);
        assertThat(isUnseen).as("%s is unseen", id).isEqualTo(earlier == null);
        if (remembered.containsKey(id)) {
          assertThat(earlier).isEqualTo(RoutedOutcome.usual(remembered.get(id)));
          answers.merge(epoch - remembered.get(id) > 70 ? "late" : "retry", 1, Integer::sum);
        } else if (id.sequence() <= highestForgotten.getOrDefault(id.producer(), Long.MIN_VALUE)) {
          assertThat(((Outcome.Rejected) earlier).error().state())
              .isEqualTo(SqlState.VERSION_TOO_OLD);
          answers.merge("too old", 1, Integer::sum);
        } else {
          assertThat(earlier).as("%s is new", id).isNull();
          store.rememberUsual(id, epoch);
          remembered.put(id, epoch);
          sent.add(id);
        }
      }
      if (epoch % 20 == 0) {
        long through = epoch - 150;
        store.forget(new Command.Forget(through, 1000, Arc.WHOLE), epoch, Numbering.PLAIN, 0);
        for (WriteId id : sent) {
          if (remembered.getOrDefault(id, epoch) <= through) {
            remembered.remove(id);
            highestForgotten.merge(id.producer(), id.sequence(), Math::max);
          }
        }
      }
      var _ = store.close(epoch);
      if (epoch % 90 == 0) {
        store = new DeduplicationStore(saved.reopenAt(epoch));
      }
    }
    assertThat(answers).containsKeys("retry", "late", "too old");
    assertThat(store.sweepProgress().rowCount()).isEqualTo(remembered.size());
  }
}
