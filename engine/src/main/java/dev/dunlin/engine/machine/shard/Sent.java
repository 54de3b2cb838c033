package dev.dunlin.engine.machine.shard;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Section;
import dev.dunlin.engine.machine.protocol.Tagged;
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
  static final class ExchangeMessage {
    final int route;
    final long epoch;

    /** Once {@link #encodedRows} is set, these have no rows. */
    private List<Section> sections;

    private Tagged @Nullable [] encodedRows;
    private long encodedBytes;

    ExchangeMessage(int route, long epoch, List<Section> sections) {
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

  private final List<ExchangeMessage> exchangeMessages = new ArrayList<>();
  private final Deque<ExchangeMessage> unencoded = new ArrayDeque<>();
  private long forgottenThrough;
  private long bytes;

  void add(int route, long epoch, List<Section> sections) {
    ExchangeMessage exchangeMessage = new ExchangeMessage(route, epoch, sections);
    exchangeMessages.add(exchangeMessage);
    if (!sections.isEmpty()) {
      unencoded.addLast(exchangeMessage);
    }
  }

  long bytes() {
    return bytes;
  }

  boolean hasWork() {
    return !unencoded.isEmpty();
  }

  /**
   * Encodes some exchange messages. This is left until they are on their way, so it delays no row.
   */
  void advance() {
    long workRows = 0;
    while (workRows < TURN_ROWS && hasWork()) {
      ExchangeMessage exchangeMessage = unencoded.removeFirst();
      workRows += exchangeMessage.encode();
      bytes += exchangeMessage.encodedBytes;
    }
  }

  long forgottenThrough() {
    return forgottenThrough;
  }

  /** The exchange messages of all later epochs, in the order in which they were sent. */
  List<ExchangeMessage> after(long epoch) {
    check(
        epoch >= forgottenThrough,
        "epoch %d is needed, but %d was safe",
        epoch + 1,
        forgottenThrough);
    return exchangeMessages.stream()
        .filter(exchangeMessage -> exchangeMessage.epoch > epoch)
        .toList();
  }

  void forgetThrough(long cut) {
    forgottenThrough = Math.max(forgottenThrough, cut);
    exchangeMessages.removeIf(exchangeMessage -> exchangeMessage.epoch <= cut);
    unencoded.removeIf(exchangeMessage -> exchangeMessage.epoch <= cut);
    bytes =
        exchangeMessages.stream().mapToLong(exchangeMessage -> exchangeMessage.encodedBytes).sum();
  }
}
