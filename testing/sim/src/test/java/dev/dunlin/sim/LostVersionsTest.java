package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.membership.Membership;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code AFTER} takes each version that this history has given, and none of a lost one. */
class LostVersionsTest {
  private static final long SECOND = 1_000_000;

  private final Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
  private final Cluster cluster = console.cluster;
  private long before;

  /**
   * Versions have skipped once, as in any cluster that has been restarted, and changes are kept.
   */
  @BeforeEach
  void followATable() {
    console.define(any(), "CREATE TABLE t (k INT PRIMARY KEY)");
    restartAll(() -> {});
    before = console.await(subscribe(OptionalLong.empty()).next()).version();
    console.scheduler.runFor(10 * SECOND);
  }

  @Test
  void noVersionThatCameAfterCopiesOfIdleRunningNodesIsTaken() {
    List<Machine> machines = cluster.machines();
    List<Machine.Backup> copies = machines.stream().map(Machine::backUp).toList();
    List<Long> lost = new ArrayList<>();
    for (int key = 1; key <= 6; key++) {
      lost.add(insert(key));
      assertThat(console.countRows(any(), "SELECT * FROM t")).isEqualTo(key);
    }
    restartAll(() ->
        machines.forEach(
            machine -> machine.restore(copies.get(machines.indexOf(machine)), machine.drives())));

    assertThat(lost.stream().map(this::resume)).containsOnly(SqlState.VERSION_TOO_OLD);
    assertThat(resume(before)).isEqualTo(Console.DONE);
  }

  @Test
  void thePositionOfTheLastWriteBeforeACrashIsAVersionLikeAnyOther() {
    long position = insert(1);
    restartAll(() -> {});

    Changes changes = console.await(subscribe(OptionalLong.of(position - 1)).next());
    assertThat(changes.version()).isEqualTo(position);
    assertThat(changes.complete()).isTrue();
    assertThat(resume(position)).isEqualTo(Console.DONE);
  }

  @Test
  void aSubscriberCanResumeAfterAllThatItIsGivenAcrossASalvage() {
    long position = insert(1);
    List<Machine> machines = cluster.machines();
    Machine survivor = machines.getFirst();
    machines.subList(1, 3).forEach(machine -> cluster.retire(machine, Cluster.Ending.POWER_OFF));
    cluster.stop(survivor, Cluster.Ending.KILL);
    Membership.salvage(survivor.roster(), List.of(survivor.address()), false);
    cluster.stop(survivor, Cluster.Ending.KILL);
    cluster.start(survivor);
    cluster.addMachine();
    cluster.addMachine();
    console.awaitUntil(cluster::isHealthy);
    long last = insert(2);

    Subscription subscription = subscribe(OptionalLong.of(before));
    List<Changes> given = new ArrayList<>();
    while (given.isEmpty() || given.getLast().version() < last) {
      given.add(console.await(subscription.next()));
    }
    assertThat(given.stream().filter(changes -> !changes.rows().isEmpty()).map(Changes::version))
        .containsExactly(position, last);
    assertThat(given.stream().filter(Changes::complete).map(changes -> resume(changes.version())))
        .containsOnly(Console.DONE);
    // Had the survivor's folder been an old copy, a client could have this with more rows.
    assertThat(resume(position)).isEqualTo(SqlState.VERSION_TOO_OLD);
  }

  private long insert(int key) {
    return console
        .await(console.startWrite(any(), key, "INSERT INTO t VALUES (" + key + ")"))
        .version();
  }

  private String resume(long version) {
    try (Subscription subscription = subscribe(OptionalLong.of(version))) {
      return console.outcome(subscription.next());
    }
  }

  private Subscription subscribe(OptionalLong after) {
    return any().subscribe(any().catalog().find("t").orElseThrow(), after, after.isEmpty(), 0);
  }

  private void restartAll(Runnable meanwhile) {
    cluster.machines().forEach(machine -> cluster.stop(machine, Cluster.Ending.KILL));
    meanwhile.run();
    cluster.machines().forEach(cluster::start);
    console.awaitUntil(cluster::isHealthy);
  }

  private Database any() {
    return cluster.processes().getFirst().database();
  }
}
