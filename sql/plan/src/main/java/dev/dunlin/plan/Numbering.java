package dev.dunlin.plan;

import dev.dunlin.core.Lists;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.value.Timestamps;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * The version by which clients know each epoch.
 *
 * <p>A cluster that was put back from a backup uses epochs again, and cannot tell that from a plain
 * restart. So versions skip ahead wherever later epochs may have been lost. A version of the lost
 * history then falls in a gap, and is never taken for one of this history.
 *
 * @param roster the one under which versions last skipped, or began
 * @param spans oldest first. The first begins with epoch 0
 */
public record Numbering(long roster, List<Span> spans) {
  /** Each epoch is its own version, and no roster has been noted. */
  public static final Numbering PLAIN = new Numbering(-1, List.of(new Span(0, 0, 0)));

  /** So wide that two histories which both skip at random hardly ever share a version. */
  private static final long RANDOM_GAP_MAX = 1L << 36;

  /**
   * Epochs with consecutive versions, up to the next span.
   *
   * @param firstInDoubt from this epoch up to the span, a lost history may have had other inputs.
   *     They keep their versions, since writes in them may have been acknowledged and kept
   */
  public record Span(long firstEpoch, long firstVersion, long firstInDoubt) {}

  /**
   * The version to skip to. The time in microseconds is past every version of a lost history, since
   * that began earlier and made fewer than one each microsecond. It will not do if this clock, or
   * an earlier one, is wrong.
   */
  public static long versionPast(long present, Instant now, RandomGenerator random) {
    long micros = ChronoUnit.MICROS.between(Instant.EPOCH, now);
    return micros > present + Timestamps.SECOND
        ? micros
        : present + random.nextLong(Timestamps.SECOND, RANDOM_GAP_MAX);
  }

  public long versionOf(long epoch) {
    int place = spans.size() - 1;
    while (place > 0 && spans.get(place).firstEpoch() > epoch) {
      place--;
    }
    return spans.get(place).firstVersion() + (epoch - spans.get(place).firstEpoch());
  }

  /** The first epoch whose version is no lower than this one. */
  public long firstEpochFrom(long version) {
    int place = spans.size() - 1;
    long end = Long.MAX_VALUE;
    while (place > 0 && spans.get(place).firstVersion() > version) {
      end = spans.get(place--).firstEpoch();
    }
    return Math.min(
        end, spans.get(place).firstEpoch() + (version - spans.get(place).firstVersion()));
  }

  /** Empty if versions skip this one. The epoch may be yet to come. */
  public OptionalLong epochOf(long version) {
    long epoch = firstEpochFrom(version);
    return versionOf(epoch) == version ? OptionalLong.of(epoch) : OptionalLong.empty();
  }

  /** Whether a lost history may have given this version to clients too, with other rows. */
  public boolean isInDoubt(long version) {
    OptionalLong epoch = epochOf(version);
    return epoch.isPresent()
        && spans.stream()
            .anyMatch(span ->
                span.firstInDoubt() <= epoch.getAsLong() && epoch.getAsLong() < span.firstEpoch());
  }

  /**
   * With the versions from a coming epoch on moved up, so that they start at {@code versionMin}. A
   * skip that was due only later becomes part of this one.
   */
  public Numbering skipping(long newRoster, long firstEpoch, long versionMin, long firstInDoubt) {
    Span last = spans.getLast();
    if (last.firstEpoch() > firstEpoch) {
      return new Numbering(roster, List.copyOf(spans.subList(0, spans.size() - 1)))
          .skipping(newRoster, firstEpoch, Math.max(versionMin, last.firstVersion()), firstInDoubt);
    }
    if (versionMin <= versionOf(firstEpoch)) {
      return new Numbering(newRoster, spans);
    }
    return new Numbering(
        newRoster, Lists.concat(spans, List.of(new Span(firstEpoch, versionMin, firstInDoubt))));
  }

  public void write(WireWriter out) {
    out.writeLong(roster)
        .writeList(
            spans,
            (span, to) ->
                to.writeLong(span.firstEpoch())
                    .writeLong(span.firstVersion())
                    .writeLong(span.firstInDoubt()));
  }

  public static Numbering read(WireReader in) {
    return new Numbering(
        in.readLong(),
        in.readList(from -> new Span(from.readLong(), from.readLong(), from.readLong())));
  }
}
