package dev.dunlin.engine.replica.resident;

import dev.dunlin.checkpoint.Checkpoints;
import dev.dunlin.checkpoint.Sieve;
import dev.dunlin.core.Batch;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.shard.LiveStores;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.SegmentManifest;
import dev.dunlin.segment.SegmentSettings;
import java.util.List;
import java.util.SortedMap;
import java.util.function.LongPredicate;

/** The {@link Checkpoints}, as the event loop uses them. A reader is called on another thread. */
public interface Archive {
  SegmentSettings segmentSettings();

  void save(ShardId shard, LsmTree.Checkpoint checkpoint);

  void safe(long cut, LiveStores stores);

  void open(ShardId shard, long cut, Sieve sieve, Checkpoints.Reader<SegmentManifest> reader);

  void hold(ShardId shard, long cut, Checkpoints.Reader<SegmentManifest> reader);

  void read(
      ShardId shard,
      long cut,
      LongPredicate stores,
      Checkpoints.Reader<SortedMap<Long, List<Batch>>> reader);

  /** A running shard has met a damaged block and is lost, so it has to be opened again. */
  void damaged(ShardId shard, String why);
}
