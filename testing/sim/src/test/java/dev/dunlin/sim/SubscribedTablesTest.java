package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Writes that their node accepted before a subscription took their table, and that reach their
 * shards afterwards. The grid has two hops, so that small puts take the write route.
 */
class SubscribedTablesTest {
  private static final long SECOND = 1_000_000;
  private static final int KEYS = 20;

  enum Way {
    ROUTED,
    IN_PIECES,
    COMMIT,
    STAGED
  }

  private final Delay quick = new Delay(500, 1000, 10_000);
  private final Console console =
      new Console(
          new Layout(4, 2, 2, 2, false, Settings.DEFAULT, quick, quick, quick, 100),
          new SplittableRandom(1));

  SubscribedTablesTest() {
    console.define(database(), "CREATE TABLE t (k BIGINT PRIMARY KEY)");
    console.define(database(), "CREATE TABLE other (k BIGINT PRIMARY KEY)");
  }

  @ParameterizedTest
  @EnumSource
  void onlyTheSubscriptionsOwnWritesCount(Way way) {
    Caller client = database().caller();
    Caller dropped = client.asSubscription(subscribe());
    change(new ConnectorChange.Drop(Connector.Kind.SUBSCRIPTION, "s", false));
    int subscription = subscribe();

    assertThat(console.outcome(send(way, client))).isEqualTo("42809");
    assertThat(console.outcome(send(way, dropped))).isEqualTo("42809");
    restartAll();
    assertThat(console.countRows(database(), "TABLE t")).isZero();

    console.await(send(way, database().caller().asSubscription(subscription)));
    restartAll();
    assertThat(console.countRows(database(), "TABLE t")).isEqualTo(KEYS);
  }

  @Test
  void rowsThatWereStagedBeforeCannotBeSealed() {
    Caller client = database().caller();
    Database.Staging staging = stage(client);
    console.await(database().write(put("t", Optional.empty(), false).into(staging)));
    subscribe();
    assertThat(console.outcome(seal(staging, client))).isEqualTo("42809");
    assertThat(console.countRows(database(), "TABLE t")).isZero();
  }

  @Test
  void theRepeatOfAnEarlierWriteGetsItsFirstAnswer() {
    Database.Write write = put("t", Optional.of(new WriteId("writer", 1)), false);
    long version = console.await(database().write(write)).version();
    subscribe();
    assertThat(console.await(database().write(write)).version()).isEqualTo(version);
  }

  private CompletableFuture<Database.Saved> send(Way way, Caller caller) {
    Database.Write write = put("t", Optional.empty(), way == Way.IN_PIECES);
    return switch (way) {
      case ROUTED -> {
        // A gateway's first small write asks for the rounds that its next ones use.
        console.await(database().write(put("other", Optional.empty(), false)));
        yield database().write(write, caller);
      }
      case IN_PIECES -> database().write(write, caller);
      case COMMIT ->
          database().commit(new Database.Commit(List.of(write), Optional.empty(), false), caller);
      case STAGED -> {
        Database.Staging staging = stage(caller);
        CompletableFuture<Database.Saved> sealed =
            database().write(write.into(staging), caller).thenCompose(_ -> seal(staging, caller));
        console.awaitUntil(sealed::isDone);
        console.await(database().unstage(staging));
        yield sealed;
      }
    };
  }

  private Database.Staging stage(Caller caller) {
    return console.await(database().stage(List.of(table("t")), Optional.empty(), caller));
  }

  private CompletableFuture<Database.Saved> seal(Database.Staging staging, Caller caller) {
    return database()
        .commit(Database.Commit.of(staging, Optional.empty(), Optional.empty()), caller);
  }

  private Database.Write put(String name, Optional<WriteId> id, boolean returning) {
    BatchBuilder rows = new BatchBuilder(table(name).types(), KEYS);
    for (long key = 0; key < KEYS; key++) {
      rows.add(1, key);
    }
    return new Database.Write(id, table(name), new Mutation.Put(rows.build()), returning);
  }

  private int subscribe() {
    change(
        new ConnectorChange.Create(
            new Connector(0, Connector.Kind.SUBSCRIPTION, "s", "", Map.of(Option.TABLES, "t")),
            false));
    return database().catalog().connectors().lastId();
  }

  private void change(ConnectorChange change) {
    console.await(database().define(new Definition.ChangeConnector(change)));
  }

  private void restartAll() {
    console.cluster.machines().forEach(one -> console.cluster.stop(one, Cluster.Ending.POWER_OFF));
    console.cluster.machines().forEach(console.cluster::start);
    console.awaitUntil(console.cluster::isHealthy);
    console.scheduler.runFor(15 * SECOND);
  }

  private Relation.Table table(String name) {
    return (Relation.Table) database().catalog().find(name).orElseThrow();
  }

  private Database database() {
    return console.cluster.machines().get(1).process().orElseThrow().database();
  }
}
