package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** An event is parsed once, for its transaction and for its rows. */
class DebeziumDecoderTest {
  private final Decoder.Format format = newFormat();

  @Test
  void aRecordGivesItsOwnRowWhicheverWasLookedAtBefore() {
    ConsumerRecord<byte[], byte[]> first = event("{\"k\":1}");
    ConsumerRecord<byte[], byte[]> second = event("{\"k\":2}");
    assertThat(format.markOf(first)).map(TransactionMark::id).contains("7");
    assertThat(format.decode(second).stored()).containsExactly(2L);
    assertThat(format.decode(first).stored()).containsExactly(1L);

    assertThat(format.markOf(second)).isPresent();
    format.recall(first);
    assertThat(format.decode(second).stored()).containsExactly(2L);
  }

  @Test
  void anEventWithABadRowIsStillInItsTransaction() {
    ConsumerRecord<byte[], byte[]> bad = event("[]");
    assertThat(format.markOf(bad)).map(TransactionMark::id).contains("7");
    assertThatThrownBy(() -> format.decode(bad)).isInstanceOf(SqlException.class);
  }

  private static Decoder.Format newFormat() {
    Decoder decoder =
        new Decoder(
            new Connector(1, Connector.Kind.SOURCE, "s", "t", Map.of(Option.FORMAT, "debezium")),
            new Relation.Table(
                new RelationId(1),
                "t",
                List.of(new Field("k", Type.BIGINT, false)),
                List.of(0),
                List.of(new Expr.Literal(Type.BIGINT, null))));
    decoder.rows.renewDefaults(Instant.EPOCH);
    return decoder.format;
  }

  private static ConsumerRecord<byte[], byte[]> event(String after) {
    String json = "{\"op\":\"c\",\"after\":" + after + ",\"source\":{\"txId\":7}}";
    return new ConsumerRecord<>("t", 0, 0, null, json.getBytes(UTF_8));
  }
}
