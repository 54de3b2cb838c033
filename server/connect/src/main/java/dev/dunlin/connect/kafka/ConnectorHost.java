package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.disk.Scratch;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.rows.room.ClientMemory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Runs the parts of sources and sinks whose points of the ring this node owns. Nobody hands them
 * out: each node looks at its own roster and catalog. Two nodes may run one part for a while, which
 * does no harm.
 */
public final class ConnectorHost implements AutoCloseable {
  static final long LOOK_MILLIS = 100;
  private static final long NO_CONNECTORS_LOOK_MILLIS = 500;

  /** Is told of the records that sources reject. Any thread may call. */
  public interface RejectCounter {
    void add(Connector source, long count);
  }

  private record Duty(Connector connector, List<Integer> parts) {}

  private final Database database;
  private final Map<Duty, Shift> shifts = new HashMap<>();
  private final SourceBudget budget;
  private final Rendezvous.All rendezvous = new Rendezvous.All();
  private final SinkBudget sinkBudget;
  private final ClientMemory memory;
  private final RejectCounter rejects;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private Connectors placed = Connectors.NONE;
  private long placedRoster;

  public ConnectorHost(Database database, Scratch scratch, RejectCounter rejects) {
    memory = new ClientMemory(database.memory(), MemoryUse.CONNECTORS, scratch);
    this.rejects = rejects;
    this.database = database;
    budget = new SourceBudget(database.memory().of(MemoryUse.SOURCES));
    sinkBudget = new SinkBudget(database.memory().of(MemoryUse.SINKS));
    Thread.ofVirtual().name("connectors").start(this::run);
  }

  @Override
  public void close() {
    closed.complete(true);
  }

  private void run() {
    try {
      while (!Outcomes.await(closed, lookMillis())) {
        NodeStatus status = database.status();
        // A node that has lost all its shards is never ready, and must still give up its parts.
        if (status.ready() || !shifts.isEmpty()) {
          follow(connectors(), status);
        }
        shifts.values().forEach(Shift::watch);
      }
    } finally {
      shifts.values().forEach(Shift::stop);
    }
  }

  private long lookMillis() {
    return placed.all().isEmpty() ? NO_CONNECTORS_LOOK_MILLIS : LOOK_MILLIS;
  }

  /** A node that has lost all its shards has no catalog. */
  private Connectors connectors() {
    try {
      return database.catalog().connectors();
    } catch (SqlException _) {
      return Connectors.NONE;
    }
  }

  private void follow(Connectors connectors, NodeStatus status) {
    if (connectors.equals(placed)
        && (connectors.all().isEmpty() || status.roster().number() == placedRoster)) {
      return;
    }
    rendezvous.removeDropped(connectors);
    PartOwners owners = new PartOwners(connectors, status.roster());
    Set<Duty> duties = new HashSet<>();
    for (Connector connector : connectors.all()) {
      boolean isInFamily = SourceFamily.of(connector, connectors).spansPartitions();
      List<NodeId> nodes = owners.of(connector);
      List<Integer> parts =
          IntStream.range(0, connector.parts())
              .filter(part -> nodes.get(part).equals(status.node()))
              .boxed()
              .toList();
      if (isInFamily) {
        parts.forEach(part -> duties.add(new Duty(connector, List.of(part))));
      } else if (!parts.isEmpty() && !connector.isPaused()) {
        duties.add(new Duty(connector, parts));
      }
    }
    for (Duty over : List.copyOf(shifts.keySet())) {
      if (!duties.contains(over)) {
        requireNonNull(shifts.remove(over)).stop();
      }
    }
    if (!status.ready()) {
      return;
    }
    duties.forEach(duty ->
        shifts.computeIfAbsent(
            duty,
            _ ->
                Shift.start(
                    database,
                    duty.connector(),
                    duty.parts(),
                    budget,
                    rendezvous,
                    sinkBudget,
                    memory,
                    rejects)));
    placed = connectors;
    placedRoster = status.roster().number();
  }
}
