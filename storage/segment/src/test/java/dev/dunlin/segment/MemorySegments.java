package dev.dunlin.segment;

import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/** Segments in byte arrays, for tests. */
final class MemorySegments {
  private MemorySegments() {}

  static Segment of(List<EncodedRun> runs) {
    return of(
        runs.stream().map(run -> run.bytes().array()).toList(),
        runs.stream().map(EncodedRun::info).toList());
  }

  static Segment of(List<byte[]> parts, List<RunInfo> runs) {
    WireWriter out = new WireWriter();
    parts.forEach(part -> out.writeRaw(part, 0, part.length));
    byte[] directory = Directory.encode(runs);
    byte[] bytes = out.writeRaw(directory, 0, directory.length).toBytes();
    ByteSource source =
        (offset, length) -> Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
    return new Segment(source, Directory.read(source, bytes.length, directory.length), false);
  }

  /** Carries out every merge that is due, and says how many bytes those wrote. */
  static long mergeAll(
      List<Segment> segments,
      MergePolicy policy,
      LongPredicate isLive,
      LongPredicate holds,
      SegmentSettings settings) {
    long writtenBytes = 0;
    while (true) {
      Manifest manifest = new Manifest(0, List.copyOf(segments), () -> {});
      MergePolicy.Choice choice = policy.choose(manifest, isLive, _ -> true).orElse(null);
      if (choice == null) {
        return writtenBytes;
      }
      Merge merge = new Merge(manifest, choice, isLive, holds, settings);
      List<byte[]> parts = new ArrayList<>();
      while (!merge.isDone()) {
        parts.addAll(merge.advance());
      }
      writtenBytes += parts.stream().mapToLong(part -> part.length).sum();
      segments.subList(choice.from(), choice.to()).clear();
      segments.add(choice.from(), of(parts, merge.runs()));
    }
  }

  static long bytes(List<Segment> segments) {
    return segments.stream()
        .mapToLong(each -> each.directory().offset(each.directory().size()))
        .sum();
  }
}
