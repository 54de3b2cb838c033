package dev.dunlin.engine.resident;

import dev.dunlin.checkpoint.Checkpoints;
import dev.dunlin.checkpoint.Sieve;
import dev.dunlin.core.Batch;
import dev.dunlin.core.ShardId;
import dev.dunlin.segment.Manifest;
import dev.dunlin.segment.SegmentSettings;
import dev.dunlin.segment.StateTree;
import java.util.List;
import java.util.SortedMap;
import java.util.function.LongPredicate;

/** The {@link Checkpoints}, as the hub uses them. A reader is called on another thread. */
public interface Archive {
  SegmentSettings segmentSettings();

  void save(ShardId shard, StateTree.Checkpoint checkpoint);

  void safe(long cut, LongPredicate isLive);

  void open(ShardId shard, long cut, Sieve sieve, Checkpoints.Reader<Manifest> reader);

  void hold(ShardId shard, long cut, Checkpoints.Reader<Manifest> reader);

  void read(
      ShardId shard,
      long cut,
      LongPredicate stores,
      Checkpoints.Reader<SortedMap<Long, List<Batch>>> reader);

  /** A running shard has met a damaged block and is lost, so it has to be opened again. */
  void damaged(ShardId shard, String why);
}
