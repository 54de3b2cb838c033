package dev.dunlin.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteIdTest {
  @ParameterizedTest
  @CsvSource({
    "till@v4096, 4096",
    "@v0, 0",
    "a@v1@v007, 7",
    "a@v999999999999999999, 999999999999999999"
  })
  void aDateIsTheLastMarkWithItsDigits(String producer, long date) {
    assertThat(new WriteId(producer, 1).date()).hasValue(date);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "12",
        "v12",
        "a@v",
        "a@v-1",
        "a@v1x",
        "a@v1\n",
        "a@v١",
        "a@v1000000000000000000"
      })
  void otherNamesHaveNone(String producer) {
    assertThat(new WriteId(producer, 1).date()).isEmpty();
  }
}
