package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.IntTrie;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.TextFormat;
import java.math.BigDecimal;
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
 * rows that were folded into it, at the cost of a pass over the weights.
 */
public final class KeySamples {
  private static final int SAMPLES_PER_SEND = 2;
  private static final int SAMPLES_PER_ROUTE = 256;
  private static final long EPOCHS_KEPT = 500;

  /** A route that has many samples gets more in only one of so many epochs. */
  private static final int EPOCHS_PER_SAMPLED = 4;

  /** No budget counts the samples, so they keep only so many characters or digits of a cell. */
  private static final int CELL_LENGTH_MAX = 200;

  /** What is shown for a long cell. Its hash tells it from others with the same start. */
  private record Excerpt(String text) {
    static @Nullable Object orCell(@Nullable Object cell) {
      return switch (cell) {
        case String text when text.length() > CELL_LENGTH_MAX ->
            of(text.substring(0, text.offsetByCodePoints(0, CELL_LENGTH_MAX / 2)), text);
        // Working out a huge number's digits would be slow.
        case BigDecimal number when number.unscaledValue().bitLength() > 4 * CELL_LENGTH_MAX ->
            of("", number);
        case null, default -> cell;
      };
    }

    private static Excerpt of(String start, Object cell) {
      return new Excerpt(start + "...#" + Integer.toHexString(cell.hashCode()));
    }
  }

  /** The cells of a key, which stand for {@code rowCount} rows, and its point on the ring. */
  public record Sample(
      int route, long epoch, int lane, List<@Nullable Object> key, long point, long rowCount) {
    /** A family's rows start with their operator's number. Only a partial's first part counts. */
    Optional<Shown> show(ExchangeInput exchangeInput, IntTrie<Node> nodes) {
      int operator =
          exchangeInput instanceof ExchangeInput.JoinSide side
              ? side.join()
              : ((Long) requireNonNull(key.getFirst())).intValue();
      Node node = nodes.find(operator);
      if (node == null || lane != exchangeInput.firstLane()) {
        return Optional.empty();
      }
      Step step = node.operator().step();
      List<Type> types = step.keyTypes();
      Handling handling =
          exchangeInput instanceof ExchangeInput.Partials ? Handling.FOLDED : Handling.ROWS;
      if (exchangeInput instanceof ExchangeInput.JoinSide side && step instanceof Step.Join join) {
        List<Type> all = FilterProject.types(join.inputs().get(side.side()));
        types = join.key(side.side()).stream().map(all::get).toList();
        Handling byKey = side.preaggregation().isNone() ? Handling.ROWS : Handling.FOLDED;
        handling = side.isByKey() ? byKey : Handling.SPREAD;
      } else if (node.operator().isSplit()) {
        handling = Handling.SPLIT;
      }
      return Optional.of(new Shown(operator, text(types), handling));
    }

    /**
     * A shuffled row has only the cells that place it, and is shown under one of its aggregates.
     */
    Optional<Shown> showShuffled(IntTrie<Node> nodes) {
      return Optional.ofNullable(nodes.find(Shuffle.operatorOf(lane)))
          .map(Node::operator)
          .map(operator -> {
            List<Integer> placedBy =
                ((ExchangeInput.Partials) operator.exchangeInputs().getFirst()).family().placedBy();
            return new Shown(
                operator.number(),
                text(placedBy.stream().map(operator.step().keyTypes()::get).toList()),
                Handling.ROWS);
          });
    }

    private String text(List<Type> types) {
      StringJoiner text = new StringJoiner(", ", "(", ")");
      for (int c = 0; c < types.size(); c++) {
        Object cell = key.get(key.size() - types.size() + c);
        text.add(
            switch (cell) {
              case null -> "NULL";
              case Excerpt excerpt -> excerpt.text();
              default -> TextFormat.format(types.get(c), cell);
            });
      }
      return text.toString();
    }
  }

  /** A key as text, and the operator that it was on its way to. */
  public record Shown(int operator, String key, Handling handling) {}

  /** What becomes of a key's rows on their way. */
  public enum Handling {
    /** They all go to its root. */
    ROWS,
    /** Each hop folds them into partials. */
    FOLDED,
    /** As well, their values go to many shards. */
    SPLIT,
    /** They go to all shards, so it has no root. */
    SPREAD
  }

  private final Map<Integer, Deque<Sample>> byRoute = new TreeMap<>();

  public void add(int route, long epoch, List<Section> sections, Plan plan) {
    Deque<Sample> kept = byRoute.get(route);
    int epochCount = kept != null && kept.size() >= SAMPLES_PER_ROUTE / 2 ? EPOCHS_PER_SAMPLED : 1;
    if (Math.floorMod(Hashing.combine(epoch, route), epochCount) != 0) {
      return;
    }
    long total = 0;
    long[] rowCounts = new long[sections.size()];
    for (int at = 0; at < rowCounts.length; at++) {
      rowCounts[at] = rowsIn(sections.get(at).rows());
      total += rowCounts[at];
    }
    long stride = Math.max(1, total / SAMPLES_PER_SEND);
    long untilNext = Math.floorMod(Hashing.combine(epoch, total), stride);
    for (int at = 0; at < rowCounts.length; at++) {
      if (untilNext >= rowCounts[at]) {
        untilNext -= rowCounts[at];
        continue;
      }
      Section section = sections.get(at);
      long[] weights = section.rows().weights();
      for (int row = 0; row < weights.length; row++) {
        untilNext -= rowsIn(weights[row]);
        if (untilNext < 0) {
          long rowCount = Math.ceilDiv(-untilNext, stride) * stride;
          untilNext += rowCount;
          keep(route, epoch, section, row, epochCount * rowCount, (SharedPlan) plan);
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

  private void keep(
      int route, long epoch, Section section, int row, long rowCount, SharedPlan plan) {
    if (!(section.target() instanceof Section.ByKey(List<Integer> routing))) {
      return;
    }
    if (Bundles.hasLane(section.lane())) {
      Section own = section.withRows(section.rows().slice(row, row + 1));
      keep(route, epoch, Bundles.unpack(List.of(own)).getFirst(), 0, rowCount, plan);
      return;
    }
    ExchangeInput exchangeInput = plan.exchangeInputsByLane().find(section.lane());
    // A key stays hot when its join is spread, though it then routes nothing.
    List<Integer> columns =
        exchangeInput instanceof ExchangeInput.JoinSide side
            ? joinKey((Step.Join) plan.nodes().get(side.join()).operator().step(), side)
            : routing;
    long point = Hashing.hash(section.rows().slice(row, row + 1).columns(columns), 1)[0];
    if (!byRoute.containsKey(route)) {
      forgetOld(epoch);
    }
    List<@Nullable Object> key = new ArrayList<>(columns.size());
    List<Integer> shown =
        exchangeInput instanceof ExchangeInput.Partials
                || exchangeInput instanceof ExchangeInput.Rows
            ? taggedKey(section.rows(), row, plan)
            : columns;
    shown.forEach(column -> key.add(Excerpt.orCell(section.rows().column(column).cell(row))));
    Deque<Sample> kept = byRoute.computeIfAbsent(route, _ -> new ArrayDeque<>());
    if (kept.size() == SAMPLES_PER_ROUTE) {
      kept.removeFirst();
    }
    kept.add(new Sample(route, epoch, section.lane(), key, point, rowCount));
  }

  /**
   * The columns of an operator's number and of its whole key, which may be more than place the row.
   */
  private static List<Integer> taggedKey(Batch rows, int row, SharedPlan plan) {
    int operator = (int) ((LongColumn) rows.column(0)).values()[row];
    return Lineage.places(0, 1 + plan.nodes().get(operator).operator().step().keyTypes().size());
  }

  private static List<Integer> joinKey(Step.Join join, ExchangeInput.JoinSide side) {
    return ExchangeInput.JoinSide.placesOf(join.key(side.side()), side.omitted());
  }

  /**
   * A partial in which a revision's two halves have met weighs nothing. The cap keeps sums in
   * range.
   */
  private static long rowsIn(long weight) {
    return Math.min(Math.max(Math.abs(weight), 1), Integer.MAX_VALUE);
  }

  private static long rowsIn(Batch rows) {
    long count = 0;
    for (long weight : rows.weights()) {
      count += rowsIn(weight);
    }
    return count;
  }
}
