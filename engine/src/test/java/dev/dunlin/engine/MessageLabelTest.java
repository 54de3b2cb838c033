package dev.dunlin.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class MessageLabelTest {
  private static byte[] message(Envelope envelope) {
    return envelope.seal(
        300,
        out ->
            out.writeInt(-1).writeLong(5000).writeLong(300).writeInt(3).writeInt(17).writeInt(26));
  }

  @Test
  void readsTheNameOfAnExchangeMessage() {
    assertThat(MessageLabel.of(message(Envelope.TREE))).contains(new MessageLabel(-1, 5000, 3, 17));
  }

  @Test
  void otherKindsAndMessagesThatAreCutShortHaveNone() {
    assertThat(MessageLabel.of(message(Envelope.LOG))).isEmpty();
    for (int length = 0; length < 9; length++) {
      assertThat(MessageLabel.of(Arrays.copyOf(message(Envelope.TREE), length))).isEmpty();
    }
  }
}
