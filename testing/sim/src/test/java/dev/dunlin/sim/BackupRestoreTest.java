package dev.dunlin.sim;

import static dev.dunlin.sim.check.Invariant.BACKUPS_ARE_ONE_VERSION;
import static dev.dunlin.sim.check.Invariant.CLUSTER_GETS_LIVE_AGAIN;
import static dev.dunlin.sim.check.Invariant.RESTORES_ARE_WHOLE;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WireReader;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RestoreMarker;
import dev.dunlin.plan.SavedCatalog;
import dev.dunlin.sim.client.Workload;
import dev.dunlin.sim.fault.Fault;
import dev.dunlin.sim.fault.Faults;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.NodeProcess;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Backs up a cluster whose clients move money or stage writes, and restores it into another, with
 * faults in both. {@code -Dseeds=N} runs more seeds.
 */
class BackupRestoreTest {
  private static final long BACKUP = 7;
  private static final long ANSWER_MICROS = 3_000_000;
  private static final int TRIES_MAX = 300;

  /** Each leaves some replica of a shard its process, at least if it comes alone. */
  private static final List<Fault> WHILE_SAVING =
      List.of(Fault.CRASH_ONE, Fault.PARTITION, Fault.BREAK_LINK, Fault.GROW, Fault.DRAIN);

  private static final List<Fault> WHILE_RESTORING =
      List.of(
          Fault.CRASH_ONE,
          Fault.CRASH_ALL,
          Fault.PARTITION,
          Fault.BREAK_LINK,
          Fault.ECHO,
          Fault.PAUSE,
          Fault.GROW,
          Fault.WIPE);

  private record Saved(long version, SavedCatalog catalog, List<BackupBlock> blocks) {
    List<List<Object>> rowsOf(Relation table) {
      return rows(
          blocks.stream()
              .filter(block -> block.kind() == BackupBlock.Kind.ROWS)
              .filter(block -> block.owner() == table.id().number())
              .map(BackupBlock::rows)
              .toList());
    }
  }

  private SplittableRandom random;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoredClusterHasOneVersionOfTheOriginal(long seed) {
    random = new SplittableRandom(seed);
    boolean isBank = seed % 2 == 0;
    Stage stage =
        new Stage(
            Layout.draw(random.nextInt(4, 7), random),
            isBank ? Workload.Mix.BANKING : Workload.Mix.STAGING,
            random.split(),
            Optional.empty());
    stage.awaitHealth();
    stage.scheduler.runFor(3_000_000);
    Saved saved = backUp(stage);

    List<List<Object>> all =
        saved.catalog().tables().stream().flatMap(table -> saved.rowsOf(table).stream()).toList();
    BACKUPS_ARE_ONE_VERSION.require(
        isBank
            ? all.size() == 16 && all.stream().mapToLong(row -> (Long) row.get(1)).sum() == 0
            : all.size() == 80
                && saved.catalog().tables().stream()
                    .map(saved::rowsOf)
                    .allMatch(this::areOfOneWrite),
        all::toString);
    restore(saved, new Console(Layout.draw(random.nextInt(3, 6), random), random.split()));
  }

  /** Each staged write changes all 40 rows of its table alike. */
  private boolean areOfOneWrite(List<List<Object>> rows) {
    return rows.size() == 40 && rows.stream().map(row -> row.subList(1, 3)).distinct().count() == 1;
  }

  private Saved backUp(Stage stage) {
    long versionSeen = stage.checker.versionSeen();
    Backups.Checkpoint checkpoint;
    Map<NodeProcess, List<Backups.HeldShard>> held = new LinkedHashMap<>();
    do {
      checkpoint = insist(stage.cluster, database -> database.backups().checkpoint());
      Backups.Scope scope = checkpoint.scope();
      Map<NodeProcess, CompletableFuture<List<Backups.HeldShard>>> holds = new LinkedHashMap<>();
      stage.cluster.processes().forEach(one -> holds.put(one, backupsOf(one).hold(BACKUP, scope)));
      holds.forEach((one, hold) -> held.put(one, answer(stage.cluster, hold).orElse(List.of())));
    } while (checkpoint.shards().stream().anyMatch(shard -> holders(held, shard).size() < 2));
    assertThat(checkpoint.version()).isGreaterThanOrEqualTo(versionSeen);

    // The clients go on, so the held files are merged away.
    stage.inject(WHILE_SAVING.get(random.nextInt(WHILE_SAVING.size())));
    stage.scheduler.runFor(5_000_000);
    SavedCatalog catalog = SavedCatalog.read(new WireReader(checkpoint.catalog().array()));
    List<BackupBlock> blocks = new ArrayList<>();
    for (ShardId shard : checkpoint.shards()) {
      List<List<BackupBlock>> copies =
          holders(held, shard).entrySet().stream()
              .filter(holder -> stage.cluster.processes().contains(holder.getKey()))
              .map(holder ->
                  HeldRows.of(
                      backupsOf(holder.getKey()),
                      BACKUP,
                      holder.getValue(),
                      read -> answer(stage.cluster, read).orElseThrow()))
              .toList();
      BACKUPS_ARE_ONE_VERSION.require(
          copies.stream().map(BackupRestoreTest::rowsByKindAndOwner).distinct().count() == 1,
          () -> "the replicas of %s differ".formatted(shard));
      blocks.addAll(copies.getFirst());
    }
    return new Saved(checkpoint.version(), catalog, blocks);
  }

  private void restore(Saved saved, Console target) {
    Cluster cluster = target.cluster;
    Faults faults = new Faults(cluster, random.split());
    insist(cluster, node -> node.backups().beginRestore(BACKUP, saved.catalog(), saved.version()));
    // Each block comes twice, as after a restore that was cut off.
    List<BackupBlock> blocks = new ArrayList<>(saved.blocks());
    blocks.addAll(saved.blocks());
    Collections.shuffle(blocks, random);
    for (BackupBlock block : blocks) {
      if (random.nextInt(blocks.size()) < 3) {
        Fault fault = WHILE_RESTORING.get(random.nextInt(WHILE_RESTORING.size()));
        target.scheduler.after(random.nextLong(5_000), () -> faults.inject(fault));
      }
      insist(cluster, node -> node.backups().load(BACKUP, block));
    }
    target.awaitUntil(() -> faults.areOver() && cluster.isServing());
    for (Relation table : saved.catalog().relations()) {
      RESTORES_ARE_WHOLE.require(
          insist(cluster, Database::confirmCatalog).find(table.name()).isEmpty(), table::name);
    }
    insist(
        cluster,
        node ->
            node.backups()
                .finishRestore(BACKUP, saved.catalog(), Instant.EPOCH)
                .thenApply(_ -> true)
                .exceptionallyCompose(BackupRestoreTest::passIfFinished));

    // A late block must not bring back a row that was deleted since.
    BackupBlock late = saved.blocks().getFirst();
    boolean isRefused =
        insist(
            cluster,
            node ->
                node.backups()
                    .load(BACKUP, late)
                    .thenApply(_ -> false)
                    .exceptionallyCompose(BackupRestoreTest::passIfFinished));
    RESTORES_ARE_WHOLE.require(isRefused, () -> "a block was loaded after the end");

    faults.inject(Fault.CRASH_ALL);
    for (Relation table : saved.catalog().tables()) {
      Query all = new Query(table.scan(), table.fields(), List.of(), 0, Long.MAX_VALUE);
      Database.Answer answer = insist(cluster, node -> node.read(all, 0, false));
      RESTORES_ARE_WHOLE.require(
          answer.version() > saved.version()
              && rows(List.of(answer.rows())).equals(saved.rowsOf(table)),
          () -> "%s has %s in place of %s".formatted(table.name(), answer, saved.rowsOf(table)));
    }

    Function<Database, CompletableFuture<Database.Defined>> repeat =
        node -> node.backups().beginRestore(BACKUP, saved.catalog(), saved.version());
    RESTORES_ARE_WHOLE.require(!insist(cluster, repeat).changed(), () -> "a repeat began anew");
    insist(cluster, node -> node.backups().confirmRestore(BACKUP));
    RESTORES_ARE_WHOLE.require(
        insist(
            cluster,
            node ->
                repeat
                    .apply(node)
                    .thenApply(_ -> false)
                    .exceptionallyCompose(BackupRestoreTest::passIfFinished)),
        () -> "a confirmed restore was repeated");
  }

  private static CompletableFuture<Boolean> passIfFinished(Throwable failure) {
    return failure.getCause() instanceof SqlException error
            && error.state().equals(RestoreMarker.WRONG_STATE)
        ? CompletableFuture.completedFuture(true)
        : CompletableFuture.failedFuture(failure);
  }

  /** Asks random nodes until one answers. A call that it gives up on may still take effect. */
  private <T> T insist(Cluster cluster, Function<Database, CompletableFuture<T>> call) {
    for (int tries = 0; tries < TRIES_MAX; tries++) {
      List<NodeProcess> ready = cluster.processes().stream().filter(NodeProcess::isReady).toList();
      Optional<T> answer =
          ready.isEmpty()
              ? Optional.empty()
              : answer(cluster, call.apply(ready.get(random.nextInt(ready.size())).database()));
      if (answer.isPresent()) {
        return answer.get();
      }
      cluster.scheduler().runFor(300_000);
    }
    throw CLUSTER_GETS_LIVE_AGAIN.violated("a step of a backup or restore gets no answer");
  }

  private static <T> Optional<T> answer(Cluster cluster, CompletableFuture<T> call) {
    return cluster.scheduler().runUntil(call::isDone, ANSWER_MICROS)
            && !call.isCompletedExceptionally()
        ? Optional.of(call.join())
        : Optional.empty();
  }

  private static Backups backupsOf(NodeProcess process) {
    return process.database().backups();
  }

  private static Map<NodeProcess, Backups.HeldShard> holders(
      Map<NodeProcess, List<Backups.HeldShard>> held, ShardId shard) {
    Map<NodeProcess, Backups.HeldShard> holders = new LinkedHashMap<>();
    held.forEach((process, shards) ->
        shards.stream()
            .filter(one -> one.id().equals(shard))
            .forEach(one -> holders.put(process, one)));
    return holders;
  }

  /** In an order that depends only on the rows. */
  private static List<List<Object>> rows(List<Batch> batches) {
    return batches.stream()
        .flatMap(batch -> IntStream.range(0, batch.size()).mapToObj(batch::row))
        .sorted(Comparator.comparingInt(List::hashCode))
        .toList();
  }

  private static Map<String, List<List<Object>>> rowsByKindAndOwner(List<BackupBlock> blocks) {
    return blocks.stream()
        .collect(
            groupingBy(
                block -> block.kind() + " " + block.owner(),
                mapping(BackupBlock::rows, collectingAndThen(toList(), BackupRestoreTest::rows))));
  }
}
