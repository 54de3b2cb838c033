package dev.dunlin.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.disk.MemoryDisk;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Bad disks: what is repaired, and what is refused because it might hide a loss. */
class DamageTest {
  private static final String FILE = "input-000000001.log";
  private static final List<String> SAVED = List.of("1:first", "1 closed", "2:second");

  private final OneShard scene = new OneShard(Limits.DEFAULT);
  private final TestGroup group = scene.group;

  @BeforeEach
  void saveSome() {
    scene.saveEpoch("first");
    scene.save("second");
    assertThat(scene.drain()).isEqualTo(SAVED);
  }

  @Test
  void aPowerCutEverywhereLosesNothingThatWasGiven() {
    group.nodes.forEach(node -> node.disk.cutPower(group.random));
    scene.restart();
    assertThat(scene.drain()).isEqualTo(SAVED);
  }

  @Test
  void aHoleInUnsyncedBytesIsNeverDamage() {
    OneShard small = new OneShard(new Limits(300, 1 << 20));
    for (int i = 0; i < 10; i++) {
      small.append("x".repeat(20 * i));
      small.group.settleWithout(small.node(0));
      while (!small.node(0).syncs.isEmpty()) {
        requireHolesAreTears(small.disk(0));
        small.node(0).syncs.remove().run();
      }
    }
  }

  @Test
  void aFlipOfAnyByteOnTheOwnerIsRepairedOnItsOwnDisk() {
    List<Map<String, byte[]>> backups =
        group.nodes.stream().map(node -> node.disk.backUp()).toList();
    long size = scene.disk(0).size(FILE);
    for (int offset = 0; offset < size; offset++) {
      for (int i = 0; i < backups.size(); i++) {
        scene.disk(i).restore(backups.get(i));
      }
      scene.disk(0).flipBit(FILE, offset, offset % 8);
      scene.restart();
      wipe(1, 2);
      scene.restart();
      assertThat(scene.drain()).as("offset %d", offset).isEqualTo(SAVED);
    }
  }

  @Test
  void damageToTheLastRecordEverywhereStopsTheShardAndCutsNothing() {
    int offset = damage(0, "second");
    damage(1, "second");
    damage(2, "second");
    for (int restarts = 0; restarts < 3; restarts++) {
      scene.restart();
      requireWaiting("node 0 is damaged in " + FILE + " at offset " + offset);
    }
  }

  @Test
  void emptyDisksDoNotVouchForADamagedOne() {
    damage(0, "second");
    wipe(1, 2);
    scene.restart();
    requireWaiting("node 1 is old or empty");
  }

  @Test
  void anOldDiskDoesNotVouchForDamagedOnes() {
    Map<String, byte[]> old = scene.disk(2).backUp();
    scene.save("third");
    scene.save("fourth");
    damage(0, "third");
    damage(1, "third");
    scene.disk(2).restore(old);
    scene.restart();
    requireWaiting("node 2 is old or empty");
  }

  @Test
  void aShardWaitsForTheNodeThatHasItsOnlyIntactCopy() {
    damage(0, "second");
    damage(1, "second");
    group.nodes.forEach(TestGroup.Node::restart);
    scene.move(List.of(0, 1, 3), List.of(2), 2);
    requireWaiting("no replica that is up is intact");
    scene.move(List.of(0, 1, 3), List.of(2));
    assertThat(scene.drain()).isEqualTo(SAVED);
  }

  /** They have joined nothing, as a wiped disk has, but they were running before they held it. */
  @Test
  void newcomersAreNotTakenForWipedDisks() {
    scene.move(List.of(3, 4, 1), List.of(0, 2), 0);
    assertThat(scene.drain()).isEqualTo(SAVED);
  }

  @Test
  void aFormerDoesNotVouchForWhatCameAfterItLeft() {
    scene.move(List.of(0, 1, 3), List.of(2));
    scene.save("third");
    // With its header gone, nothing says that anything was committed without node 2.
    for (int node : List.of(0, 1)) {
      scene.disk(node).flipBit(FILE, damage(node, "third"), 0);
    }
    group.nodes.forEach(TestGroup.Node::restart);
    scene.move(List.of(0, 1, 4), List.of(2, 3), 3);
    requireWaiting("node 2 was not in the group");
  }

  @Test
  void aFormerThatKnowsTheBaseDoesNotVouchForWhatFollows() {
    scene.move(List.of(0, 1, 3), List.of(2));
    scene.saveEpoch("third");
    scene.drain();
    scene.owner().trim(OneShard.ID, 2);
    scene.save("fourth");
    wipe(0, 1);
    group.nodes.forEach(TestGroup.Node::restart);
    scene.move(List.of(0, 1, 4), List.of(2, 3), 3);
    requireWaiting("node 2 was not in the group");
  }

  @Test
  void aLogThatWasBegunAgainDoesNotReplaceOneThatReturns() {
    Map<String, byte[]> real = scene.disk(2).backUp();
    wipe(0, 1, 2);
    scene.restart();
    for (int i = 0; i < 9; i++) {
      scene.save("another history");
    }
    scene.disk(2).restore(real);
    scene.restart();
    requireWaiting("which was committed");
  }

  @Test
  void aTailThatLostCannotComeBackOnAnOldDisk() {
    // Two owners' disks, each with its own fourth entry that no other replica has.
    Map<String, byte[]> earlier = ownerDiskWithUnsent("earlier");
    wipe(0);
    scene.restart();
    Map<String, byte[]> later = ownerDiskWithUnsent("later");
    scene.disk(0).restore(earlier);
    scene.restart();
    List<String> given = scene.drain();
    scene.disk(0).restore(later);
    scene.restart();
    assertThat(scene.drain()).isEqualTo(given);
  }

  @Test
  void damageThatAppearsAfterStartUpIsRepairedByOneRestart() {
    scene.restart();
    int offset = damage(0, "first");
    assertThatThrownBy(scene::drain)
        .isInstanceOf(UnusableLogException.class)
        .hasMessageContaining(FILE + " at offset " + offset);
    scene.restart();
    assertThat(scene.drain()).isEqualTo(SAVED);
  }

  @Test
  void anUnknownFormatVersionIsRefused() {
    Map<String, byte[]> files = scene.disk(0).backUp();
    ByteBuffer header = ByteBuffer.wrap(files.get(FILE)).putShort(4, (short) 2);
    header.putInt(60, Header.checksumAt(new Place(1, 0), header.array(), 0));
    scene.disk(0).restore(files);
    assertThatThrownBy(scene::restart)
        .isInstanceOf(UnusableLogException.class)
        .hasMessageContaining("format version 2");
  }

  private static void requireHolesAreTears(MemoryDisk disk) {
    String file = disk.list().getLast();
    assertThat(disk.syncedSize(file)).isLessThan(disk.size(file));
    for (long offset = disk.syncedSize(file); offset < disk.size(file); offset++) {
      MemoryDisk torn = new MemoryDisk(Runnable::run);
      torn.restore(disk.backUp());
      torn.flipBit(file, offset, 0);
      assertThat(
              new Storage(torn, Limits.DEFAULT, new Random(0), () -> {}, _ -> true)
                  .recordIndex(0)
                  .summary()
                  .damage())
          .isEmpty();
    }
  }

  private void requireWaiting(String why) {
    assertThat(scene.owner().isLevel(OneShard.ID)).isFalse();
    assertThat(group.lines).singleElement().asString().contains(why);
  }

  private void wipe(int... nodes) {
    for (int node : nodes) {
      scene.disk(node).restore(Map.of());
    }
  }

  private Map<String, byte[]> ownerDiskWithUnsent(String payload) {
    scene.append(payload);
    scene.owner().flush();
    return scene.disk(0).backUp();
  }

  /** Flips a bit of a payload, and returns the offset of its record. */
  private int damage(int node, String payload) {
    byte[] bytes = scene.disk(node).backUp().get(FILE);
    int offset = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(payload);
    scene.disk(node).flipBit(FILE, offset, 0);
    return offset - Header.BYTES;
  }
}
