/**
 * The shards that a node has in memory. They outlive rosters, so a failover replays only what was
 * lost.
 */
package dev.dunlin.engine.replica.resident;
