package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class FirstSubscriberTest {
  private static final int VERSIONS = 60;

  @Test
  void oneThatCatchesUpMoreSlowlyThanVersionsAgeGetsThemAll() {
    Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
    Database database = console.cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (id INT PRIMARY KEY)");
    long before = console.read(database, "SELECT * FROM t", false).version();
    for (int id = 0; id < VERSIONS; id++) {
      console.write(database, id, "INSERT INTO t VALUES (%d)".formatted(id));
      assertThat(console.countRows(database, "SELECT * FROM t")).isEqualTo(id + 1);
    }

    // As if each comparison had to read many rows.
    console.cluster.processes().forEach(process -> process.setWorkerLag(40_000));
    Subscription subscription =
        database.subscribe(
            database.catalog().find("t").orElseThrow(), OptionalLong.of(before), false, 0);
    List<ChangeOp> ops = new ArrayList<>();
    for (int id = VERSIONS; ops.size() < VERSIONS; id++) {
      var _ = console.startWrite(database, id, "INSERT INTO t VALUES (%d)".formatted(id));
      Changes changes = console.await(subscription.next());
      assertThat(changes.ops()).hasSizeLessThan(2);
      ops.addAll(changes.ops());
    }
    assertThat(ops).containsOnly(ChangeOp.INSERT);
  }
}
