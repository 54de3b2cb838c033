package dev.dunlin.plan.connect;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class OptionTest {
  @Test
  void anEmptyValueGivesAChoiceItsDefault() {
    assertThat(Option.SASL_MECHANISM.checked("")).isEmpty();
    assertThat(Option.SECURITY_PROTOCOL.checked("")).isEmpty();
    assertThat(Option.PARTIAL.checked("")).isEqualTo("reject");
  }
}
