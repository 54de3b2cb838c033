package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.WriteId;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.Scheduler;
import dev.dunlin.sim.world.Sharing;
import dev.dunlin.sim.world.Speed;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.Sql;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A healthy cluster with no clients but the test, which makes one call at a time. */
final class Console {
  static final String DONE = "00000";

  private static final long PATIENCE_MICROS = 60_000_000;

  /** With -Dtrace=true it prints the faults, the rosters and the nodes' logs. */
  final Scheduler scheduler =
      new Scheduler(
          Boolean.getBoolean("trace") ? Optional.of(System.out::println) : Optional.empty());

  final Cluster cluster;

  Console(Layout layout, SplittableRandom random) {
    this(layout, random, Sharing.NONE, _ -> {});
  }

  private Console(
      Layout layout, SplittableRandom random, Sharing sharing, Consumer<Machine> setUp) {
    cluster = new Cluster(scheduler, layout, random, sharing);
    cluster.machines().forEach(setUp);
    assertThat(scheduler.poll(cluster::isHealthy, PATIENCE_MICROS)).isTrue();
  }

  /** One with quick disks and links. */
  static Console quick(int nodes, Settings settings, long heapBytes) {
    Delay quick = new Delay(500, 1000, 10_000);
    return new Console(
        new Layout(nodes, 32, 2, 2, false, settings, quick, quick, quick, 100),
        new SplittableRandom(1),
        Sharing.NONE,
        machine -> machine.setHeapBytes(heapBytes));
  }

  /** One in the shape of a large cluster, with a shard on every third node. */
  static Console withSpares(int nodes, int gridWidth, Settings settings) {
    return withSpares(nodes, gridWidth, settings, _ -> {});
  }

  static Console withSpares(int nodes, int gridWidth, Settings settings, Consumer<Machine> setUp) {
    Delay quick = new Delay(100, 1000, 2_000);
    Delay sync = new Delay(2_000, 1000, 5_000);
    return new Console(
        new Layout(nodes, gridWidth, 1, 1, false, settings, quick, sync, quick, 100, 3),
        new SplittableRandom(1),
        Sharing.NONE,
        setUp.andThen(machine -> machine.setSpeed(Speed.USUAL)));
  }

  /** The same on virtual machines whose cores its nodes share, with a tunnelled network. */
  static Console onSharedCores(int nodes, int gridWidth, Sharing sharing, long seed) {
    // One row here costs as much as a hundred real ones.
    Settings settings = Settings.DEFAULT.withBuilds(new BuildSettings(160, 1, 16_384, 100_000));
    Delay task = new Delay(100, 1000, 2_000);
    Delay sync = new Delay(1_500, 100, 30_000);
    Delay message = new Delay(4_000, 200, 20_000);
    return new Console(
        new Layout(nodes, gridWidth, 1, 1, false, settings, task, sync, message, 1000, 3),
        new SplittableRandom(seed),
        sharing,
        machine -> machine.setSpeed(Speed.USUAL));
  }

  /** Waits for a call, and gives its SQLSTATE. */
  String outcome(CompletableFuture<?> call) {
    assertThat(scheduler.runUntil(call::isDone, 2 * PATIENCE_MICROS)).isTrue();
    return call.isCompletedExceptionally() ? ((SqlException) call.exceptionNow()).state() : DONE;
  }

  List<String> outcomes(List<? extends CompletableFuture<?>> calls) {
    return calls.stream().map(this::outcome).toList();
  }

  void define(Database database, String sql) {
    await(startDefine(database, sql));
  }

  CompletableFuture<Database.Defined> startDefine(Database database, String sql) {
    return database.define(((Statement.Define) bind(database, sql)).definition());
  }

  void write(Database database, long sequence, String sql) {
    await(startWrite(database, sequence, sql));
  }

  CompletableFuture<Database.Saved> startWrite(Database database, long sequence, String sql) {
    Statement.Write write = (Statement.Write) bind(database, sql);
    Optional<WriteId> id = Optional.of(new WriteId("producer", sequence));
    return database.write(new Database.Write(id, write.table(), write.mutation(), false));
  }

  int countRows(Database database, String sql) {
    return await(startRead(database, sql, 0)).rows().size();
  }

  CompletableFuture<Database.Answer> startRead(Database database, String sql, long versionMin) {
    return database.read(((Statement.Select) bind(database, sql)).query(), versionMin, false);
  }

  Database.Answer read(Database database, String sql, boolean latest) {
    return await(database.read(((Statement.Select) bind(database, sql)).query(), 0, latest));
  }

  /** From now on a node's parts of queries wait in this list, while its epochs go on. */
  List<Runnable> holdQueries(NodeProcess process) {
    List<Runnable> waiting = new ArrayList<>();
    process.setMeters(
        new MeterHost(MeterHost.current().statementMemory()) {
          private long nanos;

          // Every step looks slow, and so goes to the background.
          @Override
          public long cpuNanos() {
            nanos += 10_000_000;
            return nanos;
          }

          @Override
          public void runInBackground(long turnsHad, Runnable task) {
            waiting.add(task);
          }
        });
    return waiting;
  }

  /** Starves these spares until they rest, which lasts for at least 15 s. */
  void rest(List<NodeProcess> spares) {
    for (NodeProcess spare : spares) {
      for (int pauses = 0; spare.spareLagMillis().isPresent(); pauses++) {
        assertThat(pauses).isLessThan(100);
        spare.pause();
        scheduler.runFor(160_000);
        spare.resume();
        scheduler.runFor(30_000);
      }
    }
  }

  void awaitUntil(BooleanSupplier condition) {
    assertThat(scheduler.poll(condition, PATIENCE_MICROS)).isTrue();
  }

  static Statement bind(Database database, String sql) {
    return Binder.bind(Sql.parse(sql).getFirst(), BindContext.of(database.catalog()));
  }

  <T> T await(CompletableFuture<T> answer) {
    assertThat(scheduler.runUntil(answer::isDone, PATIENCE_MICROS)).isTrue();
    return answer.join();
  }
}
