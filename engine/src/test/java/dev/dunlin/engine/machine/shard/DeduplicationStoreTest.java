package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.plan.Numbering;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DeduplicationStoreTest {
  private static final long BYTES_MAX = 64_000;

  private static final int PRODUCERS_MAX = 2000;
  private static final long KEPT_EPOCHS = 10;

  private final SavedTree saved = new SavedTree();
  private DeduplicationStore deduplicationStore = new DeduplicationStore(saved.tree());
  private long epoch = 1;

  @Test
  void aNameFromBeforeTheUpgradeStaysUsedOnceItIsForgotten() {
    WriteId old = new WriteId("till", 5);
    deduplicationStore.remember(old, 0, epoch, applied(Command.Write.END));
    closeEpoch();
    long upgraded = epoch;
    List<WriteId> names = List.of(old.scopedTo(1), old);
    assertThat(oldUses(names, upgraded)).isEqualTo(Question.OldUses.PLAIN_REMEMBERED);
    for (int later = 0; later < 3 * KEPT_EPOCHS; later++) {
      assertThat(oldUses(names, upgraded))
          .isIn(Question.OldUses.PLAIN_REMEMBERED, Question.OldUses.PLAIN_FORGOTTEN);
      assertThat(oldUses(List.of(old), upgraded)).isEqualTo(Question.OldUses.USED);
      closeEpoch();
    }
    assertTooOld(deduplicationStore.earlier(old, 0));
    assertThat(oldUses(names, upgraded)).isEqualTo(Question.OldUses.PLAIN_FORGOTTEN);
    assertThat(deduplicationStore.oldUses(List.of(new WriteId("till", 6)), upgraded, true))
        .isEmpty();

    // The repeat of a later write is not refused for a higher sequence that is forgotten.
    WriteId late = new WriteId("till", 4);
    deduplicationStore.claim(late, 1, epoch);
    closeEpoch();
    assertThat(oldUses(List.of(late), upgraded) & Question.OldUses.REGISTERED).isNotZero();
  }

  @Test
  void theKeyOfAnOldPostWithBadLinesStaysUsed() {
    WriteId key = new WriteId("till", 5);
    WriteId usersKey = new WriteId("a/desk", 5).scopedTo(7);
    WriteId laterKey = new WriteId("shop", 5);
    WriteId neighbour = new WriteId("tilk", 6);
    assertThat(neighbour.hash()).isEqualTo(key.hash());
    deduplicationStore.remember(goodRowsOf(key), 0, epoch, applied(Command.Write.END));
    deduplicationStore.remember(
        goodRowsOf(usersKey.unscoped()).scopedTo(7), 0, epoch, applied(Command.Write.END));
    closeEpoch();
    long upgraded = epoch;
    deduplicationStore.remember(goodRowsOf(laterKey), 0, epoch, applied(Command.Write.END));
    closeEpoch();

    long remembered = Question.OldUses.POST | (1 << Question.OldUses.EPOCH_SHIFT);
    for (long found : List.of(remembered, Question.OldUses.PLAIN_FORGOTTEN)) {
      assertThat(oldUses(List.of(key), upgraded)).isEqualTo(found);
      assertThat(oldUses(List.of(key.scopedTo(1), key), upgraded)).isEqualTo(found);
      assertThat(oldUses(List.of(usersKey), upgraded)).isEqualTo(found);
      assertThat(deduplicationStore.earlier(key, 0)).isNull();
      assertThat(oldUses(List.of(usersKey.unscoped()), upgraded)).isZero();
      assertThat(oldUses(List.of(new WriteId("till", 6)), upgraded)).isZero();
      assertThat(oldUses(List.of(laterKey), upgraded)).isZero();
      assertThat(oldUses(List.of(neighbour), upgraded)).isZero();
      deduplicationStore.forget(
          new Command.Forget(epoch, PRODUCERS_MAX, Arc.WHOLE), epoch, Numbering.PLAIN, upgraded);
      var _ = deduplicationStore.close(epoch);
      deduplicationStore = new DeduplicationStore(saved.reopenAt(epoch++));
    }
  }

  /** Format 5 has registered names and saved good rows too, after format 4. */
  @Test
  void manyOutcomesAreScannedInStepsForTheKeysOfFormat4() {
    int count = 60_000;
    for (int n = 0; n < count; n++) {
      deduplicationStore.remember(goodRowsOf(new WriteId("four", n)), 0, epoch, applied(1));
    }
    closeEpoch();
    for (int n = 0; n < count; n++) {
      deduplicationStore.claim(new WriteId("five", n), 1, epoch);
    }
    closeEpoch();
    List<WriteId> unused = List.of(new WriteId("four", count));
    assertThat(oldUses(unused, Long.MAX_VALUE)).isEqualTo(Question.OldUses.SCANNING);
    assertThat(oldUses(unused, epoch)).isEqualTo(Question.OldUses.SCANNING);
    assertThat(oldUses(unused, epoch)).isEqualTo(2 << Question.OldUses.EPOCH_SHIFT);
    for (int n = 0; n < count; n += 100) {
      long tag = oldUses(List.of(new WriteId("four", n)), epoch);
      assertThat(Question.OldUses.showPostOfFormat4(List.of(tag))).isTrue();
    }
  }

  /** Its registration is on another shard. */
  @Test
  void aNameOfFormat5ThatLooksLikeThatOfGoodRowsBarsNoKey() {
    WriteId ofFormat4 = new WriteId("till", 1);
    WriteId unused = new WriteId("till", 2);
    deduplicationStore.remember(goodRowsOf(ofFormat4), 0, epoch, applied(1));
    closeEpoch();
    DeduplicationStore home = new DeduplicationStore(new SavedTree().tree());
    home.claim(goodRowsOf(unused), 1, epoch);
    var _ = home.close(epoch);
    deduplicationStore.remember(goodRowsOf(unused), 0, epoch, applied(1));
    closeEpoch();
    for (WriteId key : List.of(ofFormat4, unused)) {
      List<Long> tags =
          List.of(
              oldUses(List.of(key), epoch), home.oldUses(List.of(key), epoch, true).orElseThrow());
      assertThat(tags).allMatch(tag -> (tag & Question.OldUses.USED) == 0);
      assertThat(Question.OldUses.showPostOfFormat4(tags)).isEqualTo(key.equals(ofFormat4));
    }
  }

  private static WriteId goodRowsOf(WriteId key) {
    return new WriteId("975835de1c9756ce/" + key.producer(), key.sequence());
  }

  private long oldUses(List<WriteId> names, long upgraded) {
    return deduplicationStore.oldUses(names, upgraded, true).orElse(0) & ~Question.OldUses.OTHERS;
  }

  /**
   * Producers of every kind come, go and repeat themselves, while the shard is restored now and
   * then.
   */
  @Test
  void noWriteIsTakenForNewTwiceAndNewProducersAlwaysWork() {
    Random random = new Random(1);
    List<WriteId> sent = new ArrayList<>();
    Map<WriteId, Long> positions = new HashMap<>();
    Map<String, Integer> seen = new TreeMap<>();
    for (int write = 0; write < 60_000; write++) {
      WriteId id =
          switch (random.nextInt(4)) {
            case 0 -> new WriteId("once" + write + "@v" + (epoch - 1), 1);
            case 1 -> new WriteId("steady" + random.nextInt(5), write);
            case 2 -> new WriteId("clock" + write, write);
            default ->
                sent.isEmpty()
                    ? new WriteId("first", 0)
                    : sent.get(
                        sent.size()
                            - 1
                            - random.nextInt(
                                Math.min(sent.size(), random.nextBoolean() ? 100 : 100_000)));
          };
      Outcome earlier = deduplicationStore.earlier(id, 0);
      if (!positions.containsKey(id)) {
        assertThat(earlier).as("%s is new", id).isNull();
        positions.put(id, epoch);
        sent.add(id);
        deduplicationStore.remember(id, 0, epoch, applied(Command.Write.END));
      } else if (earlier instanceof Outcome.Applied applied) {
        assertThat(applied.position()).isEqualTo(positions.get(id));
        seen.merge("repeat", 1, Integer::sum);
      } else {
        assertTooOld(earlier);
        seen.merge("too old", 1, Integer::sum);
      }
      if (write % 20 == 0) {
        closeEpoch();
        assertThat(deduplicationStore.bytes()).isLessThan(4 * BYTES_MAX);
      }
      if (write % 3_000 == 0) {
        deduplicationStore = new DeduplicationStore(saved.reopenAt(epoch - 1));
      }
    }
    assertThat(seen).containsKeys("repeat", "too old");
    assertThat(deduplicationStore.earlier(new WriteId("never seen, and not dated", 0), 0)).isNull();
    assertThat(deduplicationStore.earlier(new WriteId(WriteId.dated("a node", epoch), 1), 0))
        .isNull();
    assertThat(
            saved
                .tree()
                .open(Store.OUTCOMES.number(0), DeduplicationStore.LAYOUT)
                .latest()
                .estimatedWeight())
        .isLessThan(20 * (KEPT_EPOCHS + 2));
  }

  @Test
  void aReplayOfFormat5StillRaisesItsFloor() {
    for (int producer = 0; producer < 10; producer++) {
      deduplicationStore.remember(
          new WriteId("p" + producer, 1), 0, epoch, applied(Command.Write.END));
    }
    Command old = Command.decode(new Command.Forget(epoch, 8, Arc.WHOLE, false).encode());
    deduplicationStore.forget((Command.Forget) old, epoch, Numbering.PLAIN, 0);
    assertTooOld(deduplicationStore.earlier(new WriteId("new", 1), 0));
  }

  @Test
  void aLongOutcomeComesBackWholeFromManyRows() {
    byte[] description = new byte[100_000];
    new Random(1).nextBytes(description);
    Outcome receipt = new Outcome.Committed(1, new Bytes(description));
    WriteId id = new WriteId("p", 1);
    deduplicationStore.remember(id, Command.Register.PLACE, epoch, receipt);
    var _ = deduplicationStore.close(epoch);
    deduplicationStore = new DeduplicationStore(saved.reopenAt(epoch));
    assertThat(deduplicationStore.earlier(id, Command.Register.PLACE)).isEqualTo(receipt);
    assertThat(deduplicationStore.sweepProgress().rowCount()).isGreaterThan(20);
  }

  @Test
  void aLongWriteGoesOnAfterItsFirstPiecesAreForgotten() {
    WriteId id = new WriteId("p", 1);
    deduplicationStore.remember(id, 0, epoch, applied(10));
    deduplicationStore.remember(id, 10, ++epoch, applied(20));
    forgetThrough(epoch - 1);
    assertTooOld(deduplicationStore.earlier(id, 0));
    assertThat(deduplicationStore.earlier(id, 20)).isNull();
    forgetThrough(epoch);
    assertTooOld(deduplicationStore.earlier(id, 20));
  }

  /** A write of format 4 is registered only by its first repeat. */
  @Test
  void aLaterRegistrationDoesNotMakeAForgottenPieceNew() {
    WriteId id = new WriteId("p", 1);
    deduplicationStore.remember(id, 0, epoch, applied(Command.Write.END));
    Outcome registered = new Outcome.Registered(new Bytes(new byte[] {7}));
    deduplicationStore.remember(id, Command.Register.PLACE, ++epoch, registered);
    forgetThrough(epoch - 1);
    assertThat(deduplicationStore.earlier(id, Command.Register.PLACE)).isEqualTo(registered);
    assertTooOld(deduplicationStore.earlier(id, 0));
  }

  private Outcome applied(int to) {
    return new Outcome.Applied(epoch, to, Optional.empty(), Optional.empty());
  }

  private void closeEpoch() {
    forgetThrough(epoch - KEPT_EPOCHS);
    var _ = deduplicationStore.close(epoch++);
  }

  private void forgetThrough(long through) {
    deduplicationStore.forget(
        new Command.Forget(through, PRODUCERS_MAX, Arc.WHOLE), epoch, Numbering.PLAIN, 0);
  }

  private static void assertTooOld(Outcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Rejected.class,
            rejected -> assertThat(rejected.error().state()).isEqualTo(SqlState.VERSION_TOO_OLD));
  }
}
