package dev.dunlin.node;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.RosterCodec;
import java.nio.ByteBuffer;
import java.util.List;

/** What a node sends back on a connection that began with a {@link Greeting}. */
sealed interface Answer {
  int BYTES_MAX = 16 << 20;

  /** Its form must stay the same in every version, so that any caller can read why. */
  record Refused(String reason) implements Answer {}

  /** The connection is up, and so many of its link's messages have come before. */
  record Welcome(long received) implements Answer {}

  /** So many messages have come on the link. */
  record Received(long messages) implements Answer {}

  /**
   * The node is waiting to hear from all of these founders.
   *
   * @param isOrdered whether its folder has a {@link FoundingOrder}
   */
  record Founder(
      List<String> founders,
      Layout layout,
      String machine,
      String zone,
      boolean isOrdered,
      int newestLevel)
      implements Answer {}

  /** The node has a cluster, and this is the newest roster that it knows. */
  record Founded(Roster roster) implements Answer {}

  /** Its length in 4 bytes, and then what {@link #read} takes. */
  default byte[] packet() {
    WireWriter out = new WireWriter();
    switch (this) {
      case Refused refused -> out.writeString("refused").writeString(refused.reason());
      case Welcome welcome -> out.writeString("welcome").writeLong(welcome.received());
      case Received received -> out.writeString("received").writeLong(received.messages());
      case Founder founder ->
          out.writeString("founder")
              .writeList(founder.founders(), (address, list) -> list.writeString(address))
              .writeInt(founder.layout().shardsPerNode())
              .writeInt(founder.layout().nodesPerShard())
              .writeInt(founder.layout().gridWidth())
              .writeBoolean(founder.layout().standby())
              .writeString(founder.machine())
              .writeString(founder.zone())
              .writeBoolean(founder.isOrdered())
              .writeInt(founder.newestLevel());
      case Founded founded -> RosterCodec.write(founded.roster(), out.writeString("founded"));
    }
    return ByteBuffer.allocate(Integer.BYTES + out.size())
        .putInt(out.size())
        .put(out.toBytes())
        .array();
  }

  static Answer read(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    return switch (in.readString()) {
      case "refused" -> new Refused(in.readString());
      case "welcome" -> new Welcome(in.readLong());
      case "received" -> new Received(in.readLong());
      case "founder" ->
          new Founder(
              in.readList(WireReader::readString),
              new Layout(in.readInt(), in.readInt(), in.readInt(), in.readBoolean()),
              in.readString(),
              in.readString(),
              in.readBoolean(),
              in.readInt());
      case "founded" -> new Founded(RosterCodec.read(in));
      default -> throw new MalformedException("the answer is not a Dunlin node's");
    };
  }
}
