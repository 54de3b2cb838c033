package dev.dunlin.brokers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Change events in the form that Debezium's PostgreSQL connector and Kafka Connect's JSON converter
 * give them.
 */
@ExtendWith(SharedRig.class)
@Timeout(300)
class DebeziumTest {
  private static final String ROW_SCHEMA =
      """
      {'type':'struct','fields':[{'type':'int32','optional':false,'default':0,'field':'id'},
      {'type':'bytes','optional':true,'name':'org.apache.kafka.connect.data.Decimal','version':1,'parameters':{'scale':'2','connect.decimal.precision':'12'},'field':'amount'},
      {'type':'struct','fields':[{'type':'int32','optional':false,'field':'scale'},{'type':'bytes','optional':false,'field':'value'}],'optional':true,'name':'io.debezium.data.VariableScaleDecimal','version':1,'field':'rate'},
      {'type':'int32','optional':true,'name':'io.debezium.time.Date','version':1,'field':'day'},
      {'type':'int64','optional':true,'name':'io.debezium.time.MicroTimestamp','version':1,'field':'made'},
      {'type':'int64','optional':true,'name':'io.debezium.time.Timestamp','version':1,'field':'seen'},
      {'type':'string','optional':true,'name':'io.debezium.time.ZonedTimestamp','version':1,'field':'paid'},
      {'type':'int64','optional':true,'name':'io.debezium.time.MicroDuration','version':1,'field':'took'},
      {'type':'string','optional':true,'name':'io.debezium.data.Json','version':1,'field':'extra'},
      {'type':'string','optional':true,'field':'note'}],'optional':true,'name':'shop.public.orders.Value','field':'%s'}\
      """;
  private static final String SCHEMA =
      "{'type':'struct','fields':[%s,%s,{'type':'string','optional':false,'field':'op'}],'optional':false,'name':'shop.public.orders.Envelope','version':2}"
          .formatted(ROW_SCHEMA.formatted("before"), ROW_SCHEMA.formatted("after"));
  private static final String KEY_SCHEMA =
      "{'type':'struct','fields':[{'type':'int32','optional':false,'field':'id'}],'optional':false,'name':'shop.public.orders.Key'}";

  /** B88= is 1999, and +DE= is -1999. */
  private static final String FULL_ROW =
      "{'id':1,'amount':'B88=','rate':{'scale':3,'value':'+DE='},'day':-1,'made':1529507596945104,'seen':%s,'paid':'2018-06-20T13:13:16.945104Z','took':90000000,'extra':'[1,2]','note':'x'}";

  @Test
  void withSchemas(Rig rig) throws Exception {
    Feed feed = new Feed(rig, "enveloped", true, 1, 4, "");
    feed.event(1, "r", null, FULL_ROW.formatted("1529507596945"));
    rig.awaitRows(
        "SELECT * FROM enveloped",
        "1|19.9900|-1.999|1969-12-31|2018-06-20 15:13:16.945104|2018-06-20 15:13:16.945|2018-06-20 13:13:16.945104+00|00:01:30|[1, 2]|x");
    feed.checkEachKindOfEvent();
  }

  @Test
  void withoutSchemas(Rig rig) throws Exception {
    Feed feed = new Feed(rig, "bare", false, 1, 2, ", decimals = 'base64', timestamps = 'micros'");
    feed.event(1, "r", null, FULL_ROW.formatted("null"));
    rig.awaitRows(
        "SELECT * FROM bare",
        "1|19.99|-1.999|1969-12-31|2018-06-20 15:13:16.945104|null|2018-06-20 13:13:16.945104+00|00:01:30|[1, 2]|x");
    feed.checkEachKindOfEvent();
  }

  @Test
  void whatCouldBeReadInTwoWaysIsRejected(Rig rig) throws Exception {
    Feed feed = new Feed(rig, "vague", false, 2, 2, "");
    feed.event(1, "c", null, "{'id':1,'amount':'19.99'}");
    feed.event(2, "c", null, "{'id':2,'amount':'1234'}");
    feed.event(3, "c", null, "{'id':3,'made':1529507596945}");
    feed.event(4, "u", null, "{'id':4,'note':'__debezium_unavailable_value'}");
    rig.awaitRead("vague");
    assertThat(rig.sql("SELECT id, amount FROM vague")).containsExactly("1|19.99");
    assertThat(rig.sql("SELECT reason FROM vague_rejects ORDER BY kafka_offset"))
        .zipSatisfy(
            List.of("option decimals", "option timestamps", "REPLICA IDENTITY FULL"),
            (reason, advice) -> assertThat(reason).contains(advice));
  }

  @Test
  void aTruncateThatCannotBePlacedStallsTheSourceAndDeletesNothing(Rig rig) throws Exception {
    Feed feed = new Feed(rig, "spread", false, 2, 2, "");
    feed.event(1, "c", null, "{'id':1}");
    feed.event(null, "t", null, null);
    feed.event(2, "c", null, "{'id':2}");
    String skip = "ALTER SOURCE %s SET (start_offsets = '0:2')".formatted(feed.name());
    Rig.await(
        () ->
            rig
                .sql(
                    "SELECT state, last_error FROM dunlin.sources WHERE kafka_partition = 0 AND name = '%s'"
                        .formatted(feed.name()))
                .stream()
                .anyMatch(row -> row.startsWith("stalled|") && row.endsWith(skip)),
        true);
    assertThat(rig.sql("SELECT id FROM " + feed.name())).containsExactly("1");
    rig.sql(skip);
    rig.awaitRows("SELECT id FROM " + feed.name() + " ORDER BY id", "1", "2");
  }

  @Test
  void aChangeOfKeyKeepsItsValuesThroughANewReaderAndAResend(Rig rig) throws Exception {
    Feed feed = new Feed(rig, "moved", false, 1, 2, "");
    feed.event(1, "c", null, "{'id':1,'note':'ann'}");
    for (String decimals : List.of("text", "base64")) {
      ProducerRecord<String, String> delete =
          new ProducerRecord<>(
              "moved", Rig.json(feed.key(1)), Rig.json("{'op':'d','before':{'id':1}}"));
      delete.headers().add("__debezium.newkey", Rig.json(feed.key(2)).getBytes(UTF_8));
      rig.producer.send(delete).get();
      rig.awaitRead("moved");
      rig.sql("ALTER SOURCE moved SET (decimals = '" + decimals + "')");
      ProducerRecord<String, String> create =
          new ProducerRecord<>(
              "moved",
              Rig.json(feed.key(2)),
              Rig.json("{'op':'c','after':{'id':2,'note':'__debezium_unavailable_value'}}"));
      create.headers().add("__debezium.oldkey", Rig.json(feed.key(1)).getBytes(UTF_8));
      rig.producer.send(create).get();
      feed.event(1, "c", null, "{'id':1,'note':'bob'}");
      rig.awaitRead("moved");
      assertThat(rig.sql("SELECT id, note FROM moved ORDER BY id"))
          .containsExactly("1|bob", "2|ann");
    }
  }

  @Test
  void aUnitForAllColumnsIsNotTrustedWhereAnotherFitsToo(Rig rig) throws Exception {
    Feed feed = new Feed(rig, "mixed", false, 1, 2, ", timestamps = 'micros'");
    String both = "{'id':1,'made':1529507596945104,'seen':1529507596945}";
    feed.event(1, "c", null, both);
    feed.event(2, "c", null, "{'id':2,'took':36005123}");
    rig.awaitRead("mixed");
    assertThat(rig.sql("SELECT * FROM mixed")).isEmpty();
    assertThat(rig.sql("SELECT reason FROM mixed_rejects ORDER BY kafka_offset"))
        .zipSatisfy(
            List.of("seen:millis", "took:millis"),
            (reason, advice) -> assertThat(reason).contains(advice));
    rig.sql("ALTER SOURCE mixed SET (timestamps = 'micros, seen:millis, took:millis')");
    // A reader with the old options may run for a moment more.
    Rig.await(
        () -> {
          feed.event(1, "c", null, both.replace("}", ",'took':36005123}"));
          return rig.sql("SELECT made, seen, took FROM mixed");
        },
        List.of("2018-06-20 15:13:16.945104|2018-06-20 15:13:16.945|10:00:05.123"));
  }

  @Test
  void microsecondsOfTheSeventiesDoNotPassForMilliseconds(Rig rig) throws Exception {
    Feed feed = new Feed(rig, "seventies", false, 1, 2, ", timestamps = 'millis'");
    feed.event(1, "c", null, "{'id':1,'made':168480000000000}");
    feed.event(2, "c", null, "{'id':2,'made':168480000000}");
    rig.awaitRead("seventies");
    assertThat(rig.sql("SELECT id, made FROM seventies")).containsExactly("2|1975-05-05 00:00:00");
  }

  @Test
  void anotherSnapshotStallsTheSource(Rig rig) throws Exception {
    Feed feed = new Feed(rig, "resnapped", false, 1, 2, "");
    feed.event(1, "r", null, "{'id':1}");
    feed.event(2, "r", null, "{'id':2}");
    feed.event(3, "c", null, "{'id':3}");
    rig.send(
        "resnapped", 0, "{'id':2}", "{'op':'r','after':{'id':2},'source':{'snapshot':'first'}}");
    feed.event(3, "r", null, "{'id':3}");
    rig.awaitRows(
        "SELECT state, next_offset, last_error LIKE '%another snapshot%' FROM dunlin.sources WHERE name = 'resnapped'",
        "stalled|3|t");
    rig.sql("TRUNCATE resnapped");
    rig.sql("ALTER SOURCE resnapped SET (start_offsets = '0:3')");
    rig.awaitRows("SELECT id FROM resnapped ORDER BY id", "2", "3");
  }

  @Test
  void anotherSnapshotOfOneRowStallsAndAdvisesNoEmptyingThatWouldLoseRows(Rig rig)
      throws Exception {
    Feed feed = new Feed(rig, "resent", false, 2, 2, "");
    feed.event(1, "c", null, "{'id':1}");
    rig.awaitRead("resent");
    rig.send("resent", 0, "{'id':2}", "{'op':'r','after':{'id':2},'source':{'snapshot':'last'}}");
    String stall =
        "SELECT last_error_at FROM dunlin.sources WHERE name = 'resent' AND kafka_partition = 0 AND state = 'stalled' AND next_offset = 1";
    Set<String> tries = new HashSet<>();
    Rig.await(() -> tries.addAll(rig.sql(stall)) && tries.size() >= 3, true);
    // This starts another reader, which knows only what is saved.
    rig.sql("ALTER SOURCE resent SET (decimals = 'text')");
    Rig.await(() -> tries.addAll(rig.sql(stall)) && tries.size() >= 5, true);
    Rig.await(
        () -> {
          assertThat(rig.sql(stall)).as("stalled between its tries too").isNotEmpty();
          return tries.addAll(rig.sql(stall)) && tries.size() >= 7;
        },
        true);
    assertThat(
            rig.sql(
                "SELECT last_error FROM dunlin.sources WHERE name = 'resent' AND kafka_partition = 0"))
        .singleElement()
        .asString()
        .contains("Do not empty");
    rig.sql("ALTER SOURCE resent SET (start_offsets = '0:1')");
    rig.awaitRows("SELECT id FROM resent ORDER BY id", "1", "2");
  }

  @Test
  void aPlaceholderIsNotFilledInAfterARejectThatChangedItsValue(Rig rig) throws Exception {
    Feed feed = new Feed(rig, "spoiled", false, 1, 2, ", skip_corrections = 'all'");
    String row = "{'id':%d,'day':'%s','note':'%s'}";
    String unsent = "__debezium_unavailable_value";
    for (int id = 1; id <= 3; id++) {
      feed.event(id, "c", null, row.formatted(id, "2027-01-01", "old"));
      feed.event(id, "u", null, row.formatted(id, "never", id == 3 ? unsent : "new"));
    }
    // One follows its reject at once, and the others in a later batch.
    feed.event(1, "u", null, row.formatted(1, "2028-01-01", unsent));
    rig.awaitRead("spoiled");
    feed.event(2, "u", null, row.formatted(2, "2028-01-01", unsent));
    feed.event(3, "u", null, row.formatted(3, "2028-01-01", unsent));
    rig.awaitRead("spoiled");
    String rows = "SELECT id, day, note FROM spoiled ORDER BY id";
    assertThat(rig.sql(rows))
        .containsExactly("1|2027-01-01|old", "2|2027-01-01|old", "3|2028-01-01|old");

    rig.sql("UPDATE spoiled SET note = 'new' WHERE id = 2; DELETE FROM spoiled_rejects");
    feed.event(2, "u", null, row.formatted(2, "2029-01-01", unsent));
    rig.awaitRead("spoiled");
    assertThat(rig.sql(rows)).contains("2|2029-01-01|new");
  }

  @Test
  void aColumnThatIsNeverSentStallsTheSourceUnlessItWasAddedOrHasADefault(Rig rig)
      throws Exception {
    rig.createTopic("lacking", 1);
    rig.sql("CREATE TABLE lacking (id INT PRIMARY KEY, shop INT DEFAULT 7, total INT)");
    rig.sql("ALTER TABLE lacking ADD COLUMN coming INT");
    rig.createSource("lacking", ", format = 'debezium'");
    Feed feed = new Feed(rig, "lacking", false);
    feed.event(1, "r", null, "{'id':1,'total':2}");
    feed.event(2, "c", null, "{'id':2}");
    rig.awaitRows(
        "SELECT state, last_error LIKE '%\"total\"%' FROM dunlin.sources WHERE name = 'lacking'",
        "stalled|t");
    assertThat(rig.sql("SELECT id, shop, total FROM lacking")).containsExactly("1|7|2");
    rig.sql("ALTER SOURCE lacking SET (partial = 'replace')");
    rig.awaitRows("SELECT id FROM lacking ORDER BY id", "1", "2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlaceholderAfterRecordsThatWereCompactedAwayStallsTheSource(
      boolean hasTransactions, Rig rig) throws Exception {
    String name = "thinned_" + hasTransactions;
    rig.createTopic(
        name,
        1,
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    rig.sql("CREATE TABLE " + name + " (id INT PRIMARY KEY, state TEXT, terms TEXT)");
    rig.createSource(name, ", format = 'debezium'");
    Feed feed = new Feed(rig, name, false);
    feed.event(1, "c", null, "{'id':1,'state':'draft','terms':'old'}");
    rig.awaitRead(name);
    // This holds the source up until the option is set.
    feed.event(3, "c", null, "{'id':3}");
    if (hasTransactions) {
      try (KafkaProducer<String, String> producer =
          rig.producer(Map.of("transactional.id", name))) {
        producer.initTransactions();
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(name, Rig.json("{'id':4}"), null)).get();
        producer.commitTransaction();
      }
      Rig.await(() -> rig.end(name), 4L);
    }
    String stall =
        "SELECT state, last_error LIKE '%%%s%%' FROM dunlin.sources WHERE name = '" + name + "'";
    rig.awaitRows(stall.formatted("does not send"), "stalled|t");
    feed.event(1, "u", null, "{'id':1,'state':'draft','terms':'new'}");
    feed.event(1, "u", null, "{'id':1,'state':'signed','terms':'__debezium_unavailable_value'}");
    Rig.await(
        () -> {
          feed.event(2, "c", null, "{'id':2}");
          return rig.offsets(name).stream()
              .noneMatch(List.of(0L, hasTransactions ? 4L : 2L)::contains);
        },
        true);
    rig.sql("ALTER SOURCE " + name + " SET (partial = 'replace')");
    rig.awaitRows(stall.formatted("placeholder%0:1:1"), "stalled|t");
    assertThat(rig.sql("SELECT * FROM " + name)).containsExactly("1|draft|old");
    rig.sql("ALTER SOURCE " + name + " SET (rewind = '0:1:1')");
    rig.awaitRows("SELECT state FROM " + name + " WHERE id = 1", "signed");
  }

  @Test
  void aDeleteOfAKeyWithAZeroHoldsThoughTheOldRowTellsLittle(Rig rig) throws Exception {
    rig.createTopic("lines", 1);
    rig.sql("CREATE TABLE lines (bill INT, line INT, qty INT, PRIMARY KEY (bill, line))");
    rig.sql("INSERT INTO lines VALUES (1, 0, 0), (2, 0, 5), (3, 0, 5), (4, 0, 5)");
    rig.sql("ALTER TABLE lines ADD COLUMN state TEXT DEFAULT 'here'");
    rig.createSource("lines", ", format = 'debezium'");
    List<String> olds =
        List.of("'qty':0,'unfollowed':7", "'qty':5,'state':'there'", "'qty':'NaN'", "'qty':6");
    for (int bill = 1; bill <= 4; bill++) {
      String key = "'bill':%d,'line':0".formatted(bill);
      rig.send(
          "lines",
          0,
          "{" + key + "}",
          "{'op':'d','before':{%s,%s}}".formatted(key, olds.get(bill - 1)));
    }
    rig.awaitRows(
        "SELECT state, next_offset FROM dunlin.sources WHERE name = 'lines'", "stalled|3");
    assertThat(rig.sql("SELECT bill FROM lines"))
        .as("only one is another row")
        .containsExactly("4");
  }

  @Test
  void aDeleteOfTheKeyZeroThatFindsNoRowIsRejected(Rig rig) throws Exception {
    Feed feed = new Feed(rig, "zeroed", false, 1, 2, "");
    feed.event(5, "c", null, "{'id':5,'note':''}");
    feed.event(0, "d", "{'id':0,'note':''}", null);
    rig.awaitRead("zeroed");
    assertThat(rig.sql("SELECT reason FROM zeroed_rejects"))
        .singleElement()
        .asString()
        .contains("REPLICA IDENTITY");
  }

  private record Feed(Rig rig, String name, boolean hasSchemas) {
    Feed(Rig rig, String name, boolean hasSchemas, int partitions, int scale, String options)
        throws Exception {
      this(rig, name, hasSchemas);
      rig.createTopic(name, partitions);
      rig.sql(
          "CREATE TABLE "
              + name
              + "(id INT PRIMARY KEY, amount NUMERIC(12, %d), rate NUMERIC, day DATE, made TIMESTAMP, seen TIMESTAMP, paid TIMESTAMPTZ, took INTERVAL, extra JSONB, note TEXT)"
                  .formatted(scale));
      rig.createSource(name, ", format = 'debezium', partial = 'replace'" + options);
    }

    void checkEachKindOfEvent() throws Exception {
      for (int id = 2; id <= 6; id++) {
        event(id, "c", null, "{'id':%d,'note':'new'}".formatted(id));
      }
      event(1, "u", null, "{'id':1,'note':'changed'}");
      // A new key comes as a delete, a tombstone and a create, or from some databases as an update.
      event(2, "d", "{'id':2,'note':null}", null);
      rig.send(name, 0, key(2), null);
      event(20, "c", null, "{'id':20,'note':'moved'}");
      event(30, "u", "{'id':3,'note':'new'}", "{'id':30,'note':'moved'}");
      // Compaction may leave a tombstone alone.
      rig.send(name, 0, key(4), null);
      event(5, "d", null, null);
      rig.awaitRead(name);
      assertThat(rig.sql("SELECT id, note FROM " + name + " ORDER BY id"))
          .containsExactly("1|changed", "6|new", "20|moved", "30|moved");

      event(7, "c", null, "{'id':7}");
      event(null, "t", null, null);
      event(6, "c", null, "{'id':6,'note':'again'}");
      rig.awaitRead(name);
      assertThat(rig.sql("SELECT id, note FROM " + name)).containsExactly("6|again");
      assertThat(rig.sql("SELECT reason FROM " + name + "_rejects")).isEmpty();
    }

    void event(Integer id, String op, String before, String after) throws Exception {
      String payload =
          "{'before':%s,'after':%s,'source':{'version':'3.0.0.Final','connector':'postgresql','snapshot':'%b','schema':'public','table':'orders','lsn':24023128},'transaction':null,'op':'%s','ts_ms':1559033904863}"
              .formatted(before, after, op.equals("r"), op);
      rig.send(name, 0, id == null ? null : key(id), wrapped(SCHEMA, payload));
    }

    private String key(int id) {
      return wrapped(KEY_SCHEMA, "{'id':" + id + "}");
    }

    private String wrapped(String schema, String payload) {
      return hasSchemas ? "{'schema':%s,'payload':%s}".formatted(schema, payload) : payload;
    }
  }
}
