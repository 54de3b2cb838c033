package dev.dunlin.log;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.List;
import java.util.function.Function;

/**
 * Which sets of a shard's keepers commit a record, in one term: all three replicas if the log is
 * narrow, and otherwise any {@linkplain dev.dunlin.overlay.Witnesses#quorum quorum}.
 *
 * <p>The set must also span as many machines and zones as the replicas do, so that a wide log
 * spreads each write as far as a narrow one. That only rules sets out, so a recovery may ignore it.
 */
final class Quorum {
  private final int size;

  /** For each keeper in the shard's order, its bit. It is 0 for one that does not count yet. */
  private final int[] nodes;

  private final int[] machines;
  private final int[] zones;
  private final int machinesMin;
  private final int zonesMin;

  Quorum(Shard shard, Roster roster) {
    boolean isWide = shard.witnesses().quorum() > 0;
    int replicaCount = shard.group().size();
    List<NodeId> keepers = shard.keepers();
    List<Member> voters =
        (isWide ? keepers : shard.group())
            .stream().map(node -> roster.member(node).orElseThrow()).toList();
    size = isWide ? shard.witnesses().quorum() : replicaCount;
    nodes = bits(voters, Member::id, keepers.size());
    machines = bits(voters, Member::machine, keepers.size());
    zones = bits(voters, Member::zone, keepers.size());
    int replicas = (1 << replicaCount) - 1;
    machinesMin = distinct(machines, replicas);
    zonesMin = distinct(zones, replicas);
  }

  /** The last index that a quorum has synced, given what each keeper has. */
  long committed(long[] synced) {
    long committed = 0;
    for (long index : synced) {
      if (index > committed) {
        int having = 0;
        for (int keeper = 0; keeper < synced.length; keeper++) {
          having |= synced[keeper] >= index ? 1 << keeper : 0;
        }
        committed = isMetBy(having) ? index : committed;
      }
    }
    return committed;
  }

  /** Whether every commit takes this keeper. */
  boolean needs(int keeper) {
    return !isMetBy(~(1 << keeper));
  }

  private boolean isMetBy(int keepers) {
    return distinct(nodes, keepers) >= size
        && distinct(machines, keepers) >= machinesMin
        && distinct(zones, keepers) >= zonesMin;
  }

  private static int distinct(int[] bits, int keepers) {
    int all = 0;
    for (int keeper = 0; keeper < bits.length; keeper++) {
      all |= (keepers >> keeper & 1) == 0 ? 0 : bits[keeper];
    }
    return Integer.bitCount(all);
  }

  /** Voters with equal names get the same bit. */
  private static <T> int[] bits(List<Member> voters, Function<Member, T> name, int keeperCount) {
    List<T> names = voters.stream().map(name).toList();
    int[] bits = new int[keeperCount];
    for (int voter = 0; voter < names.size(); voter++) {
      bits[voter] = 1 << names.indexOf(names.get(voter));
    }
    return bits;
  }
}
