package dev.dunlin.brokers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test does what a stalled source says, and must end with the right table. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class StallAdviceTest {
  private static final String PLAIN = "(id INT PRIMARY KEY, rev INT, n SMALLINT)";
  private static final String REVISED = PLAIN + " WITH (revision = 'rev')";

  @ParameterizedTest
  @CsvSource({
    "upsert, true, compact",
    "upsert, false, compact",
    "json, false, compact",
    "upsert, false, delete"
  })
  void afterACompactedDelete(String format, boolean hasRevisions, String firstPolicy, Rig rig)
      throws Exception {
    String name = "lagged_" + format + "_" + hasRevisions + "_" + firstPolicy;
    rig.createTopic(
        name,
        1,
        Map.of(
            "cleanup.policy",
            firstPolicy,
            "segment.ms",
            "1",
            "min.cleanable.dirty.ratio",
            "0",
            "delete.retention.ms",
            firstPolicy.equals("compact") ? "100" : "3600000"));
    String columns = hasRevisions ? REVISED : PLAIN;
    String options = ", format = '" + format + "'";
    rig.sql("CREATE TABLE " + name + columns);
    rig.createSource(name, options);
    Feed feed = new Feed(rig, name);
    for (int id = 1; id <= 3; id++) {
      feed.send(id, "{'id':" + id + ",'rev':1,'n':1}");
    }
    rig.awaitRead(name);
    // Under another key, so that compaction leaves no gap before the source has stalled.
    rig.send(name, 0, "1", "{'id':1,'rev':2,'n':50000}");
    var _ = feed.awaitStallAt(3, "old row");
    rig.configure(name, "cleanup.policy", "compact");
    rig.configure(name, "delete.retention.ms", 100);
    ProducerRecord<String, String> delete = new ProducerRecord<>(name, Rig.json("{'id':2}"), null);
    delete.headers().add("_op", "delete".getBytes(UTF_8));
    rig.producer.send(delete).get();
    Rig.await(
        () -> {
          feed.send(4, "{'id':4,'rev':1,'n':1}");
          return isGone(rig, name, 4);
        },
        true);
    rig.sql("ALTER TABLE " + name + " ALTER n TYPE INT");

    reload(feed, feed.awaitErrorAt(3, "compaction"), columns.replace("SMALLINT", "INT"), options);
    assertThat(feed.rows()).containsExactly("1|2|50000", "3|1|1", "4|1|1");
  }

  @Test
  void atATruncateOfATableWithRevisions(Rig rig) throws Exception {
    String options = ", format = 'debezium'";
    Feed feed = Feed.create(rig, "refilled", 1, REVISED, options);
    feed.event(0, 1, "c", null, "{'id':1,'rev':5,'n':1}");
    feed.event(0, 2, "c", null, "{'id':2,'rev':5,'n':1}");
    feed.event(0, 0, "t", null, null);
    feed.event(0, 1, "c", null, "{'id':1,'rev':1,'n':2}");
    String advice = feed.awaitErrorAt(2, "truncate");
    String start = advice.replaceFirst("(?s).* with (start_offsets = '[^']*').*", "$1");
    reload(feed, advice, REVISED, options + ", " + start);
    assertThat(feed.rows()).containsExactly("1|1|2");
  }

  @Test
  void afterKafkaHasDeletedRecordsOfASourceWhoseNameNeedsQuotes(Rig rig) throws Exception {
    rig.createTopic("quoted", 1);
    rig.sql("CREATE TABLE quoted (id INT)");
    rig.send("quoted", 0, null, "{'id':1}");
    rig.send("quoted", 0, null, "{'id':2}");
    rig.admin
        .deleteRecords(Map.of(new TopicPartition("quoted", 0), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();
    rig.sql(
        "CREATE SOURCE \"My Feed\" INTO quoted WITH (%s, start_offsets = '0:0')"
            .formatted(rig.options("quoted")));
    rig.sql(new Feed(rig, "My Feed").awaitStallAt(0, "no longer has"));
    rig.awaitRows("SELECT id FROM quoted", "2");
  }

  private static boolean isGone(Rig rig, String topic, long offset) {
    return !rig.offsets(topic, offset).contains(offset);
  }

  private static void reload(Feed feed, String advice, String columns, String options)
      throws Exception {
    Rig rig = feed.rig();
    // No reader could be quick enough for the retention that has caused a stall.
    rig.configure(feed.name(), "delete.retention.ms", 3_600_000);
    if (advice.contains("drop the table")) {
      rig.sql("DROP TABLE " + feed.name() + " CASCADE");
      rig.sql("CREATE TABLE " + feed.name() + columns);
    } else {
      assertThat(advice).contains("empty its table");
      rig.sql("DROP SOURCE " + feed.name());
      rig.sql("DELETE FROM " + feed.name());
    }
    rig.createSource(feed.name(), options);
  }
}
