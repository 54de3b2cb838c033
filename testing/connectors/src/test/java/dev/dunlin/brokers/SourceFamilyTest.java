package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.admin.NewPartitions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** A version has all of a transaction's events or none, across tables and partitions. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class SourceFamilyTest {
  @Test
  void aTransactionWaitsForItsEventInAnotherTable(Rig rig) throws Exception {
    Shop shop = Shop.of(rig, "two_tables", 1);
    shop.send(shop.event("a", 0, 1, 1, 1, 5), shop.end(1, 1, 1));
    shop.awaitError("a", "has not come for \"two_tables_b\"");
    assertThat(rig.sql(shop.sums())).containsExactly("0|0");
    shop.send(shop.event("b", 0, 1, 1, 1, -5), shop.end(1, 1, 1));
    rig.awaitRows(shop.sums(), "5|-5");
  }

  @Test
  void andForItsEventInAnotherPartition(Rig rig) throws Exception {
    Shop shop = Shop.of(rig, "three_parts", 3);
    shop.send(shop.event("a", 0, 1, 2, 3, 5), shop.end(1, 2, 0));
    shop.awaitError("a", "has not come for \"three_parts_a\"");
    assertThat(rig.sql(shop.sums())).containsExactly("0|0");
    shop.send(shop.event("a", 1, 1, 1, 1, 2), shop.end(1, 2, 0));
    rig.awaitRows(shop.sums(), "7|0");
  }

  @Test
  void aBadCorrectionHoldsBackTheOtherTablesPart(Rig rig) throws Exception {
    Shop shop = Shop.of(rig, "bad_half", 1);
    shop.send(shop.event("a", 0, 1, 1, 1, 5), shop.event("b", 0, 1, 1, 1, -5), shop.end(1, 1, 1));
    shop.send(
        shop.event("a", 0, 2, 1, 1, 6), shop.event("b", 0, 2, 1, 1, 50_000), shop.end(2, 1, 1));
    String error = shop.awaitError("b", "skip_corrections");
    rig.awaitRows(shop.sums(), "5|-5");
    rig.sql(error.substring(error.lastIndexOf("ALTER SOURCE")));
    rig.awaitRows(shop.sums(), "6|-5");
  }

  @Test
  void aSourceThatAcceptsPartsGoesOnWithoutAStalledOne(Rig rig) throws Exception {
    Shop shop = Shop.of(rig, "lone_half", 1);
    rig.sql("ALTER SOURCE lone_half_a SET (unchecked = 'transactions')");
    for (int n = 1; n <= 50; n++) {
      shop.send(
          shop.event("a", 0, n, 1, 1, n),
          shop.event("b", 0, n, 1, 1, n == 2 ? 50_000 : -n),
          shop.end(n, 1, 1));
    }
    rig.awaitRows(shop.sums(), "50|-1");
    String error = shop.awaitError("b", "skip_corrections");
    rig.sql(error.substring(error.lastIndexOf("ALTER SOURCE")));
    rig.awaitRows(shop.sums(), "50|-50");
  }

  @Test
  void noSourceWaitsForEventsThatAnotherWasToldToSkip(Rig rig) throws Exception {
    Shop shop = Shop.of(rig, "skipped_half", 1);
    rig.sql("DROP SOURCE skipped_half_a");
    shop.send(shop.event("a", 0, 1, 1, 1, 5), shop.event("b", 0, 1, 1, 1, -5), shop.end(1, 1, 1));
    rig.awaitRows(shop.sums(), "0|-5");
    rig.sql("DROP SOURCE skipped_half_b");
    shop.createSource("late_b", "b", ", start = 'latest'");
    shop.createSource("late_a", "a", "");
    rig.awaitRows(shop.sums(), "5|-5");
  }

  @Test
  void totalsHoldThroughRepeatsNewReadersAndNewPartitions(Rig rig) throws Exception {
    long seed = 50;
    Random random = new Random(seed);
    Shop shop = Shop.of(rig, "busy_shop", 2);
    List<Message> sent = new ArrayList<>();
    int total = 0;
    for (int transaction = 1; transaction <= 60; transaction++) {
      if (transaction == 41) {
        rig.admin
            .createPartitions(Map.of(shop.topic("a"), NewPartitions.increaseTo(4)))
            .all()
            .get();
        rig.awaitPartitions(shop.topic("a"), 4);
      }
      int count = 1 + random.nextInt(4);
      List<Message> messages = new ArrayList<>();
      for (int order = 1; order <= count; order++) {
        int partition = random.nextInt(transaction > 40 ? 4 : 2);
        total++;
        messages.add(shop.event("a", partition, transaction, order, total, 1));
        messages.add(shop.event("b", random.nextInt(2), transaction, order, total, -1));
      }
      // The end may overtake events of other topics.
      messages.add(random.nextInt(messages.size() + 1), shop.end(transaction, count, count));
      for (Message message : messages) {
        shop.send(message);
        assertThat(rig.sql(shop.sums()).getFirst()).as("seed " + seed).matches("(\\d+)\\|-?\\1");
      }
      sent.addAll(messages);
      if (transaction == 20) {
        shop.send(sent.subList(7, sent.size()).toArray(Message[]::new));
      } else if (transaction % 9 == 0) {
        rig.sql("ALTER SOURCE busy_shop_b SET (ignore_fields = 'f%d')".formatted(transaction));
      }
    }
    rig.awaitRows(shop.sums(), total + "|" + -total);
  }

  @Test
  void aRowThatMovesBetweenTwoTablesIsInTheirUnionOnce(Rig rig) throws Exception {
    Shop shop = Shop.of(rig, "united", 1);
    rig.sql(
        "CREATE MATERIALIZED VIEW united AS SELECT * FROM united_a UNION ALL SELECT * FROM united_b");
    shop.send(shop.event("a", 0, 1, 1, 1, 1), shop.end(1, 1, 0));
    rig.awaitRows("TABLE united", "1|1");
    for (int n = 2; n <= 9; n++) {
      shop.send(
          shop.event(n % 2 == 0 ? "a" : "b", 0, n, 1, 1, n - 1).asDelete(), shop.end(n, 1, 1));
      assertThat(rig.sql("TABLE united")).containsExactly("1|" + (n - 1));
      shop.send(shop.event(n % 2 == 0 ? "b" : "a", 0, n, 1, 1, n));
      Rig.await(() -> assertThat(rig.sql("TABLE united")).hasSize(1).actual(), List.of("1|" + n));
    }
  }

  @Test
  void renamedTopicsOfOneConnectorWaitForEachOther(Rig rig) throws Exception {
    Shop shop = new Shop(rig, "routed", ".").create(1);
    shop.send(shop.event("a", 0, 1, 1, 1, 5), shop.event("b", 0, 1, 1, 1, -5), shop.end(1, 1, 1));
    rig.awaitRows(shop.sums(), "5|-5");
    shop.send(shop.event("a", 0, 2, 1, 1, 6), shop.end(2, 1, 1));
    shop.awaitError("a", "has not come for \"routed_b\"");
    assertThat(rig.sql(shop.sums())).containsExactly("5|-5");
    shop.send(shop.event("b", 0, 2, 1, 1, -6), shop.end(2, 1, 1));
    rig.awaitRows(shop.sums(), "6|-6");
  }

  @Test
  void soDoThoseWhoseNamesTellNothingEvenBeforeTheirFirstEvents(Rig rig) throws Exception {
    Shop shop = new Shop(rig, "nameless", "_").create(1);
    shop.send(shop.event("a", 0, 1, 1, 1, 5), shop.end(1, 1, 1));
    shop.awaitError("a", "has not come for \"nameless_b\"");
    assertThat(rig.sql(shop.sums())).containsExactly("0|0");
    shop.send(shop.event("b", 0, 1, 1, 1, -5), shop.end(1, 1, 1));
    rig.awaitRows(shop.sums(), "5|-5");
    for (int n = 2; n <= 10; n++) {
      shop.send(shop.event("b", 0, n, 1, 1, -5 * n), shop.end(n, 1, 1));
      assertThat(rig.sql(shop.sums())).containsExactly("%d|-%<d".formatted(5 * n - 5));
      shop.send(shop.event("a", 0, n, 1, 1, 5 * n));
      rig.awaitRows(shop.sums(), "%d|-%<d".formatted(5 * n));
    }
  }

  @Test
  void soDoThoseWhoseTablesAreNamedWithNoSchema(Rig rig) throws Exception {
    Shop shop = Shop.of(rig, "bare", 1);
    rig.sql("ALTER SOURCE bare_b SET (database_table = 'b')");
    shop.send(shop.event("a", 0, 1, 1, 1, 5), shop.end(1, 1, 1));
    shop.awaitError("a", "has not come for \"bare_b\"");
    shop.send(shop.event("b", 0, 1, 1, 1, -5), shop.end(1, 1, 1));
    rig.awaitRows(shop.sums(), "5|-5");
  }

  @Test
  void noSourceWaitsForADeleteThatAnotherHasSaved(Rig rig) throws Exception {
    Shop shop = Shop.of(rig, "ahead", 1);
    rig.sql("ALTER SOURCE ahead_b SET (unchecked = 'transactions')");
    shop.send(shop.event("a", 0, 1, 1, 1, 5), shop.event("b", 0, 1, 1, 1, -5), shop.end(1, 1, 1));
    shop.send(
        shop.event("a", 0, 2, 1, 1, 50_000),
        shop.event("a", 0, 2, 2, 2, 1),
        shop.event("b", 0, 2, 1, 1, -5).asDelete(),
        new Message(shop.topic("b"), 0, "{'id':1}", null),
        shop.end(2, 2, 1));
    rig.awaitRows(shop.sums(), "5|0");
    rig.awaitRows("SELECT next_offset FROM dunlin.sources WHERE name = 'ahead_b'", "3");
    // Its next reader knows only what the topic tells it.
    rig.sql("ALTER SOURCE ahead_b SET (ignore_fields = 'x')");
    String error = shop.awaitError("a", "skip_corrections");
    rig.sql(error.substring(error.lastIndexOf("ALTER SOURCE")));
    rig.awaitRows(shop.sums(), "6|0");
  }

  @Test
  void aSecondSourceOfATopicTearsNothing(Rig rig) throws Exception {
    Shop shop = Shop.of(rig, "twice", 2);
    rig.sql("CREATE TABLE twice_c (id INT PRIMARY KEY, n SMALLINT)");
    rig.sql(
        "CREATE SOURCE twice_c INTO twice_c WITH (%s, format = 'debezium')"
            .formatted(rig.options(shop.topic("b"))));
    String sums =
        "SELECT (SELECT coalesce(sum(n), 0) FROM twice_b), (SELECT coalesce(sum(n), 0) FROM twice_c)";
    for (int n = 1; n < 20; n += 4) {
      // The first holds all back. The last takes one half of the second along.
      shop.send(shop.end(n, 2, 2), shop.end(n + 1, 0, 2), shop.end(n + 2, 1, 1));
      for (int part = 0; part < 2; part++) {
        shop.send(
            shop.event("b", part, n, part + 1, part, 1 - 2 * part),
            shop.event("b", part, n + 1, part + 1, part, (1 - 2 * part) * (n + 1)));
      }
      shop.send(shop.event("b", 0, n + 2, 1, 100 + n, 0));
      shop.send(shop.event("a", 0, n, 1, 1, n), shop.event("a", 0, n + 2, 1, 1, n + 2));
      // New readers take all those records at once.
      for (String source : List.of("a", "b", "c")) {
        rig.sql("ALTER SOURCE twice_%s SET (ignore_fields = 'f%d')".formatted(source, n));
      }
      shop.send(shop.event("a", 1, n, 2, 2, n));
      String last = "SELECT count(*) FROM twice_c WHERE id = " + (100 + n);
      Rig.await(
          () -> {
            assertThat(rig.sql(sums)).containsExactly("0|0");
            return rig.sql(last);
          },
          List.of("1"));
    }
  }

  @Test
  void twoTablesOfOneTopicGetATransactionTogether(Rig rig) throws Exception {
    Shop shop = Shop.of(rig, "split", 1);
    rig.sql("DROP SOURCE split_b");
    rig.sql(
        "CREATE SOURCE split_too INTO split_b WITH (%s, format = 'debezium')"
            .formatted(rig.options(shop.topic("a"))));
    for (int n = 1; n <= 20; n++) {
      shop.send(shop.event("a", 0, n, 1, 1, n), shop.end(n, 1, 0));
      Rig.await(
          () -> {
            String sums = rig.sql(shop.sums()).getFirst();
            assertThat(sums).matches("(\\d+)\\|\\1");
            return sums;
          },
          n + "|" + n);
    }
    // Only one of the tables can hold this.
    rig.sql("ALTER TABLE split_a ALTER n TYPE INT");
    shop.send(shop.event("a", 0, 21, 1, 1, 50_000), shop.end(21, 1, 0));
    shop.awaitError("a", "has not come for \"split_too\"");
    assertThat(rig.sql(shop.sums())).containsExactly("20|20");
  }

  private record Message(String topic, int partition, String key, String value) {
    Message asDelete() {
      return with("'op':'u','after'", "'op':'d','before'");
    }

    private Message with(String text, String other) {
      return new Message(topic, partition, key, value.replace(text, other));
    }
  }

  /** The tables {@code a} and {@code b} of a connector with this prefix. */
  private record Shop(Rig rig, String name, String infix) {
    static Shop of(Rig rig, String name, int partitions) throws Exception {
      return new Shop(rig, name, ".public.").create(partitions);
    }

    Shop create(int partitions) throws Exception {
      rig.createTopic(name + ".transaction", 2);
      for (String table : List.of("a", "b")) {
        rig.createTopic(topic(table), partitions);
        rig.sql("CREATE TABLE %s_%s (id INT PRIMARY KEY, n SMALLINT)".formatted(name, table));
        createSource(
            name + "_" + table,
            table,
            infix.equals(".public.")
                ? ""
                : ", topic_prefix = '%s', database_table = 'public.%s'".formatted(name, table));
      }
      return this;
    }

    void createSource(String source, String table, String options) throws Exception {
      rig.sql(
          "CREATE SOURCE %s INTO %s_%s WITH (%s, format = 'debezium'%s)"
              .formatted(source, name, table, rig.options(topic(table)), options));
    }

    String topic(String table) {
      return name + infix + table;
    }

    String sums() {
      return "SELECT (SELECT coalesce(sum(n), 0) FROM %s_a), (SELECT coalesce(sum(n), 0) FROM %<s_b)"
          .formatted(name);
    }

    String awaitError(String table, String cause) throws Exception {
      String query =
          "SELECT last_error FROM dunlin.sources WHERE name = '%s_%s' AND strpos(last_error, '%s') > 0"
              .formatted(name, table, cause);
      List<String> errors = new ArrayList<>();
      Rig.await(() -> errors.addAll(rig.sql(query)), true);
      return errors.getFirst();
    }

    Message event(String table, int partition, int transaction, int order, int id, int n) {
      return new Message(
          topic(table),
          partition,
          "{'id':" + id + "}",
          """
          {'op':'u','after':{'id':%d,'n':%d},'transaction':{'id':'%d:%d','data_collection_order':%d},
           'source':{'connector':'other','db':'shop','schema':'public','table':'%s','name':'%s',
                     'txId':%3$d,'sequence':'[\\'%3$d000\\',\\'%4$d\\']'}}
          """
              .formatted(id, n, transaction, 1000 * transaction + order, order, table, name));
    }

    Message end(int transaction, int ofA, int ofB) {
      String count = "{'data_collection':'public.%s','event_count':%d}";
      return new Message(
          name + ".transaction",
          transaction % 2,
          null,
          "{'status':'END','id':'%d:9','data_collections':[%s%s]}"
              .formatted(
                  transaction,
                  count.formatted("a", ofA),
                  ofB == 0 ? "" : "," + count.formatted("b", ofB)));
    }

    void send(Message... messages) throws Exception {
      for (Message message : messages) {
        rig.send(message.topic(), message.partition(), message.key(), message.value());
      }
    }
  }
}
