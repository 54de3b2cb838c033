package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.NodeProcess;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * An owner misses all exchange messages for a while, and their senders have little room for them.
 */
class LostRoundsTest {
  private static final long SECOND = 1_000_000;
  private static final byte EXCHANGE_TAG = 4;

  private final Console console =
      Console.withSpares(12, 2, Settings.DEFAULT, machine -> machine.setHeapBytes(32 << 20));
  private final Database home = runner(0, 0).database();
  private final NodeProcess owner = runner(3, 0);
  private final List<NodeProcess> spares = List.of(runner(3, 1), runner(3, 2));
  private final Bystander bystander;
  private final long routing;
  private int rowsInWrite;
  private int writeCount;

  LostRoundsTest() {
    Bystander.DEFINITIONS.forEach(sql -> console.define(home, sql));
    console.define(home, "CREATE TABLE t (id BIGINT PRIMARY KEY, memo TEXT)");
    bystander = new Bystander(console.scheduler, home);
    rowsInWrite = 1;
    writeMore();
    console.scheduler.runFor(3 * SECOND);
    routing = roster().routing();
  }

  @Test
  void roundsAfterTheLastCheckpointAreKeptLongerThanOthers() {
    missExchanges(2_000_000);

    assertThat(owner.progress()).isNotEmpty();
    assertThat(roster().routing()).isEqualTo(routing);
    assertThat(longestWaitMillis()).isLessThan(500);
  }

  @Test
  void anOwnerThatLacksARoundForGoodGivesWayToItsSpare() {
    missExchanges(6_000_000);

    assertThat(owner.progress()).isEmpty();
    assertThat(console.cluster.isSeated(owner.machine())).isTrue();
    assertThat(roster().routing()).isEqualTo(routing);
    assertThat(longestWaitMillis()).isLessThan(500);
  }

  @Test
  void aRoutingTermBeginsIfItsSparesAreGone() {
    console.scheduler.after(
        3 * SECOND / 2,
        () -> spares.forEach(spare -> console.cluster.stop(spare.machine(), Cluster.Ending.KILL)));
    missExchanges(6_000_000);

    assertThat(roster().routing()).isGreaterThan(routing);
    assertThat(longestWaitMillis()).isLessThan(3_000);
  }

  /** The owner loses all that comes while so many bytes are written. */
  private void missExchanges(int bytes) {
    rowsInWrite = bytes / 120 / 2_000;
    owner.ignore(message -> message[0] == EXCHANGE_TAG);
    console.scheduler.runFor(6 * SECOND / 5);
    rowsInWrite = 0;
    owner.ignore(_ -> false);
    console.scheduler.runFor(5 * SECOND);
  }

  /** The rows change nothing, so only the write route needs memory for them. */
  private void writeMore() {
    Relation.Table table = (Relation.Table) home.catalog().find("t").orElseThrow();
    BatchBuilder rows = new BatchBuilder(table.types(), rowsInWrite);
    for (int row = 0; row < rowsInWrite; row++) {
      long key = ((long) writeCount * rowsInWrite + row) % 256;
      rows.add(1, key, "%02000d".formatted(key));
    }
    if (rowsInWrite > 0) {
      var _ =
          runner(1, writeCount++ % 3)
              .database()
              .write(
                  new Database.Write(
                      Optional.empty(), table, new Mutation.Put(rows.build()), false));
    }
    console.scheduler.after(SECOND / 100, this::writeMore);
  }

  private long longestWaitMillis() {
    bystander.stopWriting();
    console.awaitUntil(bystander::hasAllResults);
    bystander.requireRightResults();
    return bystander.waitsSince(0).longestMillis();
  }

  private NodeProcess runner(int shard, int rank) {
    return console
        .cluster
        .machine(roster(), roster().shards().get(shard).group().get(rank))
        .process()
        .orElseThrow();
  }

  private Roster roster() {
    return console.cluster.rosters().newest();
  }
}
