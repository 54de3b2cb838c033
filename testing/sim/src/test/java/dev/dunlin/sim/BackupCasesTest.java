package dev.dunlin.sim;

import static dev.dunlin.sim.SourceOrderTest.stamped;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SavedCatalog;
import dev.dunlin.plan.Signatures;
import dev.dunlin.sim.world.NodeProcess;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What shards keep about their keys as a whole, restored into a ring that is cut in another way.
 */
class BackupCasesTest {
  private static final long BACKUP = 7;
  private static final int SOURCE = 1;
  private static final int KEYS = 200;

  private final Console original = start(5);
  private final Database database = databaseOf(original);

  BackupCasesTest() {
    original.define(database, "CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT)");
  }

  @Test
  void eachRecordOfASourceCountsOnceThoughOnlySomeShardsHadIt() {
    Batch early = onFirstShard(records());
    original.await(
        write(database, Optional.empty(), new Mutation.Sourced(early, SOURCE, true, false)));
    original.write(database, 1, "DELETE FROM t WHERE k IN (%s)".formatted(keysOf(early)));

    // The second restore passes on what the first has got.
    Console restored = copy(copy(original, 4), 3);
    Database there = databaseOf(restored);
    assertThat(restored.await(there.nextSourcePlace(SOURCE, 0))).isGreaterThan(KEYS / 2);
    restored.await(
        write(there, Optional.empty(), new Mutation.Sourced(records(), SOURCE, true, false)));

    assertThat(restored.countRows(there, "SELECT k FROM t")).isEqualTo(KEYS - early.size());
    assertThat(
            restored.countRows(there, "SELECT k FROM t WHERE k IN (%s)".formatted(keysOf(early))))
        .isZero();
  }

  @Test
  void anOldRecordOfAPartitionThatLaggedAtTheBackupStillLoses() {
    original.await(write(database, Optional.empty(), stamped(0, 500, KEYS / 2)));

    Console restored = copy(copy(original, 4), 3);
    Database there = databaseOf(restored);
    restored.await(write(there, Optional.empty(), stamped(1, 400, KEYS)));

    assertThat(restored.countRows(there, "SELECT k FROM t WHERE n = 500")).isEqualTo(KEYS / 2);
    assertThat(restored.countRows(there, "SELECT k FROM t WHERE n = 400")).isEqualTo(KEYS / 2);
  }

  @ParameterizedTest
  @CsvSource({"till, 1", "till@v0, 5000"})
  void aRepeatOfAWriteThatWasSavedInPartSavesNoRowTwice(String producer, long sequence) {
    Optional<WriteId> name = Optional.of(new WriteId(producer, sequence));
    Batch all = records().withColumns(0, 2);
    Batch early = onFirstShard(all);
    original.await(write(database, name, new Mutation.Put(early)));
    original.write(database, 1, "DELETE FROM t WHERE k IN (%s)".formatted(keysOf(early)));

    Console restored = copy(original, 3);
    Database there = databaseOf(restored);

    assertThat(restored.outcome(write(there, name, new Mutation.Put(all))))
        .isIn(SqlState.VERSION_TOO_OLD, SqlState.OUTCOME_UNKNOWN);
    assertThat(
            restored.countRows(there, "SELECT k FROM t WHERE k IN (%s)".formatted(keysOf(early))))
        .isZero();
  }

  @Test
  void aJavaClientsWriteIsRememberedAndThenTooOldInBothClusters() {
    Optional<WriteId> name = Optional.of(new WriteId(WriteId.dated("java", 0), 5000));
    Mutation put = new Mutation.Put(records().withColumns(0, 2));
    original.await(write(database, name, put));
    original.write(database, 1, "DELETE FROM t WHERE k IN (%s)".formatted(keysOf(put.rows())));
    Console early = copy(original, 3);
    early.await(write(databaseOf(early), name, put));
    assertThat(early.countRows(databaseOf(early), "SELECT k FROM t")).isZero();

    original.scheduler.runFor(150_000_000);
    for (Console late : List.of(original, copy(original, 3))) {
      assertThat(late.outcome(write(databaseOf(late), name, put)))
          .isEqualTo(SqlState.VERSION_TOO_OLD);
    }
  }

  @Test
  void aWriteThatWasForgottenIsStillNotTakenForANewOne() {
    String add = "INSERT INTO t VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET n = t.n + 1";
    original.write(database, 5, add);
    original.scheduler.runFor(150_000_000);
    assertThat(original.outcome(original.startWrite(database, 5, add)))
        .isEqualTo(SqlState.VERSION_TOO_OLD);

    Console restored = copy(copy(original, 4), 3);
    Database there = databaseOf(restored);

    assertThat(restored.outcome(restored.startWrite(there, 5, add)))
        .isEqualTo(SqlState.VERSION_TOO_OLD);
    restored.write(there, 6, add);
    assertThat(restored.countRows(there, "SELECT k FROM t WHERE n = 2")).isOne();
  }

  @Test
  void aRefusedWriteIsRefusedAgain() {
    String taken = "INSERT INTO t VALUES (1, 2), (2, 2)";
    original.write(database, 1, "INSERT INTO t VALUES (1, 1)");
    assertThat(original.outcome(original.startWrite(database, 2, taken)))
        .isEqualTo(SqlState.UNIQUE_VIOLATION);

    Console restored = copy(original, 3);

    assertThat(restored.outcome(restored.startWrite(databaseOf(restored), 2, taken)))
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
  }

  @Test
  void aDefinitionThatWasUnderWayIsNotSaidToHaveFailed() {
    Ticket ticket = Ticket.draw(new SplittableRandom(1), database.status().version());

    Console restored = copy(original, 3);

    assertThat(restored.outcome(databaseOf(restored).settle(ticket)))
        .isEqualTo(SqlState.OUTCOME_UNKNOWN);
  }

  @Test
  void rowsOfARestoredTableExpire() {
    original.define(
        database,
        "CREATE TABLE brief (k INT PRIMARY KEY, at TIMESTAMP) WITH (event_time = 'at', retention = '1 minute')");
    original.write(
        database,
        1,
        "INSERT INTO brief VALUES (1, '2027-01-04 10:00:00'), (2, '2027-01-04 11:00:00')");

    Console restored = copy(original, 3);
    Database there = databaseOf(restored);

    assertThat(restored.countRows(there, "SELECT k FROM brief")).isEqualTo(2);
    restored.scheduler.runFor(90_000_000);
    assertThat(restored.countRows(there, "SELECT k FROM brief")).isOne();
  }

  private void letADayLeave() {
    original.define(database, "CREATE TABLE clicks (k INT PRIMARY KEY, at TIMESTAMP)");
    original.define(
        database,
        "CREATE MATERIALIZED VIEW daily AS SELECT at::date, count(*) FROM clicks GROUP BY 1");
    original.write(
        database,
        1,
        "INSERT INTO clicks VALUES (1, '2026-12-30 01:00'), (2, '2026-12-30 23:00'), (3, '2027-01-04')");
    original.define(database, "ALTER TABLE clicks SET (event_time = 'at', retention = '4 days')");
    original.scheduler.runFor(15_000_000);
  }

  @Test
  void aWindowThatHasLeftStaysAwayThoughTheBackupHasNoHorizon() {
    letADayLeave();
    // Format 7 kept no row past the retention, so it had dropped this day too.
    original.write(database, 2, "UPDATE clicks SET at = '2026-12-31 23:00' WHERE k = 2");

    Console restored = copy(original, 3, BackupCasesTest::asFormat7);
    for (Console each : List.of(restored, copy(restored, 3))) {
      each.scheduler.runFor(15_000_000);
      assertThat(each.countRows(databaseOf(each), "TABLE clicks")).isEqualTo(2);
      assertThat(each.countRows(databaseOf(each), "TABLE daily")).isOne();
    }
  }

  @Test
  void aWindowThatHasLeftStaysAwayAfterARestore() {
    letADayLeave();
    original.define(database, "ALTER TABLE clicks SET (retention = '40 days')");

    Console restored = copy(original, 3);
    restored.scheduler.runFor(15_000_000);

    assertThat(restored.countRows(databaseOf(restored), "TABLE clicks")).isEqualTo(2);
    assertThat(restored.countRows(databaseOf(restored), "TABLE daily")).isOne();
  }

  @Test
  void aHoldEndsUnlessItIsRenewed() {
    Backups backups = database.backups();
    original.write(database, 1, "INSERT INTO t VALUES (1, 1)");
    Backups.Scope scope = original.await(backups.checkpoint()).scope();
    Backups.HeldShard shard =
        original.await(backups.hold(BACKUP, scope)).stream()
            .filter(each -> !each.segments().isEmpty())
            .findFirst()
            .orElseThrow();
    long mostMicros = Backups.HOLD_MILLIS * 900;

    original.scheduler.runFor(mostMicros);
    assertThat(original.await(backups.renew(BACKUP))).isTrue();
    original.scheduler.runFor(mostMicros);
    assertThat(original.outcome(backups.read(BACKUP, shard.id(), 0, 0, 1))).isEqualTo(Console.DONE);
    original.scheduler.runFor(mostMicros);
    assertThat(original.outcome(backups.read(BACKUP, shard.id(), 0, 0, 1)))
        .isEqualTo(SqlState.VERSION_TOO_OLD);
    assertThat(original.await(backups.renew(BACKUP))).isFalse();
  }

  private static SavedCatalog asFormat7(SavedCatalog saved) {
    return new SavedCatalog(
        Level.V7,
        saved.lastNumber(),
        saved.relations(),
        saved.suspensions(),
        saved.access(),
        saved.connectors(),
        List.of(),
        SavedCatalog.OldWrites.UNKNOWN,
        Map.of(),
        Signatures.NONE);
  }

  private static Console copy(Console from, int nodes) {
    return copy(from, nodes, UnaryOperator.identity());
  }

  private static Console copy(Console from, int nodes, UnaryOperator<SavedCatalog> saving) {
    Backups.Checkpoint checkpoint = from.await(databaseOf(from).backups().checkpoint());
    SavedCatalog catalog =
        saving.apply(SavedCatalog.read(new WireReader(checkpoint.catalog().array())));
    Console to = start(nodes);
    Backups target = databaseOf(to).backups();
    to.await(target.beginRestore(BACKUP, catalog, checkpoint.version()));
    Set<ShardId> left = new HashSet<>(checkpoint.shards());
    for (NodeProcess node : from.cluster.processes()) {
      Backups source = node.database().backups();
      for (Backups.HeldShard shard : from.await(source.hold(BACKUP, checkpoint.scope()))) {
        if (left.remove(shard.id())) {
          for (BackupBlock block : HeldRows.of(source, BACKUP, shard, from::await)) {
            to.await(target.load(BACKUP, block));
          }
        }
      }
    }
    assertThat(left).isEmpty();
    to.await(target.finishRestore(BACKUP, catalog, from.cluster.calendar()));
    return to;
  }

  private static Console start(int nodes) {
    Lifetimes brief = new Lifetimes(Duration.ofMinutes(1), Duration.ofMinutes(1));
    return Console.quick(nodes, Settings.DEFAULT.withLifetimes(brief), 256 << 20);
  }

  private static Database databaseOf(Console console) {
    return console.cluster.processes().getFirst().database();
  }

  /** Rows of the table, each with partition 0 and its key as its place. */
  private static Batch records() {
    BatchBuilder rows = new BatchBuilder(Collections.nCopies(4, Type.BIGINT), KEYS);
    LongStream.range(0, KEYS).forEach(key -> rows.add(1, key, 1L, 0L, key));
    return rows.build();
  }

  private Batch onFirstShard(Batch rows) {
    Shard first = database.status().roster().shards().getFirst();
    return Hashing.within(rows, List.of(rows.column(0)), first::holds);
  }

  private static String keysOf(Batch rows) {
    return IntStream.range(0, rows.size())
        .mapToObj(row -> String.valueOf(rows.column(0).cell(row)))
        .collect(Collectors.joining(", "));
  }

  private static CompletableFuture<Database.Saved> write(
      Database database, Optional<WriteId> name, Mutation mutation) {
    Relation.Table table = (Relation.Table) database.catalog().find("t").orElseThrow();
    return database.write(new Database.Write(name, table, mutation, false));
  }
}
