package dev.dunlin.plan;

import dev.dunlin.core.Lists;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;
import java.util.OptionalLong;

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

  /**
   * Epochs with consecutive versions, up to the next span.
   *
   * @param firstInDoubt from this epoch up to the span, a lost history may have had other inputs.
   *     They keep their versions, since writes in them may have been acknowledged and kept
   */
  public record Span(long firstEpoch, long firstVersion, long firstInDoubt) {}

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
   * With the versions from a coming epoch on moved up, so that they start at {@code versionMin}.
   */
  public Numbering skipping(long newRoster, long firstEpoch, long versionMin, long firstInDoubt) {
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
