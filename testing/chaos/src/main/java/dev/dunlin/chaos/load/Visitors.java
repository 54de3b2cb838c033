package dev.dunlin.chaos.load;

import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Clients that each connect, insert one row and leave. Those that stay are soon all waiting for an
 * answer, so only these keep writing to a node that is cut off.
 */
record Visitors(Stage stage, Random random) implements Client {
  private static final int PAUSE_MILLIS = 150;

  @Override
  public void run() throws InterruptedException {
    try (ExecutorService visits = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        while (!stage.isStopping()) {
          visits.execute(new Visitor(stage, new Random(random.nextLong()))::visit);
          Thread.sleep(PAUSE_MILLIS);
        }
      } catch (InterruptedException e) {
        visits.shutdownNow();
        throw e;
      }
    }
  }

  private static final class Visitor extends SqlWriter {
    Visitor(Stage stage, Random random) {
      super(stage, "visitor", random);
    }

    void visit() {
      try (session) {
        write(rows.newKey());
      } catch (InterruptedException _) {
        // The run is over.
      }
    }

    @Override
    void write(List<Long> key) throws InterruptedException {
      List<List<Long>> row = List.of(rows.put(key));
      send(insert(row), row, "");
    }
  }
}
