package dev.dunlin.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoomTest {
  private long freeBytes = 4L << 30;

  @Test
  void copiesLeaveRoomForDeletes() {
    Room room = new Room(() -> freeBytes, 32 << 20);
    room.review(20 << 20, false, 0);
    Room.Claim copy = room.claim(Room.Use.COPY, 10 << 20).orElseThrow();
    freeBytes -= room.claimableBytes(Room.Use.COPY);
    assertThat(room.spareBytes()).isPositive();
    freeBytes -= 10 << 20;
    copy.release();
    assertThat(room.spareBytes()).isPositive();
  }

  @Test
  void aMergeThatFreesNothingLeavesDeletesTheirRoom() {
    Room room = new Room(() -> freeBytes, 60 << 20);
    room.review(29 << 20, false, 0);
    freeBytes = 58 << 20;
    assertThat(room.claimableBytes(Room.Use.MERGE)).isPositive().isLessThan(room.spareBytes());
    assertThat(room.claim(Room.Use.MERGE_FOR_ROOM, 29 << 20)).isPresent();
  }

  /** A segment is deleted only after the next has begun, and even an idle cluster fills them. */
  @ParameterizedTest
  @ValueSource(longs = {32, 100, 512, 1024})
  void copiesLeaveRoomForMergesAndThoseForTwoSegmentsOfTheLog(long reserveMegabytes) {
    Room room = new Room(() -> freeBytes, reserveMegabytes << 20);
    freeBytes -= room.claimableBytes(Room.Use.COPY);
    assertThat(room.claimableBytes(Room.Use.MERGE)).isPositive();
    freeBytes -= room.claimableBytes(Room.Use.MERGE);
    assertThat(freeBytes).isGreaterThanOrEqualTo(2 * room.logSegmentBytesMax());
  }
}
