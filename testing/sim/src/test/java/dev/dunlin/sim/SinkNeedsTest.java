package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Option;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the engine does for sinks, whose writers are not simulated. */
class SinkNeedsTest {
  private static final long TAKEOVER_VERSION = 1_000_000_000;

  private final Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
  private final Database database = node(0);

  @Test
  void aViewsNewColumnsKeepTheirChangesForTheSubscribersOfTheOld() {
    console.define(database, "CREATE TABLE t (id INT PRIMARY KEY, n INT)");
    console.define(database, "CREATE MATERIALIZED VIEW v AS SELECT id FROM t");
    var _ = console.await(subscribe("v", OptionalLong.empty()).next());
    console.define(database, "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, n FROM t");
    Relation view = database.catalog().find("v").orElseThrow();
    long switched = database.catalog().queryVersions(view).live().firstVersion();
    console.write(database, 1, "INSERT INTO t VALUES (1, 1)");
    assertThat(console.countRows(database, "TABLE v")).isOne();
    console.write(database, 2, "DELETE FROM t WHERE id = 1");
    console.scheduler.runFor(60_000_000);

    Subscription late = subscribe("v", OptionalLong.of(switched));
    List<ChangeOp> ops = new ArrayList<>();
    while (ops.size() < 2) {
      ops.addAll(console.await(late.next()).ops());
    }
    assertThat(ops).containsExactly(ChangeOp.INSERT, ChangeOp.DELETE);
  }

  @Test
  void aSinksViewHasASnapshotAtTheVersionInWhichItGotItsColumns() {
    console.define(database, "CREATE TABLE t (id INT PRIMARY KEY, n INT)");
    console.define(database, "CREATE MATERIALIZED VIEW v AS SELECT id FROM t");
    change(
        new ConnectorChange.Create(
            new Connector(0, Connector.Kind.SINK, "s", "v", Map.of()), false));
    console.write(database, 1, "INSERT INTO t VALUES (1, 1), (2, 2)");
    var _ = console.await(subscribe("v", OptionalLong.empty()).next());
    console.define(database, "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, n FROM t");
    Relation view = database.catalog().find("v").orElseThrow();
    long switched = database.catalog().queryVersions(view).live().firstVersion();
    console.scheduler.runFor(5_000_000);
    console.write(database, 2, "DELETE FROM t WHERE id = 1");
    console.write(database, 3, "INSERT INTO t VALUES (3, 3)");
    console.write(database, 4, "UPDATE t SET n = 9 WHERE id = 2");
    console.scheduler.runFor(60_000_000);

    Subscription late = database.subscribe(view, OptionalLong.of(switched), true, 0);
    Changes first = console.await(late.next());
    assertThat(first.version()).isEqualTo(switched);
    assertThat(
            IntStream.range(0, first.rows().size())
                .mapToObj(row -> first.rows().row(row).toString()))
        .containsExactlyInAnyOrder("[1, 1]", "[2, 2]");
    List<ChangeOp> ops = new ArrayList<>();
    while (ops.size() < 3) {
      ops.addAll(console.await(late.next()).ops());
    }
    assertThat(ops).containsExactlyInAnyOrder(ChangeOp.DELETE, ChangeOp.REPLACE, ChangeOp.INSERT);
  }

  @Test
  void writersAndSubscribersAgreeOnVersionsAcrossATakeover() {
    console.define(database, "CREATE TABLE t (id INT PRIMARY KEY)");
    Subscription subscription = subscribe("t", OptionalLong.empty());
    var _ = console.await(subscription.next());
    Connector sink = new Connector(0, Connector.Kind.SINK, "s", "t", Map.of());
    change(new ConnectorChange.Create(sink, false));
    change(
        new ConnectorChange.Alter(
            sink.kind(), "s", 1, Map.of(Option.TAKEOVER_VERSION, Long.toString(TAKEOVER_VERSION))));

    List<Long> versions = new ArrayList<>();
    for (int id = 0; id < 250; id++) {
      String insert = "INSERT INTO t VALUES (%d)".formatted(id);
      versions.add(console.await(console.startWrite(node(id % 3), id, insert)).version());
      Changes changes = console.await(subscription.next());
      while (changes.rows().isEmpty()) {
        changes = console.await(subscription.next());
      }
      assertThat(changes.version()).isEqualTo(versions.getLast());
    }
    assertThat(versions.getFirst()).isLessThan(TAKEOVER_VERSION);
    assertThat(versions.getLast()).isGreaterThan(TAKEOVER_VERSION);
  }

  private Database node(int number) {
    return console.cluster.processes().get(number).database();
  }

  private void change(ConnectorChange change) {
    var _ = console.await(database.define(new Definition.ChangeConnector(change)));
  }

  private Subscription subscribe(String name, OptionalLong after) {
    return database.subscribe(database.catalog().find(name).orElseThrow(), after, false, 0);
  }
}
