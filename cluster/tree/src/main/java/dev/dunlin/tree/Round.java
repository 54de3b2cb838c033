package dev.dunlin.tree;

import org.jspecify.annotations.Nullable;

/** One epoch of one route, at one node: the covers that it gathers as a leaf, relay and root. */
final class Round {
  private final int route;
  private final long epoch;
  private final @Nullable Cover[] covers;
  private boolean heard;

  /** Since when the first hop has lacked only one exchange message. */
  long lacksOneSinceMillis;

  Round(int route, long epoch, int coverCount) {
    this.route = route;
    this.epoch = epoch;
    covers = new Cover[coverCount];
  }

  int route() {
    return route;
  }

  long epoch() {
    return epoch;
  }

  Cover cover(int index, int partCount) {
    Cover cover = covers[index];
    if (cover == null) {
      cover = new Cover(partCount);
      covers[index] = cover;
    }
    return cover;
  }

  /** Notes an exchange message from another node, and says whether it is the first. */
  boolean hear() {
    boolean first = !heard;
    heard = true;
    return first;
  }
}
