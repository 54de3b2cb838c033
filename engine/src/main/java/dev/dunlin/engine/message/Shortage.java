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
  RECENT_FOR_BUILDS(8);

  private final long bit;

  Shortage(long bit) {
    this.bit = bit;
  }

  /** This shortage in a set of them, as a word carries it. */
  public long bit() {
    return bit;
  }
}
