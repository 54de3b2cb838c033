package dev.dunlin.connect.kafka;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Which node runs each part of each connector, by one roster. */
public final class PartOwners {
  private final Connectors connectors;
  private final Roster roster;
  private final Ring ring;

  public PartOwners(Connectors connectors, Roster roster) {
    this.connectors = connectors;
    this.roster = roster;
    ring = new Ring(roster);
  }

  /** By the parts' numbers. */
  List<NodeId> of(Connector connector) {
    boolean isInFamily = SourceFamily.of(connector, connectors).spansPartitions();
    return IntStream.range(0, connector.parts())
        .mapToLong(part -> isInFamily ? SourceFamily.pointOf(connector) : connector.point(part))
        .mapToObj(point -> roster.shards().get(ring.indexOf(point)).owner())
        .toList();
  }

  /** A node that has lost a source's partition may have reported over its successor's stall. */
  public List<Progress> withoutStaleReports(List<Progress> saved) {
    Map<Integer, List<NodeId>> owners = new HashMap<>();
    connectors.all().stream()
        .filter(each -> each.kind() == Connector.Kind.SOURCE)
        .forEach(source -> owners.put(source.id(), of(source)));
    return saved.stream()
        .map(row ->
            isStale(row, owners.getOrDefault(row.connector(), List.of())) ? row.unreported() : row)
        .toList();
  }

  private static boolean isStale(Progress row, List<NodeId> owners) {
    Long reporter = row.node();
    return !row.stalled()
        && reporter != null
        && row.part() < owners.size()
        && reporter != owners.get(row.part()).number();
  }
}
