package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.NodeId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.engine.api.WriteWaits;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Among twelve nodes with wide logs, one owner's log and exchanges hear nothing for a while. So a
 * spare takes the log over, and the owner runs on and does not know it.
 */
class TakeoversTest {
  private static final long MILLI = 1_000;
  private static final long SECOND = 1_000_000;
  private static final byte LOG_TAG = 2;
  private static final byte TREE_TAG = 4;

  private final Console console = Console.withSpares(12, 2, Settings.DEFAULT);
  private final Cluster cluster = console.cluster;
  private final Roster roster = cluster.rosters().newest();
  private final Shard shard = roster.shards().getLast();
  private final Machine owner = machine(shard.owner());
  private final Machine bystander = machine(roster.shards().getFirst().owner());
  private long rowCount;

  TakeoversTest() {
    console.define(on(bystander), "CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT)");
    // The spares open at a checkpoint.
    assertSaved(putFor(bystander, 4 * SECOND));
  }

  @Test
  void othersWritesAreSavedMeanwhileAndTheOwnerTakesTheLogBack() {
    deafen();
    List<CompletableFuture<Database.Saved>> writes = putFor(bystander, SECOND / 2);
    console.scheduler.runFor(100 * MILLI);
    assertThat(writes).allMatch(CompletableFuture::isDone);
    assertThat(leaders()).as("the owner has heard nothing").hasSize(2);

    letHear();
    console.awaitUntil(
        () -> leaders().equals(List.of(owner)) && process(owner).takeoverCount() > 0);
    assertSaved(putFor(owner, SECOND / 2));
    assertThat(console.countRows(on(owner), "SELECT * FROM t")).isEqualTo(rowCount);
    assertThat(cluster.rosters().newest().number()).isEqualTo(roster.number());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFreshReadThroughTheDeposedOwnerHasEverySavedWrite(boolean isOnGuest) {
    Machine reader = isOnGuest ? machine(shard.group().getLast()) : owner;
    deafen();
    // Or it would have the barriers from its own trees.
    process(reader).hold(TakeoversTest::isOfEpochs);
    assertSaved(putFor(bystander, SECOND / 2));
    CompletableFuture<Database.Answer> read = console.startRead(on(reader), "SELECT * FROM t", 0);
    console.scheduler.runFor(100 * MILLI);
    letHear();
    console.scheduler.runFor(100 * MILLI);
    process(reader).hold(_ -> false);

    assertThat(console.await(read).rows().size()).isEqualTo(rowCount);
  }

  @Test
  void theDeposedOwnerJudgesNoTrialByOldRows() {
    long first = rowCount;
    assertSaved(putFor(bystander, SECOND / 4));
    String keys =
        LongStream.range(first, rowCount)
            .mapToObj(id -> "(" + id + ", 0)")
            .collect(Collectors.joining(", "));
    deafen();
    rowCount = first;
    assertSaved(putFor(bystander, SECOND / 4, 1));

    CompletableFuture<Database.Saved> division =
        console.startWrite(
            on(owner),
            2,
            "INSERT INTO t VALUES " + keys + " ON CONFLICT (id) DO UPDATE SET n = 10 / t.n");
    console.scheduler.runFor(100 * MILLI);
    letHear();

    assertThat(console.outcome(division)).isEqualTo(Console.DONE);
  }

  /** Each of these moments is in another phase of an epoch. */
  @ParameterizedTest
  @ValueSource(ints = {0, 14, 28})
  void whatATakeoverCutsOffIsLoggedAgain(int afterMillis) {
    Machine guest = machine(shard.group().getLast());
    List<CompletableFuture<?>> calls = new ArrayList<>(putFor(guest, SECOND / 8));
    calls.addAll(putFor(owner, SECOND / 8 + afterMillis * MILLI));
    calls.addAll(putFor(guest, 1));
    process(owner).pause();
    deafen();
    // Some of these go to the owner's shard.
    for (int number = 1; number <= 16; number++) {
      String insert = "INSERT INTO t VALUES (%d, 0) ON CONFLICT DO NOTHING".formatted(rowCount++);
      calls.add(console.startWrite(on(bystander), number, insert));
      calls.add(console.startDefine(on(bystander), "CREATE TABLE u%d (id INT)".formatted(number)));
    }
    calls.addAll(putFor(bystander, SECOND / 4));
    process(owner).resume();
    console.scheduler.runFor(100 * MILLI);
    assertThat(leaders()).hasSize(2);
    letHear();

    assertSaved(calls);
    assertThat(console.countRows(on(bystander), "SELECT * FROM t")).isEqualTo(rowCount);
    assertThat(cluster.rosters().newest().number()).isEqualTo(roster.number());
  }

  @Test
  void anOwnerThatKeepsItsEpochOpenOnPurposeIsNotDeposed() {
    long countBefore = takeoverCount();
    // With all three runners behind, the owner holds the cluster back.
    shard.group().forEach(node -> process(machine(node)).stallWorkers(SECOND));

    assertSaved(putFor(bystander, 2 * SECOND));
    assertThat(takeoverCount()).isEqualTo(countBefore);
  }

  @Test
  void aSubscriberOnASpareGetsVersionsWhileItsHostIsPaused() {
    Database spare = on(machine(shard.group().getLast()));
    Subscription subscription =
        spare.subscribe(spare.catalog().find("t").orElseThrow(), OptionalLong.empty(), true, 0);
    long seenCount = console.await(subscription.next()).rows().size();
    process(owner).pause();
    assertSaved(putFor(bystander, SECOND / 4));

    while (seenCount < rowCount) {
      seenCount += console.await(subscription.next()).rows().size();
    }
    assertThat(cluster.rosters().newest().number()).isEqualTo(roster.number());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDeathOfAnOwnerInterruptsOnlyTheRequestsOfOtherGateways(boolean isOnGuest) {
    Machine gateway = isOnGuest ? machine(roster.shards().getFirst().group().getLast()) : bystander;
    assertSaved(putFor(gateway, SECOND / 4));
    process(owner).pause();
    CompletableFuture<Database.Answer> read = console.startRead(on(gateway), "SELECT * FROM t", 0);
    List<CompletableFuture<?>> calls = new ArrayList<>(List.of(read));
    for (int number = 1; number <= 16; number++) {
      String insert = "INSERT INTO t VALUES (%d, 0) ON CONFLICT DO NOTHING".formatted(rowCount++);
      calls.add(console.startWrite(on(gateway), number, insert));
    }
    calls.addAll(putFor(gateway, SECOND / 4));
    cluster.stop(owner, Cluster.Ending.KILL);

    assertThat(console.scheduler.runUntil(() -> !on(gateway).status().ready(), 2 * SECOND))
        .isFalse();
    assertSaved(calls);
    assertThat(cluster.rosters().newest().requests()).isGreaterThan(roster.requests());
    assertThat(console.countRows(on(gateway), "SELECT * FROM t")).isEqualTo(rowCount);
  }

  @Test
  void theSparesAnswersShowAMajorityAsTheOwnersDo() {
    roster.shards().forEach(each -> process(machine(each.owner())).setWorkerLag(15 * MILLI));
    Machine gateway = machine(shard.group().getLast());
    assertSaved(putFor(gateway, 2 * SECOND));

    WriteWaits waits = on(gateway).writeWaits();
    assertThat(waits.millis(WriteWaits.Cause.MAJORITY))
        .isLessThan(waits.millis(WriteWaits.Cause.EPOCH) / 10);
  }

  @Test
  void slowDisksEverywhereSoonStopCausingTakeovers() {
    cluster.machines().forEach(machine -> machine.log().addLag(120 * MILLI));
    assertSaved(putFor(bystander, 5 * SECOND));
    long countBefore = takeoverCount();
    assertSaved(putFor(bystander, 3 * SECOND));

    assertThat(takeoverCount()).isEqualTo(countBefore);
  }

  private long takeoverCount() {
    return cluster.processes().stream().mapToLong(NodeProcess::takeoverCount).sum();
  }

  private List<Machine> leaders() {
    return cluster.processes().stream()
        .filter(process -> process.leads(shard.id()))
        .map(NodeProcess::machine)
        .toList();
  }

  private void assertSaved(List<? extends CompletableFuture<?>> calls) {
    assertThat(console.outcomes(calls)).containsOnly(Console.DONE);
  }

  private List<CompletableFuture<Database.Saved>> putFor(Machine machine, long micros) {
    return putFor(machine, micros, 0);
  }

  private List<CompletableFuture<Database.Saved>> putFor(Machine machine, long micros, long n) {
    Relation.Table table = (Relation.Table) on(machine).catalog().find("t").orElseThrow();
    List<CompletableFuture<Database.Saved>> answers = new ArrayList<>();
    for (long passed = 0; passed < micros; passed += 7 * MILLI) {
      Mutation row =
          new Mutation.Put(new BatchBuilder(table.types(), 1).add(1, rowCount++, n).build());
      answers.add(on(machine).write(new Database.Write(Optional.empty(), table, row, false)));
      console.scheduler.runFor(7 * MILLI);
    }
    return answers;
  }

  private Machine machine(NodeId node) {
    return cluster.machine(roster, node);
  }

  private void deafen() {
    process(owner).hold(TakeoversTest::isOfEpochs);
  }

  private static boolean isOfEpochs(byte[] message) {
    return message[0] == LOG_TAG || message[0] == TREE_TAG;
  }

  private void letHear() {
    process(owner).hold(_ -> false);
  }

  private static NodeProcess process(Machine machine) {
    return machine.process().orElseThrow();
  }

  private static Database on(Machine machine) {
    return process(machine).database();
  }
}
