package dev.dunlin.engine;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node under a roster that names its process: who it is, and how to reach the others.
 * Immutable.
 */
final class Seat {
  final NodeId self;
  final Roster roster;
  final Ring ring;
  final boolean isActive;
  private final Environment.Network network;
  private final Map<NodeId, String> addresses = new HashMap<>();
  private final Map<String, NodeId> nodes = new HashMap<>();
  private final BitSet up = new BitSet();

  Seat(NodeId self, Roster roster, Environment.Network network) {
    this.self = self;
    this.roster = roster;
    this.network = network;
    ring = new Ring(roster);
    isActive = roster.isActive();
    for (Member member : roster.members()) {
      addresses.put(member.id(), member.address());
      nodes.put(member.address(), member.id());
      up.set(member.id().number(), member.isUp());
    }
  }

  @Nullable NodeId nodeAt(String address) {
    return nodes.get(address);
  }

  boolean isUp(NodeId node) {
    return up.get(node.number());
  }

  byte[] seal(Envelope envelope, Consumer<WireWriter> body) {
    return envelope.seal(roster.number(), body);
  }

  /** A message that the grid passes on until it is at its node. */
  byte[] sealFor(NodeId to, Message message) {
    return sealFor(to, message, roster.number());
  }

  static byte[] sealFor(NodeId to, Message message, long roster) {
    return Envelope.ROUTED.seal(roster, out -> message.write(out.writeInt(to.number())));
  }

  /** Call on the event loop. */
  void send(NodeId to, byte[] sealed) {
    network.send(addressOf(to), sealed);
  }

  String addressOf(NodeId node) {
    return requireNonNull(addresses.get(node));
  }
}
