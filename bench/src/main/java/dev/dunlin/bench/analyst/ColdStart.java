package dev.dunlin.bench.analyst;

import dev.dunlin.bench.churn.Churn;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Census;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.client.NodeInfo;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Has all nodes killed and started, and times the first read of a view. */
record ColdStart(String address, String view, Analyst.Plan plan, Consumer<String> log) {
  private static final Duration POLL_GAP = Duration.ofMillis(200);

  /** Gives the time from the start of the nodes. Once they are ready, no read may fail. */
  Duration perform() throws SQLException, IOException, InterruptedException {
    long startNanos;
    if (plan.nodes().isPresent()) {
      Churn.Nodes nodes = plan.nodes().get();
      nodes.addresses().forEach(nodes::kill);
      startNanos = System.nanoTime();
      nodes.restart();
    } else {
      log.accept("analyst: kill all nodes now, and start them again");
      await("the nodes still run", Optional::isEmpty);
      await("the nodes have not come back", Optional::isPresent);
      startNanos = System.nanoTime();
    }
    await("the nodes are not ready", node -> node.filter(NodeInfo::ready).isPresent());
    try (Connection connection =
        Jdbc.connect(address, "socketTimeout=" + plan.patience().toSeconds())) {
      var _ = Jdbc.number(connection, "SELECT count(*) FROM " + view);
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private void await(String otherwise, Predicate<Optional<NodeInfo>> test)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!test.test(Census.ask(address))) {
      if (System.nanoTime() - startNanos > plan.patience().toNanos()) {
        throw new BenchException(otherwise);
      }
      Thread.sleep(POLL_GAP);
    }
  }
}
