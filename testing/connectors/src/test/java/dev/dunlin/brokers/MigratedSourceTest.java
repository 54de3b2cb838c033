package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change of a table or a source never changes what a record means in silence. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class MigratedSourceTest {
  private static final String FEES = "(id INT PRIMARY KEY, fee INT DEFAULT 0)";

  @Test
  void aFieldWithAColumnsFormerNameStallsTheSourceUntilItHasAPath(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "former", 1, FEES, ", format = 'upsert'");
    rig.sql("ALTER TABLE former RENAME fee TO charge");
    feed.send(1, "{'fee':10}");
    feed.send(2, "{'charge':20}");
    rig.sql(feed.awaitStallAt(0, "was renamed"));
    assertThat(feed.rows()).containsExactly("1|10", "2|20");

    rig.sql("ALTER TABLE former RENAME id TO nr");
    feed.send(1, "{'fee':11}");
    feed.send(2, null);
    rig.sql(feed.awaitStallAt(2, "is now \"nr\""));
    rig.awaitRows("SELECT * FROM former", "1|11");
    assertThat(feed.rejects()).isEmpty();
  }

  @Test
  void debeziumsEventsWaitUntilTheColumnHasTheirName(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "former_event", 1, FEES, ", format = 'debezium'");
    rig.sql("ALTER TABLE former_event RENAME fee TO charge");
    feed.event(0, 1, "c", null, "{'id':1,'fee':10}");
    feed.event(0, 2, "c", null, "{'id':2,'charge':20}");
    for (int offset = 0; offset < 2; offset++) {
      String error = feed.awaitErrorAt(offset, offset == 0 ? "TO fee" : "TO charge");
      rig.sql(error.substring(error.indexOf("ALTER TABLE")));
    }
    assertThat(feed.rows()).containsExactly("1|10", "2|20");
  }

  @Test
  void theFieldsOfDroppedAndRenamedColumnsAreNeitherUnknownNorMarkers(Rig rig) throws Exception {
    String columns = "(id INT PRIMARY KEY, memo TEXT, n INT, __deleted BOOLEAN)";
    Feed feed = Feed.create(rig, "slimmed", 1, columns, "");
    rig.sql("ALTER TABLE slimmed DROP memo");
    rig.sql("ALTER TABLE slimmed RENAME __deleted TO gone");
    feed.send(1, "{'id':1,'memo':'x'}");
    feed.send(2, "{'id':2,'n':2,'__deleted':true}");
    rig.sql(feed.awaitStallAt(1, "was renamed"));
    assertThat(feed.rows()).containsExactly("1|null|null", "2|2|t");
  }

  @Test
  void aRecordThatFollowsAnAlterIsReadByTheNewOptions(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "repathed", 1, FEES, "");
    for (int id = 1; id <= 10; id++) {
      rig.sql(
          "ALTER SOURCE repathed SET (paths = 'fee: form_" + id + ".value', ignore_fields = '*')");
      feed.send(id, "{'id':%1$d,'form_%1$d':{'value':5}}".formatted(id));
      rig.awaitRead("repathed");
    }
    assertThat(rig.sql("SELECT sum(fee) FROM repathed")).containsExactly("50");
  }

  @Test
  void aRetentionMayNotLowerTheRevisionsOfLaterRecords(Rig rig) throws Exception {
    var _ =
        Feed.create(
            rig, "rezoned", 1, "(id INT PRIMARY KEY, at TIMESTAMP) WITH (revision = 'at')", "");
    String set =
        "ALTER TABLE rezoned SET (event_time = 'at', retention = '30 days', timezone = '%s')";
    assertThatThrownBy(() -> rig.sql(set.formatted("America/New_York")))
        .hasMessageContaining("lower revisions");
    rig.sql(set.formatted("Europe/Berlin"));
    rig.sql("ALTER TABLE rezoned SET (retention = '60 days')");
    assertThatThrownBy(() -> rig.sql("ALTER TABLE rezoned RESET (retention)"))
        .hasMessageContaining("lower revisions");
  }

  @Test
  void aMisspelledFieldBesideAPathIsNotIgnored(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "beside", 1, FEES, ", paths = 'fee: money.amount'");
    feed.send(1, "{'id':1,'money':{'amuont':5}}");
    feed.send(2, "{'id':2,'money':{'Amount':5}}");
    feed.send(3, "{'id':3,'monye':{'amount':5}}");
    feed.send(4, "{'id':4,'money':{'currency':'EUR'}}");
    assertThat(feed.rows()).containsExactly("4|0");
    assertThat(feed.rejects()).containsExactly("0|42703", "1|42703", "2|42703");
  }

  @Test
  void aFieldWhoseNameHasGoneToAnotherColumnStallsTheSource(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "traded", 1, "(id INT PRIMARY KEY, net INT, gross INT)", "");
    rig.sql("ALTER TABLE traded RENAME net TO spare");
    rig.sql("ALTER TABLE traded RENAME gross TO net");
    rig.sql("ALTER TABLE traded RENAME spare TO gross");
    feed.send(1, "{'id':1,'net':10,'gross':12}");
    rig.sql(feed.awaitStallAt(0, "was renamed"));
    assertThat(feed.rows()).containsExactly("1|10|12");
    rig.sql("ALTER SOURCE traded SET (paths = 'net: net, gross: gross')");
    feed.send(1, "{'id':1,'net':10,'gross':12}");
    assertThat(feed.rows()).containsExactly("1|12|10");
  }

  @Test
  void aRowWhoseKeyCannotBeReadMayBeACorrection(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "keyblind", 1, FEES, "");
    for (String value :
        List.of("{'fee':1,'i", "{'id':1}", "no row", "{'fee':2}", "{'fee':3,'i", "{'id':1.0}")) {
      rig.send("keyblind", 0, null, value);
    }
    for (int offset = 2; offset < 6; offset++) {
      rig.sql(feed.awaitStallAt(offset, "is bad"));
    }
    assertThat(feed.rows()).containsExactly("1|0");
    assertThat(feed.rejects()).hasSize(5);
  }

  @Test
  void recordsThatWereTooOldCanBeLoadedOnceTheRetentionIsGone(Rig rig) throws Exception {
    String columns =
        "(id INT PRIMARY KEY, rev INT, at TIMESTAMPTZ) WITH (revision = 'rev', event_time = 'at', retention = '7 days')";
    Feed feed = Feed.create(rig, "bygone", 1, columns, ", format = 'upsert'");
    rig.sql("INSERT INTO bygone VALUES (2, 4, now()), (3, 5, now()), (4, 6, now()), (5, 5, now())");
    rig.sql("DELETE FROM bygone WHERE id = 5");
    for (int id = 1; id <= 5; id++) {
      feed.send(id, "{'rev':5,'at':'2020-01-01T00:00:00Z'}");
    }
    rig.awaitRead("bygone");
    rig.sql("INSERT INTO bygone VALUES (1, 4, now())");
    assertThat(rig.sql("SELECT id FROM bygone")).containsExactly("4");

    rig.sql("DROP SOURCE bygone");
    rig.sql("ALTER TABLE bygone RESET (retention)");
    rig.createSource("bygone", ", format = 'upsert'");
    rig.awaitRead("bygone");
    assertThat(rig.sql("SELECT id, rev FROM bygone ORDER BY id"))
        .containsExactly("1|5", "2|5", "3|5", "4|6");
  }

  @Test
  void aColumnThatTakesADroppedOnesNameTakesItsPathAndUnit(Rig rig) throws Exception {
    String options = ", paths = 'fee: pay.cents, tip: pay.tip', timestamps = 'at:seconds'";
    Feed feed =
        Feed.create(
            rig, "heirs", 1, "(id INT PRIMARY KEY, fee INT, tip INT, at TIMESTAMP)", options);
    for (String step :
        List.of(
            "ADD exact NUMERIC(5, 2)",
            "DROP fee",
            "RENAME exact TO fee",
            "RENAME tip TO old",
            "ADD tip TEXT",
            "DROP old",
            "DROP at",
            "ADD at TIMESTAMP")) {
      rig.sql("ALTER TABLE heirs " + step);
    }
    String record = "{'id':%d,'pay':{'cents':250,'tip':7},'at':1800000000}";
    feed.send(1, record.formatted(1));
    assertThat(feed.rows()).containsExactly("1|250.00|7|2027-01-15 08:00:00");
    rig.sql("ALTER TABLE heirs DROP fee");
    feed.send(2, record.formatted(2));
    assertThat(feed.rows()).contains("2|7|2027-01-15 08:00:00");
  }

  @Test
  void aDroppedColumnsPathDoesNotHideTheFieldOfItsHeir(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "plain_heir", 1, FEES, ", paths = 'fee: pay.cents'");
    rig.sql("ALTER TABLE plain_heir DROP fee");
    rig.sql("ALTER TABLE plain_heir ADD fee INT");
    feed.send(1, "{'id':1,'pay':{'cents':5},'fee':6}");
    feed.send(2, "{'id':2,'pay':null,'fee':7}");
    feed.send(3, "{'id':3,'fee':8}");
    var _ = feed.awaitStallAt(0, "(paths = 'fee: fee')");
    rig.sql("ALTER SOURCE plain_heir SET (start_offsets = '0:1')");
    rig.sql(feed.awaitStallAt(1, "was renamed"));
    feed.send(1, "{'id':1,'pay':{'cents':5},'fee':6}");
    assertThat(feed.rows()).containsExactly("1|5", "2|7", "3|8");
  }

  @Test
  void aColumnThatReplacesOneWithAPathStallsTheSourceAtThatPath(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "same_type", 1, FEES, ", paths = 'fee: pay.cents'");
    for (String step : List.of("ADD b INT", "DROP fee", "RENAME b TO fee")) {
      rig.sql("ALTER TABLE same_type " + step);
    }
    feed.send(1, "{'id':1,'pay':{'cents':5}}");
    String error = feed.awaitErrorAt(0, "was renamed");
    rig.sql(error.substring(error.indexOf("ALTER SOURCE"), error.indexOf("')") + 2));
    assertThat(feed.rows()).containsExactly("1|5");
  }

  @Test
  void anAddedColumnThatMayHaveHadAFieldIsNoChangeOfType(Rig rig) throws Exception {
    rig.createTopic("own_field", 1);
    rig.sql("CREATE TABLE own_field (id INT PRIMARY KEY, a INT, c INT, e INT)");
    rig.sql("ALTER TABLE own_field ADD b BIGINT");
    rig.createSource("own_field", "");
    Feed feed = new Feed(rig, "own_field");
    rig.sql("ALTER TABLE own_field ADD d BIGINT, ADD f BIGINT");
    feed.send(1, "{'id':1,'d':4}");
    rig.awaitRead("own_field");
    rig.sql("ALTER TABLE own_field DROP a, DROP c, DROP e");
    for (String step : List.of("b TO a", "d TO c", "f TO e")) {
      rig.sql("ALTER TABLE own_field RENAME " + step);
    }
    feed.send(2, "{'id':2,'e':5}");
    feed.send(3, "{'id':3,'a':1}");
    feed.send(4, "{'id':4,'c':3,'e':5}");
    rig.sql(feed.awaitStallAt(2, "was renamed"));
    rig.sql(feed.awaitStallAt(3, "was renamed"));
    assertThat(feed.rows())
        .containsExactly("1|null|4|null", "2|null|null|5", "3|null|null|null", "4|null|null|5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "half_path  | a: m.x       | RENAME a TO c; RENAME b TO a; RENAME c TO b | 'm':{'x':1},'b':2",
        "own_path   | a: a, a: old | RENAME a TO c; RENAME b TO a; RENAME c TO b | 'a':1,'b':2",
        "chain_path | a: a         | RENAME a TO c; RENAME b TO a                | 'a':1,'b':2",
        "usurped    | id: id       | DROP a; RENAME b TO a                       | 'a':1,'b':2",
        "bequeathed | a: m.x       | DROP a; RENAME b TO a                       | 'm':{'x':1},'b':2",
        "recased    | id: id       | RENAME a TO \"B\"; RENAME b TO a_            | 'A':1,'b':2"
      })
  void aColumnThatTookAnothersNameStallsUntilItHasItsOwnField(
      String name, String paths, String steps, String fields, Rig rig) throws Exception {
    String columns = "(id INT PRIMARY KEY, a INT, b INT)";
    Feed feed = Feed.create(rig, name, 1, columns, ", paths = '" + paths + "'");
    for (String step : steps.split(";", -1)) {
      rig.sql("ALTER TABLE " + name + " " + step);
    }
    feed.send(1, "{'id':1," + fields + "}");
    rig.sql(feed.awaitStallAt(0, "was renamed"));
    assertThat(feed.rows()).containsExactly(steps.startsWith("DROP") ? "1|2" : "1|1|2");
  }

  @Test
  void aDroppedColumnsValuesDoNotFillAnotherThatGetsItsName(Rig rig) throws Exception {
    String columns = "(id INT PRIMARY KEY, a INT, b BIGINT, c INT, d BIGINT DEFAULT 0)";
    Feed feed = Feed.create(rig, "displaced", 1, columns, ", paths = 'c: m.x'");
    for (String step : List.of("DROP a", "RENAME b TO a", "DROP c", "RENAME d TO c")) {
      rig.sql("ALTER TABLE displaced " + step);
    }
    feed.send(1, "{'id':1,'a':1}");
    feed.send(2, "{'id':2,'a':1,'b':2,'m':{'x':3}}");
    rig.sql(feed.awaitStallAt(0, "was renamed"));
    rig.sql(feed.awaitStallAt(1, "c: m.x"));
    assertThat(feed.rows()).containsExactly("1|null|0", "2|2|0");
  }

  @Test
  void debeziumsEventsWaitAfterEachSwapOfNamesUntilTheTableIsAccepted(Rig rig) throws Exception {
    String columns = "(id INT PRIMARY KEY, net INT, gross INT)";
    Feed feed = Feed.create(rig, "swapped_event", 1, columns, ", format = 'debezium'");
    for (int id = 1; id <= 2; id++) {
      for (String step : List.of("net TO spare", "gross TO net", "spare TO gross")) {
        rig.sql("ALTER TABLE swapped_event RENAME " + step);
      }
      feed.event(0, id, "c", null, "{'id':" + id + ",'net':10,'gross':12}");
      rig.sql(feed.awaitStallAt(id - 1, "was renamed"));
      rig.awaitRead("swapped_event");
    }
    assertThat(feed.rows()).containsExactly("1|12|10", "2|10|12");
  }

  @Test
  void anotherColumnsPathDoesNotHideAFormerName(Rig rig) throws Exception {
    Feed feed =
        Feed.create(
            rig,
            "shaded",
            1,
            "(id INT PRIMARY KEY, shop INT, merchant JSONB)",
            ", paths = 'shop: merchant.id'");
    rig.sql("ALTER TABLE shaded RENAME merchant TO seller");
    feed.send(1, "{'id':1,'merchant':{'id':7}}");
    rig.sql(feed.awaitStallAt(0, "was renamed"));
    assertThat(feed.rows()).containsExactly("1|7|{\"id\": 7}");
  }

  @Test
  void aCorrectionKeepsTheDefaultThatItsRowOnceGot(Rig rig) throws Exception {
    String columns = "(id INT PRIMARY KEY, n INT, state TEXT DEFAULT 'new', memo TEXT)";
    Feed feed = Feed.create(rig, "redefaulted", 1, columns, ", format = 'upsert'");
    feed.send(1, "{'n':1}");
    feed.send(2, "{'n':1,'state':'paid'}");
    rig.awaitRead("redefaulted");
    rig.sql("ALTER TABLE redefaulted ALTER state DROP DEFAULT");
    rig.sql("ALTER TABLE redefaulted ALTER memo SET DEFAULT 'none'");
    feed.send(1, "{'n':2,'trace':7}");
    feed.send(3, "{'n':2}");
    feed.send(2, "{'n':2}");
    var _ = feed.awaitStallAt(4, "would wipe");
    assertThat(rig.sql("SELECT * FROM redefaulted ORDER BY id"))
        .containsExactly("1|2|new|null", "2|1|paid|null", "3|2|null|none");
  }

  @Test
  void aNewSourceKnowsTheConstantDefaultsFromBeforeIt(Rig rig) throws Exception {
    rig.createTopic("latecomer", 1);
    rig.sql("CREATE TABLE latecomer (id INT PRIMARY KEY, n INT, state TEXT DEFAULT 'new')");
    rig.sql("INSERT INTO latecomer VALUES (1, 1, DEFAULT), (2, 1, 'paid')");
    rig.sql("ALTER TABLE latecomer ALTER state SET DEFAULT now()::text");
    rig.sql("ALTER TABLE latecomer ALTER state SET DEFAULT 'open'");
    rig.createSource("latecomer", ", format = 'upsert'");
    Feed feed = new Feed(rig, "latecomer");
    for (int id : List.of(1, 3, 2)) {
      feed.send(id, "{'n':2}");
    }
    var _ = feed.awaitStallAt(2, "would wipe");
    assertThat(rig.sql("SELECT * FROM latecomer ORDER BY id"))
        .containsExactly("1|2|new", "2|1|paid", "3|2|open");
  }

  @Test
  void aNewReaderKnowsThatARecordCameAfterItsKeysRowWasSaved(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "relayed", 2, FEES, ", format = 'upsert'");
    feed.send(1, "{'fee':1}");
    rig.awaitRead("relayed");
    Thread.sleep(8000);
    // The stall has each reader replaced before the correction is saved.
    rig.sql("ALTER TABLE relayed RENAME fee TO charge");
    long slowClock = System.currentTimeMillis() - 600_000;
    rig.producer.send(new ProducerRecord<>("relayed", 1, slowClock, "1", "{\"fee\":2}")).get();
    rig.awaitRows(
        "SELECT state FROM dunlin.sources WHERE name = 'relayed' AND kafka_partition = 1",
        "stalled");
    rig.sql("ALTER SOURCE relayed SET (paths = 'charge: fee')");
    assertThat(feed.rows()).containsExactly("1|2");
  }
}
