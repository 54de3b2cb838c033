package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that change or delete a stored row must never leave it there in silence. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class CorrectionsTest {
  private static final String REVISED =
      "(id INT PRIMARY KEY, rev BIGINT, amount INT) WITH (revision = 'rev')";
  private static final String CHECKED = "(id INT PRIMARY KEY, amount INT CHECK (amount > 0))";
  private static final String DEBEZIUM = ", format = 'debezium'";
  private static final String UPSERT = ", format = 'upsert'";

  @Test
  void aDebeziumDeleteHasTheRevisionOfItsOldRow(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "ranked", 2, REVISED, DEBEZIUM);
    rig.sql("INSERT INTO ranked VALUES (3, 9, 90), (4, 9, 90)");
    feed.event(0, 1, "d", "{'id':1,'rev':4,'amount':40}", null);
    feed.event(0, 2, "c", null, "{'id':2,'rev':1,'amount':10}");
    feed.event(1, 2, "d", "{'id':2,'rev':2,'amount':20}", null);
    feed.event(1, 3, "d", "{'id':3,'rev':3,'amount':30}", null);
    rig.send("ranked", 1, "{'id':3}", null);
    feed.event(1, 5, "u", "{'id':4,'rev':3,'amount':30}", "{'id':5,'rev':4,'amount':30}");
    feed.event(1, 6, "d", "{'id':6,'rev':1,'amount':10}", null);
    rig.awaitRead("ranked");
    feed.event(0, 2, "u", null, "{'id':2,'rev':2,'amount':20}");
    rig.sql("INSERT INTO ranked VALUES (1, 4, 40), (6, 1, 10)");
    assertThat(feed.rows()).containsExactly("3|9|90", "4|9|90", "5|4|30");
    assertThat(feed.rejects()).isEmpty();
  }

  @Test
  void aFillerIsNotTakenForTheRevisionOfADelete(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "filled", 1, REVISED, DEBEZIUM);
    rig.sql("INSERT INTO filled SELECT id, 9, 90 FROM generate_series(1, 7) id");
    feed.event(0, 1, "d", "{'id':1,'rev':0,'amount':0}", null);
    feed.event(0, 2, "d", "{'id':2,'rev':1,'amount':null}", null);
    feed.event(0, 3, "d", "{'id':3,'rev':null,'amount':null}", null);
    feed.event(0, 4, "d", "{'id':4,'rev':0,'amount':7}", null);
    String withSchema =
        "{'schema':{'fields':[{'field':'after','fields':[{'field':'id'},{'field':'rev','default':5},{'field':'amount','optional':true}]}]},'payload':{'op':'d','before':%s}}";
    rig.send("filled", 0, "{'id':5}", withSchema.formatted("{'id':5,'rev':5,'amount':null}"));
    // A value in a nullable column proves that the default is this row's own.
    rig.send("filled", 0, "{'id':6}", withSchema.formatted("{'id':6,'rev':5,'amount':50}"));
    assertThat(feed.rows()).containsExactly("6|9|90", "7|9|90");

    // With no schema, these are either an old row or two defaults.
    feed.event(0, 7, "d", "{'id':7,'rev':1,'amount':10}", null);
    rig.send("filled", 0, "{'id':7}", null);
    rig.sql(feed.awaitStallAt(6, "may be a default"));
    assertThat(feed.rows()).containsExactly("6|9|90", "7|9|90");
  }

  @Test
  void aDefaultThatOnlyTheDatabaseHasIsNotTakenForTheRevisionOfADelete(Rig rig) throws Exception {
    String fromPostgres = ",'source':{'connector':'postgresql','db':'shop'}";
    Map<String, String> oldRows =
        Map.of(
            "one_default", "{'id':1,'rev':5,'amount':null}",
            "two_defaults", "{'id':1,'rev':5,'amount':30}" + fromPostgres,
            "high_default", "{'id':1,'rev':100,'amount':30}" + fromPostgres);
    for (Map.Entry<String, String> old : oldRows.entrySet()) {
      Feed feed = Feed.create(rig, old.getKey(), 1, REVISED, DEBEZIUM + ", unchecked = 'all'");
      rig.sql("INSERT INTO %s VALUES (1, 9, 90), (2, 5, 30)".formatted(feed.name()));
      feed.send(2, "{'op':'d','before':{'id':2,'rev':5,'amount':30}" + fromPostgres + "}");
      feed.send(1, "{'op':'d','before':" + old.getValue() + "}");
    }
    for (String name : oldRows.keySet()) {
      Feed feed = new Feed(rig, name);
      var _ = feed.awaitStallAt(1, "may be a default");
      rig.sql("DELETE FROM %s WHERE id = 1".formatted(name));
      assertThat(feed.rows()).isEmpty();
    }

    Feed flat = Feed.create(rig, "flat_defaults", 1, REVISED, UPSERT);
    flat.send(1, "{'id':1,'rev':9,'amount':90}");
    flat.send(1, "{'id':1,'rev':5,'amount':30,'__deleted':'true'}");
    flat.send(1, null);
    rig.sql(flat.awaitStallAt(1, "may be a default"));
    assertThat(flat.rows()).containsExactly("1|9|90");
  }

  @Test
  void aValueThatSaysItDeletesDoes(Rig rig) throws Exception {
    for (String format : List.of("json", "upsert")) {
      String name = "marked_" + format;
      Feed feed = Feed.create(rig, name, 1, REVISED, ", format = '%s'".formatted(format));
      rig.sql("INSERT INTO %s SELECT id, 5, 50 FROM generate_series(1, 8) id".formatted(name));
      feed.send(1, "{'id':1,'rev':5,'amount':50,'__deleted':'true'}");
      feed.send(2, "{'id':2,'rev':0,'amount':null,'__deleted':true}");
      feed.send(3, "{'id':3,'_op':'delete'}");
      feed.send(4, "{'_op':'DELETE','id':4,'rev':6}");
      feed.send(4, "{'id':4,'rev':6,'amount':60}");
      feed.send(5, "{'id':5,'rev':5,'amount':50,'__op':'d'}");
      feed.send(6, "{'id':6,'rev':4,'amount':40,'_op':'delete'}");
      feed.send(6, null);
      feed.send(7, "{'id':7,'rev':6,'amount':60,'__deleted':'false','_op':'upsert'}");
      feed.send(9, "{'id':9,'rev':6,'amount':60,'_op':'remove'}");
      assertThat(feed.rows()).as(format).containsExactly("6|5|50", "7|6|60", "8|5|50");
      assertThat(feed.rejects()).as(format).containsExactly("9|22023");
    }
    Feed soft = Feed.create(rig, "soft", 1, "(id INT PRIMARY KEY, __deleted BOOLEAN)", UPSERT);
    soft.send(1, "{'id':1,'__deleted':'true'}");
    assertThat(soft.rows()).containsExactly("1|t");
    Feed keyless = Feed.create(rig, "keyless", 1, "(id INT)", "");
    keyless.send(1, "{'id':1,'_op':'delete'}");
    assertThat(keyless.rows()).isEmpty();
    assertThat(keyless.rejects()).containsExactly("0|22023");
  }

  @Test
  void aSinksTopicFillsACopyOfItsView(Rig rig) throws Exception {
    rig.sql("CREATE TABLE origin (id INT PRIMARY KEY, n INT)");
    rig.sql("CREATE MATERIALIZED VIEW shares AS SELECT id, 100 / n AS share FROM origin");
    rig.sql("INSERT INTO origin VALUES (1, 1), (2, 2), (3, 4), (4, 5)");
    rig.createTopic("shares", 2);
    rig.sql("CREATE SINK shares_out FROM shares WITH (%s)".formatted(rig.options("shares")));
    for (String format : List.of("json", "upsert")) {
      rig.sql("CREATE TABLE copy_%s (id INT PRIMARY KEY, share INT, note TEXT)".formatted(format));
      rig.sql(
          "CREATE SOURCE copy_%1$s INTO copy_%1$s WITH (%2$s, format = '%1$s')"
              .formatted(format, rig.options("shares")));
      rig.awaitRows("SELECT count(*) FROM copy_" + format, "4");
    }
    rig.sql("DELETE FROM origin WHERE id = 1");
    rig.sql("UPDATE origin SET n = 0 WHERE id = 2");
    rig.sql("UPDATE origin SET n = 10 WHERE id = 3");
    for (String copy : List.of("copy_json", "copy_upsert")) {
      rig.awaitRows("SELECT id, share FROM %s ORDER BY id".formatted(copy), "3|10", "4|20");
      assertThat(rig.sql("SELECT reason FROM " + copy + "_rejects"))
          .containsExactly("the row of the sink's view is an error");
    }
  }

  @Test
  void aRejectedCorrectionStallsTheSourceUntilItIsSkippedOrItsRowIsGone(Rig rig) throws Exception {
    rig.createTopic("held", 1);
    rig.sql("CREATE TABLE held " + CHECKED);
    Feed feed = new Feed(rig, "held");
    feed.send(1, "{'amount':5}");
    feed.send(2, "{'amount':-1}");
    feed.send(2, "{'amount':6}");
    feed.send(3, "{'amount':7}");
    feed.send(3, null);
    feed.send(3, "{'amount':'much'}");
    feed.send(1, "{'amount':-5}");
    feed.send(2, "{'amount':");
    feed.send(4, "{'amount':8}");
    rig.createSource("held", UPSERT);
    String skip = feed.awaitStallAt(6, "held_amount_check");
    assertThat(rig.sql("SELECT * FROM held ORDER BY id")).containsExactly("1|5", "2|6");
    assertThat(feed.rejects()).containsExactly("1|23514", "5|22P02");

    rig.sql(skip);
    var _ = feed.awaitStallAt(7, "invalid JSON");
    rig.sql("DELETE FROM held WHERE id = 2");
    assertThat(feed.rows()).containsExactly("1|5", "4|8");
    assertThat(feed.rejects()).containsExactly("1|23514", "5|22P02", "6|23514", "7|22P04");

    feed.send(4, "{'amount':0}");
    var _ = feed.awaitStallAt(9, "held_amount_check");
    rig.sql("ALTER SOURCE held SET (skip_corrections = 'all')");
    feed.send(4, "{'amount':0}");
    assertThat(feed.rows()).containsExactly("1|5", "4|8");
  }

  @Test
  void soDoesAnyBadRecordButOneWhoseKeyIsKnownToHaveNoRow(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "plainly", 1, CHECKED, "");
    rig.send("plainly", 0, null, "{'id':12,'amount':5}");
    rig.send("plainly", 0, "12", "{'id':2,'amount':-5}");
    // Under json the record's key, 7, need not be the row's.
    String[] values = {
      "{'id':12,'amount':-5}",
      "{'id':12,'amount':0.5}",
      "{'amount':NaN,'shop':{'id':7},'ID':12,'card':{'id':8}}",
      "12,6",
      "{'amount':6,'id':1",
      "{'id':2}{'id':12}",
      "{'amount':6}",
      null
    };
    for (String value : values) {
      rig.send("plainly", 0, "7", value);
    }
    for (int offset = 2; offset < 2 + values.length; offset++) {
      rig.sql(feed.awaitStallAt(offset, "offset " + offset));
    }
    assertThat(feed.rows()).containsExactly("12|5");
    assertThat(feed.rejects()).hasSize(1 + values.length);
  }

  @Test
  void soDoesADeleteWhoseKeyCannotBeRead(Rig rig) throws Exception {
    Feed binary = Feed.create(rig, "binary_delete", 1, CHECKED, UPSERT);
    binary.send(1, "{'amount':5}");
    rig.send(binary.name(), 0, "\0\0\0\1", null);
    Feed marked = Feed.create(rig, "nameless_delete", 1, CHECKED, "");
    rig.send(marked.name(), 0, null, "{'_op':'delete','nr':1}");
    marked.send(1, "{'id':1,'amount':5}");
    rig.send(marked.name(), 0, null, "{'_op':'delete','nr':1}");
    Feed event = Feed.create(rig, "unfit_delete", 1, CHECKED, DEBEZIUM);
    event.event(0, 1, "c", null, "{'id':1,'amount':5}");
    rig.send(event.name(), 0, null, "{'op':'d','before':{'id':'AQ=='}}");

    var _ = marked.awaitStallAt(2, "old row");
    var _ = event.awaitStallAt(1, "old row");
    var _ = binary.awaitStallAt(1, "old row");
    rig.sql("ALTER SOURCE binary_delete SET (key_format = 'integer')");
    assertThat(binary.rows()).isEmpty();
  }

  @Test
  void soDoesOneThatWouldWipeASerialColumn(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "ticketed", 1, "(id INT PRIMARY KEY, ticket SERIAL)", "");
    rig.sql("ALTER TABLE ticketed ALTER ticket DROP NOT NULL");
    feed.send(1, "{'id':1,'ticket':77}");
    feed.send(1, "{'id':1}");
    var _ = feed.awaitStallAt(1, "would wipe");
  }

  @Test
  void aPlaceholderInAFlattenedRecordKeepsTheStoredValue(Rig rig) throws Exception {
    for (String format : List.of("json", "upsert")) {
      String columns = "(id INT PRIMARY KEY, n SMALLINT, body TEXT)";
      Feed feed = Feed.create(rig, "unsent_" + format, 1, columns, ", format = '" + format + "'");
      feed.send(1, "{'id':1,'n':1,'body':'long'}");
      feed.send(1, "{'id':1,'n':2,'body':'__debezium_unavailable_value'}");
      assertThat(feed.rows()).containsExactly("1|2|long");
      feed.send(1, "{'id':1,'n':50000,'body':'longer'}");
      feed.send(1, "{'id':1,'n':3,'body':'__debezium_unavailable_value'}");
      rig.sql(feed.awaitStallAt(2, "old row"));
      var _ = feed.awaitStallAt(3, "a rejected record may have changed it");
      rig.sql("UPDATE %1$s SET body = 'longer'; DELETE FROM %1$s_rejects".formatted(feed.name()));
      assertThat(feed.rows()).containsExactly("1|3|longer");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aKeyThatADatabaseInsertsAgainBeatsItsTombstone(int partitions, Rig rig) throws Exception {
    Feed feed =
        Feed.create(
            rig, "reused_" + partitions, partitions, REVISED, DEBEZIUM + ", unchecked = 'all'");
    String event =
        "{'op':'%s','%s':%s,'source':{'connector':'mysql','db':'shop','file':'log.1','pos':4}}";
    for (int id = 1; id <= 2; id++) {
      String row = "{'id':" + id + ",'rev':%d,'amount':7}";
      feed.send(id, event.formatted("c", "after", row.formatted(5)));
      feed.send(id, event.formatted("d", "before", row.formatted(5)));
      if (id == 1) {
        assertThat(feed.rows()).isEmpty();
      }
      feed.send(id, event.formatted("c", "after", row.formatted(1)));
    }
    assertThat(feed.rows()).containsExactly("1|1|7", "2|1|7");
  }

  @Test
  void soDoesOneOfDebeziumsWhateverIsWrongWithIt(Rig rig) throws Exception {
    Map<String, String> corrections =
        Map.of(
            "unfit_value", "{'op':'u','after':{'id':1,'amount':50000000000}}",
            "unfit_move", "{'op':'u','before':{'id':1},'after':{'id':2,'amount':-1}}",
            "unfit_op", "{'op':'x'}",
            "unfit_identity", "{'op':'d','before':{'id':0,'amount':5}}");
    for (Map.Entry<String, String> bad : corrections.entrySet()) {
      Feed feed = Feed.create(rig, bad.getKey(), 1, CHECKED, DEBEZIUM);
      feed.event(0, 1, "c", null, "{'id':1,'amount':5}");
      feed.send(bad.getValue().contains("'id':0") ? 0 : 1, bad.getValue());
      feed.event(0, 9, "c", null, "{'id':9,'amount':9}");
    }
    for (String name : corrections.keySet()) {
      var _ = new Feed(rig, name).awaitStallAt(1, "old row");
      assertThat(rig.sql("SELECT * FROM " + name)).containsExactly("1|5");
    }
  }

  @Test
  void aStallShowsWithoutABreakWhileOtherPartitionsGetRecords(Rig rig) throws Exception {
    // With more partitions than nodes, the stalled one shares its reader with another.
    Feed feed = Feed.create(rig, "steady", 6, CHECKED, UPSERT);
    feed.send(1, "{'amount':5}");
    feed.send(1, "{'amount':-5}");
    var _ = feed.awaitStallAt(1, "steady_amount_check");
    Set<String> tries = new HashSet<>();
    for (int id = 10; tries.size() < 4; id++) {
      rig.send("steady", 1 + id % 5, "" + id, "{'amount':1}");
      List<String> stall =
          rig.sql(
              "SELECT last_error_at FROM dunlin.sources WHERE name = 'steady' AND kafka_partition = 0 AND state = 'stalled' AND lag = 1");
      assertThat(stall).hasSize(1);
      tries.addAll(stall);
    }
  }

  @Test
  void aBadRecordThatLosesToTheStoredRevisionIsOnlyListed(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "outdated", 1, REVISED, UPSERT);
    feed.send(1, "{'rev':5,'amount':50}");
    feed.send(1, "{'rev':4,'amount':'much'}");
    assertThat(feed.rows()).containsExactly("1|5|50");
    assertThat(feed.rejects()).containsExactly("1|22P02");
  }

  @Test
  void aCorrectionThatMovesARowOutOfTheRetentionMakesItLeave(Rig rig) throws Exception {
    String now = Instant.now().truncatedTo(ChronoUnit.MICROS).toString();
    String old = Instant.now().truncatedTo(ChronoUnit.MICROS).minus(2, ChronoUnit.HOURS).toString();
    for (String format : List.of("json", "upsert", "debezium")) {
      Feed feed =
          Feed.create(
              rig,
              "aged_" + format,
              1,
              "(id INT PRIMARY KEY, rev INT, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '1 hour'%s)"
                  .formatted(format.equals("json") ? "" : ", revision = 'rev'"),
              ", format = '%s'".formatted(format));
      String row = "{'id':%d,'rev':%d,'at':'%s'}";
      String value = format.equals("debezium") ? "{'op':'u','after':" + row + "}" : row;
      feed.send(1, value.formatted(1, 1, now));
      feed.send(1, value.formatted(1, 2, old));
      // Its row has expired, or was never read.
      feed.send(2, value.formatted(2, 2, old));
      feed.send(3, value.formatted(3, 5, now));
      feed.send(3, value.formatted(3, 4, old));
      feed.send(4, value.formatted(4, 1, old));
      feed.send(4, value.formatted(4, 2, now));
      rig.awaitRead(feed.name());
      assertThat(rig.sql("SELECT id FROM %s ORDER BY id".formatted(feed.name())))
          .as(format)
          .isEqualTo(format.equals("json") ? List.of("4") : List.of("3", "4"));
      assertThat(feed.rejects()).containsExactly("1|23514", "2|23514", "4|23514", "5|23514");
    }
  }

  @Test
  void aRecordBehindTheHorizonIsListedAfterTheRetentionHasGrown(Rig rig) throws Exception {
    Feed feed =
        Feed.create(
            rig,
            "lengthened",
            1,
            "(id INT PRIMARY KEY, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '1 hour')",
            ", format = 'upsert'");
    rig.awaitRows("SELECT (retention_horizon('lengthened') IS NOT NULL)::int", "1");
    rig.sql("ALTER TABLE lengthened SET (retention = '1 day')");
    String row = "{'id':%d,'at':'%s'}";
    Instant old = Instant.now().truncatedTo(ChronoUnit.MICROS).minus(2, ChronoUnit.HOURS);
    feed.send(1, row.formatted(1, old));
    feed.send(2, row.formatted(2, Instant.now().truncatedTo(ChronoUnit.MICROS)));
    rig.awaitRead(feed.name());
    assertThat(feed.rejects()).containsExactly("0|23514");

    // With no retention there is no horizon.
    rig.sql("ALTER TABLE lengthened RESET (retention)");
    feed.send(3, row.formatted(3, old));
    rig.awaitRows("SELECT id FROM lengthened ORDER BY id", "2", "3");
    assertThat(feed.rejects()).containsExactly("0|23514");
  }
}
