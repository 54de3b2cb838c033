package dev.dunlin.tree;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** The binary form of a section. */
public final class SectionCodec {
  static final Batch NO_ROWS = Batch.empty(List.of());

  private static final byte BY_KEY = 0;
  private static final byte EVERY_SHARD = 1;
  private static final byte EVERY_NODE = 2;
  private static final byte TO_NODE = 3;

  private SectionCodec() {}

  public static void write(Section section, WireWriter out) {
    writeHeading(section, out);
    BatchCodec.write(section.rows(), out);
  }

  /** Writes all but the rows. */
  static void writeHeading(Section section, WireWriter out) {
    out.writeInt(section.lane());
    switch (section.target()) {
      case Section.ByKey key -> out.writeByte(BY_KEY).writeInts(key.columns());
      case Section.EveryShard _ -> out.writeByte(EVERY_SHARD);
      case Section.EveryNode _ -> out.writeByte(EVERY_NODE);
      case Section.ToNode to -> out.writeByte(TO_NODE).writeInt(to.node().number());
    }
    out.writeInt(section.sumCount());
  }

  static Section readHeading(WireReader in) {
    return new Section(in.readInt(), readTarget(in), in.readInt(), NO_ROWS);
  }

  /** Reads a count, and then that many sections. */
  public static List<Section> readAll(WireReader in) {
    int count = in.readCount();
    if (count == 0) {
      return List.of();
    }
    List<Section> sections = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      sections.add(readHeading(in).withRows(BatchCodec.read(in)));
    }
    return sections;
  }

  private static Section.Target readTarget(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case BY_KEY -> new Section.ByKey(in.readInts());
      case EVERY_SHARD -> new Section.EveryShard();
      case EVERY_NODE -> new Section.EveryNode();
      case TO_NODE -> new Section.ToNode(new NodeId(in.readInt()));
      default -> throw new MalformedException("unknown kind of target " + tag);
    };
  }
}
