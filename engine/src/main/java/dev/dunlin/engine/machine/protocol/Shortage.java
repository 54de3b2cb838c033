package dev.dunlin.engine.machine.protocol;

import java.util.Map;

/** What an owner may be short of. Each word says so, and then every gateway holds writes back. */
public enum Shortage {
  /** Room on its disk. */
  DISK(1),

  /** Memory for more state. Only deletes give any back. */
  STATE(2),

  /** Memory for more recent changes. That comes back by itself, as cuts become safe. */
  RECENT(4),
  /** Half of that. It holds back only builds, so that writes need not wait. */
  RECENT_FOR_BUILDS(8),

  /** Room on its disk even for deletes, with no merge about to give any back. */
  DISK_FOR_DELETES(16),

  /** Some disk is at its reserve, and this node has lately had a delete or an expiry. */
  DISK_AND_DELETING(32),
  /** Room on its disk for another node's shards. A barrier has it only if many nodes say so. */
  SPARE_DISK(64),
  /** The same of memory. */
  SPARE_MEMORY(128),
  /** CPU time. It holds nothing back, and only makes epochs longer. */
  CPU(256),
  /** Each shard says this or {@link #CPU}. A barrier has it only if at least half say this. */
  ENOUGH_CPU(512);

  /** The bits from this one on tell the spare room on a disk. */
  private static final int FIRST_ROOM_BIT = 10;

  /** Up to one shard in this many is few. */
  private static final int FEW_PART = 3;

  private final long bit;

  Shortage(long bit) {
    this.bit = bit;
  }

  /** This shortage in a set of them, as a word carries it. */
  public long bit() {
    return bit;
  }

  /**
   * What the cluster is short of, given how many shards, and nodes that own none, have each set of
   * bits.
   */
  public static long ofCluster(Map<Long, Long> shardsByShortages) {
    long all = 0;
    long shards = 0;
    long lackingDisk = 0;
    long lackingMemory = 0;
    long cpuBalance = 0;
    for (Map.Entry<Long, Long> entry : shardsByShortages.entrySet()) {
      all |= entry.getKey();
      shards += entry.getValue();
      lackingDisk += SPARE_DISK.isIn(entry.getKey()) ? entry.getValue() : 0;
      lackingMemory += SPARE_MEMORY.isIn(entry.getKey()) ? entry.getValue() : 0;
      cpuBalance += ENOUGH_CPU.isIn(entry.getKey()) ? entry.getValue() : 0;
      cpuBalance -= CPU.isIn(entry.getKey()) ? entry.getValue() : 0;
    }
    long ofFew =
        (FEW_PART * lackingDisk <= shards ? SPARE_DISK.bit : 0)
            | (FEW_PART * lackingMemory <= shards ? SPARE_MEMORY.bit : 0)
            | (cpuBalance < 0 ? ENOUGH_CPU.bit : 0);
    return all & ~ofFew;
  }

  /** Whether a barrier's bits say that over half of the shards are short of CPU time. */
  public static boolean areMostShortOfCpu(long shortages) {
    return CPU.isIn(shortages) && !ENOUGH_CPU.isIn(shortages);
  }

  public boolean isIn(long shortages) {
    return (shortages & bit) != 0;
  }

  /** Those of these bits that tell of disks. */
  public static long ofDisksIn(long shortages) {
    return shortages & (DISK.bit | DISK_FOR_DELETES.bit | -1L << FIRST_ROOM_BIT);
  }

  /** Those of these bits that tell whether a node could take another's shards. */
  public static long ofSpareIn(long shortages) {
    return shortages & (SPARE_DISK.bit | SPARE_MEMORY.bit);
  }

  /** One bit for each power of two that is more than this, so that a union tells of the least. */
  public static long ofDiskRoom(long bytes) {
    int first = FIRST_ROOM_BIT + Long.SIZE - Long.numberOfLeadingZeros(bytes);
    return first < Long.SIZE ? -1L << first : 0;
  }

  /** What changes may still take on the fullest disk, rounded down to a power of two. */
  public static long diskRoomIn(long shortages) {
    long bits = shortages >>> FIRST_ROOM_BIT;
    return bits == 0 ? Long.MAX_VALUE : Long.lowestOneBit(bits) >>> 1;
  }
}
