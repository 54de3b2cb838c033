package dev.dunlin.examples;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.TableWriter;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Sends payments to the nodes that its arguments name, and then corrects one. */
public final class Producer {
  private Producer() {}

  public static void main(String[] nodes) throws InterruptedException {
    try (DunlinClient client = DunlinClient.connect(List.of(nodes))) {
      TableWriter payments = client.table("payments");
      Instant now = Instant.now();

      // Rows are batched and retried. A future completes once its row is on three nodes.
      BigDecimal small = new BigDecimal("4.50");
      List<CompletableFuture<Long>> saved =
          LongStream.rangeClosed(1, 100_000)
              .mapToObj(id -> payments.upsert(id, id % 5_000, small, now))
              .toList();
      saved.forEach(CompletableFuture::join);
      System.out.println("saved " + saved.size() + " payments");

      long mistake = payments.upsert(0L, 42L, new BigDecimal("1999.00"), now).join();
      System.out.println("saved a payment of 1999.00 at version " + mistake);

      // A row with the same key is a revision, however late it comes.
      Thread.sleep(Duration.ofSeconds(2));
      long correction = payments.upsert(0L, 42L, new BigDecimal("19.99"), now).join();
      System.out.println("corrected it to 19.99 at version " + correction);
    }
  }
}
