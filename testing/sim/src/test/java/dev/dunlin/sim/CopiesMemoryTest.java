package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.WriteWaits;
import dev.dunlin.overlay.Shard;
import dev.dunlin.sim.world.Cluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Checkpoints are slow, so each of four nodes has room for its own two shards, and for no more. */
class CopiesMemoryTest {
  private static final long SECOND = Payments.SECOND;
  private static final int ROWS_PER_WRITE = 40;
  private static final String MEMO = "m".repeat(2_400);

  private final Payments payments = new Payments(Settings.DEFAULT, 16L << 20, 4);
  private final Cluster cluster = payments.console.cluster;
  private final List<CompletableFuture<?>> writes = new ArrayList<>();

  CopiesMemoryTest() {
    cluster.machines().forEach(machine -> machine.checkpoints().addLag(SECOND / 5));
    writeWhile(() -> writes.size() < 160);
  }

  @AfterEach
  void noWriteHasWaitedForMemory() {
    assertThat(payments.console.outcomes(writes)).containsOnly(Console.DONE);
    assertThat(payments.database().writeWaits().millis(WriteWaits.Cause.MEMORY)).isZero();
  }

  @Test
  void copiesOfADrainingNodesShardsStopNoWrite() {
    NodeId leaver = cluster.processes().getLast().database().status().node();
    payments.database().drain(leaver);
    writeWhile(() -> ownsAny(leaver) && writes.size() < 460);
    assertThat(payments.console.scheduler.poll(() -> !ownsAny(leaver), 20 * SECOND)).isTrue();
  }

  @Test
  void inheritedShardsStopNoWrite() {
    cluster.stop(cluster.machines().getLast(), Cluster.Ending.KILL);
    writeWhile(() -> writes.size() < 400);
  }

  private boolean ownsAny(NodeId node) {
    return cluster.rosters().newest().shards().stream().map(Shard::owner).anyMatch(node::equals);
  }

  private void writeWhile(BooleanSupplier condition) {
    while (condition.getAsBoolean()) {
      int first = writes.size() * ROWS_PER_WRITE;
      writes.add(
          payments.startWrite(
              IntStream.range(first, first + ROWS_PER_WRITE)
                  .mapToObj(id -> "(%d, 0, 2, '%d%s')".formatted(id, id, MEMO))
                  .collect(Collectors.joining(", ", "INSERT INTO pay VALUES ", ""))));
      payments.console.scheduler.runFor(SECOND / 20);
    }
  }
}
