/**
 * Copies of shards that run beside their owners, so that they have nothing to replay when they take
 * over, and their caches are full. A <em>spare</em> reads its own log and has its own place in the
 * trees, where it races the owner. A <em>migration replica</em> is fed by the owner, for a planned
 * move or a split.
 */
package dev.dunlin.engine.replica.shadow;
