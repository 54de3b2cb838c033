package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** A field's value reaches its column as its producer meant it, or its record is rejected. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class FieldValuesTest {
  @Test
  void aNameInAnotherStyleFindsItsColumnAndAMisspeltOneIsRejected(Rig rig) throws Exception {
    Feed feed =
        Feed.create(
            rig,
            "named",
            1,
            "(id INT PRIMARY KEY, merchant_id INT, status TEXT DEFAULT 'new', deleted BOOLEAN DEFAULT false)",
            "");
    feed.send(1, "{'id':1,'merchantId':7}");
    feed.send(2, "{'ID':2,'MERCHANT-ID':7,'unwanted':1,'__deleted':'false'}");
    feed.send(3, "{'id':3,'_version':1}");
    feed.send(4, "{'id':4,'shop':7}");
    feed.send(5, "{'id':5,'merchant_id':7,'stauts':'paid'}");
    assertThat(feed.rows()).containsExactly("1|7|new|f", "2|7|new|f", "3|null|new|f");
    assertThat(feed.rejects()).containsExactly("3|42703", "4|42703");

    Feed lenient =
        Feed.create(
            rig, "lenient", 1, "(id INT PRIMARY KEY, amount INT)", ", ignore_fields = 'a, b'");
    lenient.send(1, "{'id':1,'b':7}");
    lenient.send(2, "{'id':2,'c':7}");
    assertThat(lenient.rows()).containsExactly("1|null");

    Feed sparse =
        Feed.create(rig, "sparse", 1, "(id INT PRIMARY KEY, amount INT)", ", partial = 'replace'");
    sparse.send(1, "{'id':1,'unwanted':7}");
    sparse.send(2, "{'id':2,'Ammount':7}");
    assertThat(sparse.rows()).containsExactly("1|null");
  }

  @Test
  void aJsonArrayFillsAnArrayColumn(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "listed", 1, "(id INT PRIMARY KEY, tags TEXT[], ns INT[])", "");
    feed.send(1, "{'id':1,'tags':['a,b','NULL',null,'\\\\'],'ns':[1,2]}");
    feed.send(2, "{'id':2,'tags':[],'ns':[1.5]}");
    assertThat(feed.rows()).containsExactly("1|{\"a,b\",\"NULL\",NULL,\"\\\\\"}|{1,2}");
  }

  @Test
  void aTimeOfDayDoesNotLoseItsOffset(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "clocked", 1, "(id INT PRIMARY KEY, t TIME)", "");
    feed.send(1, "{'id':1,'t':'12:00:00+02'}");
    feed.send(2, "{'id':2,'t':'01:00:00+00:00'}");
    assertThat(feed.rows()).containsExactly("2|01:00:00");
    assertThat(feed.rejects()).containsExactly("0|22023");
  }

  @Test
  void pathsReachNestedFields(Rig rig) throws Exception {
    Feed feed =
        Feed.create(
            rig,
            "nested_paths",
            1,
            "(id INT PRIMARY KEY, shop INT, sku TEXT, items JSONB)",
            ", format = 'upsert', paths = 'id: data.number, shop: data.merchant.id, sku: items.0.sku'");
    feed.send(
        1,
        "{'id':'of the envelope','data':{'number':1,'merchant':{'id':7,'name':'x'}},'items':[{'sku':'a'},2]}");
    feed.send(2, "{'data':{'number':2,'merchant':null},'items':[]}");
    feed.send(3, "{'data':{'number':3,'merchant':{'ident':7}},'items':null}");
    feed.send(4, "{'data':{'number':4,'merchant':7},'items':null}");
    feed.send(5, "{'data':{'number':5}}");
    rig.send(feed.name(), 0, "{'number':5}", null);
    assertThat(feed.rows()).containsExactly("1|7|a|[{\"sku\": \"a\"}, 2]", "2|null|null|[]");
    assertThat(feed.rejects()).containsExactly("2|42703", "3|42703");
  }

  @Test
  void aSourceCanStartAtATime(Rig rig) throws Exception {
    rig.createTopic("since", 2);
    rig.sql("CREATE TABLE since (id INT)");
    Instant start = Instant.now().minusSeconds(60).truncatedTo(ChronoUnit.MILLIS);
    try (KafkaProducer<String, String> producer = rig.producer(Map.of())) {
      for (int id = -2; id < 2; id++) {
        producer
            .send(
                new ProducerRecord<>(
                    "since",
                    id == -2 ? 1 : 0,
                    start.toEpochMilli() + id,
                    null,
                    "{\"id\":" + id + "}"))
            .get();
      }
    }
    assertThatThrownBy(() -> rig.createSource("since", ", start = '2999-01-01'"))
        .hasMessageContaining("has not come");
    rig.createSource("since", ", start = '%s'".formatted(start));
    rig.send("since", 1, null, "{'id':2}");
    assertThat(new Feed(rig, "since").rows()).containsExactly("0", "1", "2");
  }

  @Test
  void aSchemaIsFoundForANameInAnotherStyle(Rig rig) throws Exception {
    Feed feed =
        Feed.create(
            rig,
            "styled",
            1,
            "(id INT PRIMARY KEY, net_amount NUMERIC(6, 2))",
            ", format = 'debezium'");
    String event =
        "{'schema':{'fields':[{'field':'after','fields':[{'field':'netAmount','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'%d'}}]}]},'payload':{'op':'c','after':{'id':%d,'netAmount':'B88='}}}";
    feed.send(1, event.formatted(2, 1));
    feed.send(2, event.formatted(3, 2));
    assertThat(feed.rows()).containsExactly("1|19.99");
    assertThat(feed.rejects()).containsExactly("1|22003");
  }

  @Test
  void aCountOfAnotherUnitOfTimeIsRejected(Rig rig) throws Exception {
    Feed feed =
        Feed.create(
            rig,
            "counted",
            1,
            "(id INT PRIMARY KEY, a TIMESTAMP, b TIMESTAMP, c TIMESTAMP, d TIMESTAMP)",
            ", timestamps = 'millis, b:micros, c:seconds, d:always millis'");
    feed.send(1, "{'id':1,'a':1798970400000,'b':1798970400000000,'c':1798970400,'d':1798970400}");
    feed.send(2, "{'id':2,'a':1798970400}");
    feed.send(3, "{'id':3,'a':1798970400000000}");
    feed.send(4, "{'id':4,'b':1798970400000}");
    feed.send(5, "{'id':5,'c':1798970400000}");
    feed.send(6, "{'id':6,'a':'1798970400'}");
    feed.send(7, "{'id':7,'a':1798970400.5}");
    feed.send(8, "{'id':8,'a':253402214400000,'b':0}");
    assertThat(feed.rows())
        .containsExactly(
            "1|2027-01-03 10:00:00|2027-01-03 10:00:00|2027-01-03 10:00:00|1970-01-21 19:42:50.4",
            "8|9999-12-31 00:00:00|1970-01-01 00:00:00|null|null");
    assertThat(feed.rejects()).hasSize(6);
  }

  @Test
  void aTimeWithAnOffsetIsConvertedUnlessItIsAKey(Rig rig) throws Exception {
    Feed feed =
        Feed.create(
            rig,
            "zoned",
            1,
            "(id INT PRIMARY KEY, at TIMESTAMP, seen TIMESTAMP) WITH (event_time = 'at', retention = '1 day', timezone = 'Asia/Dubai')",
            "");
    String[] times = {"05:00:00-05:00", "10:00:00Z", "19:00:00+09:00", "11:00:00 Europe/Paris"};
    for (int id = 0; id < times.length; id++) {
      feed.send(
          id, "{'id':%d,'at':'2090-01-03T%2$s','seen':'2090-01-03T%2$s'}".formatted(id, times[id]));
    }
    rig.awaitRead("zoned");
    assertThat(rig.sql("SELECT at, seen, count(*) FROM zoned GROUP BY 1, 2"))
        .containsExactly("2090-01-03 14:00:00|2090-01-03 10:00:00|4");

    Feed keyed = Feed.create(rig, "dated", 1, "(id TIMESTAMP PRIMARY KEY)", "");
    keyed.send(0, "{'id':'2090-01-03T10:00:00Z'}");
    keyed.send(0, "{'id':'2090-01-03T12:00:00+02:00'}");
    rig.sql(keyed.awaitStallAt(1, "lose its offset"));
    assertThat(keyed.rows()).containsExactly("2090-01-03 10:00:00");
    assertThat(keyed.rejects()).containsExactly("1|22023");
  }

  @Test
  void aNumberIsRoundedOnlyOnRequest(Rig rig) throws Exception {
    String columns = "(id INT PRIMARY KEY, amount NUMERIC(6, 2), large NUMERIC(30, 2))";
    Feed exact = Feed.create(rig, "exact", 1, columns, "");
    Feed rounded = Feed.create(rig, "rounded", 1, columns, ", extra_decimals = 'round'");
    for (Feed feed : new Feed[] {exact, rounded}) {
      feed.send(1, "{'id':1,'amount':'1.2300','large':1e2}");
      feed.send(2, "{'id':2,'amount':1.2345}");
      feed.send(3, "{'id':3,'large':5e-3}");
    }
    assertThat(exact.rows()).containsExactly("1|1.23|100.00");
    assertThat(exact.rejects()).containsExactly("1|22003", "2|22003");
    assertThat(rounded.rows()).containsExactly("1|1.23|100.00", "2|1.23|null", "3|null|0.01");
  }
}
