package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.json.JsonRow;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EventDoubtsTest {
  @Test
  void aSourceFromBeforeTheChecksReadsOnWithAWarningUntilItAcceptsTheirLack() {
    byte[] json =
        "{\"op\":\"c\",\"transaction\":{},\"source\":{\"connector\":\"postgresql\",\"db\":\"shop\"}}"
            .getBytes(UTF_8);
    ChangeEvent event = new ChangeEvent(List.of());
    JsonRow.parse(json, 0, json.length, event::read);
    Relation.Table table =
        new Relation.Table(
            Relation.UNASSIGNED,
            "t",
            List.of(new Field("id", Type.BIGINT, false)),
            List.of(0),
            List.of(new Expr.Literal(Type.BIGINT, null)));
    Connector old =
        new Connector(1, Connector.Kind.SOURCE, "s", "t", Map.of(Option.FORMAT, "debezium"));

    EventDoubts doubts = new EventDoubts(old, table);
    assertThat(doubts.ofOrigin(event)).isEmpty();
    assertThat(doubts.warning().orElse("")).contains("reading goes on", "option connector");

    EventDoubts accepted =
        new EventDoubts(old.with(Map.of(Option.UNCHECKED, "connector, database")), table);
    assertThat(accepted.ofOrigin(event)).isEmpty();
    assertThat(accepted.warning()).isEmpty();
  }
}
