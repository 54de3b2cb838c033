package dev.dunlin.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecimalsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "0.000",
        "0E+9",
        "-19.90",
        "12E+500",
        "1E-16383",
        "999999999.999999999",
        "-1000000000.000000000",
        "9223372036854775807",
        "-92233720368547758.08",
        "92233720368547758.08",
        "-123456789012345678901234567890.1234567890"
      })
  void aDecimalKeepsItsDigitsAndItsScale(String text) {
    BigDecimal number = new BigDecimal(text);
    byte[] bytes = WireWriter.encode(out -> BatchCodec.writeCell(number, out));

    assertThat(BatchCodec.readCell(new WireReader(bytes))).isEqualTo(number);
    assertThat(Decimals.lowBits(number)).isEqualTo(number.unscaledValue().longValue());
  }
}
