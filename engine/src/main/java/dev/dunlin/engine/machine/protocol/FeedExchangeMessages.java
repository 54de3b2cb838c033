package dev.dunlin.engine.machine.protocol;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How watched relations' changes travel to their subscribers' nodes. A shard encodes each
 * relation's changes once, and sends a node all of its own in one section. So relays and event
 * loops pass on bytes, and their work does not grow with the rows or the columns.
 */
public final class FeedExchangeMessages {
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.UNKNOWN);

  private final IntObjectHashMap<BatchBuilder> byNode = new IntObjectHashMap<>();
  private final List<NodeId> nodes = new ArrayList<>();

  /** Takes a relation's encoded changes. */
  public void add(NodeId to, RelationId relation, List<Bytes> parts) {
    BatchBuilder rows = byNode.get(to.number());
    if (rows == null) {
      rows = new BatchBuilder(TYPES, 16);
      byNode.put(to.number(), rows);
      nodes.add(to);
    }
    for (Bytes part : parts) {
      rows.column(0).addLong(relation.number());
      rows.column(1).add(part);
      rows.endRow(1);
    }
  }

  /** Says that a relation's changes are too many to send, and have to be fetched. */
  public void addTooMany(NodeId to, RelationId relation) {
    add(to, relation, List.of(new Bytes(new byte[0])));
  }

  /** Whether some shard has said that of a version. */
  public static boolean areTooMany(List<Tagged> changes) {
    for (Tagged part : changes) {
      if (part.sizeBytes() == 0) {
        return true;
      }
    }
    return false;
  }

  public List<Section> sections() {
    List<Section> sections = new ArrayList<>(byNode.size());
    for (NodeId node : nodes) {
      sections.add(
          new Section(
              0, new Section.ToNode(node), Section.NO_FOLD, byNode.get(node.number()).build()));
    }
    return sections;
  }

  /**
   * What all shards have sent to one node in an epoch, by the number of each relation that has
   * changed.
   */
  public static IntObjectHashMap<List<Tagged>> open(long epoch, List<Section> sections) {
    IntObjectHashMap<List<Tagged>> changes = new IntObjectHashMap<>();
    for (Section section : sections) {
      long[] relations = ((LongColumn) section.rows().column(0)).values();
      for (int row = 0; row < relations.length; row++) {
        Bytes rows = (Bytes) requireNonNull(section.rows().column(1).cell(row));
        List<Tagged> parts = changes.get((int) relations[row]);
        if (parts == null) {
          parts = new ArrayList<>();
          changes.put((int) relations[row], parts);
        }
        parts.add(new Tagged(epoch, rows, Optional.empty()));
      }
    }
    return changes;
  }
}
