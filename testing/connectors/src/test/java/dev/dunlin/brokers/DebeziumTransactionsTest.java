package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A table shows all of a transaction's events, or none. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class DebeziumTransactionsTest {
  @Test
  void aTransactionWaitsForItsLastEventAndForItsEnd(Rig rig) throws Exception {
    Upstream database = Upstream.of(rig, "awaited", "");
    database.update(1, 1, 1, 10);
    database.update(1, 2, 2, -10);
    database.update(2, 1, 1, 20);
    database.end(2, 2);
    var _ = database.feed.awaitStallAt(2, "the rest of it has not come");
    assertThat(database.shown()).containsExactly("1|10", "2|-10");
    database.update(2, 2, 2, -20);
    assertThat(database.feed.rows()).containsExactly("1|20", "2|-20");
  }

  @Test
  void eventsThatConnectRepeatsNeverShow(Rig rig) throws Exception {
    Upstream database = Upstream.of(rig, "repeated", "");
    database.transfer(1);
    database.transfer(2);
    rig.awaitRead("repeated");
    database.update(1, 2, 2, -1);
    database.end(1, 2);
    assertThat(database.feed.rows()).containsExactly("1|2", "2|-2");
    database.transfer(2);
    assertThat(database.feed.rows()).containsExactly("1|2", "2|-2");
  }

  @Test
  void badCorrectionsHoldBackTheirWholeTransactionUntilEachIsSkipped(Rig rig) throws Exception {
    Upstream database = Upstream.of(rig, "withheld", ", unchecked = 'transactions'");
    database.transfer(1);
    database.update(2, 1, 3, 5);
    database.update(2, 2, 1, 50_000);
    database.update(2, 3, 2, 50_000);
    database.end(2, 3);
    for (int offset = 3; offset <= 4; offset++) {
      String skip = database.feed.awaitStallAt(2, "offset " + offset);
      assertThat(database.shown()).containsExactly("1|1", "2|-1");
      rig.sql(skip);
    }
    assertThat(database.feed.rows()).containsExactly("1|1", "2|-1", "3|5");
  }

  @Test
  void oneThatIsTooLargeStallsTheSourceUntilItsPartsAreAccepted(@TempDir Path folder)
      throws Exception {
    // It takes all of a node's memory for records, which other tests' sources need.
    try (Rig rig = new Rig(folder, 3, 384, "--cores-per-node=1")) {
      Upstream database = Upstream.of(rig, "outsized", "");
      database.transfer(1);
      String padding = ",'_padding':'" + "x".repeat(200_000) + "'";
      for (int id = 1; id <= 100; id++) {
        database.event(2, id, "'op':'u','after':{'id':" + id + ",'n':7}" + padding);
      }
      database.end(2, 100);
      String accept = database.feed.awaitStallAt(2, "too large");
      assertThat(database.shown()).containsExactly("1|1", "2|-1");
      rig.sql(accept);
      rig.awaitRows("SELECT count(*), sum(n) FROM outsized", "100|700");
    }
  }

  @Test
  void soDoesOneWithATruncate(Rig rig) throws Exception {
    Upstream database = Upstream.of(rig, "emptied_whole", "");
    database.transfer(1);
    database.event(2, 1, "'op':'t'");
    database.update(2, 2, 3, 0);
    database.end(2, 2);
    rig.sql(database.feed.awaitStallAt(2, "a truncate"));
    assertThat(database.feed.rows()).containsExactly("3|0");
  }

  @Test
  void onesThatFitTheMemoryOnlyInTurnStayWhole(@TempDir Path folder) throws Exception {
    try (Rig rig = new Rig(folder, 3, 384, "--cores-per-node=1")) {
      List<Upstream> databases = new ArrayList<>();
      for (int table = 0; table < 9; table++) {
        databases.add(Upstream.of(rig, "crowded" + table, ", unchecked = 'transactions'"));
        databases.getLast().transfer(1);
        rig.awaitRead("crowded" + table);
      }
      String padding = ",'_padding':'" + "x".repeat(200_000) + "'";
      for (int id = 1; id <= 40; id++) {
        for (Upstream database : databases) {
          assertThat(database.shown()).containsExactly("1|1", "2|-1");
          database.event(2, id, "'op':'u','after':{'id':" + id + ",'n':7}" + padding);
        }
      }
      for (Upstream database : databases) {
        database.end(2, 40);
      }
      for (Upstream database : databases) {
        assertThat(database.feed.rows()).hasSize(40);
      }
    }
  }

  @Test
  void repeatsNeedNotFitTheMemory(@TempDir Path folder) throws Exception {
    try (Rig rig = new Rig(folder, 3, 384, "--cores-per-node=1")) {
      Upstream database = Upstream.of(rig, "resent", "");
      String padding = ",'_padding':'" + "x".repeat(200_000) + "'";
      for (int round = 0; round < 2; round++) {
        for (int n = 1; n <= 80; n++) {
          database.event(n, 1, "'op':'u','after':{'id':1,'n':" + n + "}" + padding);
          database.end(n, 1);
        }
        assertThat(database.feed.rows()).containsExactly("1|80");
      }
    }
  }

  @Test
  void anEventThatTheFirstSendingLostIsSavedWithAllLaterOnes(Rig rig) throws Exception {
    Upstream database = Upstream.of(rig, "lookalike", "");
    database.transfer(1);
    database.transfer(3);
    rig.awaitRead("lookalike");
    database.transfer(1);
    database.update(2, 1, 1, 20);
    database.update(2, 2, 3, 30);
    database.end(2, 2);
    database.transfer(3);
    assertThat(database.feed.rows()).containsExactly("1|3", "2|-3", "3|30");
  }

  @Test
  void aNewReaderKnowsRepeatsAfterATombstoneAndInTheirMidst(Rig rig) throws Exception {
    Upstream database = Upstream.of(rig, "recalled", "");
    database.transfer(1);
    database.transfer(2);
    database.delete(3, 1, 9);
    database.end(3, 1);
    rig.awaitRead("recalled");
    for (int id = 1; id <= 2; id++) {
      rig.sql("ALTER SOURCE recalled SET (ignore_fields = 'reader" + id + "')");
      database.update(1, id, id, id == 1 ? 1 : -1);
      assertThat(database.feed.rows()).containsExactly("1|2", "2|-2");
    }
  }

  @Test
  void aKeyMayBeDeletedAndInsertedWhileTheDatabaseLacksAColumn(Rig rig) throws Exception {
    Upstream database = Upstream.of(rig, "reinserted", "");
    database.transfer(1);
    rig.awaitRead("reinserted");
    rig.sql("ALTER TABLE reinserted ADD COLUMN note TEXT");
    rig.sql("UPDATE reinserted SET note = 'old'");
    database.delete(2, 1, 1);
    database.event(2, 2, "'op':'c','after':{'id':1,'n':70}");
    database.end(2, 2);
    rig.awaitRows("SELECT id, n FROM reinserted WHERE note IS NULL", "1|70");
  }

  /** Writes what a connector with {@code provide.transaction.metadata} would. */
  private record Upstream(Feed feed) {
    static Upstream of(Rig rig, String name, String options) throws Exception {
      rig.createTopic(name + ".transaction", 1);
      return new Upstream(
          Feed.create(
              rig,
              name,
              1,
              "(id INT PRIMARY KEY, n SMALLINT)",
              ", format = 'debezium', topic_prefix = '%s', database_table = 't'%s"
                  .formatted(name, options)));
    }

    List<String> shown() throws SQLException {
      return feed.rig().sql("SELECT * FROM " + feed.name() + " ORDER BY id");
    }

    void transfer(int transaction) throws Exception {
      update(transaction, 1, 1, transaction);
      update(transaction, 2, 2, -transaction);
      end(transaction, 2);
    }

    void update(int transaction, int order, int id, int n) throws Exception {
      event(transaction, order, "'op':'u','after':{'id':%d,'n':%d}".formatted(id, n));
    }

    void delete(int transaction, int order, int id) throws Exception {
      event(transaction, order, "'op':'d','before':{'id':%d}".formatted(id));
      feed.send(0, null);
    }

    void event(int transaction, int order, String fields) throws Exception {
      int lsn = 1000 * transaction + order;
      feed.send(
          0,
          """
          {%s,'transaction':{'id':'%d:%d','data_collection_order':%d},
           'source':{'connector':'other','db':'shop','schema':'public','table':'t','name':'%s',
                     'txId':%2$d,'sequence':'[\\'%6$d\\',\\'%3$d\\']'}}
          """
              .formatted(fields, transaction, lsn, order, feed.name(), 1000 * transaction));
    }

    void end(int transaction, int count) throws Exception {
      String end =
          "{'status':'END','id':'%d:9','data_collections':[{'data_collection':'public.other','event_count':1},{'data_collection':'public.t','event_count':%d}]}"
              .formatted(transaction, count);
      feed.rig().send(feed.name() + ".transaction", 0, null, end);
    }
  }
}
