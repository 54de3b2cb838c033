package dev.dunlin.node;

import dev.dunlin.core.MalformedException;
import dev.dunlin.engine.Lane;
import dev.dunlin.engine.api.Environment;
import java.util.List;

/**
 * Says which thread carries each of a node's links, and is the hub's network. The sentry carries
 * the control lane, and one thread the files of checkpoints. The hub carries the data lane itself,
 * unless the node has so many cores that one thread could not feed them.
 *
 * @param data the peers are dealt among these
 */
record Switchboard(Links control, Carrier bulk, List<Carrier> data) implements Environment.Network {
  private static final int CORES_FOR_EACH_THREAD = 6;

  /** Some links, and how the hub reaches them. */
  record Carrier(Links links, Environment.Network fromHub) {}

  /** How many threads should carry the data lane. With none, the hub does. */
  static int dataThreadCount(int cores) {
    return cores / CORES_FOR_EACH_THREAD;
  }

  Links linksFor(String peer, Lane lane) {
    return lane == Lane.CONTROL ? control : carrier(peer, lane).links();
  }

  @Override
  public void send(String peer, byte[] message) {
    carrier(peer, Lane.of(message)).fromHub().send(peer, message);
  }

  @Override
  public void hangUp(String peer, MalformedException why) {
    carrier(peer, Lane.DATA).fromHub().hangUp(peer, why);
    bulk.fromHub().hangUp(peer, why);
  }

  /** The carriers share one count. */
  @Override
  public long waitingBytes() {
    return bulk.links().waitingBytes();
  }

  private Carrier carrier(String peer, Lane lane) {
    return lane == Lane.BULK ? bulk : data.get(Math.floorMod(peer.hashCode(), data.size()));
  }
}
