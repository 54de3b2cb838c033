package dev.dunlin.connect.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ReplicaIdentityTest {
  @ParameterizedTest
  @CsvFileSource(resources = "fillers.txt", delimiter = '|', quoteCharacter = '`')
  void noTypesFillerPassesForAValue(String type, String filler) {
    assertThat(sent(filler)).as(type).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'1970-01-02Z'",
        "{'x':0,'y':0}",
        "{'day':1}",
        "{'a':0.0,'b':2.0,'c':0.0}",
        "{'year':1970,'month':1,'day':11,'specialValue':null}",
        "{'x':1.0,'y':0.0,'wkb':'AQEAAAAAAAAAAADwPwAAAAAAAAAA','srid':null}"
      })
  void aValueThatIsNearlyAFillerWasSent(String value) {
    assertThat(sent(value.replace('\'', '"'))).containsExactly("c");
  }

  @Test
  void aZeroInAColumnThatMayBeNullWasSentUnlessItIsTheDefault() {
    JsonNode row = JsonMapper.shared().readTree("{\"a\":0,\"b\":false,\"c\":0,\"d\":0,\"e\":null}");
    assertThat(ReplicaIdentity.sentFields(row, Map.of("c", "0"), Set.of("a", "b", "c", "e")))
        .containsExactly("a", "b");
  }

  private static List<String> sent(String value) {
    JsonNode row = JsonMapper.shared().readTree("{\"c\":" + value + "}");
    return ReplicaIdentity.sentFields(row, Map.of(), Set.of());
  }
}
