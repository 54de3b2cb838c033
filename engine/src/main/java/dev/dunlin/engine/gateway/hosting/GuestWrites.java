package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.Section;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.RoutedRows;
import dev.dunlin.engine.replica.epoch.WriteRoute;
import dev.dunlin.plan.Catalog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * One guest's batches of writes on its host, from their arrival until their round is answered. The
 * guest admits only so many writes at once, which bounds these.
 */
final class GuestWrites {
  private final Deque<ToHost.Writes> waiting = new ArrayDeque<>();
  private final Map<Long, List<Long>> batchesByEpoch = new HashMap<>();
  private int waitingCount;

  /**
   * Keeps a batch for the next round, or says false. A write must be checked by definitions that
   * were current after it arrived. The guest's were, if the host has no others now.
   */
  boolean offer(ToHost.Writes writes, CatalogHistory history) {
    if (!writes.isConfirmed() && !writes.isByCurrentCatalog(history)) {
      return false;
    }
    waiting.add(writes);
    waitingCount += writes.writeCount();
    return true;
  }

  int waitingCount() {
    return waitingCount;
  }

  /** Gives the rows for the current epoch's round. Batches with outdated columns are returned. */
  List<Section> take(long epoch, CatalogHistory history, LongConsumer returned) {
    List<Section> rows = new ArrayList<>();
    long bytes = 0;
    while (!waiting.isEmpty() && bytes < WriteRoute.GATEWAY_BYTES_MAX) {
      ToHost.Writes writes = waiting.removeFirst();
      waitingCount -= writes.writeCount();
      if (hasCurrentColumns(writes, history)) {
        rows.addAll(writes.rows());
        bytes += writes.bytes();
        batchesByEpoch.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(writes.batch());
      } else {
        returned.accept(writes.batch());
      }
    }
    return rows;
  }

  /** Gives the batches that went in an epoch's round, and forgets them. */
  List<Long> answered(long epoch) {
    return Objects.requireNonNullElse(batchesByEpoch.remove(epoch), List.of());
  }

  private static boolean hasCurrentColumns(ToHost.Writes writes, CatalogHistory history) {
    Optional<Catalog> then = writes.catalogIn(history);
    return then.isPresent()
        && writes.rows().stream()
            .map(section -> RoutedRows.of(section).table())
            .allMatch(table ->
                RoutedRows.typesOf(table, then.get())
                    .equals(RoutedRows.typesOf(table, history.epochCatalog().catalog())));
  }
}
