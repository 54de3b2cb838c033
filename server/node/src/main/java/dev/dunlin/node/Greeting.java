package dev.dunlin.node;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.TrafficClass;
import dev.dunlin.overlay.LevelRange;
import dev.dunlin.overlay.Levels;
import java.nio.ByteBuffer;
import java.time.zone.ZoneRulesProvider;

/**
 * The start-up packet of a connection between nodes. As in PostgreSQL's, its first 8 bytes are its
 * length and a code. The levels of the caller's release, the version of its time zone data and its
 * address follow, and an {@link Answer} comes back.
 */
public sealed interface Greeting {
  /** "DUNP". */
  int CODE = 0x44554E50;

  /** "DUNT", in a packet of 8 bytes. Mutual TLS follows at once, and the greeting inside it. */
  int TLS_CODE = 0x44554E54;

  /**
   * The release of the Java runtime's time zone rules. Nodes that differ in it would compute one
   * view in two ways, and a row's retraction would miss the row.
   */
  String ZONE_RULES = ZoneRulesProvider.getVersions("UTC").lastKey();

  int HEAD_BYTES = 8;
  int BYTES_MAX = 1024;

  /** The caller's advertised address. */
  String from();

  /** Asks who the other node is. The connection ends with the answer. */
  record Question(String from) implements Greeting {}

  /**
   * Asks to carry a link, on which the caller sends one lane's messages.
   *
   * @param id a random number that all of the link's connections share
   * @param confirmed the number of the first message that the caller still holds
   */
  record Link(
      String from, String to, long cluster, TrafficClass trafficClass, long id, long confirmed)
      implements Greeting {
    Link resumingAt(long message) {
      return new Link(from, to, cluster, trafficClass, id, message);
    }
  }

  default byte[] packet() {
    WireWriter out = new WireWriter();
    Release.LEVELS.write(out);
    out.writeString(ZONE_RULES).writeString(from());
    out.writeBoolean(this instanceof Link);
    if (this instanceof Link link) {
      out.writeString(link.to()).writeLong(link.cluster()).writeString(link.trafficClass().name());
      out.writeLong(link.id()).writeLong(link.confirmed());
    }
    int length = HEAD_BYTES + out.size();
    return ByteBuffer.allocate(length).putInt(length).putInt(CODE).put(out.toBytes()).array();
  }

  /** Reads what follows the first 8 bytes. */
  static Greeting read(byte[] body) {
    WireReader in = new WireReader(body);
    // Formats 4 to 8 start with their one number.
    int oldest = in.fork().readInt();
    LevelRange levels =
        oldest < Levels.FIRST.floor() ? new LevelRange(oldest, oldest) : LevelRange.read(in);
    if (!levels.overlaps(Release.LEVELS)) {
      throw new MalformedException(
          "the caller runs at %s, and the node called at %s: run the same or neighbouring releases of Dunlin on both"
              .formatted(levels, Release.LEVELS));
    }
    String zoneRules = in.readString();
    if (!zoneRules.equals(ZONE_RULES)) {
      throw new MalformedException(
          "the caller has time zone data %s, and the node called has %s: run JDKs with the same data on both"
              .formatted(zoneRules, ZONE_RULES));
    }
    String from = in.readString();
    try {
      return in.readBoolean()
          ? new Link(
              from,
              in.readString(),
              in.readLong(),
              TrafficClass.valueOf(in.readString()),
              in.readLong(),
              in.readLong())
          : new Question(from);
    } catch (IllegalArgumentException _) {
      throw new MalformedException("the caller asked for an unknown lane");
    }
  }
}
