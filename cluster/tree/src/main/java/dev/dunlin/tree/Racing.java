package dev.dunlin.tree;

/**
 * How the runners of a shard share its exchanges.
 *
 * @param hedgeMillis a spare sends a hop if the owner has not, this long after it could have
 * @param askMillis a runner asks for the parts that a round lacks, this long after it began
 * @param keptBytesMax what a runner keeps for such asks
 * @param relayedBytesMax what a relay takes from its row in one round. A shard with more than its
 *     share of that moves the round to the wide paths
 */
public record Racing(long hedgeMillis, long askMillis, long keptBytesMax, long relayedBytesMax) {
  /** A hedge, an ask and a relay's limit, read from a file while the node runs. Negative is as given. */
  private static volatile long[] turned = {-1, -1, -1};

  static {
    Thread.ofPlatform().daemon().start(() -> {
      while (true) {
        try {
          Thread.sleep(500);
          turned = java.util.Arrays.stream(java.nio.file.Files.readString(java.nio.file.Path.of(System.getProperty("dunlin.racing"))).trim().split(" ", -1)).mapToLong(Long::parseLong).toArray();
        } catch (Exception e) {
          // The last settings hold.
        }
      }
    });
  }

  @Override
  public long hedgeMillis() {
    return turned[0] < 0 ? hedgeMillis : turned[0];
  }

  @Override
  public long askMillis() {
    return turned[1] < 0 ? askMillis : turned[1];
  }

  @Override
  public long relayedBytesMax() {
    return turned[2] < 0 ? relayedBytesMax : turned[2];
  }
}
