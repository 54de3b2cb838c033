package dev.dunlin.segment;

import dev.dunlin.core.Hashing;
import java.util.ArrayList;
import java.util.List;

/**
 * Some of a segment's stores, which stand for all when its garbage is estimated. That is done at
 * every checkpoint, and a shard may have a hundred thousand runs.
 *
 * <p>A store's chance follows its length, so the long ones are always taken. The draw is a hash of
 * its number, so all segments take much the same stores.
 */
record StoreSample(List<Member> members) {
  /** A segment with no more runs than this is not sampled. */
  static final int FEW_RUNS = 256;

  /** About the most stores in a sample. */
  private static final int SIZE = 64;

  /** A store's runs, from one place up to another. Each of its bytes stands for {@code scale}. */
  record Member(int from, int to, double scale) {}

  static StoreSample all(Directory runs) {
    return take(runs, 0);
  }

  static StoreSample of(Directory runs) {
    return take(runs, runs.size() <= FEW_RUNS ? 0 : runs.offset(runs.size()) / SIZE);
  }

  private static StoreSample take(Directory runs, long shareBytes) {
    List<Member> members = new ArrayList<>();
    List<Member> drawn = new ArrayList<>();
    long shortBytes = 0;
    for (int from = 0, to; from < runs.size(); from = to) {
      to = runs.endOfStore(from);
      long bytes = runs.offset(to) - runs.offset(from);
      if (bytes >= shareBytes) {
        members.add(new Member(from, to, 1));
      } else {
        shortBytes += bytes;
        if (Math.unsignedMultiplyHigh(Hashing.combine(0, runs.store(from)), shareBytes) < bytes) {
          drawn.add(new Member(from, to, 1.0 / (double) bytes));
        }
      }
    }
    double eachBytes = (double) shortBytes / drawn.size();
    drawn.forEach(one -> members.add(new Member(one.from(), one.to(), one.scale() * eachBytes)));
    return new StoreSample(List.copyOf(members));
  }
}
