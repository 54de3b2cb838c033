package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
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
  void eventsThatConnectRepeatsWaitUntilTheyHaveCaughtUp(Rig rig) throws Exception {
    Upstream database = Upstream.of(rig, "repeated", "");
    database.transfer(1);
    database.transfer(2);
    rig.awaitRead("repeated");
    database.update(1, 2, 2, -1);
    database.end(1, 2);
    var _ = database.feed.awaitStallAt(4, "the rest of it has not come");
    assertThat(database.shown()).containsExactly("1|2", "2|-2");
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

  /** Writes what a connector with {@code provide.transaction.metadata} would. */
  private record Upstream(Feed feed) {
    static Upstream of(Rig rig, String name, String options) throws Exception {
      rig.createTopic(name + ".transaction", 1);
      return new Upstream(
          Feed.create(
              rig, name, 1, "(id INT PRIMARY KEY, n SMALLINT)", ", format = 'debezium'" + options));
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
