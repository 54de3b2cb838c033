package dev.dunlin.log;

import static dev.dunlin.log.OneShard.ID;
import static dev.dunlin.log.OneShard.ids;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Terms;
import dev.dunlin.overlay.Witnesses;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes 0 to 2 are one shard's replicas, and 3 to 6 its witnesses. Any four commit. */
class WideLogTest {
  private static final int PIECE_BYTES = 2_000;
  private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4, 5, 6);

  private final TestGroup group = new TestGroup(1, 7, new Limits(20_000, PIECE_BYTES));
  private InputLog owner = node(0).log;

  WideLogTest() {
    beginTerm(0, ALL);
  }

  @Test
  void anyThreeOtherKeepersHoldUpNoCommit() {
    stall(1, 2, 3);
    save("first");
    assertThat(drain()).containsExactly("1:first");

    stall(4);
    save("second");
    assertThat(drain()).isEmpty();
    wake(2);
    assertThat(drain()).containsExactly("1:second");
  }

  @Test
  void aCommitTakesSomeReplicaThoughNotTheLeader() {
    stall(1, 2);
    owner.append(ID, "first".getBytes(StandardCharsets.UTF_8));
    group.settleWithout(node(0));
    assertThat(drain()).isEmpty();

    node(2).wake();
    group.settleWithout(node(0));
    assertThat(drain()).containsExactly("1:first");
  }

  @Test
  void aSpareSeesACloseCommittedWithNoWordFromTheLeader() {
    group.hasSpares = true;
    beginTerm(0, ALL);
    owner.closeEpoch(ID);
    owner.flush();
    while (!group.network.isEmpty()) {
      group.network.removeFirst().run();
    }
    stall(0, 4, 5, 6);
    group.settle();
    assertThat(node(1).log.committedEpoch(ID)).isZero();

    wake(4);
    assertThat(node(1).log.committedEpoch(ID)).isOne();
    assertThat(owner.committedEpoch(ID)).isZero();
  }

  @Test
  void commitsWaitForALeaderWhoseDiskIsFarBehind() {
    for (int record = 0; record < 20; record++) {
      owner.append(ID, new byte[PIECE_BYTES]);
      group.settleWithout(node(0));
    }
    assertThat(drain()).hasSize(7);

    group.settle();
    assertThat(drain()).hasSize(13);
  }

  @Test
  void aCommitSpansAsManyZonesAsTheReplicas() {
    ALL.forEach(number -> node(number).zone = "zone" + number % 3);
    beginTerm(0, ALL);
    stall(2, 5);
    save("first");
    assertThat(drain()).isEmpty();
    wake(5);
    assertThat(drain()).containsExactly("1:first");
  }

  @Test
  void fourKeepersOnTwoMachinesCommitNothing() {
    ALL.forEach(number -> node(number).machine = "machine" + (number < 3 ? number : number % 2));
    beginTerm(0, ALL);
    stall(2);
    save("first");
    assertThat(drain()).isEmpty();
  }

  @Test
  void aStalledKeeperIsSentOneWindowAndCatchesUpPastATrim() {
    group.hasSpares = true;
    beginTerm(0, ALL);
    stall(1);
    for (int epoch = 1; epoch <= 100; epoch++) {
      save("x".repeat(PIECE_BYTES / 2));
      owner.closeEpoch(ID);
      group.settle();
    }
    assertThat(drain()).hasSize(200);
    // The network repeats some messages.
    assertThat(node(1).unreadBytes).isLessThan(5 * PIECE_BYTES);
    assertThat(owner.laggard(ID).orElseThrow().node()).isEqualTo(new NodeId(1));

    owner.trim(ID, 90);
    wake(1);
    assertThat(owner.laggard(ID)).isEmpty();
    stall(2, 3, 4);
    save("last");
    assertThat(drain()).containsExactly("101:last");
  }

  @Test
  void aNewcomerThatMissedTheOpeningRecordGetsLevelFromTheBase() {
    node(6).disk.restore(Map.of());
    node(6).restart();
    for (int epoch = 1; epoch <= 10; epoch++) {
      save("x".repeat(PIECE_BYTES));
      owner.closeEpoch(ID);
    }
    stall(6);
    beginTerm(0, ALL.subList(0, 6));
    owner.closeEpoch(ID);
    save("last");
    drain();
    owner.trim(ID, 11);
    wake(6);

    assertThat(node(6).log.isLevel(ID)).isTrue();
  }

  @Test
  void aLaggingReplicaTakesOverWithEveryCommitWhileOthersAreSilent() {
    stall(1, 2, 3);
    save("first");
    assertThat(drain()).containsExactly("1:first");
    loseWhatIsUnread(1, 2, 3);
    group.nodes.stream()
        .filter(node -> Set.of(0, 5, 6).contains(node.id.number()))
        .forEach(TestGroup.Node::stall);

    beginTerm(1, ALL);
    assertThat(drain()).containsExactly("1:first");
  }

  /** The laggards and the two old disks are five of seven, and none has the record. */
  @Test
  void restartedKeepersDoNotStandInForTheSilent() {
    List<Map<String, byte[]>> old = List.of(node(4).disk.backUp(), Map.of());
    stall(1, 2, 3);
    save("first");
    assertThat(drain()).containsExactly("1:first");
    loseWhatIsUnread(1, 2, 3);
    for (int bad = 0; bad < 2; bad++) {
      node(4 + bad).disk.restore(old.get(bad));
      node(4 + bad).restart();
    }

    Roster roster = roster(1, List.of(0, 1, 2, 3, 6));
    IntStream.rangeClosed(1, 5).forEach(number -> node(number).learn(roster));
    group.settle();
    assertThat(node(1).log.isLevel(ID)).isFalse();

    node(6).learn(roster);
    group.settle();
    node(1).log.seek(ID, 0, 0);
    assertThat(TestGroup.drain(node(1).log, ID, 10)).containsExactly("1:first");
  }

  @Test
  void aReplicaTakesOverFromAStalledOwnerWithNoRoster() {
    stall(1, 2, 3);
    save("committed");
    assertThat(drain()).containsExactly("1:committed");
    stall(0);
    save("late");
    owner.closeEpoch(ID);
    wake(1);

    takeOver(1);
    save("instead");
    owner.closeEpoch(ID);
    group.settle();
    assertThat(drain()).containsExactly("1:committed", "1:instead", "1 closed");

    wake(0);
    assertThat(node(0).log.leads(ID)).isFalse();
    assertThat(node(0).depositions).containsEntry(ID, 1);
    takeOver(0);
    assertThat(drain()).containsExactly("1:committed", "1:instead", "1 closed");
  }

  @Test
  void anOwnerThatNeverHeardOfATakeoverLearnsOfItInItsNextTerm() {
    stall(0);
    takeOver(1);
    owner.closeEpoch(ID);
    group.settle();
    loseWhatIsUnread(0);

    owner = node(0).log;
    Roster before = node(0).roster;
    Roster next =
        group.roster(before.shards(), Set.of(), List.of(new Terms.Loss(node(0).id, node(1).id)));
    assertThat(next.routing()).isEqualTo(before.routing());
    group.nodes.forEach(node -> node.learn(next));
    save("meant for epoch 1");

    assertThat(node(0).depositions).containsEntry(ID, 1);
    owner.seek(ID, 0, 0);
    assertThat(drain()).containsExactly("1 closed");
  }

  @Test
  void aLeaderProvesItsLeadWithNoSyncAndWithoutThreeKeepers() {
    owner.closeEpoch(ID);
    group.settle();
    stall(1, 2, 3);
    long moment = owner.moment();
    assertThat(owner.provenLead(ID).moment()).isLessThan(moment);

    owner.proveLead(ID);
    owner.flush();
    group.settleWithout(node(0));
    assertThat(owner.provenLead(ID)).isEqualTo(new InputLog.Lead(moment, 2));
  }

  @Test
  void aDeposedLeaderProvesNothingUntilItHasTheLogBack() {
    stall(0, 5, 6);
    takeOver(1);
    owner.closeEpoch(ID);
    group.settle();
    loseWhatIsUnread(0, 5, 6);
    InputLog deposed = node(0).log;
    long moment = deposed.moment();

    deposed.proveLead(ID);
    deposed.flush();
    group.settle();
    assertThat(deposed.leads(ID)).as("it has heard nothing").isTrue();
    assertThat(deposed.provenLead(ID).moment()).isLessThan(moment);

    takeOver(0);
    assertThat(deposed.provenLead(ID).moment()).isGreaterThanOrEqualTo(moment);
    assertThat(deposed.provenLead(ID).openEpoch()).isEqualTo(2);
  }

  @Test
  void ofTwoThatTakeOverAtOnceOneLeads() {
    node(1).log.takeOver(ID);
    node(2).log.takeOver(ID);
    group.settle();
    assertThat(group.nodes).filteredOn(node -> node.log.leads(ID)).containsExactly(node(2));
    assertThat(node(3).log.takeOver(ID)).isFalse();
  }

  @Test
  void aRunnersTailGoesOnThroughTakeoversByItselfAndByOthers() {
    group.hasSpares = true;
    beginTerm(0, ALL);
    LogTail tail = node(1).log.tail(ID, Long.MAX_VALUE).orElseThrow();
    for (int leader : List.of(1, 2, 0)) {
      takeOver(leader);
      save("by " + leader);
      assertThat(TestGroup.textOf(tail.next())).isEqualTo("1:by " + leader);
    }
  }

  private void takeOver(int replica) {
    owner = node(replica).log;
    assertThat(owner.takeOver(ID)).isTrue();
    group.settle();
    owner.seek(ID, 0, 0);
  }

  private Roster roster(int ownerNumber, List<Integer> veterans) {
    List<Integer> replicas = List.of(ownerNumber, (ownerNumber + 1) % 3, (ownerNumber + 2) % 3);
    List<Integer> complete = replicas.stream().filter(veterans::contains).toList();
    Witnesses witnesses =
        new Witnesses(ids(ALL.subList(3, 7)), List.of(), ids(veterans), 4, 4, false);
    return group.roster(
        List.of(TestGroup.shard(0, ids(replicas), ids(complete), List.of(), true).with(witnesses)),
        Set.of());
  }

  private void beginTerm(int ownerNumber, List<Integer> veterans) {
    Roster roster = roster(ownerNumber, veterans);
    roster.members().stream().map(Member::id).forEach(id -> group.node(id).learn(roster));
    group.settle();
    owner = node(ownerNumber).log;
    owner.seek(ID, owner.trimmedThrough(ID), 0);
  }

  private TestGroup.Node node(int number) {
    return group.nodes.get(number);
  }

  private void stall(int... numbers) {
    IntStream.of(numbers).forEach(number -> node(number).stall());
  }

  private void wake(int number) {
    node(number).wake();
    group.settle();
  }

  private void loseWhatIsUnread(int... numbers) {
    IntStream.of(numbers).forEach(number -> node(number).loseUnread());
  }

  private void save(String payload) {
    owner.append(ID, payload.getBytes(StandardCharsets.UTF_8));
    group.settle();
  }

  private List<String> drain() {
    return TestGroup.drain(owner, ID, Integer.MAX_VALUE);
  }
}
