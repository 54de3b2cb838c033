package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Changes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gateway's clients see while another node fails, or while their own is voted out. */
class GatewayCasesTest {
  private static final long SECOND = 1_000_000;
  private static final long HEAP_BYTES = 1L << 30;
  private static final int SMALL_HEAP_BYTES = 16 << 20;
  private static final int KEYS = 20;

  private Console console;
  private Database database;
  private long sequence;

  /** The pause comes at each point of an epoch, and then the node answers from its own shards. */
  @Test
  void aNodeThatWasVotedOutInAPauseGivesNoOldVersionAsFresh() {
    for (long offsetMicros = 0; offsetMicros < 24_000; offsetMicros += 1_500) {
      start(5, HEAP_BYTES);
      NodeProcess deposed = console.cluster.processes().getFirst();
      Database other = console.cluster.processes().getLast().database();
      console.await(put(other, 0, KEYS, 0));
      console.scheduler.runFor(offsetMicros);
      deposed.pause();
      deposed.membershipMail().shut();
      console.awaitUntil(
          () -> !console.cluster.isSeated(deposed.machine()) && console.cluster.isServing());
      console.await(put(other, 0, KEYS, 1));

      List<CompletableFuture<Database.Answer>> reads =
          IntStream.range(0, KEYS)
              .mapToObj(key ->
                  console.startRead(database, "SELECT k FROM t WHERE v = 0 AND k = " + key, 0))
              .toList();
      deposed.resume();
      for (CompletableFuture<Database.Answer> read : reads) {
        if (console.outcome(read).equals(Console.DONE)) {
          assertThat(read.join().stale() || read.join().rows().isEmpty())
              .as("at %d", offsetMicros)
              .isTrue();
        }
      }
    }
  }

  /** The writes of the pause are several times what the gateway lets in at once. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noWriteIsRefusedThroughAPauseAndTheGatewayLetsInAsMuchAsBefore(boolean isVotedOut) {
    start(5, HEAP_BYTES);
    if (isVotedOut) {
      console.cluster.processes().getLast().pause();
    } else {
      console.cluster.processes().getLast().stallEventLoop(3 * SECOND);
    }
    List<CompletableFuture<Database.Saved>> writes = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      writes.add(put(database, 0, 3_000, step));
      console.scheduler.runFor(SECOND / 10);
    }
    assertThat(console.outcomes(writes)).containsOnly(Console.DONE);

    console.scheduler.runFor(SECOND);
    List<CompletableFuture<Database.Saved>> burst =
        IntStream.range(0, 6).mapToObj(step -> put(database, 0, 3_000, step)).toList();
    // One round of admission lands in the open epoch or the next.
    assertThat(burst.stream().map(write -> console.await(write).version()).distinct())
        .hasSizeLessThanOrEqualTo(2);
  }

  /** Its client may have written the same keys through another node since. */
  @Test
  void aLargeWriteStopsOnceItsClientHasGone() {
    start(3, HEAP_BYTES);
    int count = 200_000;
    Relation.Table table = (Relation.Table) database.catalog().find("t").orElseThrow();
    LongColumn numbers = new LongColumn(LongStream.range(0, count).toArray());
    AtomicReference<Caller.Presence> presence = new AtomicReference<>(Caller.Presence.PRESENT);
    CompletableFuture<Database.Saved> write =
        database.write(
            new Database.Write(
                Optional.empty(),
                table,
                new Mutation.Put(Batch.inserts(List.of(numbers, numbers), count)),
                false),
            new Caller(database.tenure(), presence::get));
    console.scheduler.runFor(1_000);
    presence.set(Caller.Presence.GONE);
    assertThat(console.outcome(write)).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    assertThat(console.countRows(database, "SELECT k FROM t")).isBetween(1, count - 1);
  }

  @Test
  void subscribersGoOnThroughAKill() {
    start(5, HEAP_BYTES);
    List<Subscription> subscriptions = new ArrayList<>();
    for (int view = 0; view < 30; view++) {
      console.define(
          database,
          "CREATE MATERIALIZED VIEW v%d AS SELECT sum(v + %d) FROM t".formatted(view, view));
      subscriptions.add(subscribe("v" + view));
    }
    long last = 0;
    for (int step = 1; step <= 40; step++) {
      CompletableFuture<Database.Saved> write = put(database, 0, 1, step);
      if (step == 20) {
        console.scheduler.runFor(SECOND / 200);
        console.cluster.stop(console.cluster.machines().getLast(), Cluster.Ending.KILL);
      }
      last = console.await(write).version();
      console.awaitUntil(() -> database.status().version() >= write.join().version() - 1);
    }
    for (int view = 0; view < subscriptions.size(); view++) {
      List<Object> sums = new ArrayList<>();
      Changes changes;
      do {
        changes = console.await(subscriptions.get(view).next());
        for (int row = 0; row < changes.rows().size(); row++) {
          sums.add(changes.rows().column(0).cell(row));
        }
      } while (changes.version() < last);
      assertThat(sums).endsWith(40L + view).doesNotHaveDuplicates();
    }
  }

  @Test
  void aResultAndASnapshotBeyondMemoryComeWholeThoughANodeDiesMeanwhile() {
    start(5, SMALL_HEAP_BYTES);
    int count = 150_000;
    for (int from = 0; from < count; from += 5_000) {
      console.await(put(database, from, 5_000, 1));
      console.scheduler.runFor(SECOND);
    }
    Query all = ((Statement.Select) Console.bind(database, "SELECT k, v, k + 1 FROM t")).query();
    assertThat(console.outcome(database.read(all, 0, false))).isEqualTo(SqlState.LIMIT_EXCEEDED);

    NodeProcess gateway = console.cluster.processes().getFirst();
    CompletableFuture<Database.Answer> read = database.readAnySize(all, 0, false);
    Subscription subscription = subscribe("t");
    assertThat(console.scheduler.runUntil(() -> gateway.cold().totalBytes() > 0, 10 * SECOND))
        .isTrue();
    assertThat(read).isNotDone();
    console.cluster.stop(console.cluster.machines().getLast(), Cluster.Ending.KILL);

    Database.Answer answer = console.await(read);
    List<Long> keys = new ArrayList<>(keysOf(answer.rows()));
    try (Spool more = answer.more().orElseThrow()) {
      while (more.hasNext()) {
        keys.addAll(keysOf(more.next()));
      }
    }
    assertIsEachKeyOnce(keys, count);

    keys.clear();
    Changes changes = console.await(subscription.next());
    long later = console.await(put(database, count, 1, 1)).version();
    for (; changes.version() < later; changes = console.await(subscription.next())) {
      keys.addAll(keysOf(changes.rows()));
    }
    keys.addAll(keysOf(changes.rows()));
    assertIsEachKeyOnce(keys, count + 1);
    assertThat(gateway.cold().totalBytes()).isZero();
  }

  @Test
  void aUnionBeyondMemoryGivesItsPartsInTurn() {
    start(5, SMALL_HEAP_BYTES);
    int count = 60_000;
    for (int from = 0; from < count; from += 5_000) {
      console.await(put(database, from, 5_000, 1));
      console.scheduler.runFor(SECOND);
    }
    String parts =
        "SELECT v + 1, k FROM t UNION ALL SELECT v, k FROM t UNION ALL SELECT v + 1, k FROM t";
    Query all = ((Statement.Select) Console.bind(database, parts)).query();
    Database.Answer answer = console.await(database.readAnySize(all, 0, false));
    List<Long> labels = new ArrayList<>(keysOf(answer.rows()));
    try (Spool more = answer.more().orElseThrow()) {
      while (more.hasNext()) {
        labels.addAll(keysOf(more.next()));
      }
    }
    assertThat(labels.size()).isEqualTo(3 * count);
    assertThat(Set.copyOf(labels.subList(count, 2 * count))).containsExactly(1L);
  }

  private static void assertIsEachKeyOnce(List<Long> keys, int count) {
    assertThat(keys.stream().mapToLong(Long::longValue).sorted().toArray())
        .isEqualTo(LongStream.range(0, count).toArray());
  }

  private static List<Long> keysOf(Batch rows) {
    return IntStream.range(0, rows.size())
        .mapToObj(row -> (Long) rows.column(0).cell(row))
        .toList();
  }

  private void start(int nodes, long heapBytes) {
    console = Console.quick(nodes, Settings.DEFAULT, heapBytes);
    database = console.cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k BIGINT PRIMARY KEY, v INT)");
  }

  private Subscription subscribe(String name) {
    return database.subscribe(
        database.catalog().find(name).orElseThrow(), OptionalLong.empty(), true, 0);
  }

  private CompletableFuture<Database.Saved> put(
      Database through, int firstKey, int count, long value) {
    Batch rows =
        Batch.inserts(
            List.of(
                new LongColumn(LongStream.range(firstKey, firstKey + count).toArray()),
                new LongColumn(LongStream.generate(() -> value).limit(count).toArray())),
            count);
    Relation.Table table = (Relation.Table) through.catalog().find("t").orElseThrow();
    return through.write(
        new Database.Write(
            Optional.of(new WriteId("p", ++sequence)), table, new Mutation.Put(rows), false));
  }
}
