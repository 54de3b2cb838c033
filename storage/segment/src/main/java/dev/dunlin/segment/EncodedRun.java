package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A run in memory, on its way into a segment. Nobody changes its bytes. */
public record EncodedRun(RunInfo info, Bytes bytes) {
  /** Encodes a few rows in one go. */
  public static EncodedRun of(long store, Layout layout, Batch rows, SegmentSettings settings) {
    List<byte[]> parts = new ArrayList<>();
    RunWriter writer = new RunWriter(store, layout, settings, parts::add);
    Gathering all = new Gathering(layout, TimeRange.ALL);
    all.add(rows);
    try (RowBuffer sorted = all.sort(0, Positions.END)) {
      if (sorted != null) {
        writer.add(sorted);
      }
    }
    return join(writer.finish(Long.MIN_VALUE), parts);
  }

  static EncodedRun join(RunInfo info, List<byte[]> parts) {
    if (parts.size() == 1) {
      return new EncodedRun(info, new Bytes(parts.getFirst()));
    }
    ByteBuffer joined = ByteBuffer.allocate(Math.toIntExact(info.length()));
    parts.forEach(joined::put);
    return new EncodedRun(info, new Bytes(joined.array()));
  }
}
