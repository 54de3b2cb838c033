package dev.dunlin.engine.machine.catalog;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Folding;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.segment.EncodedRun;
import dev.dunlin.segment.SegmentSettings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * The notices of a checkpoint, as weighted rows. Each delta takes back what held only for the cut
 * before it, so compaction leaves the lasting notices and the state at one cut.
 */
final class CatalogDelta {
  /** Part, epoch, place within the epoch, and the notice. */
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.UNKNOWN);

  private static final int BUFFER_BYTES = 64 << 10;

  /** The codes are part of the stored format. */
  enum Part {
    /** Lasting notices of the epochs after the last catalog snapshot, and before the cut. */
    LASTING(0),
    /** What the other notices of those epochs have come to. */
    STANDING(1),
    /** All notices of the cut's own epoch, since a loader needs the rules both before and after. */
    LATEST(2),

    /** What the lasting notices up to and in one epoch had come to, in place of those. */
    RECAP(3),

    /** The same in the zlib format, from format 7 on. Every replica of every shard has a copy. */
    DEFLATED_SNAPSHOT(4),

    /** The {@link PlannedHorizons} of the epochs that have lasting notices. */
    HORIZONS(5);

    final long code;

    Part(long code) {
      this.code = code;
    }
  }

  private final BatchBuilder rows = new BatchBuilder(TYPES, 0);

  void add(long weight, Part part, long epoch, long place, Bytes notice) {
    rows.add(weight, part.code, epoch, place, notice);
  }

  void addAll(long weight, Part part, long epoch, List<Bytes> notices) {
    for (int place = 0; place < notices.size(); place++) {
      add(weight, part, epoch, place, notices.get(place));
    }
  }

  Optional<EncodedRun> run(long store) {
    return Optional.of(Folding.consolidate(rows.build()))
        .filter(left -> !left.isEmpty())
        .map(left -> EncodedRun.of(store, CatalogHistory.LAYOUT, left, SegmentSettings.DEFAULT));
  }

  /** What the rows of all deltas up to a cut add up to. */
  static Batch sum(List<Batch> parts) {
    List<Batch> all = new ArrayList<>(List.of(Batch.empty(TYPES)));
    all.addAll(parts);
    return Folding.consolidate(Batch.concat(all));
  }

  static Bytes deflate(Bytes catalogSnapshot) {
    try (Deflater fast = new Deflater(Deflater.BEST_SPEED)) {
      return readAll(
          new DeflaterInputStream(
              new ByteArrayInputStream(catalogSnapshot.array()), fast, BUFFER_BYTES));
    }
  }

  /** A sum's catalog snapshots from an epoch on, in their plain form. */
  static NavigableMap<Long, Bytes> catalogSnapshots(Batch sum, long firstEpoch) {
    NavigableMap<Long, Bytes> found = new TreeMap<>();
    read(sum, Part.RECAP)
        .tailMap(firstEpoch)
        .forEach((epoch, one) -> found.put(epoch, one.getFirst()));
    read(sum, Part.DEFLATED_SNAPSHOT)
        .tailMap(firstEpoch)
        .forEach((epoch, one) -> found.put(epoch, inflate(one.getFirst())));
    return found;
  }

  static Bytes inflate(Bytes deflated) {
    return readAll(new InflaterInputStream(new ByteArrayInputStream(deflated.array())));
  }

  private static Bytes readAll(InputStream in) {
    try (in) {
      return new Bytes(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One part of a sum, by epoch and then in order. */
  static NavigableMap<Long, List<Bytes>> read(Batch sum, Part part) {
    long[] parts = ((LongColumn) sum.column(0)).values();
    long[] epochs = ((LongColumn) sum.column(1)).values();
    long[] places = ((LongColumn) sum.column(2)).values();
    NavigableMap<Long, List<Bytes>> notices = new TreeMap<>();
    IntStream.range(0, sum.size())
        .filter(row -> parts[row] == part.code)
        .boxed()
        .sorted(Comparator.comparingLong(row -> places[row]))
        .forEach(row -> {
          check(sum.weights()[row] == 1, "a saved notice does not count once");
          notices
              .computeIfAbsent(epochs[row], _ -> new ArrayList<>())
              .add((Bytes) requireNonNull(sum.column(3).cell(row)));
        });
    return notices;
  }
}
