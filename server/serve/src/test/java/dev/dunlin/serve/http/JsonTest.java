package dev.dunlin.serve.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void itsBufferDoesNotStayAsLargeAsItsLongestValue() {
    String value = "x".repeat(900_000);
    Json json = new Json();
    json.out.writeStartArray().writeString(value);
    assertThat(json.bufferBytes()).isGreaterThan(value.length() / 2);

    String first = new String(json.take(), UTF_8);
    assertThat(json.bufferBytes()).isLessThanOrEqualTo(128 << 10);

    json.out.writeString("y").writeEndArray();
    assertThat(first + new String(json.take(), UTF_8)).isEqualTo("[\"" + value + "\",\"y\"]");
  }
}
