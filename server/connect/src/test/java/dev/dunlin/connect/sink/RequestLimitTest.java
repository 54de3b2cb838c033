package dev.dunlin.connect.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class RequestLimitTest {
  @Test
  void requestsAreLargeAgainAfterAVersionThatWasRefusedAlone() {
    for (boolean isSnapshot : List.of(false, true)) {
      RequestLimit limit = refusedOften(7, isSnapshot);
      limit.noteDelivery(100, 6);
      assertThat(limit.isFull(100)).isTrue();
      limit.noteDelivery(100, 8);
      assertThat(limit.isFull(200_000)).isFalse();
    }
  }

  @Test
  void aLargeDeliveryRaisesTheLimit() {
    RequestLimit limit = refusedOften(0, false);
    limit.noteDelivery(90_000, 7);
    assertThat(limit.isFull(40_000)).isFalse();
    assertThat(limit.isFull(90_000)).isTrue();
  }

  private static RequestLimit refusedOften(long onlyVersion, boolean isSnapshot) {
    RequestLimit limit = new RequestLimit();
    for (int tries = 0; tries < 20; tries++) {
      limit.noteRefusal(200_000, onlyVersion, isSnapshot);
    }
    return limit;
  }
}
