package dev.dunlin.engine.message;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * How watched relations' changes travel to their subscribers' nodes. A shard encodes each
 * relation's changes once, and sends a node all of its own in one section. So relays and event
 * loops pass on bytes, and their work does not grow with the rows or the columns.
 */
public final class FeedExchangeMessages {
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.UNKNOWN);

  private final Map<NodeId, BatchBuilder> byNode = new TreeMap<>();

  public void add(NodeId to, RelationId relation, Tagged changes) {
    byNode
        .computeIfAbsent(to, _ -> new BatchBuilder(TYPES, 16))
        .add(1, (long) relation.number(), changes.encodedRows());
  }

  /** Says that a relation's changes are too many to send, and have to be fetched. */
  public void addTooMany(NodeId to, RelationId relation) {
    add(to, relation, new Tagged(0, new Bytes(new byte[0]), Optional.empty()));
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
    byNode.forEach((node, rows) ->
        sections.add(new Section(0, new Section.ToNode(node), Section.NO_FOLD, rows.build())));
    return sections;
  }

  /** What all shards have sent to one node in an epoch, for each relation that has changed. */
  public static Map<RelationId, List<Tagged>> open(long epoch, List<Section> sections) {
    Map<RelationId, List<Tagged>> changes = new HashMap<>();
    for (Section section : sections) {
      long[] relations = ((LongColumn) section.rows().column(0)).values();
      for (int row = 0; row < relations.length; row++) {
        Bytes rows = (Bytes) requireNonNull(section.rows().column(1).cell(row));
        changes
            .computeIfAbsent(new RelationId((int) relations[row]), _ -> new ArrayList<>())
            .add(new Tagged(epoch, rows, Optional.empty()));
      }
    }
    return changes;
  }
}
