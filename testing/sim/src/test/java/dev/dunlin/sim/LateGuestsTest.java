package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.TrafficClass;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.engine.api.WriteWaits;
import dev.dunlin.overlay.Hosts;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Network;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A guest that holds no replica is late, gone or cut off from its host, among sixteen nodes. */
class LateGuestsTest {
  private static final long MILLI = 1_000;
  private static final long SECOND = 1_000_000;
  private static final byte HOSTING_TAG = 20;

  private final Delay quick = new Delay(500, 1000, 10_000);
  private final Console console =
      new Console(
          new Layout(16, 2, 1, 2, false, Settings.DEFAULT, quick, quick, quick, 100, 3),
          new SplittableRandom(1));
  private final Cluster cluster = console.cluster;
  private final Roster roster = cluster.rosters().newest();
  private final NodeId guestId =
      Hosts.of(roster).byGuest().keySet().stream()
          .filter(node -> roster.shards().stream().noneMatch(shard -> shard.group().contains(node)))
          .findFirst()
          .orElseThrow();
  private final Machine guest = cluster.machine(roster, guestId);
  private final Machine host = cluster.machine(roster, Hosts.of(roster).hostOf(guestId));
  private final Network.Loss lateness = new Network.Loss(guest, LateGuestsTest::isData);
  private long rowCount;

  LateGuestsTest() {
    console.define(on(guest), "CREATE TABLE t (id BIGINT PRIMARY KEY, note TEXT)");
  }

  @Test
  void nothingWaitsForItAndItMissesNoDefinitionAndNoSavedWrite() {
    cluster.network().begin(lateness);
    CompletableFuture<?> defined =
        console.startDefine(on(host), "CREATE TABLE u (id INT PRIMARY KEY)");
    List<CompletableFuture<Database.Saved>> writes = putFor(host, SECOND / 2, "");
    console.scheduler.runFor(SECOND / 2);
    assertThat(defined).isCompleted();
    assertThat(writes).allMatch(CompletableFuture::isDone);
    assertThat(on(guest).catalog().find("u")).isEmpty();

    CompletableFuture<Boolean> hasTable =
        on(guest).catchUp(false).thenApply(_ -> on(guest).catalog().find("u").isPresent());
    CompletableFuture<Database.Answer> read = console.startRead(on(guest), "SELECT * FROM t", 0);
    console.scheduler.runFor(100 * MILLI);
    cluster.network().end(lateness);
    assertThat(console.await(hasTable)).isTrue();
    assertThat(console.await(read).rows().size()).isEqualTo(rowCount);
  }

  @Test
  void aSnapshotHasEverySavedWriteAndASeenVersionIsNotDoubted() {
    cluster.network().begin(lateness);
    long version = console.await(putFor(host, SECOND / 2, "").getLast()).version();
    Relation table = on(guest).catalog().find("t").orElseThrow();
    Subscription subscription = on(guest).subscribe(table, OptionalLong.empty(), true, 0);
    CompletableFuture<Database.Answer> read =
        console.startRead(on(guest), "SELECT * FROM t", version);
    console.scheduler.runFor(100 * MILLI);
    cluster.network().end(lateness);
    assertThat(console.await(subscription.next()).version()).isGreaterThanOrEqualTo(version);
    assertThat(console.outcome(read)).isEqualTo(Console.DONE);
  }

  /** The new table stands in for a revoke. The first write after a lull goes in pieces. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWriteIsCheckedByDefinitionsFromAfterItsArrival(boolean takesRoute) {
    if (takesRoute) {
      assertThat(console.outcomes(putFor(guest, SECOND / 2, ""))).containsOnly(Console.DONE);
    }
    long savedCount = rowCount;
    cluster.network().begin(lateness);
    console.define(on(host), "CREATE TABLE revoked (id INT PRIMARY KEY)");
    Caller caller =
        on(guest)
            .caller()
            .recheckedBy(() -> {
              if (on(guest).catalog().find("revoked").isPresent()) {
                throw new SqlException("42501", "denied");
              }
            });
    CompletableFuture<Database.Saved> write = on(guest).write(nextRow(guest, ""), caller);
    console.scheduler.runFor(50 * MILLI);
    cluster.network().end(lateness);
    // If the delay ends the session, the guest cannot know that its host has returned the write.
    assertThat(console.outcome(write)).isIn("42501", takesRoute ? "40003" : "42501");
    assertThat(console.countRows(on(host), "SELECT * FROM t")).isEqualTo(savedCount);
  }

  @Test
  void itsDeathReturnAndFreezeKeepTheRoutingTerm() {
    List<CompletableFuture<Database.Saved>> writes = new ArrayList<>(putFor(host, SECOND / 2, ""));
    cluster.stop(guest, Cluster.Ending.KILL);
    writes.addAll(putFor(host, 2 * SECOND, ""));
    cluster.start(guest);
    console.awaitUntil(cluster::isHealthy);
    console.write(on(guest), 1, "INSERT INTO t VALUES (-1), (-2), (-3), (-4)");
    guest.process().orElseThrow().pause();
    writes.addAll(putFor(host, 3 * SECOND, ""));
    assertThat(cluster.isSeated(guest)).isFalse();
    guest.process().orElseThrow().resume();
    console.awaitUntil(cluster::isHealthy);
    writes.addAll(putFor(guest, SECOND / 2, ""));
    assertThat(console.outcomes(writes)).containsOnly(Console.DONE);
    assertThat(console.countRows(on(guest), "SELECT * FROM t")).isEqualTo(rowCount + 4);
    assertThat(cluster.rosters().newest().number()).isGreaterThan(roster.number() + 3);
    assertThat(cluster.rosters().newest().routing()).isEqualTo(roster.routing());
  }

  @Test
  void itsOwnWritesTellWhatTheyWaitFor() {
    // A link that loses messages may time out at any moment, and the writes then wait for that.
    guest.process().orElseThrow().hold(LateGuestsTest::isData);
    var _ = on(guest).write(nextRow(guest, ""), on(guest).caller().recheckedBy(() -> {}));
    var _ = on(guest).write(nextRow(guest, ""));
    console.scheduler.runFor(SECOND / 2);
    assertThat(WriteWaits.Cause.values())
        .filteredOn(cause -> on(guest).writeWaits().millis(cause) > 300)
        .containsExactly(WriteWaits.Cause.HOST, WriteWaits.Cause.EPOCH);
  }

  @Test
  void aLostMessageEndsOnlyItsSession() {
    List<CompletableFuture<Database.Saved>> writes = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      writes.addAll(putFor(guest, SECOND / 2, ""));
      Machine from = round % 2 == 0 ? guest : host;
      cluster.network().overflow(from, from.equals(guest) ? host : guest);
    }
    assertThat(console.outcomes(writes)).containsOnly(Console.DONE);
    assertThat(console.countRows(on(guest), "SELECT * FROM t")).isEqualTo(rowCount);
    assertThat(cluster.rosters().newest().routing()).isEqualTo(roster.routing());
  }

  @Test
  void itsHostSendsItNoMoreThanAWindowAndItsSubscriberFetchesTheRest() {
    Relation table = on(guest).catalog().find("t").orElseThrow();
    Subscription subscription = on(guest).subscribe(table, OptionalLong.empty(), true, 0);
    assertThat(console.await(subscription.next()).rows().size()).isZero();
    long[] heldBytes = {0};
    Network.Loss counting =
        new Network.Loss(
            guest,
            message -> {
              // As a witness it gets the rows from logs too.
              boolean isHeld = message[0] == HOSTING_TAG;
              heldBytes[0] += isHeld ? message.length : 0;
              return isHeld;
            });
    cluster.network().begin(counting);
    long windowBytes = on(host).memory().congestedBytes() / 8;
    int noteLength = (int) windowBytes / 40;
    SplittableRandom random = new SplittableRandom(1);
    List<CompletableFuture<Database.Saved>> writes = new ArrayList<>();
    while (rowCount < 120) {
      writes.addAll(
          putFor(
              host,
              1,
              random
                  .ints(noteLength, '0', 'z')
                  .collect(
                      StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                  .toString()));
    }
    assertThat(console.outcomes(writes)).containsOnly(Console.DONE);
    assertThat(heldBytes[0]).isBetween(windowBytes, 3 * windowBytes / 2);
    cluster.network().end(counting);
    long deadline = console.scheduler.nowMicros() + 5 * SECOND;
    for (long rows = 0; rows < rowCount; ) {
      rows += console.await(subscription.next()).rows().size();
    }
    assertThat(console.scheduler.nowMicros()).isLessThan(deadline);
  }

  /** Each of these moments is in another phase of its commit. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4, 6, 8, 10, 12})
  void itsSmallCommitHoldsTheEpochOnlyBriefly(int afterMillis) {
    Statement.Write insert =
        (Statement.Write) Console.bind(on(guest), "INSERT INTO t VALUES (-1), (-2), (-3), (-4)");
    CompletableFuture<Database.Saved> commit =
        on(guest)
            .write(
                new Database.Write(
                    Optional.empty(),
                    insert.table(),
                    insert.mutation(),
                    false,
                    Optional.empty(),
                    true));
    console.scheduler.runFor(afterMillis * MILLI);
    cluster.network().begin(lateness);
    CompletableFuture<Database.Answer> read = console.startRead(on(host), "SELECT * FROM t", 0);
    console.scheduler.runFor(300 * MILLI);
    assertThat(read).isCompleted();
    cluster.network().end(lateness);
    assertThat(console.outcome(commit)).isEqualTo(Console.DONE);
    assertThat(console.countRows(on(host), "SELECT * FROM t")).isEqualTo(4);
  }

  private List<CompletableFuture<Database.Saved>> putFor(
      Machine machine, long micros, String note) {
    List<CompletableFuture<Database.Saved>> answers = new ArrayList<>();
    for (long passed = 0; passed < micros; passed += 7 * MILLI) {
      answers.add(on(machine).write(nextRow(machine, note)));
      console.scheduler.runFor(7 * MILLI);
    }
    return answers;
  }

  private Database.Write nextRow(Machine machine, String note) {
    Relation.Table table = (Relation.Table) on(machine).catalog().find("t").orElseThrow();
    Batch row = new BatchBuilder(table.types(), 1).add(1, rowCount++, note).build();
    return new Database.Write(Optional.empty(), table, new Mutation.Put(row), false);
  }

  private static boolean isData(byte[] message) {
    return TrafficClass.of(message) == TrafficClass.DATA;
  }

  private static Database on(Machine machine) {
    return machine.process().orElseThrow().database();
  }
}
