package dev.dunlin.brokers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sources and sinks under a schema registry. {@code -Dregistry=URL} names a real, empty one. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class AvroTest {
  private static final String ID = "{'name':'id','type':'int'}";
  private static final String NOTE = ID + ",{'name':'note','type':'string'}";

  private StandInRegistry standIn;
  private AvroTopics topics;

  @BeforeEach
  void start(Rig rig) throws IOException {
    standIn = new StandInRegistry();
    topics = new AvroTopics(rig, System.getProperty("registry", standIn.url()));
  }

  @AfterEach
  void stop() {
    standIn.close();
  }

  private static String record(String fields) {
    return "{'type':'record','name':'Payment','fields':[" + fields + "]}";
  }

  private void send(Feed feed, byte[] key, String fields, String value) throws Exception {
    topics.send(feed.name(), key, topics.avro(feed.name() + "-value", record(fields), value));
  }

  @Test
  void everyTypeIsRead(Rig rig) throws Exception {
    List<String[]> cases =
        """
        'boolean' | true | BOOLEAN | t
        'long' | -9223372036854775808 | BIGINT | -9223372036854775808
        'float' | 0.1 | REAL | 0.1
        'float' | 123456792 | FLOAT8 | 123456792
        'double' | 5 | BIGINT | 5
        {'type':'long','logicalType':'timestamp-millis'} | -62135600400000 | TIMESTAMP | 0001-12-31 23:00:00 BC
        'double' | 'NaN' | FLOAT8 | NaN
        'string' | 'é\\n😀' | TEXT | é\\n😀
        'bytes' | '\\u0000\\u00ff' | TEXT | \\x00ff
        ['null','int','string'] | {'string':'7'} | INT | 7
        {'type':'enum','name':'E','symbols':['A','B']} | 'B' | TEXT | B
        {'type':'map','values':{'type':'array','items':'int'}} | {'a':[1,2]} | JSONB | {"a": [1, 2]}
        {'type':'bytes','logicalType':'decimal','precision':6,'scale':2} | '\\u00f8\\u0031' | NUMERIC(6, 2) | -19.99
        {'type':'bytes','logicalType':'big-decimal'} | '\\u0002\\u0005\\u0006' | NUMERIC | 0.005
        {'type':'fixed','name':'U','size':16,'logicalType':'uuid'} | '0000000000000001' | UUID | 30303030-3030-3030-3030-303030303031
        {'type':'int','logicalType':'date'} | -1 | DATE | 1969-12-31
        {'type':'long','logicalType':'timestamp-millis'} | 1800000000123 | TIMESTAMP | 2027-01-15 08:00:00.123
        {'type':'long','logicalType':'local-timestamp-nanos'} | -1 | TIMESTAMP | 1969-12-31 23:59:59.999999
        {'type':'long','connect.name':'io.debezium.time.MicroTimestamp'} | 5 | TIMESTAMP | 1970-01-01 00:00:00.000005
        {'type':'int','logicalType':'time-millis'} | 3600500 | INTERVAL | 01:00:00.5
        """
            .lines()
            .map(line -> line.split(" \\| ", -1))
            .toList();
    List<String> columns = new ArrayList<>(List.of("id INT PRIMARY KEY"));
    List<String> fields = new ArrayList<>(List.of(ID));
    List<String> values = new ArrayList<>(List.of("'id':1"));
    List<String> cells = new ArrayList<>(List.of("1"));
    for (int c = 0; c < cases.size(); c++) {
      fields.add("{'name':'c%d','type':%s}".formatted(c, cases.get(c)[0]));
      values.add("'c%d':%s".formatted(c, cases.get(c)[1]));
      columns.add("c%d %s".formatted(c, cases.get(c)[2]));
      cells.add(cases.get(c)[3].replace("\\n", "\n"));
    }
    Feed feed =
        Feed.create(
            rig,
            "avro_types",
            1,
            "(" + String.join(",", columns) + ")",
            ", format = 'avro'" + topics.options());
    send(feed, null, String.join(",", fields), "{" + String.join(",", values) + "}");
    rig.awaitRead(feed.name());
    assertThat(rig.sql("SELECT reason FROM avro_types_rejects")).isEmpty();
    assertThat(feed.rows()).containsExactly(String.join("|", cells));
  }

  @Test
  void nanosecondsAreCutOffButForThoseOfAKey(Rig rig) throws Exception {
    String columns = "(id TIMESTAMP PRIMARY KEY, doc JSONB)";
    Feed feed = Feed.create(rig, "avro_nanos", 1, columns, ", format = 'avro'" + topics.options());
    String time = "{'type':'long','logicalType':'timestamp-nanos'}";
    String fields =
        "{'name':'id','type':%1$s},{'name':'doc','type':{'type':'array','items':%1$s}}"
            .formatted(time);
    send(feed, null, fields, "{'id':1000,'doc':[1]}");
    send(feed, null, fields, "{'id':1001,'doc':[]}");
    rig.sql(feed.awaitStallAt(1, "would be rounded"));
    assertThat(feed.rows())
        .containsExactly("1970-01-01 00:00:00.000001|[\"1970-01-01T00:00:00Z\"]");
  }

  @Test
  void aValueThatCannotBeConvertedHarmsOnlyItsOwnColumn(Rig rig) throws Exception {
    Feed feed =
        Feed.create(
            rig, "avro_unused", 1, "(id INT PRIMARY KEY)", ", format = 'avro'" + topics.options());
    send(
        feed,
        null,
        ID
            + ",{'name':'never','type':{'type':'long','logicalType':'timestamp-millis'}}"
            + ",{'name':'doc','type':{'type':'string','connect.name':'io.debezium.data.Json'}}",
        "{'id':1,'never':9223372036854775807,'doc':'__debezium_unavailable_value'}");
    assertThat(feed.rows()).containsExactly("1");
  }

  @Test
  void onlyTheFirstReferenceToANameCounts(Rig rig) throws Exception {
    Feed feed =
        Feed.create(
            rig, "avro_twice", 1, "(id INT PRIMARY KEY)", ", format = 'avro'" + topics.options());
    String money = "{'type':'record','name':'Money','fields':[{'name':'%s','type':'null'}]}";
    String fee = "{'type':'record','name':'Fee','fields':[{'name':'m','type':'Money'}]}";
    String reference = "{'name':'%1$s','subject':'twice.%1$s','version':%2$d}";
    topics.register("twice.Money", money.formatted("old"), "");
    topics.register("twice.Money", money.formatted("new"), "");
    topics.register("twice.Fee", fee, "'references':[" + reference.formatted("Money", 1) + "]");
    int id =
        topics.register(
            "avro_twice-value",
            record(ID + ",{'name':'m','type':'Money'},{'name':'f','type':'Fee'}"),
            "'references':[%s,%s]"
                .formatted(reference.formatted("Money", 2), reference.formatted("Fee", 1)));
    topics.send(feed.name(), null, AvroTopics.avro(id, record(ID), "{'id':1}"));
    assertThat(feed.rows()).containsExactly("1");
  }

  @Test
  void eachRecordIsReadByItsOwnSchema(Rig rig) throws Exception {
    Feed feed =
        Feed.create(
            rig,
            "evolving",
            1,
            "(id BIGINT PRIMARY KEY, note TEXT, shop INT DEFAULT 0)",
            ", format = 'avro', paths = 'note: remark, note: note, shop: merchant.id'"
                + topics.options());
    send(feed, null, NOTE, "{'id':1,'note':'first'}");
    send(
        feed,
        null,
        "{'name':'remark','type':'string'},{'name':'id','type':'long'}",
        "{'id':2,'remark':'renamed'}");
    String merchant = "{'type':'record','name':'Merchant','fields':[" + ID + "]}";
    String nested = record(NOTE + ",{'name':'merchant','type':['null',%s]}");
    topics.register("shop.Merchant", merchant, "");
    int id =
        topics.register(
            "evolving-value",
            nested.formatted("'Merchant'"),
            "'references':[{'name':'Merchant','subject':'shop.Merchant','version':1}]");
    for (String rest : List.of("3,'merchant':{'Merchant':{'id':7}}", "4,'merchant':null")) {
      topics.send(
          feed.name(),
          null,
          AvroTopics.avro(id, nested.formatted(merchant), "{'note':'nested','id':" + rest + "}"));
    }
    int json =
        topics.register(
            "evolving-json",
            "{'$schema':'http://json-schema.org/draft-07/schema#','type':'object'}",
            "'schemaType':'JSON'");
    topics.send(
        feed.name(),
        null,
        AvroTopics.framed(json, Rig.json("{'id':5,'note':'framed'}").getBytes(UTF_8)));
    feed.send(6, "{'id':6,'note':'plain'}");
    assertThat(feed.rows())
        .containsExactly(
            "1|first|0", "2|renamed|0", "3|nested|7", "4|nested|null", "5|framed|0", "6|plain|0");
  }

  @Test
  void damagedRecordsAreListedWithTheirBytes(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "damaged_avro", 1, "(id INT PRIMARY KEY)", topics.options());
    int id =
        topics.register(
            "damaged-value",
            record(
                ID
                    + ",{'name':'more','type':['null','string',{'type':'array','items':'null'},'Payment']}"),
            "");
    // Cut short, too long, no such choice, a text of 1 GB, a billion nulls, too deep, and a good
    // one.
    for (String body :
        List.of(
            "02",
            "020000",
            "0210",
            "02028080808008",
            "0204808080800800",
            "0206".repeat(100_000),
            "0200")) {
      topics.send(feed.name(), null, AvroTopics.framed(id, HexFormat.of().parseHex(body)));
    }
    assertThat(feed.rows()).containsExactly("1");
    assertThat(feed.rejects())
        .containsExactly("0|22P03", "1|22P03", "2|22P03", "3|22P03", "4|54000", "5|22P03");
    assertThat(rig.sql("SELECT value FROM damaged_avro_rejects WHERE kafka_offset = 2"))
        .containsExactly("\\x00%08x0210".formatted(id));
  }

  @ParameterizedTest
  @CsvSource({
    "record, default, INT",
    "number, default, INT",
    "long, integer, INT",
    "id, uuid, UUID",
    "raw, bytes, TEXT"
  })
  void binaryKeysNameTheirRows(String kind, String format, String type, Rig rig) throws Exception {
    Feed feed =
        Feed.create(
            rig,
            "keyed_by_" + kind,
            1,
            "(id %s PRIMARY KEY, note TEXT)".formatted(type),
            ", format = 'upsert', key_format = '%s'%s".formatted(format, topics.options()));
    List<byte[]> keys = new ArrayList<>();
    for (int id : List.of(1, -2)) {
      keys.add(
          switch (kind) {
            case "record" -> topics.avro(feed.name() + "-key", record(ID), "{'id':" + id + "}");
            case "number" -> topics.avro(feed.name() + "-key", "{'type':'long'}", "" + id);
            default -> ByteBuffer.allocate(kind.equals("id") ? 16 : 8).putLong(id).array();
          });
      send(feed, keys.getLast(), "{'name':'note','type':'string'}", "{'note':'n" + id + "'}");
    }
    topics.send(feed.name(), keys.getFirst(), null);
    topics.send(
        feed.name(),
        keys.getLast(),
        AvroTopics.framed(topics.register("keyed", record(NOTE), ""), new byte[1]));
    assertThat(feed.awaitStallAt(3, "may leave its old row")).contains("skip_corrections");
    assertThat(rig.sql("SELECT * FROM " + feed.name()))
        .containsExactly(
            Map.of("id", "ffffffff-ffff-fffe-0000-000000000000", "raw", "\\xfffffffffffffffe")
                    .getOrDefault(kind, "-2")
                + "|n-2");
  }

  @Test
  void aSchemaThatCannotBeHadStallsTheSource(Rig rig) throws Exception {
    topics = new AvroTopics(rig, standIn.url());
    Feed feed = Feed.create(rig, "unregistered", 1, "(id INT PRIMARY KEY)", topics.options());
    byte[] value = topics.avro("unregistered-value", record(ID), "{'id':1}");
    standIn.refusal = 503;
    topics.send(feed.name(), null, value);
    rig.awaitRows(
        "SELECT state, next_offset, last_error FROM dunlin.sources WHERE name = 'unregistered'",
        "stalled|0|the schema registry does not give the schema 1: it answers with the status 503");
    standIn.refusal = 0;
    topics.send(feed.name(), null, AvroTopics.framed(99, new byte[1]));
    rig.sql(feed.awaitStallAt(1, "the schema 99: not found"));
    topics.send(
        feed.name(),
        null,
        AvroTopics.framed(topics.register("other", "", "'schemaType':'PROTOBUF'"), new byte[1]));
    rig.sql(feed.awaitStallAt(2, "PROTOBUF"));
    send(feed, null, ID, "{'id':2}");
    assertThat(feed.rows()).containsExactly("1", "2");
    assertThat(feed.rejects()).isEmpty();
    assertThatThrownBy(
            () -> rig.sql("ALTER SOURCE unregistered SET (schema_registry_password = 'hunter3')"))
        .hasMessageContaining("401")
        .hasMessageNotContaining("hunter");
  }

  @Test
  void aSinkWritesAvroThatASourceReadsBack(Rig rig) throws Exception {
    String columns =
        "(id INT PRIMARY KEY, b BOOLEAN, s SMALLINT, l BIGINT, n NUMERIC(12, 2), w NUMERIC(30, 4), any_scale NUMERIC, r REAL, d FLOAT8,"
            + " t VARCHAR(9), u UUID, day DATE, at TIMESTAMP, tz TIMESTAMPTZ, i INTERVAL, j JSONB, c CHAR(3) DEFAULT 'a', clock TIME DEFAULT '01:02:03.5', doc JSON DEFAULT '[1]', raw BYTEA DEFAULT '\\x00ff')";
    Feed copy =
        Feed.create(
            rig,
            "avro_copy",
            3,
            columns.replaceAll(" DEFAULT '.*?'", ""),
            ", format = 'avro'" + topics.options());
    rig.sql("CREATE TABLE avro_origin " + columns);
    rig.sql(
        """
        INSERT INTO avro_origin VALUES (1, true, -3, 9223372036854775807, -0.01, 1e25, 1.2300, 0.1, '-Infinity', 'é',
          gen_random_uuid(), '0001-01-01', '1969-12-31 23:59:59.999999', '2027-01-31 01:02:03+05:30', '1 mon -2 days 3.5 s', '{"a": [1.0, null]}');
        INSERT INTO avro_origin (id, j) VALUES (2, '"text"'), (3, NULL), (4, NULL)\
        """);
    rig.sql(
        "CREATE SINK avro_out FROM avro_origin WITH (%s, format = 'avro'%s)"
            .formatted(rig.options(copy.name()), topics.options()));
    rig.awaitRows("SELECT count(*) FROM avro_copy", "4");
    rig.sql("DELETE FROM avro_origin WHERE id = 4");
    Rig.await(
        () -> rig.sql("SELECT * FROM avro_copy ORDER BY id"),
        rig.sql("SELECT * FROM avro_origin ORDER BY id"));
    assertThat(copy.rejects()).isEmpty();
  }

  @Test
  void aSinksKeysKeepTheirNamesThroughRenames(Rig rig) throws Exception {
    rig.createTopic("avro_renamed", 1);
    rig.sql(
        "CREATE TABLE avro_renamed (card INT PRIMARY KEY); INSERT INTO avro_renamed VALUES (1)");
    rig.sql(
        "CREATE SINK avro_renamed FROM avro_renamed WITH (%s, format = 'avro'%s)"
            .formatted(rig.options("avro_renamed"), topics.options()));
    List<String> expected = new ArrayList<>(List.of("{card: 1} {_op: insert, card: 1}"));
    Rig.await(() -> topics.read("avro_renamed"), expected);
    rig.sql("ALTER TABLE avro_renamed RENAME card TO pan");
    expected.add("{card: 1} {_op: insert, pan: 1}");
    Rig.await(() -> topics.read("avro_renamed"), expected);
    rig.sql("ALTER TABLE avro_renamed RENAME pan TO token");
    expected.add("{card: 1} {_op: insert, token: 1}");
    Rig.await(() -> topics.read("avro_renamed"), expected);
  }

  @Test
  void aSinksSchemaFollowsItsViewButItsKeysMustStay(Rig rig) throws Exception {
    rig.createTopic("avro_counts", 1);
    rig.sql("CREATE TABLE avro_sales (id INT PRIMARY KEY, shop INT)");
    rig.sql("INSERT INTO avro_sales VALUES (1, 7)");
    String view =
        "CREATE OR REPLACE MATERIALIZED VIEW avro_counts AS SELECT %s FROM avro_sales GROUP BY 1";
    String sink =
        "CREATE SINK avro_counts FROM avro_counts WITH (%s, format = 'avro'%s)"
            .formatted(rig.options("avro_counts"), topics.options());
    rig.sql(view.replace("%s", "shop, count(*) AS \"how many\""));
    assertThatThrownBy(() -> rig.sql(sink)).hasMessageContaining("\"how many\" as Avro");
    rig.sql(view.replace("%s", "shop, count(*)"));
    rig.sql(sink);
    List<String> expected = new ArrayList<>(List.of("{shop: 7} {_op: insert, shop: 7, count: 1}"));
    Rig.await(() -> topics.read("avro_counts"), expected);
    rig.sql(view.replace("%s", "shop, count(*), max(id)"));
    expected.add("{shop: 7} {_op: insert, shop: 7, count: 1, max: 1}");
    Rig.await(() -> topics.read("avro_counts"), expected);
    rig.sql(view.replace("%s", "shop::bigint, count(*), max(id)"));
    rig.awaitRows(
        "SELECT state, last_error LIKE '%under another schema%' FROM dunlin.sinks WHERE name = 'avro_counts'",
        "stalled|t");
    assertThat(topics.read("avro_counts")).isEqualTo(expected);
  }

  @Test
  void aSinkAndASourceFollowTheMigrationsOfTheirTables(Rig rig) throws Exception {
    String columns = "(junk TEXT, id INT PRIMARY KEY, %s INT)";
    Feed copy =
        Feed.create(
            rig, "moved_copy", 1, columns.formatted("m"), ", paths = 'm: n'" + topics.options());
    rig.sql("CREATE TABLE migrating " + columns.formatted("n"));
    rig.sql("INSERT INTO migrating VALUES ('a', 1, 1), ('b', 2, 2)");
    rig.sql(
        "CREATE SINK moved_out FROM migrating WITH (%s, format = 'avro'%s)"
            .formatted(rig.options(copy.name()), topics.options()));
    rig.awaitRows("SELECT * FROM moved_copy ORDER BY id", "a|1|1", "b|2|2");
    rig.sql(
        "ALTER TABLE moved_copy DROP junk, ALTER m TYPE bigint; ALTER TABLE moved_copy RENAME m TO k");
    rig.sql(
        "ALTER TABLE moved_copy RENAME TO moved_copy_2; CREATE TABLE moved_copy (id INT, n BIGINT)");
    rig.sql(
        "ALTER TABLE migrating DROP junk, ALTER n TYPE bigint; ALTER TABLE migrating RENAME TO moved_2");
    rig.sql("UPDATE moved_2 SET n = 9000000000; DELETE FROM moved_2 WHERE id = 2");
    rig.awaitRows("SELECT id, k FROM moved_copy_2", "1|9000000000");
    assertThat(rig.sql("TABLE moved_copy")).isEmpty();
    assertThat(copy.rejects()).isEmpty();
    assertThatThrownBy(() -> rig.sql("ALTER TABLE moved_copy_rejects DROP reason"))
        .hasMessageContaining("needs it as it is");
  }

  @Test
  void optionsThatCannotWorkAreRefused(Rig rig) throws Exception {
    rig.createTopic("misfit", 1);
    rig.sql("CREATE TABLE misfit (id INT PRIMARY KEY)");
    Map.of(
            "format = 'avro'",
            "required with the format avro",
            "schema_registry = 'registry:8081'",
            "Give a URL",
            "paths = 'nobody: a.b'",
            "has no column",
            "paths = 'id: items[0]'",
            "Write it as",
            "format = 'debezium'" + topics.options(),
            "JSON converter")
        .forEach((options, error) ->
            assertThatThrownBy(() -> rig.createSource("misfit", ", " + options))
                .hasMessageContaining(error));
    standIn.refusal = 409;
    String registry = new AvroTopics(rig, standIn.url()).options();
    assertThatThrownBy(() ->
            rig.sql(
                "CREATE SINK misfit FROM misfit WITH (%s, format = 'avro'%s)"
                    .formatted(rig.options("misfit"), registry)))
        .hasMessageContaining("not compatible");
  }
}
