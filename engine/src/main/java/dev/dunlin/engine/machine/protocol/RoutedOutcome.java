package dev.dunlin.engine.machine.protocol;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * How a piece that came on the write route has ended, if not in the {@linkplain #usual usual way}.
 */
public record RoutedOutcome(NodeId gateway, long ticket, ShardId shard, Outcome outcome) {
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT, Type.UNKNOWN);

  /**
   * What a shard's silence means: all the piece's rows were saved in the epoch that brought them.
   */
  public static Outcome.Applied usual(long epoch) {
    return new Outcome.Applied(epoch, Command.Write.END, Optional.empty(), Optional.empty());
  }

  /** One section for each gateway. */
  public static List<Section> toSections(int lane, List<RoutedOutcome> outcomes) {
    Map<NodeId, BatchBuilder> byGateway = new TreeMap<>();
    for (RoutedOutcome each : outcomes) {
      byGateway
          .computeIfAbsent(each.gateway, _ -> new BatchBuilder(TYPES, 1))
          .add(
              1,
              each.ticket,
              (long) each.shard.number(),
              new Bytes(WireWriter.encode(each.outcome::write)));
    }
    List<Section> sections = new ArrayList<>();
    byGateway.forEach((gateway, rows) ->
        sections.add(
            new Section(lane, new Section.ToNode(gateway), Section.NO_FOLD, rows.build())));
    return sections;
  }

  public static List<RoutedOutcome> allIn(List<Section> sections) {
    return sections.stream().flatMap(section -> allIn(section).stream()).toList();
  }

  private static List<RoutedOutcome> allIn(Section section) {
    NodeId gateway = ((Section.ToNode) section.target()).node();
    Batch rows = section.rows();
    long[] tickets = ((LongColumn) rows.column(0)).values();
    long[] shards = ((LongColumn) rows.column(1)).values();
    List<RoutedOutcome> all = new ArrayList<>(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      Bytes encoded = (Bytes) requireNonNull(rows.column(2).cell(row));
      all.add(
          new RoutedOutcome(
              gateway,
              tickets[row],
              new ShardId((int) shards[row]),
              Outcome.read(new WireReader(encoded.array()))));
    }
    return all;
  }
}
