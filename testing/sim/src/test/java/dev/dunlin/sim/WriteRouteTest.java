package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Checker;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Network;
import dev.dunlin.sim.world.NodeProcess;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Small writes on a grid of three hops, where they share one round and one record for each epoch.
 */
class WriteRouteTest {
  private static final long MILLISECOND = 1_000;
  private static final long SECOND = 1_000_000;
  private static final int KEYS = 60;
  private static final byte TREE_TAG = 4;

  private final Delay quick = new Delay(500, 1000, 10_000);
  private final Console console =
      new Console(
          new Layout(
              8,
              2,
              2,
              2,
              false,
              Settings.DEFAULT.withEpochMillis(100).withCheckpointMillis(200),
              quick,
              quick,
              quick,
              100),
          new SplittableRandom(1));
  private final Cluster cluster = console.cluster;
  private final Checker checker = new Checker(cluster);
  private final List<NodeProcess> nodes = cluster.processes();
  private long sequence;

  @BeforeEach
  void startTheRoute() {
    console.define(node(0), "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT)");
    console.define(
        node(0), "CREATE TABLE revised (k BIGINT PRIMARY KEY, v BIGINT) WITH (revision = 'v')");
    console.define(node(0), "CREATE TABLE other (k BIGINT PRIMARY KEY, v BIGINT)");
    console.outcomes(
        IntStream.range(0, nodes.size())
            .mapToObj(at -> node(at).write(put("other", 0, 1, 0)))
            .toList());
  }

  @Test
  void copiesInOneRoundAndALaterRepeatGetTheFirstAnswer() {
    Database.Write first = put("t", 0, KEYS, 1);
    List<CompletableFuture<Database.Saved>> copies = new ArrayList<>();
    copies.add(node(0).write(first));
    CompletableFuture<Database.Saved> revision = node(0).write(put("t", 0, KEYS, 2));
    copies.add(node(0).write(first));
    copies.add(node(5).write(first));
    long version = console.await(revision).version();
    copies.add(node(3).write(first));

    for (CompletableFuture<Database.Saved> copy : copies) {
      assertThat(console.await(copy).positions().values()).hasSize(KEYS).containsOnly(version);
      assertThat(copy.join().rowCount()).isEqualTo(KEYS);
    }
    assertRouted(first, copies.getFirst().join());
    assertThat(count("t WHERE v = 2")).isEqualTo(KEYS);
  }

  @Test
  void aRejectedWriteHarmsNoOtherOfItsRecord() {
    Database.Write before = put("t", 0, KEYS, 1);
    Database.Write bad = put("t", 0, 2 * KEYS, 2, new WriteId("writer@v999999999", 1));
    List<CompletableFuture<Database.Saved>> answers =
        Stream.of(before, bad, put("t", KEYS, 2 * KEYS, 1)).map(node(0)::write).toList();

    assertThat(console.outcomes(answers))
        .containsExactly(Console.DONE, SqlState.INVALID_PARAMETER, Console.DONE);
    assertRouted(before, answers.getFirst().join());
    assertThat(count("t WHERE v = 1")).isEqualTo(2 * KEYS);
  }

  @Test
  void rowsThatLoseToAHigherRevisionInTheirRecordAreNotCounted() {
    Database.Write low = put("revised", 0, 40, 1);
    List<CompletableFuture<Database.Saved>> answers =
        Stream.of(low, put("revised", 0, 10, 3), put("revised", 0, KEYS, 2))
            .map(node(0)::write)
            .toList();

    assertThat(answers.stream().map(answer -> console.await(answer).rowCount()))
        .containsExactly(40L, 10L, KEYS - 10L);
    assertRouted(low, answers.getFirst().join());
    assertThat(count("revised WHERE v = 3")).isEqualTo(10);
    assertThat(count("revised WHERE v = 2")).isEqualTo(KEYS - 10);
  }

  @Test
  void aRowBehindTheHorizonIsRefusedAfterTheRetentionHasGrown() {
    console.define(
        node(0),
        "CREATE TABLE aging (k BIGINT PRIMARY KEY, at TIMESTAMPTZ NOT NULL) WITH (event_time = 'at', retention = '2 seconds')");
    long then = ChronoUnit.MICROS.between(Instant.EPOCH, cluster.calendar());
    console.await(node(0).write(put("aging", 0, KEYS, then)));
    console.scheduler.runFor(30 * SECOND);
    assertThat(count("aging")).isZero();
    console.define(node(0), "ALTER TABLE aging SET (retention = '1 day')");
    console.await(node(0).write(put("other", 0, 1, 0)));

    Database.Write fresh = put("aging", 0, KEYS, then + 30 * SECOND);
    List<CompletableFuture<Database.Saved>> answers =
        Stream.of(fresh, put("aging", KEYS, KEYS + 1, then)).map(node(0)::write).toList();

    assertThat(console.outcomes(answers)).containsExactly(Console.DONE, SqlState.CHECK_VIOLATION);
    assertRouted(fresh, answers.getFirst().join());
    assertThat(count("aging")).isEqualTo(KEYS);
  }

  @Test
  void rowsWithAndWithoutAnAddedColumnMeetInOneEpoch() {
    Database.Write narrow = put("t", 0, KEYS, 1);
    console.define(node(0), "ALTER TABLE t ADD COLUMN w BIGINT DEFAULT 7");
    Database.Write wide = put("t", KEYS, 2 * KEYS, 2);
    List<CompletableFuture<Database.Saved>> answers =
        List.of(node(0).write(wide), node(1).write(narrow));

    assertThat(console.outcomes(answers)).containsOnly(Console.DONE);
    assertRouted(wide, answers.getFirst().join());
    assertThat(count("t WHERE v = 1 AND w = 7")).isEqualTo(KEYS);
    assertThat(count("t WHERE v = 2 AND w = 2")).isEqualTo(KEYS);
  }

  @Test
  void aWriteOfStagedKeysWaitsForTheLargeWrite() {
    Database.Write large = put("t", 0, KEYS, 1);
    Database database = node(0);
    Database.Staging staging =
        console.await(database.stage(List.of(large.table()), large.id(), database.caller()));
    console.await(database.write(large.into(staging)));
    console.await(node(1).write(put("other", 0, 1, 0)));

    Database.Write free = put("other", 0, KEYS, 2);
    CompletableFuture<Database.Saved> small = node(1).write(put("t", 0, KEYS, 2));
    assertRouted(free, console.await(node(1).write(free)));
    console.scheduler.runFor(SECOND);
    assertThat(small).isNotDone();

    console.await(
        database.commit(
            Database.Commit.of(staging, Optional.empty(), Optional.empty()), database.caller()));
    console.await(small);
    assertThat(count("t WHERE v = 2")).isEqualTo(KEYS);
  }

  /** The rows are logged, the victim may have judged them, and nobody hears from it. */
  @ParameterizedTest
  @ValueSource(ints = {Routes.WRITES, Routes.WRITE_OUTCOMES})
  void silenceInAnEndedTermAcknowledgesNothing(int route) {
    Machine victim = nodes.get(6).machine();
    cluster.network().begin(new Network.Loss(victim, message -> isOn(route, message)));
    Database.Write write = put("t", 0, KEYS, 1);
    CompletableFuture<Database.Saved> answer = node(0).write(write);
    console.scheduler.runFor(500 * MILLISECOND);
    assertThat(answer).isNotDone();
    cluster.stop(victim, Cluster.Ending.RESET);

    checker.saved(write.id().orElseThrow(), write.table(), keysOf(write), console.await(answer));
    assertThat(count("t")).isEqualTo(KEYS);
  }

  /** Nobody repeats the write, so its rows can come only from the dead node's log. */
  @Test
  void aLoggedWriteOutlivesItsGatewayAndReachesEveryShard() {
    Machine victim = nodes.getFirst().machine();
    cluster.network().begin(new Network.Loss(victim, message -> isOn(Routes.WRITES, message)));
    CompletableFuture<Database.Saved> answer = node(0).write(put("t", 0, KEYS, 1));
    console.scheduler.runFor(300 * MILLISECOND);
    assertThat(answer).isNotDone();
    cluster.stop(victim, Cluster.Ending.RESET);
    console.awaitUntil(() -> !cluster.isSeated(victim) && cluster.isServing());
    assertThat(count("t")).isEqualTo(KEYS);
  }

  /** After the failover the grid brings the writes in another order. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6})
  void aReplayJudgesRacingWritesInTheirFirstOrder(int victim) {
    console.outcomes(
        IntStream.range(0, nodes.size())
            .mapToObj(at -> node(at).write(put("t", 0, KEYS, at)))
            .toList());
    long winner =
        (Long) console.read(node(2), "SELECT min(v) FROM t", false).rows().column(0).cell(0);
    assertThat(count("t WHERE v = " + winner)).isEqualTo(KEYS);
    cluster.stop(nodes.get(victim).machine(), Cluster.Ending.RESET);
    console.awaitUntil(() -> !cluster.isSeated(nodes.get(victim).machine()) && cluster.isServing());
    assertThat(count("t WHERE v = " + winner)).isEqualTo(KEYS);
  }

  @Test
  void onOneHopOnlyAStreamWithFewRowsForEachShardWaitsForItsEpoch() {
    Console small = Console.quick(3, Settings.DEFAULT.withEpochMillis(190), 1L << 30);
    Checker audit = new Checker(small.cluster);
    Database database = small.cluster.processes().getFirst().database();
    small.define(database, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT)");
    int rowCount = 40;
    long startMicros = small.scheduler.nowMicros();
    for (int count = 0; count < 5; count++) {
      small.await(database.write(put("t", 0, rowCount, count)));
    }
    // With ten rows for each shard, a stream's writes do not wait either.
    assertThat(small.outcomes(stream(database, 60))).containsOnly(Console.DONE);
    assertThat(small.scheduler.nowMicros() - startMicros).isLessThan(95 * MILLISECOND);

    long recordsBefore = audit.inputRecordCount();
    assertThat(small.outcomes(stream(database, rowCount))).containsOnly(Console.DONE);
    // In pieces, each write would have a record on three replicas of six shards.
    assertThat(audit.inputRecordCount() - recordsBefore).isLessThan(4 * 18);
  }

  @Test
  void underLongEpochsEveryStreamSharesItsRecordsButLoneWritesDoNotWait() {
    Console small = Console.quick(3, Settings.DEFAULT.withEpochMillis(500), 1L << 30);
    Checker audit = new Checker(small.cluster);
    Database database = small.cluster.processes().getFirst().database();
    small.define(database, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT)");
    int rowCount = 600;
    long startMicros = small.scheduler.nowMicros();
    for (int count = 0; count < 5; count++) {
      small.await(database.write(put("t", 0, rowCount, count)));
    }
    assertThat(small.scheduler.nowMicros() - startMicros).isLessThan(250 * MILLISECOND);

    long recordsBefore = audit.inputRecordCount();
    assertThat(small.outcomes(stream(database, rowCount))).containsOnly(Console.DONE);
    assertThat(audit.inputRecordCount() - recordsBefore).isLessThan(4 * 18);
    assertThat(small.read(database, "SELECT k FROM t WHERE v = 29", true).rows().size())
        .isEqualTo(rowCount);
  }

  private List<CompletableFuture<Database.Saved>> stream(Database database, int rowCount) {
    return IntStream.range(0, 30)
        .mapToObj(count -> database.write(put("t", 0, rowCount, count)))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 90})
  void aMinorityAcknowledgesNothing(int afterMillis) {
    console.scheduler.runFor(afterMillis * MILLISECOND);
    cluster
        .network()
        .block(
            new Network.Split(
                nodes.stream().limit(3).map(NodeProcess::machine).collect(Collectors.toSet())));

    assertThat(
            console.outcomes(
                IntStream.range(0, KEYS)
                    .mapToObj(key -> node(0).write(put("t", key, key + 1, 1)))
                    .toList()))
        .doesNotContain(Console.DONE);
  }

  @Test
  void aWriteWhoseClientLeavesBeforeItsRoundIsNotSent() {
    AtomicReference<Caller.Presence> presence =
        new AtomicReference<>(node(0).caller().presence().get());
    CompletableFuture<Database.Saved> answer =
        node(0).write(put("t", 0, KEYS, 1), new Caller(node(0).tenure(), presence::get));
    console.scheduler.runFor(20 * MILLISECOND);
    presence.set(Caller.Presence.GONE);

    assertThat(console.outcome(answer)).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    assertThat(count("t")).isZero();
  }

  @Test
  void theAnswersEndOnceTheWritesHave() {
    console.await(node(0).write(put("t", 0, KEYS, 1)));
    console.scheduler.runFor(5 * SECOND);
    AtomicInteger messages = new AtomicInteger();
    cluster
        .network()
        .begin(
            new Network.Loss(
                nodes.getFirst().machine(),
                message -> isOn(Routes.WRITE_OUTCOMES, message) && messages.incrementAndGet() < 0));

    assertThat(count("t")).isEqualTo(KEYS);
    assertThat(messages).hasValue(0);
  }

  private static boolean isOn(int route, byte[] message) {
    WireReader in = new WireReader(message);
    return in.readByte() == TREE_TAG && in.readLong() > 0 && in.readInt() == route;
  }

  /** The checker also requires each row on three disks. */
  private void assertRouted(Database.Write write, Database.Saved saved) {
    checker.saved(write.id().orElseThrow(), write.table(), keysOf(write), saved);
    assertThat(checker.tallies()).containsKey("writes saved by the route");
  }

  private static List<Row> keysOf(Database.Write write) {
    return Row.allOf(write.mutation().rows(), write.table().types()).stream()
        .map(row -> row.pick(write.table().primaryKey()))
        .toList();
  }

  private Database node(int index) {
    return nodes.get(index).database();
  }

  private int count(String from) {
    return console.countRows(node(2), "SELECT * FROM " + from);
  }

  private Database.Write put(String table, int fromKey, int toKey, long value) {
    return put(table, fromKey, toKey, value, new WriteId(WriteId.dated("writer", 0), ++sequence));
  }

  private Database.Write put(String name, int fromKey, int toKey, long value, WriteId id) {
    Relation.Table table = (Relation.Table) node(0).catalog().find(name).orElseThrow();
    int size = toKey - fromKey;
    Column values = new LongColumn(LongStream.generate(() -> value).limit(size).toArray());
    List<Column> columns = new ArrayList<>(Collections.nCopies(table.fields().size(), values));
    columns.set(0, new LongColumn(LongStream.range(fromKey, toKey).toArray()));
    return new Database.Write(
        Optional.of(id), table, new Mutation.Put(Batch.inserts(columns, size)), false);
  }
}
