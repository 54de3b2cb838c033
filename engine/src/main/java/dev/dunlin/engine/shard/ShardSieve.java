package dev.dunlin.engine.shard;

import dev.dunlin.checkpoint.Sieve;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.engine.rules.Ledger;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import java.util.List;

/**
 * What a shard needs of its checkpoints up to a cut that {@code rules} govern. Those from before a
 * split have the rows of both halves, so every row of state must have a hash that says whose it is.
 *
 * @param resumable subscribers may resume from this version on
 * @param forgottenThrough no outcome up to this epoch is remembered at the cut
 */
public record ShardSieve(Shard shard, Rules rules, long resumable, long forgottenThrough)
    implements Sieve {
  @Override
  public boolean isLive(long store) {
    return Store.isLive(store, rules, resumable);
  }

  @Override
  public Batch keep(long store, Batch rows) {
    if (Ledger.isOfNotices(store)) {
      return rows;
    }
    return switch (Store.of(store)) {
      case TABLE -> Hashing.within(rows, rows.columns(key(store)), shard::holds);
      case TOMBSTONES ->
          Hashing.within(rows, rows.columns().subList(0, key(store).size()), shard::holds);
      case OPERATOR -> rules.plan().within(Store.idOf(store), rows, shard::holds);
      // Both halves keep all of these. A gateway takes from them only what is the half's own.
      case OUTCOMES -> Producers.after(forgottenThrough, rows);
      case FORGOTTEN, CLOCK, SOURCE_PLACES, HISTORY -> rows;
    };
  }

  private List<Integer> key(long store) {
    return RowIds.stored((Relation.Table) rules.catalog().require(Store.tableOf(store)))
        .primaryKey();
  }
}
