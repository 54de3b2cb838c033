package dev.dunlin.brokers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a killed connector sends again never shows, whichever database it follows. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class DebeziumRepeatsTest {
  private static final String COLUMNS =
      "(id INT PRIMARY KEY, rev INT, n INT) WITH (revision = 'rev')";
  private static final String UNCHECKED = ", format = 'debezium', unchecked = 'all'";

  /** Debezium 3.7.1 wrote them for MySQL 8.4. It was killed after 14, and sent 12 again. */
  @Test
  void theRecordsOfARealConnectorChangeNothingTheSecondTime(Rig rig) throws Exception {
    List<String> records;
    try (InputStream in = getClass().getResourceAsStream("debezium/mysql-killed.tsv")) {
      records = new String(in.readAllBytes(), UTF_8).lines().toList();
    }
    Feed feed = Feed.create(rig, "mysql_killed", 1, COLUMNS, UNCHECKED);
    for (int r = 0; r < records.size(); r++) {
      String[] record = records.get(r).split("\t", 2);
      rig.send(feed.name(), 0, record[0], record[1].equals("null") ? null : record[1]);
      if (r >= 13 && r < 26) {
        assertThat(feed.rows())
            .as("after record %d", r)
            .containsExactly("3|2|11", "8|1|0", "9|1|0");
      }
    }
    assertThat(feed.rows()).containsExactly("2|1|20", "3|2|11", "8|1|0", "9|1|0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          mysql     |  1 | 'file':'binlog.000001','pos':%d
          mariadb   |  2 | 'file':'log.%06d','pos':4
          sqlserver |  1 | 'commit_lsn':'00000027:%1$08x:0005','change_lsn':'00000027:%1$08x:0003'
          oracle    |  1 | 'commit_scn':'%1$d','scn':'7'
          mysql     | 33 | 'file':'binlog.000001','pos':%d
          other     | 33 | 'txId':%1$d,'sequence':'[\\'%1$d0\\',\\'%1$d1\\']'
          """)
  void aRepeatedInsertLeavesItsRowDeletedAndANewOneDoesNot(
      String connector, int partitions, String place, Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "again_" + connector + partitions, partitions, COLUMNS, UNCHECKED);
    String source = "'connector':'%s','db':'shop',".formatted(connector);
    feed.send(1, event("c", source + place.formatted(99)));
    feed.send(1, event("d", source + place.formatted(100)));
    for (int sending = 2; sending <= 3; sending++) {
      feed.send(1, event("c", source + place.formatted(99)));
      assertThat(feed.rows()).isEmpty();
      // A new reader begins among the repeats.
      rig.sql("ALTER SOURCE %s SET (ignore_fields = 'x%d')".formatted(feed.name(), sending));
      feed.send(1, event("d", source + place.formatted(100)));
    }
    feed.send(1, event("c", source + place.formatted(101)));
    assertThat(feed.rows()).containsExactly("1|1|7");
  }

  @Test
  void aNewEventAtAnEarlierPlaceIsApplied(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "log_reset", 1, COLUMNS, UNCHECKED);
    String source = "'connector':'mysql','db':'shop','file':'binlog.000001','pos':%d,'ts_ms':%d";
    feed.send(1, event("c", source.formatted(100, 1000)));
    feed.send(1, event("d", source.formatted(200, 1000)));
    feed.send(1, event("c", source.formatted(100, 2000)));
    assertThat(feed.rows()).containsExactly("1|1|7");
  }

  @Test
  void aDatabaseWhoseEventsHaveNoPlaceStallsTheSource(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "no_place", 1, COLUMNS, UNCHECKED);
    feed.send(1, event("c", "'connector':'vitess','db':'shop'"));
    var _ = feed.awaitErrorAt(0, "use the format upsert");
    assertThat(rig.sql("TABLE no_place")).isEmpty();
  }

  private static String event(String op, String source) {
    return "{'op':'%s','%s':{'id':1,'rev':1,'n':7},'source':{%s}}"
        .formatted(op, op.equals("d") ? "before" : "after", source);
  }
}
