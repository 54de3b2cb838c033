package dev.dunlin.engine.machine.shard;

import dev.dunlin.checkpoint.Sieve;
import dev.dunlin.core.Batch;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.Layout;

/** What a shard needs of its checkpoints at a cut that {@code rules} govern. */
public record ShardSieve(Shard shard, EpochCatalog epochCatalog) implements Sieve {
  public static LiveStores liveStores(EpochCatalog epochCatalog) {
    return new LiveStores(epochCatalog);
  }

  @Override
  public boolean isLive(long store) {
    return Store.isLive(store, epochCatalog);
  }

  @Override
  public boolean holds(long hash) {
    return shard.holds(hash);
  }

  @Override
  public Layout layoutOf(long store) {
    return Store.layoutOf(store, epochCatalog);
  }

  /** No operator of format 4 runs again. */
  @Override
  public boolean isConverted(long format4Store) {
    return !Store.OPERATOR.has(format4Store) && isLive(format4Store);
  }

  @Override
  public long storeFor(long format4Store) {
    return isOldHistory(format4Store) ? Store.CHANGES.number(0) : format4Store;
  }

  @Override
  public Batch convert(long format4Store, Batch rows) {
    return isOldHistory(format4Store)
        ? ChangeHistory.fromFormat4(Store.idOf(format4Store), rows)
        : rows;
  }

  private static boolean isOldHistory(long store) {
    return !CatalogHistory.isOfNotices(store) && Store.of(store) == Store.HISTORY;
  }
}
