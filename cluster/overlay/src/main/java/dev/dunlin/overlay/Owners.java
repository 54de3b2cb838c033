package dev.dunlin.overlay;

import java.util.Arrays;
import java.util.List;

/**
 * Consistent hashing with the tightest bound on loads. Members come one after another. Each walks
 * round the ring from its own point, and takes shards only from those that have most, until it has
 * its share. So loads differ by one shard at most, and one more member moves only what it takes.
 */
final class Owners {
  private Owners() {}

  /** For each shard, the index of its owner in {@code members}. */
  static int[] choose(List<Member> members, int shardCount) {
    int[] owners = new int[shardCount];
    int[] loads = new int[members.size()];
    loads[0] = shardCount;
    for (int newcomer = 1; newcomer < members.size(); newcomer++) {
      long offset = Founding.point(members.get(newcomer)) - Long.MIN_VALUE;
      int shard = (int) Math.unsignedMultiplyHigh(offset, shardCount);
      while (loads[newcomer] < shardCount / (newcomer + 1)) {
        int most = Arrays.stream(loads, 0, newcomer).max().orElseThrow();
        while (owners[shard] == newcomer || loads[owners[shard]] < most) {
          shard = (shard + 1) % shardCount;
        }
        loads[owners[shard]]--;
        loads[newcomer]++;
        owners[shard] = newcomer;
      }
    }
    return owners;
  }
}
