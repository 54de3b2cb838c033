package dev.dunlin.segment;

import java.util.List;
import java.util.function.LongPredicate;

/** Segments in byte arrays, for tests. */
final class MemorySegments {
  private MemorySegments() {}

  /** Carries out every merge that is due, and says how many bytes those wrote. */
  static long mergeAll(
      List<Segment> segments,
      MergePolicy policy,
      LongPredicate isLive,
      LongPredicate holds,
      SegmentSettings settings) {
    long writtenBytes = 0;
    while (true) {
      SegmentManifest manifest = new SegmentManifest(0, List.copyOf(segments), () -> {});
      MergePolicy.Choice choice = policy.choose(manifest, isLive, _ -> true).orElse(null);
      if (choice == null) {
        return writtenBytes;
      }
      // No answer may depend on this.
      boolean isRead = segments.size() % 2 == 0;
      Segment merged =
          Segment.inMemory(
              new Merge(manifest, choice, isLive, holds, settings).readingOnly(_ -> isRead));
      writtenBytes += merged.length();
      segments.subList(choice.from(), choice.to()).clear();
      segments.add(choice.from(), merged);
    }
  }

  static long bytes(List<Segment> segments) {
    return segments.stream().mapToLong(Segment::length).sum();
  }
}
