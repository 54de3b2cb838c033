package dev.dunlin.dataflow;

import dev.dunlin.core.IntTrie;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.normal.Step;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The exchange inputs of the plan under construction, and their lanes. A lane is never used twice.
 */
final class ExchangeInputs {
  /** A stage with this many families puts new aggregates into wider ones, where it has them. */
  private static final int EXACT_FAMILIES_MAX = 12;

  /**
   * The first shapes that are placed by one column have their own families all the same. Those are
   * the common ones, whose idle calls would cost the most, and a {@link Shuffle} leaves their lanes
   * nearly empty.
   */
  private static final int EXACT_FAMILIES_PER_KEY = 8;

  private static final int MERGED_CALLS_MAX = 12;

  private final SequencedMap<Family, ExchangeInput> byFamily = new LinkedHashMap<>();
  private final Map<Integer, Integer> usersByLane = new HashMap<>();
  private IntTrie<ExchangeInput> byLane = new IntTrie<>();
  private int nextLane;

  IntTrie<ExchangeInput> byLane() {
    return byLane;
  }

  void write(WireWriter out) {
    out.writeMap(
            byFamily,
            NodeCodec::writeFamily,
            (exchangeInput, to) -> to.writeInt(exchangeInput.firstLane()))
        .writeInt(nextLane);
  }

  /** Takes up a saved plan, whose operators have these exchange inputs in use. */
  void read(WireReader in, List<ExchangeInput> used) {
    for (ExchangeInput exchangeInput : used) {
      nextLane = exchangeInput.firstLane();
      use(exchangeInput);
    }
    byFamily.putAll(in.readMap(NodeCodec::readFamily, from -> byLane.get(from.readInt())));
    nextLane = in.readInt();
  }

  /** The family for an aggregate: its own shape, or else the narrowest that has its calls. */
  Family familyFor(int stage, Step.Aggregate aggregate, List<Integer> placedBy) {
    Family exact = Family.ofPartials(stage, aggregate, placedBy);
    List<Family> families = byFamily.keySet().stream().filter(f -> f.stage() == stage).toList();
    boolean isAmongFirstOfItsKey =
        placedBy.size() == 1
            && families.stream().filter(exact::hasKeyOf).count() < EXACT_FAMILIES_PER_KEY;
    if (families.size() < EXACT_FAMILIES_MAX || isAmongFirstOfItsKey) {
      return exact;
    }
    return families.stream()
        .filter(family -> family.covers(exact))
        .min(Comparator.comparingInt(family -> family.calls().size()))
        .orElseGet(() -> widest(exact, families));
  }

  /** A new family that also has the calls of an old one, so that later aggregates will fit it. */
  private static Family widest(Family exact, List<Family> families) {
    return families.stream()
        .filter(exact::hasKeyOf)
        .map(exact::merge)
        .filter(family -> family.calls().size() <= MERGED_CALLS_MAX)
        .max(Comparator.comparingInt(family -> family.calls().size()))
        .orElse(exact);
  }

  ExchangeInput acquire(Family family) {
    return use(byFamily.computeIfAbsent(family, this::create));
  }

  ExchangeInput.JoinSide acquireJoinSide(Operator join, int part, JoinInputs.Way way) {
    return (ExchangeInput.JoinSide)
        use(
            new ExchangeInput.JoinSide(
                join.stage(),
                nextLane,
                way.target(),
                join.number(),
                part,
                way.omitted(),
                way.preaggregation()));
  }

  void release(ExchangeInput exchangeInput) {
    if (usersByLane.merge(exchangeInput.firstLane(), -1, Integer::sum) == 0) {
      usersByLane.remove(exchangeInput.firstLane());
      byFamily.values().remove(exchangeInput);
      for (int lane = 0; lane < exchangeInput.laneCount(); lane++) {
        byLane = byLane.without(exchangeInput.firstLane() + lane);
      }
    }
  }

  private ExchangeInput create(Family family) {
    Section.Target target = family.target();
    return switch (family.kind()) {
      case ROWS ->
          new ExchangeInput.Rows(family.stage(), nextLane, target, family.isOfThresholds());
      case PARTIALS, VALUES, COUNTS -> new ExchangeInput.Partials(family, nextLane, target);
    };
  }

  private ExchangeInput use(ExchangeInput exchangeInput) {
    if (usersByLane.merge(exchangeInput.firstLane(), 1, Integer::sum) == 1) {
      for (int lane = 0; lane < exchangeInput.laneCount(); lane++) {
        byLane = byLane.with(nextLane++, exchangeInput);
      }
    }
    return exchangeInput;
  }
}
