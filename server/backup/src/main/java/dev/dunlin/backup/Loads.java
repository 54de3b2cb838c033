package dev.dunlin.backup;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.plan.HiddenTables;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Keeps a few blocks on their way to the cluster while the next are made. */
final class Loads {
  private static final int UNDER_WAY_MAX = 4;

  private final Deque<CompletableFuture<Long>> underWay = new ArrayDeque<>();
  private long rows;

  private Loads() {}

  /** Counts the rows of users' tables. */
  static Job.Result run(Consumer<Consumer<BackupBlock>> blocks, Job.Cluster cluster)
      throws InterruptedException {
    Loads loads = new Loads();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        blocks.accept(block -> {
          loads.underWay.add(CompletableFuture.supplyAsync(() -> load(block, cluster), threads));
          loads.awaitAllBut(UNDER_WAY_MAX - 1);
        });
        loads.awaitAllBut(0);
      } catch (CancellationException _) {
        throw new InterruptedException();
      } finally {
        var _ = threads.shutdownNow();
      }
    }
    return new Job.Result(List.of(), loads.rows);
  }

  private void awaitAllBut(int count) {
    try {
      while (underWay.size() > count) {
        rows += Members.await(underWay.remove());
      }
    } catch (InterruptedException _) {
      throw new CancellationException();
    }
  }

  private static long load(BackupBlock block, Job.Cluster cluster) {
    try {
      cluster.load(block);
    } catch (InterruptedException _) {
      throw new CancellationException();
    }
    boolean isOfUser =
        block.kind() == BackupBlock.Kind.ROWS && !HiddenTables.has(new RelationId(block.owner()));
    return isOfUser ? block.rowCount() : 0;
  }
}
