package dev.dunlin.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InputLogTest {
  private static final ShardId ID = OneShard.ID;

  private final OneShard scene = new OneShard(new Limits(2_000, 1 << 20));
  private final TestGroup group = scene.group;

  @Test
  void nothingIsGivenUntilAllThreeHaveSynced() {
    for (TestGroup.Node slow : group.nodes.subList(0, 3)) {
      scene.append("more");
      group.settleWithout(slow);
      assertThat(scene.drain()).isEmpty();
      group.settle();
      assertThat(scene.drain()).containsExactly("1:more");
    }
  }

  @Test
  void aTurnCostsOneMessageForEachPeerAndOneSync() {
    List<NodeId> members = OneShard.ids(List.of(0, 1, 2));
    List<Shard> shards =
        IntStream.range(0, 4)
            .mapToObj(i -> TestGroup.shard(i, members, members, List.of(), true))
            .toList();
    adoptEverywhere(shards);
    int before = group.messagesSent;
    for (Shard shard : shards) {
      scene.owner().append(shard.id(), new byte[10]);
      scene.owner().closeEpoch(shard.id());
    }
    scene.owner().flush();
    assertThat(group.messagesSent - before).isEqualTo(2);
    assertThat(scene.node(0).syncs).hasSize(1);
  }

  @Test
  void aRosterThatChangesNothingCostsOneSyncAndNoRead() {
    OneShard roomy = new OneShard(Limits.DEFAULT);
    roomy.saveEpoch("taken");
    roomy.save("taken too");
    roomy.drain();
    roomy.save("committed");
    roomy.append("never sent");
    List<NodeId> members = OneShard.ids(List.of(0, 1, 2));
    Roster same =
        roomy.group.roster(
            List.of(TestGroup.shard(0, members, members, List.of(), true)), Set.of());
    roomy.group.nodes.forEach(node -> node.learn(same));
    for (int wave = 0; wave < 3; wave++) {
      List<Runnable> messages = List.copyOf(roomy.group.network);
      roomy.group.network.clear();
      messages.forEach(Runnable::run);
      if (wave == 1) {
        roomy.group.nodes.subList(0, 3).forEach(node -> node.syncs.remove().run());
      }
    }
    assertThat(roomy.owner().isLevel(ID)).isTrue();
    roomy.owner().seek(ID, 1, 1);
    assertThat(roomy.drain()).containsExactly("2:committed", "2:never sent");
    roomy.group.nodes.forEach(node -> assertThat(node.watched.reads).isZero());
  }

  @Test
  void anOwnerUnderAnOldRosterCommitsNothing() {
    scene.save("saved");
    scene.move(List.of(1, 2, 3), List.of(0), 0);
    InputLog old = scene.node(0).log;
    old.append(ID, new byte[1]);
    scene.save("later");
    assertThat(TestGroup.drain(old, ID, 9)).containsExactly("1:saved");
    scene.move(List.of(0, 1, 2), List.of(3));
    assertThat(scene.drain()).containsExactly("1:saved", "1:later");
  }

  @Test
  void anOwnerThatGetsANewFollowerGoesOnTakingAppends() {
    adoptGroup(List.of(0, 1, 2), List.of(0, 1, 2), List.of(0, 1, 2, 3, 4));
    group.settle();
    scene.owner().seek(ID, 0, 0);
    scene.save("before");
    adoptGroup(List.of(0, 1, 3), List.of(0, 1), List.of(0, 1, 2, 3, 4));
    scene.append("meanwhile");
    scene.owner().closeEpoch(ID);
    assertThat(scene.owner().openEpoch(ID)).isEqualTo(2);
    group.settleWithout(scene.node(3));
    assertThat(scene.drain()).containsExactly("1:before");
    group.settle();
    assertThat(scene.drain()).containsExactly("1:meanwhile", "1 closed");
  }

  @Test
  void anOwnerThatMissedAnotherOwnersTermRecoversWhatThatOneWrote() {
    adoptGroup(List.of(0, 1, 2), List.of(0, 1, 2), List.of(0, 1, 2, 3, 4));
    group.settle();
    adoptGroup(List.of(1, 2, 3), List.of(1, 2), List.of(1, 2, 3, 4));
    group.settle();
    scene.node(1).log.append(ID, "theirs".getBytes(StandardCharsets.UTF_8));
    group.settle();
    adoptGroup(List.of(0, 1, 2), List.of(1, 2), List.of(0, 1, 2, 3, 4));
    group.settle();
    scene.owner().seek(ID, 0, 0);
    assertThat(scene.drain()).containsExactly("1:theirs");
  }

  /** A roster under which no message was lost, and of which only some nodes learn. */
  private void adoptGroup(List<Integer> members, List<Integer> complete, List<Integer> learners) {
    Shard shard =
        TestGroup.shard(0, OneShard.ids(members), OneShard.ids(complete), List.of(), true);
    Roster roster = group.roster(List.of(shard), Set.of(), List.of());
    learners.forEach(node -> scene.node(node).learn(roster));
  }

  @Test
  void aWholeNewGroupIsFilledByAFormer() {
    String large = "x".repeat(5 << 20);
    scene.save(large);
    scene.save("small");
    scene.move(List.of(2, 3, 4), List.of(0, 1));
    scene.disk(2).restore(Map.of());
    scene.node(2).restart();
    scene.move(List.of(2, 0, 1), List.of(3, 4));
    assertThat(scene.drain().equals(List.of("1:" + large, "1:small"))).isTrue();
  }

  @Test
  void aFollowerIsLevelOnceItHasSyncedTheOpening() {
    scene.save("saved");
    Roster next =
        group.roster(
            List.of(
                TestGroup.shard(
                    0, OneShard.ids(List.of(0, 1, 3)), List.of(), OneShard.ids(List.of(2)), true)),
            Set.of());
    group.nodes.forEach(node -> node.learn(next));
    group.settleWithout(scene.node(3));
    assertThat(levelNodes()).containsExactly(1);
    int advances = group.advances;
    group.settle();
    assertThat(levelNodes()).containsExactly(0, 1, 3);
    assertThat(group.advances - advances).isEqualTo(2);
    scene.node(3).log.suspend();
    assertThat(levelNodes()).containsExactly(0, 1);
  }

  @Test
  void theBaseOutlivesItsSegmentsOnEveryReplica() {
    saveEpochs(30);
    scene.owner().trim(ID, 30);
    scene.owner().trim(ID, 7);
    group.settle();
    for (int survivor = 0; survivor < 3; survivor++) {
      assertThat(scene.node(survivor).segments()).hasSize(1).doesNotContain("input-000000001.log");
    }
    List<Map<String, byte[]>> disks = group.nodes.stream().map(node -> node.disk.backUp()).toList();
    for (int survivor = 0; survivor < 3; survivor++) {
      group.nodes.forEach(node -> node.disk.restore(Map.of()));
      scene.disk(survivor).restore(disks.get(survivor));
      scene.restart();
      assertThat(scene.owner().trimmedThrough(ID)).isEqualTo(30);
      assertThat(scene.owner().openEpoch(ID)).isEqualTo(31);
    }
  }

  @Test
  void aCopyThatIsTooOldStartsAfreshAtTheBase() {
    scene.saveEpoch("old");
    Map<String, byte[]> old = scene.disk(0).backUp();
    saveEpochs(5);
    scene.owner().trim(ID, 5);
    group.settle();
    scene.disk(0).restore(old);
    scene.restart();
    assertThat(scene.drain()).containsExactly("6:" + "x".repeat(500), "6 closed");
  }

  @Test
  void eachHalfOfAShardHasItsLogAcrossRestartsAndOnNewReplicas() {
    List<NodeId> members = OneShard.ids(List.of(0, 1, 2));
    ShardId whole = new ShardId(1);
    adoptEverywhere(List.of(TestGroup.shard(1, members, members, List.of(), true)));
    scene.owner().append(whole, "whole".getBytes(StandardCharsets.UTF_8));
    scene.owner().closeEpoch(whole);
    group.settle();
    adoptEverywhere(
        List.of(
            TestGroup.shard(2, members, members, List.of(), true),
            TestGroup.shard(3, members, members, List.of(), true)));
    scene.owner().append(new ShardId(2), "lower".getBytes(StandardCharsets.UTF_8));
    scene.owner().append(new ShardId(3), "upper".getBytes(StandardCharsets.UTF_8));
    group.settle();
    assertThat(scene.owner().held()).containsAll(whole.halves()).doesNotContain(whole);

    List<NodeId> others = OneShard.ids(List.of(3, 4, 0));
    for (int restarts = 0; restarts < 2; restarts++) {
      group.nodes.forEach(TestGroup.Node::restart);
      adoptEverywhere(
          IntStream.of(2, 6, 7)
              .mapToObj(id -> TestGroup.shard(id, others, List.of(), members.subList(1, 3), true))
              .toList());
      for (int id : List.of(2, 6, 7)) {
        InputLog owner = scene.node(3).log;
        owner.seek(new ShardId(id), 0, 0);
        assertThat(TestGroup.drain(owner, new ShardId(id), 9))
            .containsExactly("1:whole", "1 closed", id == 2 ? "2:lower" : "2:upper");
      }
    }
  }

  @Test
  void aStalledShardKeepsOnlyItsOwnSegment() {
    List<NodeId> members = OneShard.ids(List.of(0, 1, 2));
    Shard busy = TestGroup.shard(0, members, members, List.of(), true);
    ShardId stalled = new ShardId(1);
    adoptEverywhere(List.of(busy, TestGroup.shard(1, members, members, List.of(), true)));
    scene.owner().append(stalled, "kept".getBytes(StandardCharsets.UTF_8));
    group.settle();
    adoptEverywhere(List.of(busy, TestGroup.shard(1, members, members, List.of(), false)));
    scene.owner().seek(ID, 0, 0);
    saveEpochs(30);
    scene.owner().trim(ID, 30);
    group.settle();
    assertThat(scene.node(0).segments()).hasSize(2);

    group.nodes.forEach(TestGroup.Node::restart);
    adoptEverywhere(List.of(busy, TestGroup.shard(1, members, List.of(), List.of(), true)));
    scene.owner().seek(stalled, 0, 0);
    assertThat(TestGroup.drain(scene.owner(), stalled, 9)).containsExactly("1:kept");
  }

  @Test
  void aFormerLetsGoOfWhatTheGroupHasTrimmed() {
    saveEpochs(30);
    scene.move(List.of(0, 1, 3), List.of(2));
    saveEpochs(1);
    assertThat(scene.node(2).segments()).hasSizeGreaterThan(5);
    scene.owner().trim(ID, 31);
    group.settle();
    assertThat(scene.node(2).segments()).hasSize(1);
  }

  @Test
  void aDiscardedShardStaysGoneUntilItIsHeldAgain() {
    scene.save("saved");
    scene.move(List.of(0, 1, 3), List.of());
    scene.node(2).discardWhatHasLeft();
    group.settle();
    scene.node(2).restart();
    assertThat(scene.node(2).log.held()).isEmpty();
    scene.move(List.of(2, 0, 1), List.of(3));
    assertThat(scene.drain()).containsExactly("1:saved");
    assertThat(scene.node(2).log.held()).containsExactly(ID);
  }

  @Test
  void otherFilesAreLeftAlone() {
    scene.disk(0).append("probe", new byte[1]);
    saveEpochs(10);
    scene.owner().trim(ID, 10);
    group.settle();
    scene.restart();
    assertThat(scene.owner().openEpoch(ID)).isEqualTo(11);
    assertThat(scene.disk(0).list()).contains("probe");
  }

  private void saveEpochs(int count) {
    for (int i = 0; i < count; i++) {
      scene.saveEpoch("x".repeat(500));
    }
    scene.drain();
  }

  private void adoptEverywhere(List<Shard> shards) {
    Roster roster = group.roster(shards, Set.of());
    group.nodes.forEach(node -> node.learn(roster));
    group.settle();
  }

  private List<Integer> levelNodes() {
    return group.nodes.stream()
        .filter(node -> node.log.isLevel(ID))
        .map(node -> node.id.number())
        .toList();
  }
}
