package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sim.world.NodeProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongReadTest {
  private static final long WORK_MICROS = 70_000_000;

  @Test
  void aQueryThatWorksForOverAMinuteIsNotTakenForAnOutage() {
    Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
    NodeProcess busy = console.cluster.processes().getLast();
    Database database = console.cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY)");
    console.write(
        database,
        1,
        IntStream.range(0, 100)
            .mapToObj("(%d)"::formatted)
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
    List<Runnable> waiting = console.holdQueries(busy);

    CompletableFuture<Database.Answer> answer =
        console.startRead(database, "SELECT max(md5(k::text)) FROM t", 0);
    console.scheduler.runFor(WORK_MICROS);
    assertThat(answer).isNotDone();
    while (!waiting.isEmpty()) {
      waiting.removeFirst().run();
      console.scheduler.runFor(100_000);
    }
    assertThat(console.await(answer).rows().size()).isOne();
  }
}
