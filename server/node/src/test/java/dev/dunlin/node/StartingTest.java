package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StartingTest {
  @TempDir Path directory;

  @Test
  void foundersLearnEachOthersZonesWhateverTheOrderOfTheirLists() throws Exception {
    List<Address> all = Address.freeLoopbackRange(3);
    FoundingOrder.give(directory.resolve("n1"));
    List<Future<RunningNode>> starts = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 3; i++) {
        NodeOptions options = options("n" + i, all.get(i), i == 1 ? all.reversed() : all, "z" + i);
        starts.add(threads.submit(() -> start(options)));
      }
    }
    try {
      for (Future<RunningNode> start : starts) {
        Database database = start.get().database();
        while (!database.status().ready()) {
          Thread.sleep(5);
        }
        assertThat(database.status().roster().members())
            .extracting(Member::zone)
            .containsExactly("z0", "z1", "z2");
      }
    } finally {
      for (Future<RunningNode> start : starts) {
        start.get().close();
      }
    }
  }

  @Test
  void foundersTooManyToAskEachOtherFormOneCluster() {
    try (TestCluster cluster = TestCluster.start(directory, 35, new Layout(1, 8, false))) {
      assertThat(
              IntStream.range(0, cluster.size())
                  .mapToObj(node -> cluster.database(node).status().roster()))
          .allMatch(roster ->
              roster.members().size() == 35
                  && roster.cluster() == cluster.database(0).status().roster().cluster());
    }
  }

  @Test
  void emptyFoundersJoinTheClusterThatCallsOneOfThem() throws Exception {
    List<Address> all = Address.freeLoopbackRange(7);
    List<Address> founders = all.subList(0, 3);
    List<RunningNode> nodes = new ArrayList<>();
    try {
      nodes.addAll(found("first", all));
      long cluster = nodes.getFirst().database().status().roster().cluster();
      Database witness = nodes.getLast().database();
      while (!witness.status().ready()) {
        Thread.sleep(5);
      }
      nodes.subList(0, 3).forEach(RunningNode::close);

      nodes.addAll(startTogether("second", founders));
      for (RunningNode founder : nodes.subList(7, 10)) {
        while (founder.database().status().roster().number() == 0) {
          Thread.sleep(5);
        }
        assertThat(founder.database().status().roster().cluster()).isEqualTo(cluster);
      }
    } finally {
      nodes.forEach(RunningNode::close);
    }
  }

  @Test
  void newFoundersAtADeadMembersAddressDoNotJoinItsCluster() throws Exception {
    List<Address> all = Address.freeLoopbackRange(6);
    List<Address> founders = all.subList(3, 6);
    List<RunningNode> nodes = new ArrayList<>(found("old", all.subList(0, 4)));
    try {
      Database old = nodes.getFirst().database();
      while (!old.status().ready()) {
        Thread.sleep(5);
      }
      nodes.getLast().close();

      CompletableFuture<List<RunningNode>> started =
          CompletableFuture.supplyAsync(() -> startTogether("new", founders));
      assertStillWaiting(started);
      FoundingOrder.give(folder("new", founders.getFirst()));
      nodes.addAll(started.get());
      Database founded = nodes.getLast().database();
      while (founded.status().roster().number() == 0) {
        Thread.sleep(5);
      }
      assertThat(founded.status().roster().cluster()).isNotEqualTo(old.status().roster().cluster());
      assertThat(old.status().roster().members()).hasSize(4);
    } finally {
      nodes.forEach(RunningNode::close);
    }
  }

  @Test
  void emptyFoundersWaitForAnOrderAndUseItUp() throws Exception {
    List<Address> all = Address.freeLoopbackRange(3);
    Path last = folder("n", all.getLast());
    CompletableFuture<List<RunningNode>> started =
        CompletableFuture.supplyAsync(() -> startTogether("n", all));
    try {
      assertStillWaiting(started);
    } finally {
      FoundingOrder.give(last);
      started.get().forEach(RunningNode::close);
    }
    assertThat(FoundingOrder.isGiven(last)).isFalse();
    assertThatThrownBy(() -> FoundingOrder.give(last)).hasMessageContaining("a cluster already");
  }

  /** For the time of several calls by a cluster to its absent members. */
  private static void assertStillWaiting(Future<?> started) {
    assertThatThrownBy(() -> started.get(4, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
  }

  @Test
  void foundersThatDisagreeAreToldAboutWhat() {
    List<Address> all = Address.freeLoopbackRange(4);
    NodeOptions options = options("n", all.getFirst(), all.subList(0, 3), "");
    Answer.Founder own = new Entrance(options).introduction();
    try (LinkListener _ =
        new LinkListener(
            all.get(1),
            Optional.empty(),
            new Answer.Founder(
                own.founders(), new Layout(9, 32, false), "", "", false, own.newestLevel()))) {
      assertRefused(options, "has --shards-per-node 9");
      assertRefused(options("n", all.getFirst(), all, ""), "give every founder the same list");
    }
  }

  @Test
  void tooFewFoundersAreRefused() {
    List<Address> all = Address.freeLoopbackRange(4);
    assertRefused(options("n", all.getFirst(), List.of(), ""), "at least 3");
    assertRefused(options("n", all.getFirst(), all.subList(0, 1), ""), "at least 3");
    NodeOptions two = options("n", all.getFirst(), all.subList(0, 2), "");
    try (LinkListener _ =
        new LinkListener(all.get(1), Optional.empty(), new Entrance(two).introduction())) {
      assertRefused(two, "at least 3");
    }
  }

  @Test
  void aFoundedClusterRefusesWhatWouldChangeIt() {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Address spare = Address.freeLoopbackRange(1).getFirst();
      Address first = cluster.options(0).listen();

      assertRefused(options("new", first, List.of(), ""), "cannot listen on " + first);
      assertRefused(options("node-0", spare, List.of(), ""), "another node is using");
      cluster.stop(0);
      assertRefused(options("node-0", spare, List.of(), ""), "founded with --advertise");
      assertRefused(options("node-0", first, List.of(), "east"), "founded with --zone");

      cluster.startStopped();
    }
  }

  @Test
  void everyDamagedByteOfAnIdentityIsNoticedAndMendedFromItsCopy() throws Exception {
    Identity identity =
        new Identity("127.0.0.1:2", "m", "z", Peer.roster(Address.loopbackRange(1, 3)));
    try (DataFolder folder = DataFolder.open(directory)) {
      assertThat(folder.readIdentity()).isEmpty();
      folder.writeIdentity(identity);
      assertThat(folder.readIdentity()).contains(identity);
      Path file = directory.resolve("identity");
      Path copy = directory.resolve("identity.copy");
      byte[] intact = Files.readAllBytes(file);
      for (int at = 0; at < intact.length; at++) {
        byte[] damaged = intact.clone();
        damaged[at] ^= 4;
        for (Path one : List.of(file, copy)) {
          Files.write(file, intact);
          Files.write(copy, intact);
          Files.write(one, damaged);
          assertThat(folder.readIdentity()).contains(identity);
          assertThat(one).hasBinaryContent(intact);
        }
        Files.write(file, damaged);
        Files.write(copy, damaged);
        assertThatThrownBy(folder::readIdentity)
            .isInstanceOf(NodeException.class)
            .hasMessageContaining("damaged");
      }
      Files.move(file, folder.inputs().resolve("some.log"));
      assertThatThrownBy(folder::readIdentity).hasMessageContaining("the folder has data");
      Files.write(copy, intact);
      assertThat(folder.readIdentity()).contains(identity);
    }
  }

  private NodeOptions options(String folder, Address address, List<Address> join, String zone) {
    return new NodeOptions(
        directory.resolve(folder),
        address,
        address,
        join,
        Optional.empty(),
        Optional.of(zone),
        1,
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        List.of(),
        Settings.DEFAULT);
  }

  private Path folder(String folders, Address address) {
    return directory.resolve(folders + address.port());
  }

  private List<RunningNode> found(String folders, List<Address> founders) throws IOException {
    FoundingOrder.give(folder(folders, founders.getFirst()));
    return startTogether(folders, founders);
  }

  private List<RunningNode> startTogether(String folders, List<Address> founders) {
    List<Future<RunningNode>> starts = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Address address : founders) {
        starts.add(
            threads.submit(() -> start(options(folders + address.port(), address, founders, ""))));
      }
    }
    return starts.stream().map(Future::resultNow).toList();
  }

  private static RunningNode start(NodeOptions options) throws IOException, InterruptedException {
    return RunningNode.start(options, Throwable::printStackTrace);
  }

  private static void assertRefused(NodeOptions options, String reason) {
    assertThatThrownBy(() -> start(options).close())
        .isInstanceOf(NodeException.class)
        .hasMessageContaining(reason);
  }
}
