package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.node.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real node processes die, return, join and leave, while one client writes and subscribes. */
@Timeout(180)
class FailoverTest {
  @TempDir Path directory;
  private LocalCluster cluster;
  private Traffic traffic;

  @AfterEach
  void stop() {
    if (traffic != null) {
      traffic.abort();
    }
    Run.dunlin("cluster", "stop", "--dir", directory).assertSuccess();
  }

  @Test
  void theClusterGoesOnWithoutANodeWhichThenReturnsWithItsFolderAndWithNone() throws Exception {
    start(5);
    kill(0);
    traffic.check(address(1));
    awaitSettled(1, 4);
    assertThat(Run.dunlin("cluster", "status", "--dir", directory).assertSuccess())
        .containsPattern(address(0) + " +stopped +0 +no +0 +0");

    startMissing();
    traffic.check(address(0));
    awaitSettled(1, 5);

    kill(0);
    loseFolder(0);
    startMissing();
    awaitSettled(0, 5);
    kill(1);
    kill(2);
    traffic.check(address(0));
  }

  @Test
  void aNodeThatIsToldToStopHandsItsShardsOverFirst() throws Exception {
    start(4);
    for (int node = 0; node < 2; node++) {
      awaitSettled(3, 4);
      ProcessHandle process = cluster.nodes().get(node).process().orElseThrow();
      process.destroy();
      process.onExit().get();
      // Only a node that was still running when it was counted as down can log that roster.
      assertThat(cluster.nodes().get(node).logTail())
          .contains(address(node) + " is stopping", address(node) + " is down");
      traffic.check(address(3));
      startMissing();
    }
    traffic.check(address(0));
  }

  @Test
  void aPausedNodeIsLeftBehindAndTakenBack() throws Exception {
    start(4, "--standby");
    Run.signal("STOP", cluster.nodes().getFirst());
    try {
      traffic.check(address(1));
      awaitSettled(1, 3);
    } finally {
      Run.signal("CONT", cluster.nodes().getFirst());
    }
    awaitSettled(1, 4);
    traffic.check(address(0));
  }

  @Test
  void nodesJoinAndEveryFounderIsDrainedAndStaysAway() throws Exception {
    start(3);
    leave("drain", 0, 1).assertFailure("only 2 live nodes would remain");
    startMissing("--nodes=6");
    traffic.check(address(5));

    for (int founder = 0; founder < 3; founder++) {
      ProcessHandle process = cluster.nodes().get(founder).process().orElseThrow();
      assertThat(Run.dunlin("drain", founder, "--connect", address(founder)).assertSuccess())
          .contains("has left");
      process.onExit().get();
      traffic.check(address(5));
    }
    Run.dunlin("cluster", "stop", "--dir", directory).assertSuccess();
    loseFolder(1);
    startMissing();
    assertThat(cluster.members()).extracting(NodeProcess::index).containsExactly(3, 4, 5);
    assertThat(number(4, "SELECT count(*) FROM dunlin.nodes")).isEqualTo(3);
    traffic.check(address(4));
  }

  @Test
  void aBackupFromBeforeADrainStartsWithAllItsNodes() throws Exception {
    start(4);
    traffic.abort();
    cluster.stop();
    for (NodeProcess node : cluster.nodes()) {
      try (Stream<Path> files = Files.walk(node.folder())) {
        for (Path file : files.toList()) {
          Files.copy(
              file,
              directory.resolve("copy-" + node.index()).resolve(node.folder().relativize(file)));
        }
      }
    }
    startMissing();
    ProcessHandle leaver = cluster.nodes().get(3).process().orElseThrow();
    leave("drain", 3, 0).assertSuccess();
    leaver.onExit().get();
    cluster.stop();
    for (NodeProcess node : cluster.nodes()) {
      loseFolder(node.index());
      Files.move(directory.resolve("copy-" + node.index()), node.folder());
    }
    Run.dunlin("accept-copy", "--dir", directory).assertSuccess();

    assertThat(cluster.members()).hasSize(4);
    startMissing();
    awaitSettled(3, 4);
  }

  /** A new folder for the cluster has none of the marks that lie beside the nodes' folders. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemovedNodesDamagedFolderThatIsPutBackStopsNoStart(boolean keepsMarks) throws Exception {
    start(4);
    traffic.abort();
    kill(3);
    awaitSettled(0, 3);
    leave("remove-node", 3, 0).assertSuccess();
    cluster.stop();
    Path folder = cluster.nodes().get(3).folder();
    for (String name : List.of("identity", "identity.copy")) {
      Files.delete(folder.resolve(name));
      Files.write(folder.resolve(name), new byte[64]);
    }
    for (int node = 0; node < 4 && !keepsMarks; node++) {
      Files.deleteIfExists(folder.resolveSibling("node-" + node + ".joined"));
      Files.deleteIfExists(folder.resolveSibling("node-" + node + ".left"));
    }
    assertThat(cluster.members()).hasSize(4);

    startMissing();
    assertThat(cluster.members()).hasSize(3);
    awaitSettled(0, 3);
  }

  @Test
  void onlyANodeThatIsDownIsRemovedAndItStopsIfItIsStartedAgain() throws Exception {
    start(4);
    leave("remove-node", 3, 0).assertFailure("is up: drain it");
    Run.dunlin("remove-node", 9, "--connect", address(0)).assertFailure("no member's id");
    kill(3);
    awaitSettled(0, 3);
    leave("remove-node", 3, 0).assertSuccess();
    startMissing();
    assertThat(cluster.nodes().get(3).process()).isEmpty();

    assertThat(cluster.nodes().get(3).launch(List.of(Address.parse(address(0)))).waitFor())
        .isZero();
    assertThat(cluster.nodes().get(3).logTail()).contains("has been removed");
    assertThat(number(0, "SELECT count(*) FROM dunlin.nodes")).isEqualTo(3);
    traffic.check(address(0));
  }

  @Test
  void aStartThatLaunchesARemovedNodeReturnsOnlyOnceThatHasEnded() throws Exception {
    start(4);
    traffic.abort();
    kill(3);
    awaitSettled(0, 3);
    leave("remove-node", 3, 0).assertSuccess();
    // Without this mark the start cannot tell beforehand, as when no node is ready to be asked.
    Files.delete(directory.resolve("node-3.joined"));

    startMissing();
    NodeProcess removed = cluster.nodes().get(3);
    assertThat(removed.process()).isEmpty();
    assertThat(removed.logTail()).contains("has been removed");

    assertThat(removed.launch(List.of(Address.parse(address(0)))).waitFor()).isZero();
  }

  @Test
  void nodesThatMayHaveTheOnlyCopyAreRemovedOnlyByForce() throws Exception {
    start(6);
    assertThat(
            number(
                0,
                "SELECT count(*) FROM dunlin.shards WHERE 4 IN (owner, second_replica, third_replica) AND 5 IN (owner, second_replica, third_replica)"))
        .isPositive();
    cluster.stop();
    for (NodeProcess node : cluster.nodes().subList(0, 4)) {
      node.launch(List.of(node.address()));
    }
    while (cluster.nodes().getFirst().ask().isEmpty()) {
      Thread.sleep(50);
    }
    await(
        0,
        "SELECT count(*) FROM dunlin.shards WHERE (waiting_for IS NULL) = (owner > 3 OR second_replica > 3 OR third_replica > 3)",
        0);
    assertThat(number(0, "SELECT count(*) FROM dunlin.shards WHERE waiting_for IS NOT NULL"))
        .isPositive();
    leave("remove-node", 4, 0).assertFailure("could give up saved inputs");
    // Either may know of a roster that the others have forgotten, so both go at the same time.
    CompletableFuture<Run> other =
        CompletableFuture.supplyAsync(
            () -> Run.dunlin("remove-node", 4, "--force", "--connect", address(0)));
    Run.dunlin("remove-node", 5, "--force", "--connect", address(0)).assertSuccess();
    other.join().assertSuccess();
    awaitSettled(0, 4);
    traffic.check(address(0));
  }

  @Test
  void oneSurvivorOfThreeIsSalvagedWithEverySavedInput() throws Exception {
    start(3);
    awaitSettled(0, 3);
    Path folder = cluster.nodes().get(2).folder();
    salvage(folder, address(2)).assertFailure("another node is using");
    for (int node = 0; node < 2; node++) {
      kill(node);
      loseFolder(node);
    }
    await(2, "SELECT count(*) FROM dunlin.nodes WHERE is_self AND NOT ready", 1);
    kill(2);
    salvage(folder, address(0)).assertFailure("one of the survivors");
    salvage(directory, address(2)).assertFailure("not a node's folder");
    assertThat(salvage(folder, address(2)).assertSuccess()).contains("once 2 more have joined");
    startMissing();
    traffic.check(address(0));
  }

  @Test
  void shardsSplitUnderLoadUntilNewNodesHaveTheirShare() throws Exception {
    start(3, "--shards-per-node=1");
    startMissing("--nodes=5");
    await(4, "SELECT count(*) FROM dunlin.shards WHERE complete = 3", 12);
    await(4, "SELECT count(*) FROM dunlin.nodes WHERE shards_owned IN (2, 3)", 5);
    traffic.check(address(4));
    awaitSettled(0, 5);
    kill(0);
    traffic.check(address(3));
  }

  private void start(int nodes, String... options) throws Exception {
    cluster = Run.cluster(directory, nodes, options);
    traffic = new Traffic(address(0));
    traffic.check(address(0));
  }

  private Run startMissing(String... options) throws IOException {
    Run run = Run.start(directory, options);
    run.assertSuccess();
    cluster = LocalCluster.open(directory);
    return run;
  }

  private Run leave(String command, int node, int contact) {
    return Run.dunlin(command, address(node), "--connect", address(contact));
  }

  private static Run salvage(Path folder, String survivor) {
    return Run.dunlin("salvage", "--dir", folder, "--survivors", survivor);
  }

  private void kill(int node) throws Exception {
    ProcessHandle process = cluster.nodes().get(node).process().orElseThrow();
    process.destroyForcibly();
    process.onExit().get();
  }

  private void loseFolder(int node) throws IOException {
    Files.move(cluster.nodes().get(node).folder(), directory.resolve("lost-" + node));
  }

  /** Waits until so many nodes own shards, and every shard has three complete replicas. */
  private void awaitSettled(int contact, int owners) throws Exception {
    await(contact, "SELECT count(*) FROM dunlin.nodes WHERE up AND shards_owned > 0", owners);
    await(contact, "SELECT count(*) FROM dunlin.shards WHERE complete < 3 OR NOT active", 0);
  }

  private void await(int contact, String query, long wanted) throws Exception {
    while (number(contact, query) != wanted) {
      Thread.sleep(50);
    }
  }

  private long number(int contact, String query) throws SQLException {
    try (Connection connection = Jdbc.connect(address(contact))) {
      return Jdbc.number(connection, query);
    }
  }

  private String address(int node) {
    return cluster.nodes().get(node).address().toString();
  }
}
