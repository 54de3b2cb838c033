package dev.dunlin.engine.shard;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Section;
import dev.dunlin.engine.message.Tagged;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one shard sent on the plan's routes after the safe cut, for shards that lose their state and
 * replay. It is kept encoded: that is several times smaller, and nothing for the collector to
 * trace.
 */
final class Sent {
  /** One send on one route. */
  static final class Parcel {
    final int route;
    final long epoch;

    /** Once {@link #encodedRows} is set, these have no rows. */
    private List<Section> sections;

    private Tagged @Nullable [] encodedRows;
    private long encodedBytes;

    Parcel(int route, long epoch, List<Section> sections) {
      this.route = route;
      this.epoch = epoch;
      this.sections = sections;
    }

    List<Section> sections() {
      if (encodedRows == null) {
        return sections;
      }
      List<Section> whole = new ArrayList<>(sections.size());
      for (Tagged rows : encodedRows) {
        whole.add(sections.get(whole.size()).withRows(rows.rows()));
      }
      return whole;
    }

    /** Says how many rows it encoded. */
    private long encode() {
      long rowCount = 0;
      List<Section> headings = new ArrayList<>(sections.size());
      encodedRows = new Tagged[sections.size()];
      for (Section section : sections) {
        encodedRows[headings.size()] = Tagged.of(section.lane(), section.rows());
        encodedBytes += SECTION_BYTES + encodedRows[headings.size()].sizeBytes();
        headings.add(section.withRows(NO_ROWS));
        rowCount += section.rows().size();
      }
      sections = headings;
      return rowCount;
    }
  }

  private static final Batch NO_ROWS = Batch.empty(List.of());
  private static final int TURN_ROWS = 4096;

  /** What a section takes on top of its rows. */
  private static final int SECTION_BYTES = 96;

  private final List<Parcel> parcels = new ArrayList<>();
  private final Deque<Parcel> unencoded = new ArrayDeque<>();
  private long forgottenThrough;
  private long bytes;

  void add(int route, long epoch, List<Section> sections) {
    Parcel parcel = new Parcel(route, epoch, sections);
    parcels.add(parcel);
    if (!sections.isEmpty()) {
      unencoded.addLast(parcel);
    }
  }

  long bytes() {
    return bytes;
  }

  boolean hasWork() {
    return !unencoded.isEmpty();
  }

  /** Encodes some parcels. This is left until they are on their way, so it delays no row. */
  void advance() {
    long workRows = 0;
    while (workRows < TURN_ROWS && hasWork()) {
      Parcel parcel = unencoded.removeFirst();
      workRows += parcel.encode();
      bytes += parcel.encodedBytes;
    }
  }

  /** The parcels of all later epochs, in the order in which they were sent. */
  List<Parcel> after(long epoch) {
    check(
        epoch >= forgottenThrough,
        "epoch %d is needed, but %d was safe",
        epoch + 1,
        forgottenThrough);
    return parcels.stream().filter(parcel -> parcel.epoch > epoch).toList();
  }

  void forgetThrough(long cut) {
    forgottenThrough = Math.max(forgottenThrough, cut);
    parcels.removeIf(parcel -> parcel.epoch <= cut);
    unencoded.removeIf(parcel -> parcel.epoch <= cut);
    bytes = parcels.stream().mapToLong(parcel -> parcel.encodedBytes).sum();
  }
}
