package dev.dunlin.engine.replica.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.protocol.Message;
import org.junit.jupiter.api.Test;

class ReservationsTest {
  private static final ShardId SHARD = new ShardId(3);
  private static final NodeId GATEWAY = new NodeId(1);
  private static final Message.Reserve REQUEST =
      new Message.Reserve(SHARD, GATEWAY, 7, Message.Reserve.HOLD_MILLIS_MAX);
  private static final Message.Release RELEASE = new Message.Release(SHARD, GATEWAY, 7);
  private static final long EPOCH = 5;

  private final Reservations reservations = new Reservations();

  @Test
  void anEpochStaysOpenUntilItsReleaseAndNotForALateCopy() {
    reservations.promise(REQUEST, EPOCH, 0);
    assertThat(reservations.closableAtMillis(EPOCH, 0)).isPositive();
    assertThat(reservations.firstToPromise(SHARD, EPOCH)).isEqualTo(EPOCH + 1);
    reservations.release(RELEASE);
    reservations.promise(REQUEST, EPOCH, 0);
    assertThat(reservations.closableAtMillis(EPOCH, 0)).isZero();
  }

  @Test
  void eachPieceOfASlowWriteKeepsItsEpochOpenForLonger() {
    reservations.promise(REQUEST, EPOCH - 1, 0);
    reservations.moveTo(REQUEST, EPOCH, 9_000);
    assertThat(reservations.closableAtMillis(EPOCH - 1, 9_000)).isEqualTo(9_000);
    assertThat(reservations.closableAtMillis(EPOCH, 15_000)).isGreaterThan(15_000);
  }

  @Test
  void aBriefPromiseCountsFromWhenItsEpochIsDue() {
    reservations.promise(new Message.Reserve(SHARD, GATEWAY, 7, 50), EPOCH, 0);
    assertThat(reservations.closableAtMillis(EPOCH, 200)).isEqualTo(250);
    assertThat(reservations.closableAtMillis(EPOCH, 240)).isEqualTo(250);
    assertThat(reservations.closableAtMillis(EPOCH, 260)).isEqualTo(260);
    assertThat(reservations.closableAtMillis(EPOCH + 1, 300)).isEqualTo(300);
  }

  @Test
  void aGatewayThatHasLeftHoldsNothingAndMayReturnWithLowerTickets() {
    reservations.promise(REQUEST, EPOCH, 0);
    reservations.forget(GATEWAY);
    assertThat(reservations.closableAtMillis(EPOCH, 0)).isZero();
    reservations.promise(new Message.Reserve(SHARD, GATEWAY, 2, 50), EPOCH, 0);
    assertThat(reservations.closableAtMillis(EPOCH, 0)).isPositive();
  }

  @Test
  void aReleaseThatPassesItsRequestLeavesNoEpochOpen() {
    reservations.release(RELEASE);
    reservations.promise(REQUEST, EPOCH, 0);
    assertThat(reservations.closableAtMillis(EPOCH, 0)).isZero();
  }
}
