package dev.dunlin.overlay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class RingTest {
  private static final List<NodeId> GROUP = List.of(new NodeId(0), new NodeId(1), new NodeId(2));

  @Test
  void findsTheShardOfAHashHoweverUnequalShardsAre() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Set<Long> lasts = new TreeSet<>(List.of(Long.MAX_VALUE));
      for (int cuts = random.nextInt(200); cuts > 0; cuts--) {
        lasts.add(random.nextLong() >> random.nextInt(Long.SIZE));
      }
      List<Shard> shards = new ArrayList<>();
      for (long last : lasts) {
        long first = shards.isEmpty() ? Long.MIN_VALUE : shards.getLast().last() + 1;
        shards.add(shard(shards.size(), first, last));
      }
      Ring ring = new Ring(new Roster(0, 1, Members.apart(3), shards, 32, false, 99));
      for (Shard shard : shards) {
        for (long hash : new long[] {shard.first(), shard.last(), random.nextLong()}) {
          assertThat(shards.get(ring.indexOf(hash)).holds(hash)).as("seed " + seed).isTrue();
        }
      }
    }
  }

  @Test
  void refusesShardsThatLeaveAGap() {
    List<Shard> shards = List.of(shard(0, Long.MIN_VALUE, 5));
    assertThatThrownBy(() -> new Ring(new Roster(0, 1, Members.apart(3), shards, 32, false, 99)))
        .hasMessageContaining("do not cover");
  }

  private static Shard shard(int number, long first, long last) {
    return new Shard(
        new ShardId(number), first, last, GROUP, GROUP, List.of(), Optional.empty(), true);
  }
}
