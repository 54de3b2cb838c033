package dev.dunlin.log;

import static dev.dunlin.log.OneShard.ID;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.disk.MemoryDisk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A segment that is written over an old one: its stale bytes are neither records nor damage. */
class RecycledSegmentsTest {
  private static final int SEGMENT_BYTES = 16_000;

  private final OneShard scene = new OneShard(new Limits(SEGMENT_BYTES, 1_000));

  @Test
  void staleRecordsDoNotComeBackAfterAKillOrAPowerCut() {
    reuseFirstSegment();
    scene.save("new");
    scene.disk(1).cutPower(scene.group.random);
    assertThat(lastSegment(0)).contains("new", "stale");
    assertThat(List.of(damageOn(0), damageOn(1))).containsOnly(Optional.empty());
    scene.restart();
    scene.save("newer");
    scene.restart();
    assertThat(inputs()).containsExactly("new", "newer");
  }

  @Test
  void aBadRecordBeforeTheStaleBytesIsStillDamage() {
    reuseFirstSegment();
    scene.save("new");
    scene.disk(0).flipBit(lastFile(0), lastSegment(0).indexOf("new"), 0);
    assertThat(damageOn(0)).get().asString().contains("is damaged in " + lastFile(0));
  }

  @Test
  void aFullSegmentKeepsNoStaleBytes() {
    scene.save("long".repeat(SEGMENT_BYTES * 2 / 5));
    reuseFirstSegment();
    String reused = lastFile(0);
    scene.save("x".repeat(SEGMENT_BYTES));
    assertThat(lastFile(0)).isNotEqualTo(reused);
    assertThat(new String(scene.disk(0).backUp().get(reused), ISO_8859_1)).doesNotContain("long");
  }

  /**
   * A user's value may hold any bytes. A seal among stale ones would make those count as damage.
   */
  @Test
  void aStalePayloadThatHoldsAHeaderForItsNewPlaceIsIgnored() {
    scene.save("x".repeat(SEGMENT_BYTES / 2));
    long payloadOffset = scene.disk(0).size(lastFile(0)) + Header.BYTES;
    byte[] seal =
        LogRecord.ofNode(Kind.SEAL, LogRecord.NO_PAYLOAD)
            .header()
            .encode(new Place(3, payloadOffset));
    scene.owner().append(ID, seal);
    scene.group.settle();
    reuseFirstSegment();
    byte[] file = scene.disk(0).backUp().get(lastFile(0));
    assertThat(ByteBuffer.wrap(file, (int) payloadOffset, seal.length))
        .isEqualTo(ByteBuffer.wrap(seal));
    assertThat(damageOn(0)).isEmpty();
  }

  /** Saves and trims epochs until the third segment has begun, in the file of the first. */
  private void reuseFirstSegment() {
    while (!lastFile(0).startsWith("input-000000003")) {
      scene.saveEpoch("stale".repeat(200));
      scene.drain();
      scene.owner().trim(ID, scene.owner().openEpoch(ID) - 1);
      scene.group.settle();
    }
  }

  private List<String> inputs() {
    return scene.drain().stream().map(entry -> entry.substring(entry.indexOf(':') + 1)).toList();
  }

  private String lastFile(int node) {
    return scene.node(node).segments().getLast();
  }

  private String lastSegment(int node) {
    return new String(scene.disk(node).backUp().get(lastFile(node)), ISO_8859_1);
  }

  private Optional<String> damageOn(int node) {
    MemoryDisk copy = new MemoryDisk(Runnable::run);
    copy.restore(scene.disk(node).backUp());
    return new Storage(copy, Limits.DEFAULT, new Random(0), () -> {}, _ -> true)
        .recordIndex(0)
        .summary()
        .damage();
  }
}
