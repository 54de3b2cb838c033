package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.shard.ReadAheadReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The part of a barrier that says how far the shards have read ahead for builds. */
final class ReadAheadLane {
  static final int LANE = 6;

  private final Map<Long, Long> readToByTag = new HashMap<>();
  private final Map<Long, Long> shardsByTag = new HashMap<>();

  /** One shard's part. */
  static Optional<Section> of(List<ReadAheadReport> reports) {
    if (reports.isEmpty()) {
      return Optional.empty();
    }
    BatchBuilder rows = new BatchBuilder(List.of(Type.BIGINT, Type.BIGINT), reports.size());
    reports.forEach(report -> rows.add(1, report.tag(), report.readTo()));
    return Optional.of(new Section(LANE, new Section.EveryNode(), 0, rows.build()));
  }

  void add(Batch rows) {
    long[] tags = ((LongColumn) rows.column(0)).values();
    long[] readTo = ((LongColumn) rows.column(1)).values();
    for (int row = 0; row < rows.size(); row++) {
      readToByTag.merge(tags[row], readTo[row], Math::min);
      shardsByTag.merge(tags[row], rows.weights()[row], Long::sum);
    }
  }

  /** By the tags of the scans that all shards have spoken of, how far the slowest has got. */
  Map<Long, Long> slowestOf(int shardCount) {
    Map<Long, Long> slowest = new HashMap<>(readToByTag);
    slowest.keySet().removeIf(tag -> shardsByTag.getOrDefault(tag, 0L) < shardCount);
    return slowest;
  }
}
