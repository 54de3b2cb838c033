package dev.dunlin.cli;

import dev.dunlin.bench.Bench;
import dev.dunlin.bench.load.Trial;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.Scale;
import dev.dunlin.bench.tollgate.Scenario;
import dev.dunlin.bench.tollgate.Workload;
import dev.dunlin.client.Login;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.node.Address;
import dev.dunlin.node.Credentials;
import dev.dunlin.node.FoundingOrder;
import dev.dunlin.node.NodeOptions;
import dev.dunlin.node.RunningNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Shows the JVM what nodes do, for a {@link CodeCache}. Three nodes in this process, on loopback
 * and with credentials of their own, take a short run of the benchmark, and then one of them
 * restarts.
 */
final class Rehearsal {
  private static final int NODES = 3;
  private static final int VIEWS = 300;
  private static final Scale SCALE = new Scale(50_000, 20_000);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Trial LOAD =
      new Trial(20_000, Duration.ZERO, Duration.ofSeconds(20), PATIENCE, false);

  private static final List<String> REFUSALS =
      List.of(
          SqlState.OVERLOADED,
          SqlState.OUT_OF_MEMORY,
          SqlState.UNAVAILABLE,
          SqlState.OUTCOME_UNKNOWN);

  private final Path folder;
  private final Path credentials;
  private final List<Address> addresses = Address.freeLoopbackRange(NODES);

  private Rehearsal(Path folder) {
    this.folder = folder;
    credentials = folder.resolve("credentials");
  }

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> RunningNode.halt(failure));
    Thread.ofPlatform().daemon().start(Rehearsal::exitAtEndOfInput);
    // A node's own start begins with the command line.
    var _ = Main.commandLine();
    try (Scratch scratch = new Scratch(null, Rehearsal::log)) {
      new Rehearsal(scratch.folder()).play();
    }
    System.exit(0);
  }

  private static void log(String line) {
    System.err.println(line);
  }

  private static void exitAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // That is an end too.
    }
    System.exit(1);
  }

  private void play() throws IOException, InterruptedException, ExecutionException {
    new Credentials(credentials).create(Instant.now(), Duration.ofDays(1));
    System.setProperty(Login.FOLDER_PROPERTY, credentials.toString());
    FoundingOrder.give(folderOf(addresses.getFirst()));
    List<FutureTask<RunningNode>> nodes = addresses.stream().map(this::start).toList();
    for (FutureTask<RunningNode> node : nodes) {
      awaitReady(node.get());
    }
    try {
      runBenchmark();
    } catch (BenchException failure) {
      // A busy machine cannot take the load, and the JVM has seen the same code even so.
      if (!(failure.getCause() instanceof SQLException refusal
          && REFUSALS.contains(String.valueOf(refusal.getSQLState())))) {
        throw failure;
      }
      log(failure.toString());
    }
    nodes.getFirst().get().close();
    try (RunningNode again = start(addresses.getFirst()).get()) {
      awaitReady(again);
    }
    for (FutureTask<RunningNode> node : nodes) {
      node.get().close();
    }
  }

  private void runBenchmark() throws IOException, InterruptedException {
    Workload workload =
        new Workload(QuerySet.named("full").first(VIEWS), Scenario.STEADY, SCALE, 1);
    Bench.rehearse(
        workload, LOAD, addresses.stream().map(Address::toString).toList(), folder, Rehearsal::log);
  }

  /** Founders wait for each other, so each starts on a thread of its own. */
  private FutureTask<RunningNode> start(Address address) {
    NodeOptions options =
        new NodeOptions(
            folderOf(address),
            address,
            address,
            addresses,
            Optional.empty(),
            Optional.empty(),
            /* cores= */ 2,
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            Optional.of(credentials),
            List.of(),
            Settings.DEFAULT);
    FutureTask<RunningNode> node = new FutureTask<>(() -> RunningNode.start(options));
    Thread.ofPlatform().daemon().start(node);
    return node;
  }

  private Path folderOf(Address address) {
    return folder.resolve("node-" + address.port());
  }

  private static void awaitReady(RunningNode node) throws InterruptedException {
    while (!node.database().status().ready()) {
      Thread.sleep(POLL);
    }
  }
}
