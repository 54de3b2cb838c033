package dev.dunlin.engine.machine.shard;

import dev.dunlin.engine.machine.catalog.EpochCatalog;
import java.util.function.LongPredicate;

/** What merges need to know of the stores at a cut. It is the same on every shard. */
public record LiveStores(EpochCatalog epochCatalog) {
  public boolean isLive(long store) {
    return Store.isLive(store, epochCatalog);
  }

  /** Those that an owner reads while it works on an epoch. */
  public LongPredicate readByOwners() {
    LongPredicate isAwaited = epochCatalog.plan().awaitedStores(epochCatalog.watches().views());
    return store -> !Store.OPERATOR.has(store) || isAwaited.test(Store.idOf(store));
  }
}
