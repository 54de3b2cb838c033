package dev.dunlin.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.plan.connect.Connector;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ConnectValuesTest {
  private static final Field RAW = new Field("raw", Type.BYTEA, true);

  @Test
  void bytesAreReadOnlyIfTheirSchemaSaysBase64() {
    assertThat(spelled("bytes", RAW)).isEqualTo("\\x69b71d");
    assertThat(spelled("bytes", new Field("raw", Type.TEXT, true))).isNull();
    assertThatThrownBy(() -> spelled("string", RAW)).hasMessageContaining("how these bytes");
    Connector source = new Connector(1, Connector.Kind.SOURCE, "s", "t", Map.of());
    assertThatThrownBy(
            () -> ConnectValues.withoutSchema(source).text(RAW, JsonToken.VALUE_STRING, "abcd"))
        .hasMessageContaining("how these bytes");
  }

  private static String spelled(String type, Field column) {
    JsonNode schema =
        JsonMapper.shared()
            .readTree("{\"fields\":[{\"field\":\"raw\",\"type\":\"%s\"}]}".formatted(type));
    return ConnectValues.withSchema(schema).text(column, JsonToken.VALUE_STRING, "abcd");
  }
}
