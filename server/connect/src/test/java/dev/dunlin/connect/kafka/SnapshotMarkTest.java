package dev.dunlin.connect.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SnapshotMarkTest {
  @Test
  void theTablesOfOneTransactionAreOneSnapshot() {
    SnapshotMark end = new SnapshotMark(true, "last_in_data_collection", "7");
    assertThat(new SnapshotMark(true, "first_in_data_collection", "7").beginsAfter(end)).isFalse();
    assertThat(new SnapshotMark(true, "last", "7").beginsAfter(end)).isFalse();
    assertThat(new SnapshotMark(true, "first_in_data_collection", "8").beginsAfter(end)).isTrue();
    assertThat(new SnapshotMark(true, "last", "8").beginsAfter(end)).isTrue();
  }

  @Test
  void aSnapshotOfOneRowMayFollowOneThatWasCutOff() {
    SnapshotMark middle = new SnapshotMark(true, "true", "7");
    assertThat(new SnapshotMark(true, "last", "7").beginsAfter(middle)).isFalse();
    assertThat(new SnapshotMark(true, "last", "8").beginsAfter(middle)).isTrue();
  }
}
