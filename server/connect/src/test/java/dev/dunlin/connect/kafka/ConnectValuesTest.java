package dev.dunlin.connect.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RetentionZone;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  @Test
  void aNumericEventTimeIsAnInstant() {
    Field at = new Field("at", Type.TIMESTAMP, true);
    TableOptions.Retention kept =
        new TableOptions.Retention(1, 1_000_000, RetentionZone.of(ZoneId.of("Asia/Tokyo"), true));
    Relation.Table table =
        new Relation.Table(new RelationId(1), "t", List.of(RAW, at), List.of(0), List.of())
            .with(TableOptions.NONE.withRetention(Optional.of(kept)));
    Connector source =
        new Connector(1, Connector.Kind.SOURCE, "s", "t", Map.of(Option.TIMESTAMPS, "seconds"));

    assertThat(
            ConnectValues.ofPlainJson(source, table)
                .text(at, JsonToken.VALUE_NUMBER_INT, "1800000000"))
        .isEqualTo("2027-01-15 08:00:00+00");
  }

  private static String spelled(String type, Field column) {
    JsonNode schema =
        JsonMapper.shared()
            .readTree("{\"fields\":[{\"field\":\"raw\",\"type\":\"%s\"}]}".formatted(type));
    return ConnectValues.withSchema(schema).text(column, JsonToken.VALUE_STRING, "abcd");
  }
}
