package dev.dunlin.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A store whose rows leave by age, held against a plain set. */
class DiscardTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT);
  private static final Layout LAYOUT = Layout.keyed(List.of(0)).withTime(1);
  private static final int LIFETIME_CUTS = 60;

  private record Row(long key, long time) {}

  @Test
  void noRowIsLostOrRevivedThoughSomeComeLateAndSomeStay() {
    long discardCount = 0;
    for (int seed = 0; seed < 12; seed++) {
      Shard shard = new Shard(seed, SegmentSettings.TINY, MergePolicy.TINY);
      for (int cut = 0; cut < 3 * LIFETIME_CUTS; cut++) {
        shard.add(6, shard.epoch);
        if (shard.random.nextInt(25) == 0) {
          // As after a retention was lifted: older than what has been discarded.
          shard.add(1, shard.random.nextLong(shard.epoch));
        }
        shard.expire();
        shard.cut(shard.random.nextInt(5) > 0);
        assertThat(shard.stored()).as("seed %d at %d", seed, cut).isEqualTo(shard.live);
      }
      discardCount += shard.discardCount;
    }
    assertThat(discardCount).isGreaterThan(20);
  }

  @Test
  void discardsSpareSomeRewritesAndTheDiskStillLevelsOff() {
    Shard with = steady(true);
    Shard without = steady(false);
    assertThat(with.rewrittenBytes).isLessThan(without.rewrittenBytes * 5 / 6);
    assertThat(with.mostBytes).isLessThan(without.mostBytes * 5 / 4);
  }

  @Test
  void aDiscardThatComesAfterTheNextCutIsIgnored() {
    Shard shard = new Shard(0, SegmentSettings.TINY, MergePolicy.TINY);
    shard.cut(false);
    shard.add(5, 0);
    shard.cut(false);
    shard.tree.discard(1, shard.epoch, List.of(new Discard(1, LAYOUT, 100)));
    for (int cut = 0; cut < 4; cut++) {
      shard.cut(false);
    }
    assertThat(shard.stored()).hasSize(5);
  }

  private static Shard steady(boolean discards) {
    Shard shard = new Shard(0, SegmentSettings.DEFAULT, new MergePolicy(10, 256, 512));
    for (int cut = 0; cut < 6 * LIFETIME_CUTS; cut++) {
      shard.add(390, shard.epoch);
      shard.add(8, shard.epoch - shard.random.nextInt(LIFETIME_CUTS));
      shard.add(2, shard.epoch + shard.random.nextInt(LIFETIME_CUTS));
      shard.expire();
      shard.cut(discards);
    }
    assertThat(shard.stored()).isEqualTo(shard.live);
    return shard;
  }

  private static final class Shard {
    final SplittableRandom random;
    final SegmentSettings settings;
    final MergePolicy policy;
    final StateTree tree;
    final RowSet rows;
    final Set<Row> live = new HashSet<>();
    final List<Segment> segments = new ArrayList<>();
    long epoch = 1;
    long discardCount;
    long rewrittenBytes;
    long mostBytes;

    Shard(int seed, SegmentSettings settings, MergePolicy policy) {
      this.settings = settings;
      this.policy = policy;
      random = new SplittableRandom(seed);
      tree = new StateTree(_ -> true, settings);
      rows = tree.open(1, LAYOUT);
    }

    void add(int count, long time) {
      List<Row> added = random.longs(count).mapToObj(key -> new Row(key, time)).toList();
      live.addAll(added);
      store(added, 1);
    }

    /** A quarter of the keys have their turn, as under a sweep. */
    void expire() {
      List<Row> old =
          live.stream()
              .filter(row -> row.time() < epoch - LIFETIME_CUTS && (row.key() & 3) == epoch % 4)
              .toList();
      old.forEach(live::remove);
      store(old, -1);
    }

    /** The files lag by up to two cuts, and a count goes on across cuts and merges. */
    void cut(boolean logsDiscards) {
      tree.cutAt(epoch);
      tree.seal(epoch);
      List<StateTree.Checkpoint> taken = List.of();
      while (taken.isEmpty()) {
        tree.advance();
        taken = tree.takeCheckpoints();
      }
      segments.add(Segment.inMemory(taken.getFirst().runs()));
      rewrittenBytes += MemorySegments.mergeAll(segments, policy, _ -> true, _ -> true, settings);
      mostBytes = Math.max(mostBytes, MemorySegments.bytes(segments));
      tree.offer(new Manifest(epoch, List.copyOf(segments), () -> {}));
      tree.forgetBefore(epoch - random.nextInt(3));
      epoch++;
      if (logsDiscards) {
        discardCount += taken.getFirst().discards().size();
        tree.discard(epoch - 1, epoch, taken.getFirst().discards());
      }
      for (int step = random.nextInt(8); step > 0; step--) {
        tree.advance();
      }
    }

    Set<Row> stored() {
      Set<Row> found = new HashSet<>();
      rows.latest()
          .scan(
              Arc.WHOLE,
              some -> {
                assertThat(some.weights()).containsOnly(1);
                for (int row = 0; row < some.size(); row++) {
                  found.add(
                      new Row((Long) some.column(0).cell(row), (Long) some.column(1).cell(row)));
                }
              });
      return found;
    }

    private void store(List<Row> some, long weight) {
      BatchBuilder batch = new BatchBuilder(TYPES, some.size());
      some.forEach(row -> batch.add(weight, row.key(), row.time()));
      rows.add(epoch, batch.build());
    }
  }
}
