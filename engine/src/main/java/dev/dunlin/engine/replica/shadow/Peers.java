package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;

/** A runner's way to the other nodes. Used on the event loop. */
public interface Peers {
  /** It drops a message for a node that is not up. */
  void send(NodeId to, byte[] message);

  void hangUp(NodeId peer, MalformedException why);
}
