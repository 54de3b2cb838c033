package dev.dunlin.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.Memory;
import org.junit.jupiter.api.Test;

class WriteAdmissionTest {
  private static final ShardWrite.Piece PIECE =
      new ShardWrite.Piece(0, 0, 1_000, new Bytes(new byte[0]), 0);
  private static final long LATE_MILLIS = 3_000;

  private final WriteAdmission writeAdmission =
      new WriteAdmission(new Memory(1L << 30, () -> false));
  private long nowMillis;
  private long version;

  @Test
  void resultsThatAreLateOnceTeachNothingAndTwiceHalveIt() {
    int atFirst = round(LATE_MILLIS, false);
    assertThat(round(LATE_MILLIS, false)).isEqualTo(atFirst);
    assertThat(round(LATE_MILLIS, false)).isEqualTo(atFirst / 2);
  }

  @Test
  void whatOneTableHasTaughtDoesNotLetAnotherFillTheHeap() {
    RelationId cheap = new RelationId(1);
    writeAdmission.noteRows(cheap, 5_000);
    for (int prompt = 0; prompt < 5; prompt++) {
      var _ = round(10, false);
    }
    writeAdmission.noteRows(cheap, 5_000);
    assertThat(round(10, false)).isGreaterThan(500);

    writeAdmission.noteRows(new RelationId(2), 5_000);
    assertThat(round(10, false)).isLessThan(40);
  }

  /** Results take 50 ms for each piece, and 900 ms for the epochs' fixed cost. */
  @Test
  void slowEpochsDoNotKeepItBelowItsFormerRate() {
    int formerPiecesPerSecond = 8;
    for (int second = 0; second < 60; second++) {
      version++;
      for (int piece = 0; piece < formerPiecesPerSecond; piece++) {
        writeAdmission.take(PIECE);
        writeAdmission.saved(PIECE, version, nowMillis + 700);
      }
      nowMillis += 1_000;
      writeAdmission.finished(version, nowMillis, 0);
    }

    double piecesPerSecond = 0;
    for (int round = 0; round < 20; round++) {
      int count = 0;
      for (version++; writeAdmission.hasRoom(0); count++) {
        writeAdmission.take(PIECE);
        writeAdmission.saved(PIECE, version, nowMillis);
      }
      long waitMillis = 900 + 50L * count;
      writeAdmission.finished(version, nowMillis + waitMillis, 0);
      nowMillis += waitMillis + 1;
      piecesPerSecond = 1000.0 * count / (double) waitMillis;
    }
    assertThat(piecesPerSecond).isGreaterThan(formerPiecesPerSecond);
  }

  @Test
  void outagesTeachNothing() {
    int atFirst = round(LATE_MILLIS, true);
    for (int outage = 0; outage < 5; outage++) {
      assertThat(round(LATE_MILLIS, true)).isEqualTo(atFirst);
    }
  }

  @Test
  void aFailoverLetsABacklogInUntilItHasDrained() {
    int usual = round(LATE_MILLIS, true);
    writeAdmission.allowBacklog(nowMillis);
    assertThat(round(LATE_MILLIS, true)).isEqualTo(9 * usual);
    writeAdmission.reviewBacklog(nowMillis);
    assertThat(round(LATE_MILLIS, true)).isEqualTo(usual);
  }

  @Test
  void onlyMemoryBoundsTheBacklogOfAStorm() {
    int usual = round(LATE_MILLIS, true);
    for (int second = 0; second < 40; second++) {
      writeAdmission.allowStorm(nowMillis + 1_000L * second);
      for (int piece = 0; piece < usual; piece++) {
        assertThat(writeAdmission.hasRoom(0)).isTrue();
        writeAdmission.take(PIECE);
      }
    }
    writeAdmission.reviewBacklog(nowMillis + 41_000);
    assertThat(writeAdmission.hasRoom(0)).isTrue();
    assertThat(writeAdmission.hasRoom(1_000)).isFalse();
  }

  @Test
  void aBacklogThatDoesNotDrainIsAnOverload() {
    int usual = round(LATE_MILLIS, true);
    writeAdmission.allowBacklog(nowMillis);
    for (int piece = 0; piece < 2 * usual; piece++) {
      writeAdmission.take(PIECE);
    }
    writeAdmission.reviewBacklog(nowMillis + 10_000);
    assertThat(writeAdmission.hasRoom(0)).isTrue();
    writeAdmission.reviewBacklog(nowMillis + 31_000);
    assertThat(writeAdmission.hasRoom(0)).isFalse();
  }

  /** Lets in all that there is room for, and says how many pieces that was. */
  private int round(long waitMillis, boolean hasOutage) {
    int count = 0;
    version++;
    nowMillis++;
    for (; writeAdmission.hasRoom(0); count++) {
      writeAdmission.take(PIECE);
      writeAdmission.saved(PIECE, version, nowMillis);
    }
    nowMillis += waitMillis;
    if (hasOutage) {
      writeAdmission.disregardUntil(nowMillis);
    }
    writeAdmission.finished(version, nowMillis, 0);
    return count;
  }
}
