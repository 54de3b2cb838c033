package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Hashing;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.Arm;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.TextFormat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A few keys of what one shard has lately sent on each route. A row is drawn in proportion to the
 * rows that were folded into it, at the cost of two passes over the weights.
 */
public final class KeySamples {
  private static final int SAMPLES_PER_SEND = 2;
  private static final int SAMPLES_PER_ROUTE = 256;
  private static final long EPOCHS_KEPT = 500;

  /** The cells of a key, which stand for {@code rowCount} rows. */
  public record Sample(int route, long epoch, int lane, List<@Nullable Object> key, long rowCount) {
    /** A family's rows start with their operator's number. Only a partial's first part counts. */
    Optional<Shown> show(Inlet inlet, IntTrie<Node> nodes) {
      int operator =
          inlet instanceof Inlet.JoinSide side
              ? side.join()
              : ((Long) requireNonNull(key.getFirst())).intValue();
      Node node = nodes.find(operator);
      if (node == null || lane != inlet.firstLane()) {
        return Optional.empty();
      }
      Step step = node.operator().step();
      List<Type> types =
          inlet instanceof Inlet.JoinSide side
                  && side.target() instanceof Section.ByKey(List<Integer> columns)
              ? columns.stream()
                  .map(Arm.types(step.inputs().get(side.side() % JoinLayout.SIDES))::get)
                  .toList()
              : step.keyTypes();
      StringJoiner text = new StringJoiner(", ", "(", ")");
      for (int c = 0; c < types.size(); c++) {
        Object cell = key.get(key.size() - types.size() + c);
        text.add(cell == null ? "NULL" : TextFormat.format(types.get(c), cell));
      }
      return Optional.of(new Shown(operator, text.toString()));
    }
  }

  /** A key as text, and the operator that it was on its way to. */
  public record Shown(int operator, String key) {}

  private final Map<Integer, Deque<Sample>> byRoute = new TreeMap<>();

  public void add(int route, long epoch, List<Section> sections) {
    long total = 0;
    for (Section section : sections) {
      for (long weight : section.rows().weights()) {
        total += rowsIn(weight);
      }
    }
    long stride = Math.max(1, total / SAMPLES_PER_SEND);
    long untilNext = Math.floorMod(Hashing.combine(epoch, total), stride);
    for (Section section : sections) {
      long[] weights = section.rows().weights();
      for (int row = 0; row < weights.length; row++) {
        untilNext -= rowsIn(weights[row]);
        if (untilNext < 0) {
          long rowCount = Math.ceilDiv(-untilNext, stride) * stride;
          untilNext += rowCount;
          keep(route, epoch, section, row, rowCount);
        }
      }
    }
  }

  /** The samples that are still recent in an epoch. It lets go of the others. */
  public List<Sample> recent(long epoch) {
    forgetOld(epoch);
    return byRoute.values().stream().flatMap(Deque::stream).toList();
  }

  private void forgetOld(long epoch) {
    byRoute.values().forEach(kept -> kept.removeIf(sample -> sample.epoch() < epoch - EPOCHS_KEPT));
    byRoute.values().removeIf(Deque::isEmpty);
  }

  private void keep(int route, long epoch, Section section, int row, long rowCount) {
    if (!(section.target() instanceof Section.ByKey(List<Integer> columns))) {
      return;
    }
    if (!byRoute.containsKey(route)) {
      forgetOld(epoch);
    }
    List<@Nullable Object> key = new ArrayList<>(columns.size());
    columns.forEach(column -> key.add(section.rows().column(column).cell(row)));
    Deque<Sample> kept = byRoute.computeIfAbsent(route, _ -> new ArrayDeque<>());
    if (kept.size() == SAMPLES_PER_ROUTE) {
      kept.removeFirst();
    }
    kept.add(new Sample(route, epoch, section.lane(), key, rowCount));
  }

  /**
   * A partial in which a revision's two halves have met weighs nothing. The cap keeps sums in
   * range.
   */
  private static long rowsIn(long weight) {
    return Math.clamp(Math.abs(weight), 1, Integer.MAX_VALUE);
  }
}
