package dev.dunlin.node;

import dev.dunlin.core.MalformedException;
import dev.dunlin.engine.TrafficClass;
import dev.dunlin.engine.api.Environment;
import java.util.List;

/**
 * Says which thread carries each of a node's links, and is the event loop's network. The membership
 * thread carries the control lane, and one thread the files of checkpoints. The event loop carries
 * the data lane itself, unless the node has so many cores that one thread could not feed them.
 *
 * @param data the peers are dealt among these
 */
record LinkRouter(Links control, Carrier bulk, List<Carrier> data) implements Environment.Network {
  /** Each message then crosses two more threads, so a smaller node is better off with none. */
  private static final int CORES_FOR_EACH_THREAD = 8;

  /** Some links, and how the event loop reaches them. */
  record Carrier(Links links, Environment.Network fromEventLoop) {}

  /** How many threads should carry the data lane. With none, the event loop does. */
  static int dataThreadCount(int cores) {
    return cores / CORES_FOR_EACH_THREAD;
  }

  Links linksFor(String peer, TrafficClass trafficClass) {
    return trafficClass == TrafficClass.CONTROL ? control : carrier(peer, trafficClass).links();
  }

  @Override
  public void send(String peer, byte[] message) {
    carrier(peer, TrafficClass.of(message)).fromEventLoop().send(peer, message);
  }

  @Override
  public void hangUp(String peer, MalformedException why) {
    carrier(peer, TrafficClass.DATA).fromEventLoop().hangUp(peer, why);
    bulk.fromEventLoop().hangUp(peer, why);
  }

  /** The carriers share one count. */
  @Override
  public long waitingBytes() {
    return bulk.links().waitingBytes();
  }

  @Override
  public long waitingBytes(String peer) {
    return bulk.links().waitingBytes(peer);
  }

  private Carrier carrier(String peer, TrafficClass trafficClass) {
    return trafficClass == TrafficClass.BULK
        ? bulk
        : data.get(Math.floorMod(peer.hashCode(), data.size()));
  }
}
