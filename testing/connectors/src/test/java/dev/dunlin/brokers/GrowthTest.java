package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A topic that gains partitions may have a key's records in several, in no known order. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class GrowthTest {
  private static final String PLAIN = "(id INT PRIMARY KEY, n INT)";
  private static final String UPSERT = ", format = 'upsert'";

  @Test
  void keysThatMoveBetweenOldPartitionsStallTheSourceUntilThatIsAccepted(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "thirds", 2, PLAIN, UPSERT);
    feed.send(1, "{'n':1}");
    rig.awaitRead("thirds");
    grow(rig, "thirds", 3);
    rig.send("thirds", 1, "{'id':1}", "{'n':2}");
    String accept = feed.awaitStallAt(1, "keys have moved");
    assertThat(rig.sql("SELECT * FROM thirds")).containsExactly("1|1");
    rig.sql(accept);
    assertThat(feed.rows()).containsExactly("1|2");

    grow(rig, "thirds", 6);
    rig.sql("ALTER SOURCE thirds SET (accept_partitions = '7')");
    rig.awaitRows("SELECT count(*) FROM dunlin.sources WHERE name = 'thirds'", "6");
    grow(rig, "thirds", 7);
    rig.send("thirds", 6, "{'id':1}", "{'n':3}");
    assertThat(feed.rows()).containsExactly("1|3");
  }

  @Test
  void revisionsKeepTheOrderButForADeleteThatHasNone(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "sorted", 2, PLAIN + " WITH (revision = 'n')", UPSERT);
    Feed events = Feed.create(rig, "appended", 2, "(id INT)", "");
    grow(rig, "sorted", 3);
    grow(rig, "appended", 3);
    events.send(1, "{'id':1}");
    rig.send("sorted", 1, "{'id':1}", "{'n':2}");
    rig.awaitRead("sorted");
    feed.send(1, "{'n':1}");
    assertThat(feed.rows()).containsExactly("1|2");
    assertThat(events.rows()).containsExactly("1");
    feed.send(2, null);
    var _ = feed.awaitStallAt(1, "a delete with no revision");
  }

  @Test
  void growthBeforeTheSourceWasCreatedIsNoticed(Rig rig) throws Exception {
    // No key is among both the oldest and the newest records of "large".
    Map<String, Integer> keyCounts = Map.of("small", 10, "large", 6000);
    for (Map.Entry<String, Integer> topic : keyCounts.entrySet()) {
      String name = "grew_" + topic.getKey();
      rig.createTopic(name, 2);
      fill(rig, name, 2, topic.getValue());
      grow(rig, name, 3);
      fill(rig, name, 3, topic.getValue());
      rig.sql("CREATE TABLE " + name + PLAIN);
      rig.createSource(name, UPSERT);
      var _ = new Feed(rig, name).awaitStallAt(0, "keys have moved");
    }
    rig.createTopic("never_grew", 3);
    fill(rig, "never_grew", 3, 6000);
    rig.sql("CREATE TABLE never_grew" + PLAIN);
    rig.createSource("never_grew", UPSERT);
    rig.awaitRows("SELECT count(*) FROM never_grew", "6000");
  }

  @Test
  void soAreKeysThatMovedOnTheWayToAMultiple(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "twice", 2, PLAIN, UPSERT);
    for (int partition = 0; partition < 2; partition++) {
      rig.send("twice", partition, "1" + partition, "{'n':1}");
    }
    // One reader may have both partitions, and reads neither once it has stalled.
    assertThat(feed.rows()).hasSize(2);
    // These hold both partitions up, as an outage would.
    for (int partition = 0; partition < 2; partition++) {
      rig.send("twice", partition, "1" + partition, "{'n':'bad'}");
    }
    var _ = feed.awaitStallAt(1, "old row");
    rig.send("twice", 1, "1", "{'n':1}");
    rig.send("twice", 0, "1", "{'n':2}");
    grow(rig, "twice", 6);
    var _ = feed.awaitStallAt(1, "keys have moved");
  }

  @Test
  void oneMovedKeyInTheMiddleOfABacklogIsNoticed(Rig rig) throws Exception {
    rig.createTopic("buried", 2);
    for (int partition = 0; partition < 2; partition++) {
      place(rig, "buried", partition, 10_000 * partition + 1000, 1000);
      rig.send("buried", partition, "1", "{'n':1}");
      place(rig, "buried", partition, 10_000 * partition + 2000, 1000);
    }
    var _ = follow(rig, "buried").awaitStallAt(0, "keys have moved");
  }

  @Test
  void aBacklogThatCannotBeCheckedStallsUntilThatIsAccepted(Rig rig) throws Exception {
    rig.createTopic("countless", 2);
    place(rig, "countless", 0, 0, 30_000);
    place(rig, "countless", 1, 30_000, 30_000);
    rig.sql(follow(rig, "countless").awaitStallAt(0, "too many keys"));
    rig.awaitRows("SELECT count(*) FROM countless", "60000");
  }

  @Test
  void aKeyThatMovesAfterTheSourceWasCreatedWaitsForTheBacklog(Rig rig) throws Exception {
    rig.createTopic("overtaken", 2);
    try (KafkaProducer<String, String> slow = rig.producer(Map.of("transactional.id", "slow"))) {
      // The open transaction has the old value read late, as a long backlog would.
      slow.initTransactions();
      slow.beginTransaction();
      slow.send(new ProducerRecord<>("overtaken", 1, "1", "{\"n\":1}")).get();
      rig.send("overtaken", 0, "2", "{'n':1}");
      Feed feed = follow(rig, "overtaken");
      rig.awaitRows("SELECT id FROM overtaken", "2");
      rig.send("overtaken", 0, "1", "{'n':2}");
      rig.awaitRows(
          "SELECT next_offset + lag FROM dunlin.sources WHERE name = 'overtaken' AND kafka_partition = 0",
          "2");
      slow.commitTransaction();
      acceptTie(feed);
      assertThat(feed.rows()).containsExactly("1|2", "2|1");
    }
  }

  @Test
  void aPartitionThatWaitsInVainShowsAsStalled(Rig rig) throws Exception {
    rig.createTopic("waiting", 2);
    try (KafkaProducer<String, String> slow = rig.producer(Map.of("transactional.id", "waits"))) {
      slow.initTransactions();
      slow.beginTransaction();
      slow.send(new ProducerRecord<>("waiting", 1, "1", "{\"n\":1}")).get();
      rig.send("waiting", 0, "2", "{'n':1}");
      Feed feed = follow(rig, "waiting");
      rig.awaitRows("SELECT id FROM waiting", "2");
      rig.send("waiting", 0, "2", "{'n':2}");
      String states = "SELECT DISTINCT state FROM dunlin.sources WHERE name = 'waiting'";
      rig.awaitRows(states + " AND last_error LIKE '%waits for earlier records%'", "stalled");
      slow.abortTransaction();
      assertThat(feed.rows()).containsExactly("2|2");
      rig.awaitRows(states, "running");
    }
  }

  @Test
  void aSourceThatIsBehindGoesOnAfterTwoDoublings(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "redoubled", 1, PLAIN, UPSERT);
    rig.send("redoubled", 0, "1", "{'n':0}");
    rig.send("redoubled", 0, "1", "{'n':'bad'}");
    String skip = feed.awaitStallAt(1, "old row");
    fill(rig, "redoubled", 1, 60_000);
    for (int count : List.of(2, 4)) {
      grow(rig, "redoubled", count);
      rig.awaitPartitions("redoubled", count);
      rig.awaitRows("SELECT count(*) FROM dunlin.sources WHERE name = 'redoubled'", "" + count);
      fill(rig, "redoubled", count, 100);
    }
    rig.sql(skip);
    rig.sql("ALTER SOURCE redoubled SET (accept_partitions = '4')");
    rig.awaitRead("redoubled");
    assertThat(rig.sql("SELECT n, count(*) FROM redoubled GROUP BY n ORDER BY n"))
        .containsExactly("1|59900", "4|100");
  }

  @Test
  void aCorrectionFromASlowClockInAnotherPartitionStallsTheSource(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "slow_clock", 2, PLAIN, UPSERT);
    long now = System.currentTimeMillis();
    try (KafkaProducer<String, String> both = rig.producer(Map.of("transactional.id", "clocks"))) {
      // So both are in Kafka before either is saved.
      both.initTransactions();
      both.beginTransaction();
      for (int n = 0; n < 2; n++) {
        both.send(
                new ProducerRecord<>("slow_clock", n, now - 600_000L * n, "1", "{\"n\":" + n + "}"))
            .get();
      }
      both.commitTransaction();
    }
    acceptTie(feed);
  }

  @Test
  void soDoesOneThatGoesBackFromAnAddedPartition(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "went_back", 1, PLAIN, UPSERT);
    grow(rig, "went_back", 2);
    rig.awaitRows(
        "SELECT state FROM dunlin.sources WHERE name = 'went_back'", "running", "running");
    long now = System.currentTimeMillis();
    try (KafkaProducer<String, String> both = rig.producer(Map.of("transactional.id", "back"))) {
      both.initTransactions();
      both.beginTransaction();
      both.send(new ProducerRecord<>("went_back", 1, now, "1", "{\"n\":1}")).get();
      both.send(new ProducerRecord<>("went_back", 0, now - 600_000, "1", "{\"n\":2}")).get();
      both.commitTransaction();
    }
    acceptTie(feed);
  }

  @Test
  void keysMoveWithNoStallIfTheProducersPauseWhilePartitionsAreAdded(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "paused", 2, PLAIN, UPSERT);
    fill(rig, "paused", 1, 100);
    rig.send("paused", 0, "500", null);
    assertThat(feed.rows()).hasSize(100);
    grow(rig, "paused", 4);
    String states = "SELECT state, count(*) FROM dunlin.sources WHERE name = 'paused' GROUP BY 1";
    rig.awaitRows(states, "running|4");
    rig.send("paused", 2, "500", "{'n':'bad'}");
    rig.send("paused", 2, "500", "{'n':2}");
    fill(rig, "paused", 2, 100);
    rig.awaitRows("SELECT DISTINCT n FROM paused", "2");
    // A reader asks for ties once a second, and takes the answer at its next look.
    Thread.sleep(4000);
    assertThat(rig.sql(states)).containsExactly("running|4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "unread_text | ''                    | {\"n\":\"bad\"}",
        "unread_rule | WITH (revision = 'n') | {\"n\":100}"
      })
  void aBadRecordStallsItOnceItsKeysEarlierRecordIsRead(
      String name, String with, String bad, Rig rig) throws Exception {
    Feed feed =
        Feed.create(rig, name, 2, "(id INT PRIMARY KEY, n INT CHECK (n < 9)) " + with, UPSERT);
    try (KafkaProducer<String, String> slow = rig.producer(Map.of("transactional.id", name))) {
      rig.send(name, 1, "2", "{'n':1}");
      rig.awaitRead(name);
      slow.initTransactions();
      slow.beginTransaction();
      slow.send(new ProducerRecord<>(name, 1, "1", "{\"n\":1}")).get();
      rig.send(name, 0, "1", bad);
      // In one partition, a good record may follow a bad one of its key.
      rig.send(name, 0, "3", bad);
      rig.send(name, 0, "3", "{'n':3}");
      rig.awaitRows("SELECT n FROM %s WHERE id = 3".formatted(name), "3");
      slow.commitTransaction();
    }
    rig.awaitRows(
        "SELECT DISTINCT state FROM dunlin.sources WHERE name = '%s' AND last_error LIKE '%%key (1)%%'"
            .formatted(feed.name()),
        "stalled");
  }

  @Test
  void oneWithNoKeyStallsItAtOnceThoughTheTableIsEmpty(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "unread_key", 2, PLAIN, "");
    rig.send("unread_key", 0, null, "{'n':2,'i");
    var _ = feed.awaitStallAt(0, "old row");
  }

  @Test
  void anOldRecordThatIsReadLastStallsItAndLosesOnceThatIsAccepted(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "lagging", 2, PLAIN, UPSERT);
    long earlier = System.currentTimeMillis() - 1;
    try (KafkaProducer<String, String> slow = rig.producer(Map.of("transactional.id", "lags"))) {
      slow.initTransactions();
      slow.beginTransaction();
      for (String key : List.of("1", "2", "4")) {
        slow.send(new ProducerRecord<>("lagging", 1, earlier, key, "{\"n\":1}")).get();
      }
      slow.send(new ProducerRecord<>("lagging", 1, earlier, "3", (String) null)).get();
      rig.send("lagging", 0, "1", "{'n':2}");
      rig.send("lagging", 0, "2", null);
      rig.send("lagging", 0, "3", "{'n':2}");
      rig.awaitRows("SELECT count(*) FROM lagging", "2");
      slow.commitTransaction();
    }
    acceptTie(feed);
    assertThat(feed.rows()).containsExactly("1|2", "3|2", "4|1");
    assertThat(rig.sql("SELECT key FROM lagging_rejects ORDER BY 1"))
        .containsExactly("1", "2", "3");
  }

  @Test
  void aRecordThatShowsLateWithAnEarlierTimestampStallsTheSource(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "surfaced", 2, PLAIN, UPSERT);
    long earlier = System.currentTimeMillis();
    rig.producer.send(new ProducerRecord<>("surfaced", 0, earlier + 1, "1", "{\"n\":2}")).get();
    assertThat(feed.rows()).containsExactly("1|2");
    Thread.sleep(3000);
    rig.producer.send(new ProducerRecord<>("surfaced", 1, earlier, "1", "{\"n\":1}")).get();
    acceptTie(feed);
  }

  @Test
  void aTimestampColumnSettlesNoTie(Rig rig) throws Exception {
    String columns = "(id INT PRIMARY KEY, n INT, at TIMESTAMPTZ) WITH (revision = 'at')";
    rig.createTopic("stamp_tie", 2);
    long now = System.currentTimeMillis();
    for (int part = 0; part < 2; part++) {
      rig.producer
          .send(new ProducerRecord<>("stamp_tie", part, now, "1", "{\"n\":" + part + "}"))
          .get();
    }
    rig.sql("CREATE TABLE stamp_tie " + columns);
    rig.createSource("stamp_tie", UPSERT + ", timestamp_column = 'at'");
    rig.awaitRows(
        "SELECT DISTINCT state FROM dunlin.sources WHERE name = 'stamp_tie' AND last_error LIKE '%key (1)%'",
        "stalled");
  }

  @Test
  void recordsOfTwoPartitionsWithOneTimestampStallTheSourceIfTheyDiffer(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "unordered", 2, PLAIN, UPSERT);
    long earlier = System.currentTimeMillis() - 1;
    try (KafkaProducer<String, String> both =
        rig.producer(Map.of("transactional.id", "unordered"))) {
      both.initTransactions();
      both.beginTransaction();
      for (int partition = 0; partition < 2; partition++) {
        both.send(new ProducerRecord<>("unordered", partition, earlier, "1", "{\"n\":1}")).get();
        both.send(
                new ProducerRecord<>(
                    "unordered", partition, earlier, "7", "{\"n\":" + partition + "}"))
            .get();
      }
      both.commitTransaction();
    }
    rig.awaitRows(
        "SELECT DISTINCT state FROM dunlin.sources WHERE name = 'unordered' AND last_error LIKE '%key (7) has different records%'",
        "stalled");
    rig.send("unordered", 0, "7", "{'n':5}");
    rig.sql("ALTER SOURCE unordered SET (accept_partitions = '2')");
    assertThat(feed.rows()).containsExactly("1|1", "7|5");
  }

  private static void acceptTie(Feed feed) throws Exception {
    feed.rig()
        .awaitRows(
            "SELECT DISTINCT state FROM dunlin.sources WHERE name = '%s' AND state = 'stalled' AND last_error LIKE '%%two partitions%%'"
                .formatted(feed.name()),
            "stalled");
    feed.rig().sql("ALTER SOURCE %s SET (accept_partitions = '2')".formatted(feed.name()));
  }

  private static Feed follow(Rig rig, String topic) throws Exception {
    rig.sql("CREATE TABLE " + topic + PLAIN);
    rig.createSource(topic, UPSERT);
    return new Feed(rig, topic);
  }

  /** As a producer with a partitioner of its own does. */
  private static void place(Rig rig, String topic, int partition, int firstKey, int keyCount)
      throws Exception {
    sendAll(
        rig,
        topic,
        keyCount,
        i -> new ProducerRecord<>(topic, partition, "" + (firstKey + i), "{\"n\":1}"));
  }

  private static void grow(Rig rig, String topic, int count) throws Exception {
    rig.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(count))).all().get();
    Rig.await(() -> partitionsOf(rig, topic), count);
  }

  private static int partitionsOf(Rig rig, String topic) {
    try (KafkaProducer<String, String> fresh = rig.producer(Map.of())) {
      return fresh.partitionsFor(topic).size();
    }
  }

  /** A new producer knows the topic's partitions, and its partitioner places the keys. */
  private static void fill(Rig rig, String topic, int value, int keyCount) throws Exception {
    sendAll(
        rig, topic, keyCount, id -> new ProducerRecord<>(topic, "" + id, "{\"n\":" + value + "}"));
  }

  private static void sendAll(
      Rig rig, String topic, int count, IntFunction<ProducerRecord<String, String>> records)
      throws Exception {
    long endBefore = rig.end(topic);
    try (KafkaProducer<String, String> producer = rig.producer(Map.of())) {
      for (int i = 0; i < count; i++) {
        var _ = producer.send(records.apply(i));
      }
    }
    assertThat(rig.end(topic) - endBefore).as("records that Kafka took").isEqualTo(count);
  }
}
