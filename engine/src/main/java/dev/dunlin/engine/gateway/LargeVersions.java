package dev.dunlin.engine.gateway;

import dev.dunlin.core.Arc;
import dev.dunlin.engine.machine.protocol.ChangeRange;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The versions that are too large for one subscriber to fetch whole, and how far it has got with
 * the first. They come in slices, by the hash of the key, so that all changes of a key come
 * together and can be paired.
 */
final class LargeVersions {
  private static final long FIRST_LENGTH = Arc.TURN / 16;
  private static final int GROWTH_MAX = 4;

  private final Relation relation;
  private final NavigableSet<Long> versions = new TreeSet<>();
  private long from;
  private long length = FIRST_LENGTH;

  LargeVersions(Relation relation) {
    this.relation = relation;
  }

  void add(long version) {
    versions.add(version);
  }

  /** The first after a version, if one is known. */
  long firstAfter(long version) {
    versions.headSet(version, true).clear();
    return Objects.requireNonNullElse(versions.higher(version), Long.MAX_VALUE);
  }

  ChangeRange nextSlice(long version) {
    List<Integer> columns =
        relation
            .key()
            .orElseGet(() -> IntStream.range(0, relation.types().size()).boxed().toList());
    Arc arc = new Arc(from, Math.min(Arc.TURN, from + length));
    return new ChangeRange(relation.origin(), version - 1, version, arc, columns);
  }

  /** That slice has come, and had so many bytes. Says whether it was the version's last. */
  boolean took(long bytes, long wantedBytes) {
    from += length;
    boolean isLast = from >= Arc.TURN;
    double growth = Math.min(GROWTH_MAX, (double) wantedBytes / (double) (1 + bytes));
    length = isLast ? FIRST_LENGTH : Math.max(1, (long) (growth * (double) length));
    from = isLast ? 0 : from;
    return isLast;
  }

  /** That slice was too large. Says whether there is a smaller one to try. */
  boolean shrink() {
    length /= GROWTH_MAX;
    return length > 0;
  }
}
