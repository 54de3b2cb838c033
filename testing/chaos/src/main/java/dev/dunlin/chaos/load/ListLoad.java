package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.ListTable;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Patience;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Way;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;

/** The clients of the {@link ListTable}s. */
final class ListLoad implements AutoCloseable {
  private static final int CLIENTS_OF_A_KIND = 2;

  private final Stage stage;
  private final Lists lists;
  private final Http http;
  private final Optional<Topics> topics;
  private final Supplier<Random> randoms;
  private final List<ListFollower> followers = new ArrayList<>();

  ListLoad(Stage stage, Optional<String> brokers, Supplier<Random> randoms) {
    this.stage = stage;
    this.randoms = randoms;
    lists = new Lists(stage);
    http = new Http(stage.addresses);
    topics = brokers.map(Topics::on);
    followers.add(new HttpFollower(stage, http, randoms.get()));
    topics.ifPresent(both -> followers.add(new SinkFollower(stage, both)));
  }

  void createRelations(Session session) throws InterruptedException {
    for (ListTable table : ListTable.values()) {
      session.define("DROP TABLE IF EXISTS " + table.sqlName() + " CASCADE");
      session.define(table.create());
    }
    session.define(
        "CREATE MATERIALIZED VIEW IF NOT EXISTS %s AS SELECT id, string_agg(items, ' ') AS items FROM %s GROUP BY id"
            .formatted(Lists.VIEW, ListTable.KEYLESS.sqlName()));
    if (topics.isPresent()) {
      topics.get().create(session);
    }
  }

  /** These run until they are interrupted. */
  List<ListFollower> followers() {
    return followers;
  }

  /** These end when the stage stops. */
  Map<String, Client> workers() {
    Map<String, Client> clients = new LinkedHashMap<>();
    for (int i = 0; i < CLIENTS_OF_A_KIND; i++) {
      clients.put("appender-" + i, new SqlAppender(lists, Way.SQL, "appender-" + i, randoms.get()));
      clients.put(
          "committer-" + i,
          new SqlAppender(lists, Way.TRANSACTION, "committer-" + i, randoms.get()));
      clients.put(
          "transaction-" + i,
          new TransactionAppender(lists, session("transaction-" + i), randoms.get()));
      clients.put("http-" + i, new HttpAppender(lists, http, "http-" + i, randoms.get()));
      clients.put(
          "list-reader-" + i, new ListReader(lists, session("list-reader-" + i), randoms.get()));
    }
    clients.put("alterer", new Alterer(lists, session("alterer"), randoms.get()));
    topics.ifPresent(
        both -> clients.put("producer", new KafkaAppender(lists, both, session("producer"))));
    return clients;
  }

  /** Once the workers have ended, reads every list, and lets the followers get that far. */
  void finish() throws InterruptedException {
    long version = appendLast();
    try (Session session = session("last-list-reader")) {
      new ListReader(lists, session, randoms.get()).readAll(lists.current());
      for (ListFollower follower : followers) {
        if (!Patience.await(() -> follower.lastChange() >= version)) {
          stage.recorder.breach(
              Promise.RECOVERS_UNAIDED,
              "the follower over " + follower.way + " never reached version " + version);
        }
      }
      if (topics.isPresent()) {
        topics.get().drop(session);
      }
    }
  }

  @Override
  public void close() {
    http.close();
  }

  /** A sink reports no progress, so only a last change shows that it has caught up. */
  private long appendLast() throws InterruptedException {
    NamedAppender appender = new HttpAppender(lists, http, "last-appender", randoms.get());
    while (true) {
      Lists.Item item = lists.newItem(ListTable.KEYED);
      NamedAppender.Answer answer =
          appender.append(NamedAppender.Request.statement(item, item.appendSql()));
      if (answer.outcome() == Outcome.SAVED) {
        return answer.version();
      }
    }
  }

  private Session session(String name) {
    return new Session(stage, name, randoms.get());
  }
}
