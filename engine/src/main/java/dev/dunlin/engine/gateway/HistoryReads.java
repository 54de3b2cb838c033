package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.machine.protocol.ChangeRange;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Fetches the changes that this node's subscribers have missed. After a fault they all want some at
 * the same moment, so their ranges go to the shards in one question, and equal ones go once.
 */
final class HistoryReads {
  /** {@code done} gets the changes, tagged with their versions. */
  private record Reader(Consumer<List<Tagged>> done, Consumer<SqlException> failed) {}

  private final GatewayContext gatewayContext;
  private final ScatterGather scatterGather;
  private final Map<ChangeRange, List<Reader>> readers = new HashMap<>();
  private final List<ChangeRange> unasked = new ArrayList<>();

  HistoryReads(GatewayContext gatewayContext, ScatterGather scatterGather) {
    this.gatewayContext = gatewayContext;
    this.scatterGather = scatterGather;
  }

  /** Calls one of the two, once. */
  void read(ChangeRange range, Consumer<List<Tagged>> done, Consumer<SqlException> failed) {
    if (!readers.containsKey(range)) {
      if (unasked.isEmpty()) {
        gatewayContext.eventLoop.execute(this::askAll);
      }
      unasked.add(range);
    }
    readers.computeIfAbsent(range, _ -> new ArrayList<>()).add(new Reader(done, failed));
  }

  private void askAll() {
    List<ChangeRange> all = List.copyOf(unasked);
    unasked.clear();
    for (int from = 0; from < all.size(); from += ChangeRange.IN_A_QUESTION_MAX) {
      ask(all.subList(from, Math.min(all.size(), from + ChangeRange.IN_A_QUESTION_MAX)));
    }
  }

  private void ask(List<ChangeRange> ranges) {
    var _ =
        scatterGather.ask(
            ranges.stream().mapToLong(ChangeRange::through).max().orElseThrow(),
            new Question.History(ranges),
            rows -> answered(ranges, rows),
            error -> failed(ranges, error));
  }

  private void answered(List<ChangeRange> ranges, List<Tagged> rows) {
    List<List<Tagged>> byPlace =
        Stream.<List<Tagged>>generate(ArrayList::new).limit(ranges.size()).toList();
    for (Tagged part : rows) {
      byPlace
          .get(ChangeRange.placeIn(part.tag()))
          .add(part.withTag(ChangeRange.versionIn(part.tag())));
    }
    for (int place = 0; place < ranges.size(); place++) {
      ChangeRange range = ranges.get(place);
      List<Tagged> changes = byPlace.get(place);
      if (changes.stream().anyMatch(part -> part.tag() == ChangeRange.NOT_KEPT)) {
        failed(List.of(range), Violations.notKept());
      } else {
        takeReaders(range).forEach(reader -> reader.done().accept(changes));
      }
    }
  }

  private void failed(List<ChangeRange> ranges, SqlException error) {
    if (ranges.size() > 1 && isTooLarge(error)) {
      ask(ranges.subList(0, ranges.size() / 2));
      ask(ranges.subList(ranges.size() / 2, ranges.size()));
    } else {
      ranges.forEach(range -> takeReaders(range).forEach(reader -> reader.failed().accept(error)));
    }
  }

  static boolean isTooLarge(SqlException error) {
    return error.state().equals(SqlState.LIMIT_EXCEEDED)
        || error.state().equals(SqlState.OUT_OF_MEMORY);
  }

  private List<Reader> takeReaders(ChangeRange range) {
    return requireNonNull(readers.remove(range));
  }
}
