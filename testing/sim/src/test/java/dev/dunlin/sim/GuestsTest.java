package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.TrafficClass;
import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Hosts;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Network;
import dev.dunlin.sim.world.NodeProcess;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sixteen nodes with five shards. Ten of the eleven guests keep a replica, and one is spare. */
class GuestsTest {
  private static final long SECOND = 1_000_000;
  private static final int NODES = 16;

  private final Delay quick = new Delay(500, 1000, 10_000);
  private final Console console =
      new Console(
          new Layout(NODES, 2, 1, 2, false, Settings.DEFAULT, quick, quick, quick, 100, 3),
          new SplittableRandom(1));
  private final Cluster cluster = console.cluster;
  private final Roster roster = cluster.rosters().newest();
  private final List<Machine> owners =
      roster.shards().stream().map(shard -> cluster.machine(roster, shard.owner())).toList();
  private final Machine spare =
      Hosts.of(roster).byGuest().keySet().stream()
          .filter(node -> roster.shards().stream().noneMatch(shard -> shard.group().contains(node)))
          .map(node -> cluster.machine(roster, node))
          .findFirst()
          .orElseThrow();
  private long rowCount;

  GuestsTest() {
    console.define(on(spare), "CREATE TABLE t (id BIGINT PRIMARY KEY)");
  }

  /**
   * The other guests have agreed to the epoch before the cut, and the only row is for a shard whose
   * replicas are all on this side. So the round of the write route ends.
   */
  @Test
  void allOwnersTogetherAreAMinorityAndAcknowledgeNothing() {
    assertThat(console.outcomes(putFor(spare, SECOND))).containsOnly(Console.DONE);
    console.scheduler.runFor(SECOND / 4);
    Network.Loss late = new Network.Loss(spare, GuestsTest::isData);
    cluster.network().begin(late);
    var _ = console.startRead(on(owners.getFirst()), "SELECT * FROM t", 0);
    console.scheduler.runFor(SECOND / 10);

    long hash = Hashing.hash(List.of(new LongColumn(new long[] {rowCount})), 1)[0];
    Shard home = roster.shards().get(new Ring(roster).indexOf(hash));
    Set<Machine> minority = new LinkedHashSet<>(owners);
    minority.add(spare);
    home.group().forEach(node -> minority.add(cluster.machine(roster, node)));
    cluster.network().block(new Network.Split(minority));
    CompletableFuture<Database.Saved> write = put(spare);
    cluster.network().end(late);

    assertThat(console.outcome(write)).isNotEqualTo(Console.DONE);
  }

  @Test
  void guestsCountAmongTheClocksAndInReportsOfAllNodes() {
    console.scheduler.runFor(3 * SECOND);

    assertThat(Instant.EPOCH.plus(on(spare).clockMicros(), ChronoUnit.MICROS))
        .isBetween(cluster.calendar().minusSeconds(5), cluster.calendar());
    assertThat(console.await(on(spare).notes())).hasSize(NODES);
  }

  @Test
  void aHostGoesOnWhenOneRosterRemovesItsGuest() {
    Console small = Console.withSpares(4, 2, Settings.DEFAULT);
    Roster before = small.cluster.rosters().newest();
    Shard shard = before.shards().getFirst();
    NodeId leaving =
        before.members().stream()
            .map(Member::id)
            .filter(node -> !shard.group().contains(node))
            .findFirst()
            .orElseThrow();
    Database host = on(small.cluster.machine(before, shard.owner()));
    host.drain(leaving);
    small.awaitUntil(() -> host.status().roster().member(leaving).isEmpty());
    small.define(host, "CREATE TABLE t (id BIGINT PRIMARY KEY)");
    assertThat(small.countRows(host, "SELECT * FROM t")).isZero();
  }

  @Test
  void aGuestThatHoldsAnEpochUpIsNamedAndItsHostIsNot() {
    Machine writer = owners.getFirst();
    var _ = putFor(writer, SECOND);
    spare.process().orElseThrow().pause();
    var _ = putFor(writer, SECOND / 3);
    spare.process().orElseThrow().resume();
    var _ = putFor(writer, 3 * SECOND);

    assertThat(on(writer).versionWaits().recent())
        .filteredOn(version -> version.longest().millis() > 200)
        .extracting(version -> version.longest().node())
        .containsOnly(on(spare).status().node());
  }

  @Test
  void anOwnerThatKeepsStandingStillHandsItsShardOver() {
    NodeId starved = roster.shards().getFirst().owner();
    List<CompletableFuture<Database.Saved>> writes = new ArrayList<>();
    console.scheduler.runFor(21 * SECOND);
    Roster before = cluster.rosters().newest();
    // Each pause is too short to get it voted out.
    for (int pause = 0; pause < 30; pause++) {
      owners.getFirst().process().orElseThrow().pause();
      writes.addAll(putFor(spare, 2 * SECOND / 5));
      owners.getFirst().process().orElseThrow().resume();
      writes.addAll(putFor(spare, SECOND / 10));
    }
    Roster after = cluster.rosters().newest();
    assertThat(after.members()).filteredOn(Member::slow).map(Member::id).containsExactly(starved);
    assertThat(after.shards()).map(Shard::owner).doesNotContain(starved);
    assertThat(console.outcomes(writes)).containsOnly(Console.DONE);
    assertThat(console.countRows(on(spare), "SELECT * FROM t")).isEqualTo(rowCount);

    // The rosters are for the mark, the move, and the report that the log's new term has opened.
    assertThat(after.number()).isLessThanOrEqualTo(before.number() + 3);
    assertThat(after.shards().stream().map(shard -> shard.witnesses().nodes()))
        .containsExactlyElementsOf(
            before.shards().stream().map(shard -> shard.witnesses().nodes()).toList());
    assertThat(on(owners.getFirst()).status().wantsClients()).isTrue();
    assertThat(console.outcomes(putFor(owners.getFirst(), SECOND / 10))).containsOnly(Console.DONE);
    assertThat(console.countRows(on(owners.getFirst()), "SELECT * FROM t")).isEqualTo(rowCount);
  }

  /** Every commit of a narrow log waits for it, so no later record would make it sync. */
  @Test
  void aSpareThatBeginsToRestStillSyncsWhatItHasGot() {
    Console narrow = Console.withSpares(6, 2, Settings.DEFAULT);
    Database home = narrow.cluster.processes().getFirst().database();
    Bystander.DEFINITIONS.forEach(sql -> narrow.define(home, sql));
    Bystander bystander = new Bystander(narrow.scheduler, home);
    narrow.scheduler.runFor(4 * SECOND);
    List<NodeProcess> spares =
        narrow.cluster.processes().stream()
            .filter(node -> node.spareLagMillis().isPresent())
            .toList();
    assertThat(spares).hasSize(4);

    narrow.rest(spares);

    bystander.stopWriting();
    assertThat(narrow.scheduler.poll(bystander::hasAllResults, 2 * SECOND)).isTrue();
  }

  @Test
  void aGuestThatKeepsStandingStillStaysAndCostsNoRoster() {
    Machine writer = owners.getFirst();
    List<CompletableFuture<Database.Saved>> writes = new ArrayList<>();
    console.scheduler.runFor(21 * SECOND);
    Roster before = cluster.rosters().newest();
    for (int pause = 0; pause < 30; pause++) {
      spare.process().orElseThrow().pause();
      writes.addAll(putFor(writer, 2 * SECOND / 5));
      spare.process().orElseThrow().resume();
      writes.addAll(putFor(writer, SECOND / 10));
    }

    assertThat(cluster.rosters().newest()).isEqualTo(before);
    writes.addAll(putFor(spare, SECOND / 10));
    assertThat(console.outcomes(writes)).containsOnly(Console.DONE);
  }

  /** It would be the first to get a replica when another node fails. */
  @Test
  void aGuestWithNoReplicaLeavesWhileItsDiskIsSlow() {
    spare.drives().forEach(drive -> drive.addLag(SECOND));
    assertThat(console.scheduler.poll(() -> !cluster.isSeated(spare), 20 * SECOND)).isTrue();

    spare.drives().forEach(drive -> drive.addLag(-SECOND));
    console.awaitUntil(cluster::isHealthy);
  }

  /** That is two owners of five, but only two nodes of sixteen. */
  @Test
  void fullOwnersLeaveIfTheGuestsHaveRoom() {
    assertThatAllLeaveOnceFull(owners.subList(0, 2));
  }

  @Test
  void fullNodesLeaveThoughTheyAreOverAQuarter() {
    assertThatAllLeaveOnceFull(
        roster.shards().stream()
            .map(shard -> cluster.machine(roster, shard.group().getLast()))
            .toList());
  }

  private void assertThatAllLeaveOnceFull(List<Machine> full) {
    full.forEach(machine -> machine.setNearlyFull(true));
    console.awaitUntil(() -> full.stream().noneMatch(cluster::isSeated));
    console.scheduler.runFor(5 * SECOND);

    assertThat(console.outcome(put(spare))).isEqualTo(Console.DONE);
  }

  @Test
  void theStandbyTakesOverAndTheOwnerReturnsAsAGuest() {
    Shard shard = roster.shards().getFirst();
    Machine victim = owners.getFirst();
    // Several checkpoints, so that nobody has the first barriers any more.
    List<CompletableFuture<Database.Saved>> writes = putFor(spare, 12 * SECOND);

    cluster.stop(victim, Cluster.Ending.KILL);
    long killedAt = console.scheduler.nowMicros();
    console.await(put(spare));
    assertThat(console.countRows(on(spare), "SELECT * FROM t")).isEqualTo(rowCount);
    // This is simulated time. It counts the protocols' waits, and not the replay's work.
    assertThat(console.scheduler.nowMicros() - killedAt).isLessThan(3 * SECOND / 2);
    assertThat(console.outcomes(writes)).containsOnly(Console.DONE);

    cluster.start(victim);
    console.awaitUntil(cluster::isHealthy);
    assertThat(shard.standby()).contains(cluster.rosters().newest().shards().getFirst().owner());
    console.await(put(victim));
    assertThat(console.countRows(on(victim), "SELECT * FROM t")).isEqualTo(rowCount);
  }

  /**
   * Its host starts from the checkpoint of the very epoch whose barrier the guest lacks, since
   * quiet epochs last a second and one of the next two after a write is checkpointed.
   */
  @ParameterizedTest
  @ValueSource(ints = {500, 1000, 1500})
  void aGuestThatReturnsToARestartedHostHasTheDefinitionOfTheCheckpointsEpoch(int quietMillis) {
    Database owner = on(owners.getFirst());

    console.scheduler.runFor(10 * SECOND);
    console.await(put(owners.getFirst()));
    console.scheduler.runFor(quietMillis * 1000L);

    spare.process().orElseThrow().pause();
    console.define(owner, "CREATE TABLE refunds (id INT)");
    console.scheduler.runFor(5 * SECOND / 2);

    List<Machine> others = cluster.machines().stream().filter(one -> !one.equals(spare)).toList();
    others.forEach(machine -> cluster.stop(machine, Cluster.Ending.KILL));
    others.forEach(cluster::start);
    spare.process().orElseThrow().resume();
    console.awaitUntil(cluster::isHealthy);

    console.define(on(owners.getFirst()), "CREATE TABLE payments (id INT)");
    console.write(on(spare), 1, "INSERT INTO payments VALUES (7)");
    assertThat(console.countRows(on(owners.getFirst()), "SELECT * FROM payments")).isOne();
    assertThat(console.countRows(on(spare), "SELECT * FROM refunds")).isZero();
  }

  private List<CompletableFuture<Database.Saved>> putFor(Machine machine, long micros) {
    List<CompletableFuture<Database.Saved>> answers = new ArrayList<>();
    for (long passed = 0; passed < micros; passed += 7_000) {
      answers.add(put(machine));
      console.scheduler.runFor(7_000);
    }
    return answers;
  }

  private CompletableFuture<Database.Saved> put(Machine machine) {
    Relation.Table table = (Relation.Table) on(machine).catalog().find("t").orElseThrow();
    Batch row = Batch.inserts(List.of(new LongColumn(new long[] {rowCount++})), 1);
    return on(machine)
        .write(new Database.Write(Optional.empty(), table, new Mutation.Put(row), false));
  }

  private static boolean isData(byte[] message) {
    return TrafficClass.of(message) == TrafficClass.DATA;
  }

  private static Database on(Machine machine) {
    return machine.process().orElseThrow().database();
  }
}
