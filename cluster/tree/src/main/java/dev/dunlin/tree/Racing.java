package dev.dunlin.tree;

/**
 * How the runners of a shard share its exchanges.
 *
 * @param hedgeMillis a spare sends a hop if the owner has not, this long after it could have
 * @param askMillis a runner asks for the parts that a round lacks, this long after it began
 * @param keptBytesMax what a runner keeps for such asks
 */
public record Racing(long hedgeMillis, long askMillis, long keptBytesMax) {}
