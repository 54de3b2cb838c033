package dev.dunlin.connect.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.rows.json.JsonRow;
import java.util.List;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;

class AvroToJsonTest {
  @Test
  void theDocumentNullIsNoNull() {
    Schema document = Schema.create(Schema.Type.STRING);
    document.addProp(LogicalValues.CONNECT_NAME, LogicalValues.JSON);
    byte[] alone = {8, 'n', 'u', 'l', 'l'};
    byte[] listed = {2, 8, 'n', 'u', 'l', 'l', 0};
    assertThat(cell(document, alone, Type.JSONB)).isEqualTo("null");
    assertThat(cell(document, alone, Type.INTEGER)).isNull();
    assertThat(cell(Schema.createArray(document), listed, Type.JSONB)).isEqualTo("[null]");
    assertThat(cell(Schema.createArray(document), listed, Type.arrayOf(Type.JSONB)))
        .isEqualTo("{\"null\"}");
  }

  @Test
  void noColumnTakesATimeThatIsOutOfRange() {
    Schema time = LogicalTypes.timestampMillis().addToSchema(Schema.create(Schema.Type.LONG));
    Schema nested =
        Schema.createRecord("N", null, null, false, List.of(new Schema.Field("t", time)));
    byte[] never = {-2, -1, -1, -1, -1, -1, -1, -1, -1, 1};
    for (Schema field : List.of(time, nested)) {
      for (Type type : List.of(Type.TEXT, Type.JSON, Type.JSONB)) {
        assertThatThrownBy(() -> cell(field, never, type)).hasMessageContaining("out of range");
      }
    }
  }

  private static Object cell(Schema field, byte[] bytes, Type type) {
    Schema record =
        Schema.createRecord("R", null, null, false, List.of(new Schema.Field("v", field)));
    byte[] json = new AvroToJson().convert(record, bytes, 0);
    JsonRow row = new JsonRow(List.of(new Field("v", type, true)));
    JsonRow.parse(json, 0, json.length, row::read);
    return row.cell(0, JsonRow.Spelling.PLAIN);
  }
}
