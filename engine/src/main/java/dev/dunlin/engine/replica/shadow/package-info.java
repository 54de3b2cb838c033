/**
 * Planned moves. A successor, or a half of a splitting shard, runs as a <em>migration replica</em>
 * of the owner's shard before it takes over, so it then has nothing to replay and its caches are
 * full.
 */
package dev.dunlin.engine.replica.shadow;
