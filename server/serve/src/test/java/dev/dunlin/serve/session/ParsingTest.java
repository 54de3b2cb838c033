package dev.dunlin.serve.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.rows.room.ClientMemory;
import org.junit.jupiter.api.Test;

class ParsingTest {
  @Test
  void aTextWithNoCommasPaysForItsTokens() {
    ClientMemory.Share memory = new ClientMemory(8 << 20).open("this statement");
    assertThat(Command.parse("SELECT 1;".repeat(1000), memory)).hasSize(1000);
    assertThatThrownBy(() -> Command.parse("SELECT 1;".repeat(100_000), memory))
        .hasMessageContaining("needs more than 8 MiB");
  }
}
