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
  @Override
  public long hedgeMillis() {
    return dev.dunlin.overlay.Turns.of("hedge", hedgeMillis);
  }

  @Override
  public long askMillis() {
    return dev.dunlin.overlay.Turns.of("ask", askMillis);
  }
}
