package dev.dunlin.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;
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
        "{'a':0.0,'b':2.0,'c':0.0}",
        "{'year':1970,'month':1,'day':11,'specialValue':null}",
        "{'x':1.0,'y':0.0,'wkb':'AQEAAAAAAAAAAADwPwAAAAAAAAAA','srid':null}"
      })
  void aValueThatIsNearlyAFillerWasSent(String value) {
    assertThat(sent(value.replace('\'', '"'))).containsExactly("c");
  }

  private static List<String> sent(String value) {
    return ReplicaIdentity.sentFields(
        JsonMapper.shared().readTree("{\"c\":" + value + "}"), Map.of());
  }
}
