package dev.dunlin.connect.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class LargeAnswersTest {
  @Test
  void consumersGetRoomInTurnAsEarlierAnswersAreUsedUp() {
    LargeAnswers answers = new LargeAnswers(100);
    LargeAnswers.Share first = answers.new Share();
    LargeAnswers.Share second = answers.new Share();
    second.countOver(10);
    ByteBuffer answer = first.tryAllocate(150);
    assertThat(second.tryAllocate(10)).isNotNull();
    assertThat(second.tryAllocate(60)).isNull();
    first.afterPoll(false);
    assertThat(second.isOutOfMemory()).as("while the first is arriving").isTrue();

    answer.position(150);
    first.afterPoll(true);
    assertThat(first.tryAllocate(60)).isNull();
    first.afterPoll(false);
    assertThat(first.tryAllocate(60)).isNull();
    assertThat(second.isOutOfMemory()).isFalse();
    assertThat(second.tryAllocate(60)).isNotNull();
    assertThat(first.isOutOfMemory()).isTrue();
    second.close();
    assertThat(first.isOutOfMemory()).isFalse();
    assertThat(first.tryAllocate(60)).isNotNull();
  }

  @Test
  void aSocketThatIsLeftAloneGetsNoRoomUntilTheClientReadsItAgain() {
    LargeAnswers answers = new LargeAnswers(100);
    LargeAnswers.Share first = answers.new Share();
    LargeAnswers.Share second = answers.new Share();
    assertThat(first.tryAllocate(60)).isNotNull();
    assertThat(second.tryAllocate(60)).isNull();
    first.close();
    assertThat(second.tryAllocate(60)).isNull();
    assertThat(second.isOutOfMemory()).isFalse();
    assertThat(second.tryAllocate(60)).isNotNull();
  }
}
