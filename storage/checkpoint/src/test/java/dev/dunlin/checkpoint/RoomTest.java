package dev.dunlin.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoomTest {
  private long freeBytes = 4L << 30;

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
