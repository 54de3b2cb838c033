package dev.dunlin.engine.resident;

import dev.dunlin.checkpoint.Checkpoints;
import dev.dunlin.checkpoint.Chunk;
import dev.dunlin.checkpoint.Sieve;
import dev.dunlin.core.ShardId;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/** The checkpoints, as the hub uses them. A reader is called on another thread. */
public interface Archive {
  void save(ShardId shard, long after, long through, List<Chunk> chunks);

  void safe(long cut, Map<ShardId, Sieve> sieves);

  void read(
      ShardId shard, long after, long through, LongPredicate stores, Checkpoints.Reader reader);
}
