package dev.dunlin.engine.shard;

import dev.dunlin.checkpoint.Sieve;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.Layout;

/**
 * What a shard needs of its checkpoints at a cut that {@code rules} govern.
 *
 * @param resumable subscribers may resume from this version on
 */
public record ShardSieve(Shard shard, Rules rules, long resumable) implements Sieve {
  @Override
  public boolean isLive(long store) {
    return Store.isLive(store, rules, resumable);
  }

  @Override
  public boolean holds(long hash) {
    return shard.holds(hash);
  }

  @Override
  public Layout layoutOf(long store) {
    return Store.layoutOf(store, rules);
  }
}
