package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.NodeId;

/** The way between the runners of a shard. */
interface Post {
  /** Encodes a message, on any thread, and returns what sends it on the event loop. */
  Runnable prepare(NodeId to, ReplicaMessage message);
}
