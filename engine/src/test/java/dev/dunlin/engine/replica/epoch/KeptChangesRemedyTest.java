package dev.dunlin.engine.replica.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.machine.catalog.Watches;
import dev.dunlin.engine.machine.protocol.Shortage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeptChangesRemedyTest {
  /** Somebody may resume from the first epoch. */
  private static final Watches WATCHES =
      new Watches(Map.of(), Set.of(), Set.of(), Map.of(new RelationId(1), 1L), List.of());

  @Test
  void aDeleteThatLeavesTheDisksJustAboveTheirReserveTakesTheChangesAlong() {
    assertThat(expendableAfterDelete(true)).isEqualTo(100);
  }

  @Test
  void oneThatMakesRoomDoesNot() {
    assertThat(expendableAfterDelete(false)).isZero();
  }

  @Test
  void aDropJustBeforeARestartCountsAsOneOnAFullDisk() {
    Watches afterDrop =
        new Watches(Map.of(), Set.of(), Set.of(), WATCHES.endedFrom(), List.of(new RelationId(2)));
    KeptChanges changes = new KeptChanges();
    changes.review(afterDrop, 100, 100, 0, true, 0);
    changes.review(afterDrop, 120, 120, 0, true, 20_000);

    assertThat(changes.expendableThrough()).isEqualTo(100);
  }

  private static long expendableAfterDelete(boolean isNearlyFull) {
    KeptChanges changes = new KeptChanges();
    changes.review(
        WATCHES, 100, 100, Shortage.DISK.bit() | Shortage.DISK_AND_DELETING.bit(), true, 0);
    changes.review(WATCHES, 120, 120, 0, isNearlyFull, 20_000);
    return changes.expendableThrough();
  }
}
