package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntHashSet;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.IntTrie;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.match.CompiledExpression;
import dev.dunlin.dataflow.match.Fanout;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The feeds from one source to aggregates of one stage that are placed by the same key. A row of
 * the source can travel once for all of them, and be matched with their filters at the root.
 *
 * <p>That is only a means of transport. The root gets the same sums as from the feeds' partials, so
 * each shard chooses for each row as it likes, and may choose otherwise when it replays. A shuffle
 * follows from a plan's feeds, and nothing of it is saved.
 */
final class Shuffle {
  /** A shuffle's lane is this plus the lowest number among its aggregates. */
  private static final int FIRST_LANE = 1 << 30;

  private final List<Edge> edges;
  private final IntHashSet targets = new IntHashSet();
  private final EdgeIndexes indexes;
  private final List<CompiledExpression> key;
  private final ExchangeInput.SourceRows exchangeInput;

  /** The source's columns that travel. After them comes each part of the key that is computed. */
  private final int[] columnsRead;

  private final List<CompiledExpression> computedKey;
  private @Nullable Fanout<ExchangeInput> atRoot;
  private @Nullable Fanout<ExchangeInput> fanout;

  private record Route(int stage, List<CompiledExpression> key) {}

  private Shuffle(Route route, List<Edge> edges, EdgeIndexes indexes) {
    this.indexes = indexes;
    this.edges = edges;
    key = route.key();
    BitSet read = new BitSet();
    for (Edge edge : edges) {
      targets.add(edge.target());
      edge.addInputsTo(read);
    }
    columnsRead = read.stream().toArray();
    computedKey =
        key.stream()
            .filter(compiledExpression -> !(compiledExpression.expression() instanceof Expr.Input))
            .toList();
    int lane = FIRST_LANE + edges.stream().mapToInt(Edge::target).min().orElseThrow();
    exchangeInput =
        new ExchangeInput.SourceRows(
            route.stage(), lane, new Section.ByKey(key.stream().map(this::placeOf).toList()));
  }

  /**
   * One for each key that several of a source's feeds share. A feed that may be slow stays at its
   * source, where it is metered. Those {@code earlier} ones that have not changed are given again.
   */
  static List<Shuffle> among(List<Edge> edges, List<Shuffle> earlier, EdgeIndexes indexes) {
    Map<Route, List<Edge>> byRoute = new LinkedHashMap<>();
    for (Edge edge : edges) {
      if (edge.exchangeInput() instanceof ExchangeInput.Partials partials
          && partials.family().kind() == Family.Kind.PARTIALS
          && !partials.family().isScattered()
          && !edge.isOpenEnded()) {
        // A feed's first column is its target's number.
        List<CompiledExpression> key = new ArrayList<>(1);
        partials.family().placedBy().forEach(place -> key.add(edge.columns().get(1 + place)));
        byRoute.computeIfAbsent(new Route(partials.stage(), key), _ -> new ArrayList<>()).add(edge);
      }
    }
    return byRoute.entrySet().stream()
        .filter(group -> group.getValue().size() > 1)
        .map(group ->
            earlier.stream()
                .filter(shuffle -> shuffle.edges.equals(group.getValue()))
                .findFirst()
                .orElseGet(() -> new Shuffle(group.getKey(), group.getValue(), indexes)))
        .toList();
  }

  static boolean hasLane(int lane) {
    return lane >= FIRST_LANE && lane != Halts.LANE;
  }

  /** The aggregate that a shuffle's lane is named after. */
  static int operatorOf(int lane) {
    return lane - FIRST_LANE;
  }

  /** The shuffle that has this lane in a plan. */
  static Shuffle of(int lane, IntTrie<Node> nodes) {
    return containing(operatorOf(lane), nodes).orElseThrow();
  }

  /** The shuffle that an operator is in, if it is there and in one. */
  static Optional<Shuffle> containing(int operator, IntTrie<Node> nodes) {
    Node node = nodes.find(operator);
    if (node == null
        || node.operator().isFrozen()
        || !(node.operator().step() instanceof Step.Aggregate aggregate)) {
      return Optional.empty();
    }
    return nodes.get(aggregate.input().getFirst().source()).shuffles().stream()
        .filter(shuffle -> shuffle.targets.contains(operator))
        .findFirst();
  }

  boolean has(int operator) {
    return targets.contains(operator);
  }

  int lane() {
    return exchangeInput.firstLane();
  }

  ExchangeInput.SourceRows exchangeInput() {
    return exchangeInput;
  }

  List<Edge> edges() {
    return edges;
  }

  /** The key of each of the source's rows. */
  List<Column> keys(Batch rows) {
    return key.stream().map(compiledExpression -> compiledExpression.evaluate(rows)).toList();
  }

  /** The source's rows as they travel. */
  Batch narrow(Batch rows) {
    List<Column> columns = new ArrayList<>(columnsRead.length + computedKey.size());
    for (int column : columnsRead) {
      columns.add(rows.column(column));
    }
    computedKey.forEach(compiledExpression -> columns.add(compiledExpression.evaluate(rows)));
    return rows.withColumns(columns);
  }

  /**
   * Rows that have travelled, with each column where the source has it. The gaps are never read.
   */
  Batch widen(Batch rows) {
    Column[] columns =
        new Column[columnsRead.length == 0 ? 0 : columnsRead[columnsRead.length - 1] + 1];
    Arrays.fill(columns, new LongColumn(rows.weights()));
    for (int place = 0; place < columnsRead.length; place++) {
      columns[columnsRead[place]] = rows.column(place);
    }
    return rows.withColumns(Arrays.asList(columns));
  }

  /**
   * As {@link #fanout}, for rows that have travelled. That one may be a patched index, which reads
   * the columns of feeds that are gone.
   */
  synchronized Fanout<ExchangeInput> atRoot() {
    if (atRoot == null) {
      atRoot = Edge.fanout(edges);
    }
    return atRoot;
  }

  /** Takes the source's whole rows, and gives the rows of the aggregates' families. */
  synchronized Fanout<ExchangeInput> fanout() {
    if (fanout == null) {
      fanout = indexes.fanoutOf(edges);
    }
    return fanout;
  }

  private int placeOf(CompiledExpression part) {
    return part.expression() instanceof Expr.Input input
        ? Arrays.binarySearch(columnsRead, input.index())
        : columnsRead.length + computedKey.indexOf(part);
  }
}
