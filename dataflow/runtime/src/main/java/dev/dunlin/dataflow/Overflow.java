package dev.dunlin.dataflow;

import com.carrotsearch.hppc.LongIntHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Section;
import dev.dunlin.core.meter.MeterHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Bounds what many shards send to one. Each keeps to its own {@linkplain HeldRows bound}, but one
 * key may draw all their rows. So no hop of a reducer tree sends more than its part of what the
 * next node may take. It drops the heaviest lanes, and names those in the very exchange messages
 * that lack their rows. The operators of those lanes then halt, as in any other flood.
 */
public final class Overflow {
  private static final int LANE = Halts.LANE - 1;

  private static final int SAMPLE_ROWS = 256;

  private Overflow() {}

  /**
   * What a hop is to send in place of some sections, if it must not send those.
   *
   * @param exchangeMessages the same rows, by where they go next
   */
  public static Optional<List<Section>> relieve(
      List<Section> sections, List<List<Section>> exchangeMessages, long exchangeMessageBytesMax) {
    Set<Integer> dropped = new TreeSet<>();
    exchangeMessages.forEach(
        exchangeMessage -> dropHeaviest(exchangeMessage, exchangeMessageBytesMax, dropped));
    if (dropped.isEmpty() || !MeterHost.IS_METERING) {
      return Optional.empty();
    }
    List<Section> left = new ArrayList<>();
    for (Section section : sections) {
      if (!dropped.contains(section.lane())) {
        left.add(section);
        continue;
      }
      for (Section own : Bundles.unpack(List.of(section))) {
        left.add(new Section(LANE, new Section.EveryShard(), 0, Halts.row(own.lane())));
      }
    }
    return Optional.of(left);
  }

  private static void dropHeaviest(
      List<Section> exchangeMessage, long bytesMax, Set<Integer> dropped) {
    record Load(int lane, long bytes) {}
    List<Load> loads = new ArrayList<>(exchangeMessage.size());
    long bytes = 0;
    for (Section section : exchangeMessage) {
      if (section.lane() < LANE && !dropped.contains(section.lane())) {
        loads.add(new Load(section.lane(), HeldRows.bytesOf(section.rows())));
        bytes += loads.getLast().bytes();
      }
    }
    if (bytes > bytesMax) {
      loads.sort(Comparator.comparingLong(Load::bytes));
      while (bytes > bytesMax) {
        dropped.add(loads.getLast().lane());
        bytes -= loads.removeLast().bytes();
      }
    }
  }

  /**
   * What a section weighs for the pace of a build. Every shard sends about the same, so rows of one
   * key count once for each.
   */
  static long loadOf(Section section, double ringShare) {
    double hotShare = 1;
    if (section.target() instanceof Section.ByKey(List<Integer> key)) {
      int size = section.rows().size();
      int[] picks =
          IntStream.range(0, Math.min(size, SAMPLE_ROWS))
              .map(pick -> (int) ((long) pick * size / Math.min(size, SAMPLE_ROWS)))
              .toArray();
      Batch sample = section.rows().gather(picks, 0, picks.length);
      LongIntHashMap counts = new LongIntHashMap();
      int most = 0;
      for (long hash : Hashing.hash(sample.columns(key), picks.length)) {
        most = Math.max(most, counts.addTo(hash, 1));
      }
      hotShare = (most - 1.0) / Math.max(1, picks.length);
    }
    return (long) (Math.max(1, hotShare / ringShare) * (double) HeldRows.bytesOf(section.rows()));
  }

  /** A delivery, with orders to halt in place of the names of dropped lanes. */
  static List<Section> asOrders(List<Section> sections, SharedPlan plan) {
    List<Section> all = new ArrayList<>(sections.size());
    for (Section section : sections) {
      if (section.lane() != LANE) {
        all.add(section);
        continue;
      }
      for (long lane : Halts.numbers(section.rows())) {
        targetsOf((int) lane, plan)
            .forEach(target -> all.add(Halts.order(target, Overrun.Kind.FLOOD)));
      }
    }
    return all;
  }

  private static List<Integer> targetsOf(int lane, SharedPlan plan) {
    if (Shuffle.hasLane(lane)) {
      return Shuffle.of(lane, plan.nodes()).edges().stream().map(Edge::target).toList();
    }
    int firstLane = plan.exchangeInputsByLane().get(lane).firstLane();
    return plan.nodes().values().stream()
        .map(Node::operator)
        .filter(operator -> !operator.isFrozen())
        .filter(operator ->
            operator.exchangeInputs().stream()
                .anyMatch(exchangeInput -> exchangeInput.firstLane() == firstLane))
        .map(Operator::number)
        .toList();
  }
}
