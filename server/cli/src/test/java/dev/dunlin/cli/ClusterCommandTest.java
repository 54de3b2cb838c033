package dev.dunlin.cli;

import static dev.dunlin.cli.Run.start;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(180)
class ClusterCommandTest {
  @TempDir Path directory;

  @Test
  void startsWhatIsNotRunningAndStopsOnlyItsOwnProcesses() throws Exception {
    Path folder = directory.resolve("a cluster");
    LocalCluster cluster = Run.cluster(folder, 3);
    Process stranger = new ProcessBuilder("sleep", "600").start();
    try {
      JsonNode before = status(folder);
      assertThat(before.get("ready").asBoolean()).isTrue();
      assertThat(folder.resolve("node-1.pid")).hasContent(pid(before, 1));
      assertThat(folder.resolve("node-1/identity")).exists();
      start(folder, "--standby").assertFailure("cannot change");
      start(folder, "--grid-width=8").assertFailure("cannot change");

      ProcessHandle victim = cluster.nodes().get(1).process().orElseThrow();
      victim.destroyForcibly();
      victim.onExit().get();
      Files.writeString(folder.resolve("node-1.pid"), stranger.pid() + "\n");
      assertThat(status(folder).at("/nodes/1/state").asString()).isEqualTo("stopped");
      start(folder).assertSuccess();
      assertThat(pid(status(folder), 0)).isEqualTo(pid(before, 0));
      assertThat(pid(status(folder), 1)).isNotIn(pid(before, 1), "" + stranger.pid());

      victim = cluster.nodes().get(2).process().orElseThrow();
      victim.destroyForcibly();
      victim.onExit().get();
      Files.writeString(folder.resolve("node-2.pid"), stranger.pid() + "\n");
      assertThat(Run.dunlin("cluster", "stop", "--dir", folder).assertSuccess()).contains("2 of 3");
      assertThat(stranger.isAlive()).isTrue();
      assertThat(cluster.settings().addresses()).allMatch(Address::isFree);

      Files.writeString(folder.resolve("node-0/identity"), "scribble");
      Files.writeString(folder.resolve("node-0/identity.copy"), "scribble");
      start(folder).assertFailure("identity is damaged");
    } finally {
      stranger.destroy();
      cluster.stop();
    }
  }

  @Test
  void aClusterThatHasLostAllItsFoldersBeginsAnewOnlyOnAnOrder() throws Exception {
    LocalCluster cluster = Run.cluster(directory, 3);
    try {
      cluster.stop();
      for (NodeProcess node : cluster.nodes()) {
        Files.move(node.folder(), directory.resolve("aside-" + node.index()));
      }
      start(directory).assertFailure("dunlin found --dir");
      cluster.stop();
      Run.dunlin("found", "--dir", cluster.nodes().getFirst().folder()).assertSuccess();
      start(directory).assertSuccess();
    } finally {
      cluster.stop();
    }
  }

  @Test
  void badOptionsAreRefusedBeforeAnythingIsCreated() {
    Path folder = directory.resolve("new");
    start(folder, "--nodes=2").assertFailure("at least 3");
    start(folder, "--port=65534").assertFailure("--port must be");
    start(folder, "--memory-per-node=lots").assertFailure("such as 512m");
    start(folder, "--cores-per-node=0").assertFailure("at least 1");
    start(folder, "--grid-width=1").assertFailure("at least 2");
    Run.dunlin("cluster", "start").assertFailure("--dir");
    Run.dunlin("cluster", "status", "--dir", folder).assertFailure("there is no cluster");
    assertThat(folder).doesNotExist();
  }

  @Test
  void aBusyPortIsReportedAndStartsNothing() throws IOException {
    List<Address> range = Address.freeLoopbackRange(5);
    try (ServerSocket _ =
        new ServerSocket(range.get(3).port(), 1, InetAddress.getLoopbackAddress())) {
      start(directory, "--port=" + range.getFirst().port())
          .assertFailure("node 3 cannot listen on " + range.get(3));
    }
    assertThat(directory.resolve("node-0.pid")).doesNotExist();
  }

  private static JsonNode status(Path folder) {
    return JsonMapper.shared()
        .readTree(Run.dunlin("cluster", "status", "--dir", folder, "--json").assertSuccess());
  }

  private static String pid(JsonNode status, int node) {
    return status.at("/nodes/" + node + "/pid").toString();
  }
}
