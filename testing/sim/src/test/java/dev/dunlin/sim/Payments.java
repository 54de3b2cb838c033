package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster with payments and their rates, for the tests of views that take many rows at once. */
final class Payments {
  static final String JOINED = " FROM pay JOIN fx USING (cur)";
  static final long SECOND = 1_000_000;

  private static final int WRITE_ROWS = 10_000;

  final Console console;
  private long sequence;

  Payments(Settings settings, long heapBytes) {
    this(settings, heapBytes, 3);
  }

  Payments(Settings settings, long heapBytes, int nodes) {
    this(Console.quick(nodes, settings, heapBytes));
  }

  Payments(Console console) {
    this.console = console;
    define("CREATE TABLE pay (id INT PRIMARY KEY, cur INT, amount BIGINT, memo TEXT)");
    define("CREATE TABLE fx (cur INT PRIMARY KEY, rate BIGINT, name TEXT)");
    write("INSERT INTO fx VALUES (0, 1, 'zero')");
  }

  /** That of the first machine, which the tests leave running. */
  Database database() {
    return console.cluster.machines().getFirst().process().orElseThrow().database();
  }

  void define(String sql) {
    console.define(database(), sql);
  }

  CompletableFuture<?> startView(String name, String select) {
    return console.startDefine(database(), "CREATE MATERIALIZED VIEW " + name + " AS " + select);
  }

  void view(String name, String select) {
    console.await(startView(name, select));
  }

  void write(String sql) {
    console.await(startWrite(sql));
  }

  CompletableFuture<?> startWrite(String sql) {
    return console.startWrite(database(), ++sequence, sql);
  }

  /** Payments of 2 in one currency. */
  void load(int from, int to) {
    load(from, to, "(%d, 0, 2, '')"::formatted);
  }

  void load(int from, int to, IntFunction<String> row) {
    for (int first = from; first < to; first += WRITE_ROWS) {
      write(
          IntStream.range(first, Math.min(to, first + WRITE_ROWS))
              .mapToObj(row)
              .collect(Collectors.joining(", ", "INSERT INTO pay VALUES ", "")));
    }
  }

  void limitPasses(long bytes) {
    console.cluster.processes().forEach(process -> process.limitViewBytes(bytes));
  }

  void restartAll() {
    List<Machine> machines = console.cluster.machines();
    machines.forEach(machine -> console.cluster.stop(machine, Cluster.Ending.POWER_OFF));
    machines.forEach(console.cluster::start);
  }

  /** As a session does, it binds the query again if a view has been built again meanwhile. */
  int count(String query) {
    CompletableFuture<Database.Answer> read;
    do {
      read = console.startRead(database(), query, 0);
    } while (console.outcome(read).equals(SqlState.OUTDATED_PLAN));
    assertThat(read).isCompleted();
    return read.join().rows().size();
  }

  Relation.View find(String view) {
    return (Relation.View) database().catalog().find(view).orElseThrow();
  }
}
