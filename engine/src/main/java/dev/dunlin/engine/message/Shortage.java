package dev.dunlin.engine.message;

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
  DISK_AND_DELETING(32);

  /** The bits from this one on tell the spare room on a disk. */
  private static final int FIRST_ROOM_BIT = 8;

  private final long bit;

  Shortage(long bit) {
    this.bit = bit;
  }

  /** This shortage in a set of them, as a word carries it. */
  public long bit() {
    return bit;
  }

  /** Those of these bits that tell of disks. */
  public static long ofDisksIn(long shortages) {
    return shortages & (DISK.bit | DISK_FOR_DELETES.bit | -1L << FIRST_ROOM_BIT);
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
