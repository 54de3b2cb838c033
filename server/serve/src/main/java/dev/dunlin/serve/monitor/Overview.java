package dev.dunlin.serve.monitor;

import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Holdings;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The whole cluster as the console shows it. The records are written as JSON. */
public final class Overview {
  private static final long AGE_MILLIS_MIN = 500;
  private static final long AGE_MILLIS_PER_NODE = 5;

  /**
   * What one node knows of it.
   *
   * @param shortOfRoom whether the cluster refuses writes for want of disk or memory
   * @param history adds up the nodes that answered, and starts with the newest step
   */
  public record Cluster(
      int self,
      boolean ready,
      boolean shortOfRoom,
      long version,
      long roster,
      List<Node> nodes,
      List<Arc> shards,
      long stepMillis,
      List<Point> history) {}

  /** It has no load if it did not answer, and no holdup if no recent version waited for it. */
  public record Node(
      int id,
      String address,
      String zone,
      boolean up,
      boolean draining,
      boolean slow,
      int owned,
      int kept,
      int copying,
      @Nullable Load load,
      @Nullable Holdup holdup) {}

  public record Load(
      long version,
      long cores,
      long cpuPercent,
      long heapBytes,
      long heapBytesMax,
      long subscriptions,
      double rowsPerSecond) {}

  /** {@code from} is where on the ring it starts, from 0 to 1. */
  public record Arc(double from, int owner, boolean active) {}

  public record Point(
      double rowsPerSecond, double refusalsPerSecond, @Nullable Long stalestMillis) {}

  /** One step of a row's way to a root. */
  public record Hop(int from, int to) {}

  private final Monitor monitor;
  private final Database database;
  private final Recent<Map<NodeId, LongColumn>> notes;

  public Overview(Monitor monitor) {
    this.monitor = monitor;
    database = monitor.database();
    notes = new Recent<>(database::notes);
  }

  public Cluster cluster() {
    int memberCount = database.status().roster().members().size();
    Map<NodeId, Vitals> vitals = new HashMap<>();
    notes
        .get(Duration.ofMillis(AGE_MILLIS_MIN + AGE_MILLIS_PER_NODE * memberCount))
        .orElse(Map.of())
        .forEach((node, note) -> Vitals.ofNote(note).ifPresent(one -> vitals.put(node, one)));
    // Read after the wait for the notes, which lasts seconds when an outage begins.
    NodeStatus status = database.status();
    Roster roster = status.roster();
    monitor.vitals().ifPresent(own -> vitals.put(status.node(), own));
    Map<NodeId, Holdings> holdings = Holdings.of(roster);
    Map<NodeId, Holdup> holdups = Holdup.byNode(database.versionWaits(), Instant.now());
    return new Cluster(
        status.node().number(),
        status.ready(),
        status.isShortOfRoom(),
        status.version(),
        roster.number(),
        roster.members().stream()
            .map(member ->
                node(
                    member,
                    Objects.requireNonNull(holdings.get(member.id())),
                    vitals.get(member.id()),
                    holdups.get(member.id())))
            .toList(),
        roster.shards().stream()
            .map(shard ->
                new Arc(
                    (double) shard.first() / 0x1p64 + 0.5, shard.owner().number(), shard.active()))
            .toList(),
        Vitals.STEP.toMillis(),
        history(vitals.values()));
  }

  /** The links by which every owner's rows reach a root. */
  public List<Hop> tree(NodeId root) {
    Roster roster = database.status().roster();
    Grid grid = new Grid(roster);
    return roster.members().stream()
        .map(Member::id)
        .filter(node -> grid.contains(root) && grid.contains(node) && !node.equals(root))
        .map(node -> new Hop(node.number(), grid.nextHop(node, root).number()))
        .toList();
  }

  private static Node node(
      Member member, Holdings held, @Nullable Vitals vitals, @Nullable Holdup holdup) {
    Load load =
        vitals == null
            ? null
            : new Load(
                vitals.version(),
                vitals.cores(),
                vitals.cpuPercent(),
                vitals.heapBytes(),
                vitals.heapBytesMax(),
                vitals.subscriptions(),
                point(vitals.steps().getFirst()).rowsPerSecond());
    return new Node(
        member.id().number(),
        member.address(),
        member.zone(),
        member.isUp(),
        member.draining(),
        member.slow(),
        held.owned(),
        held.kept(),
        held.copying(),
        load,
        holdup);
  }

  private static List<Point> history(Collection<Vitals> all) {
    int length = all.stream().mapToInt(vitals -> vitals.steps().size()).max().orElse(0);
    return IntStream.range(0, length)
        .mapToObj(age ->
            all.stream()
                .filter(vitals -> age < vitals.steps().size())
                .map(vitals -> vitals.steps().get(age))
                .reduce(Vitals.Step.IDLE, Vitals.Step::plus))
        .map(Overview::point)
        .toList();
  }

  private static Point point(Vitals.Step step) {
    return new Point(
        (double) step.rowsPerMinute() / 60,
        (double) step.refusalsPerMinute() / 60,
        step.stalestMillis() < 0 ? null : step.stalestMillis());
  }
}
