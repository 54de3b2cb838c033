package dev.dunlin.bench.churn;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.bench.tollgate.StandingQuery;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Kills a twentieth of the nodes during a replace, in each phase in turn, and starts them again.
 */
final class Killer {
  private static final int NODES_FOR_EACH_KILLED = 20;
  private static final Duration DOWNTIME = Duration.ofSeconds(5);
  private static final Duration TIME_TO_LOG = Duration.ofMillis(3);

  private final Churn.Nodes nodes;
  private final Random random;
  private final Consumer<String> log;
  private final List<Phase> kills = new CopyOnWriteArrayList<>();

  Killer(Churn.Nodes nodes, Random random, Consumer<String> log) {
    this.nodes = nodes;
    this.random = random;
    this.log = log;
  }

  int nodesKilled() {
    return Math.ceilDiv(nodes.addresses().size(), NODES_FOR_EACH_KILLED);
  }

  List<Phase> kills() {
    return List.copyOf(kills);
  }

  /**
   * Returns once the nodes are back. A kill that comes too late for its phase is counted as what it
   * was.
   *
   * @param replace sends the statement to the address with this place, and returns once it is done
   */
  void killDuring(StandingQuery query, IntFunction<Future<?>> replace)
      throws IOException, InterruptedException, SQLException {
    Phase aim = List.of(Phase.values()).get(kills.size() % Phase.values().length);
    List<String> victims = new ArrayList<>(nodes.addresses());
    Collections.shuffle(victims, random);
    String author =
        aim == Phase.LOGGED || random.nextBoolean() ? victims.getFirst() : victims.getLast();
    Phase phase;
    try (Connection watcher = Jdbc.connect(victims.getLast())) {
      Future<?> done = replace.apply(nodes.addresses().indexOf(author));
      Thread.sleep(TIME_TO_LOG);
      do {
        phase = done.isDone() ? Phase.AFTER : phaseOf(query, watcher);
      } while (phase.compareTo(aim) < 0);
    }
    List<String> killed = victims.subList(0, nodesKilled());
    killed.forEach(nodes::kill);
    kills.add(phase);
    log.accept(
        "  killed %s in a replace of %s, in the phase '%s'"
            .formatted(String.join(", ", killed), query.name(), phase.label()));
    Thread.sleep(DOWNTIME);
    nodes.restart();
  }

  private static Phase phaseOf(StandingQuery query, Connection watcher)
      throws SQLException, InterruptedException {
    Thread.sleep(1);
    try (PreparedStatement statement =
        watcher.prepareStatement("SELECT state FROM dunlin.queries WHERE name = ? AND sql = ?")) {
      statement.setString(1, query.name());
      statement.setString(2, query.select());
      try (ResultSet row = statement.executeQuery()) {
        return !row.next()
            ? Phase.LOGGED
            : row.getString(1).equals("building") ? Phase.BUILDING : Phase.SWITCHING;
      }
    }
  }
}
