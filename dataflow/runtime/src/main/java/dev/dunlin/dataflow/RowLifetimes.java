package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.IntTrie;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.function.EventTime;
import dev.dunlin.plan.GroupWindow;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.RetentionZone;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.segment.Cutoff;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the tables' event times through the plan, and so finds each operator's {@link Lifetime}.
 * An operator has one if each of its rows stems from the rows of one time, or of one short window,
 * and has that in a column. Any other operator gets a retraction for each row that its input loses.
 *
 * <p>It serves all versions of the plan until a retention changes. Any thread may use it.
 */
final class RowLifetimes {
  static final RowLifetimes NONE = new RowLifetimes(Map.of(), Map.of());

  private static final Times NO_TIMES = new Times(List.of(), null, Set.of());

  /**
   * A column that follows from a table's event time.
   *
   * @param isCut whether no row is left whose value is one that an expired row could have
   * @param sourceColumns for each arm of the operator's input, the column that it comes from
   */
  private record Timed(
      RelationId table, int column, EventTime time, boolean isCut, List<Integer> sourceColumns) {
    Timed at(int other, boolean isStillCut) {
      return new Timed(table, other, time, isStillCut, sourceColumns);
    }
  }

  /** {@code followed} are the sources whose expired rows it drops without being told. */
  private record Times(List<Timed> columns, @Nullable Lifetime lifetime, Set<Integer> followed) {}

  /** With the columns of the tables' stored rows. */
  private final Map<RelationId, Retained> tables;

  /** The shortest retention that each has had. Its horizon may have got where it is under that. */
  private final Map<RelationId, Long> shortestMicros;

  /** By operator. What it follows from never changes under a number. */
  private final Map<Integer, Times> known = new ConcurrentHashMap<>();

  /** A table's retention, with the place and the type of its event time in its stored rows. */
  record Retained(int column, Type type, long micros) {}

  private RowLifetimes(Map<RelationId, Retained> tables, Map<RelationId, Long> shortestMicros) {
    this.tables = Map.copyOf(tables);
    this.shortestMicros = shortestMicros;
  }

  /** Those that follow it, under other retentions. */
  RowLifetimes under(Map<RelationId, Retained> others) {
    Map<RelationId, Long> shortest = new TreeMap<>();
    others.forEach((table, kept) ->
        shortest.put(
            table, Math.min(kept.micros(), shortestMicros.getOrDefault(table, Long.MAX_VALUE))));
    return new RowLifetimes(others, shortest);
  }

  static RowLifetimes read(WireReader in) {
    return new RowLifetimes(
        in.readMap(
            RelationId::read,
            from -> new Retained(from.readInt(), Type.read(from), from.readLong())),
        in.readMap(RelationId::read, WireReader::readLong));
  }

  void write(WireWriter out) {
    out.writeMap(
        new TreeMap<>(tables),
        RelationId::write,
        (kept, to) -> {
          kept.type().write(to.writeInt(kept.column()));
          to.writeLong(kept.micros());
        });
    out.writeMap(
        new TreeMap<>(shortestMicros), RelationId::write, (micros, to) -> to.writeLong(micros));
  }

  Map<RelationId, Retained> tables() {
    return tables;
  }

  @Nullable Lifetime of(Operator operator, IntTrie<Node> nodes) {
    Lifetime lifetime = timesOf(operator, nodes).lifetime();
    if (lifetime == null || !(operator.step() instanceof Step.Join)) {
      return lifetime;
    }
    return JoinInputs.carries(operator, lifetime.column())
        ? lifetime.roundedTo(
            JoinInputs.roundings(operator, lifetime.column()), operator.planVersion())
        : null;
  }

  /** Whether an edge's target has to be given the rows that its source drops. */
  boolean needsRetractions(Edge edge, IntTrie<Node> nodes) {
    Operator target = nodes.get(edge.target()).operator();
    return of(target, nodes) == null || !timesOf(target, nodes).followed().contains(edge.source());
  }

  /**
   * The column of a join's time, unless it may be {@linkplain Preaggregation rounded}. A rounded
   * row leaves early, with the start of its window. Only readers that drop whole windows by
   * themselves cannot tell.
   */
  OptionalInt timeToKeepExact(Node join, IntTrie<Node> nodes) {
    Lifetime lifetime = timesOf(join.operator(), nodes).lifetime();
    return lifetime != null
            && join.allFeeds().stream().anyMatch(edge -> mayKeepPartOfWindow(edge, nodes))
        ? OptionalInt.of(lifetime.column())
        : OptionalInt.empty();
  }

  private boolean mayKeepPartOfWindow(Edge edge, IntTrie<Node> nodes) {
    Lifetime own = of(nodes.get(edge.target()).operator(), nodes);
    return own == null
        || needsRetractions(edge, nodes)
        || !GroupWindow.isShort(own.time(), requireNonNull(shortestMicros.get(own.table())));
  }

  /**
   * A join's cutoff, if some reader needs all rows down to it. That is so only between the
   * definition of a view whose window is longer than the table was kept for, and the horizon's next
   * step, which waits for that window to end.
   */
  Optional<Cutoff> cutoffToReach(
      Node join, IntTrie<Node> nodes, Map<RelationId, TableHorizon> horizons) {
    Lifetime lifetime = timesOf(join.operator(), nodes).lifetime();
    TableHorizon horizon = lifetime == null ? null : horizons.get(lifetime.table());
    return lifetime != null && horizon != null && feedsWindowAt(horizon, join, nodes)
        ? Optional.of(new Cutoff(lifetime.column(), horizon.floorOf(lifetime.time())))
            .filter(cutoff -> !cutoff.isNone())
        : Optional.empty();
  }

  /** Joins and prefilters have no windows of their own, and keep rows only for their readers. */
  private boolean feedsWindowAt(TableHorizon horizon, Node source, IntTrie<Node> nodes) {
    return source.allFeeds().stream()
        .map(edge -> nodes.get(edge.target()))
        .anyMatch(reader -> {
          Operator operator = reader.operator();
          if (operator.step() instanceof Step.Join || operator.isThreshold()) {
            return feedsWindowAt(horizon, reader, nodes);
          }
          Lifetime own = of(operator, nodes);
          return own != null && horizon.keepsOldestOf(own.time());
        });
  }

  /** Frees what it knows of an operator that has left the plan. */
  void forget(int operator) {
    known.remove(operator);
  }

  private Times timesOf(Operator operator, IntTrie<Node> nodes) {
    if (!expires(operator) || operator.isFrozen()) {
      return NO_TIMES;
    }
    Times times = known.get(operator.number());
    if (times == null) {
      times = workOut(operator, nodes);
      known.put(operator.number(), times);
    }
    return times;
  }

  private boolean expires(Operator operator) {
    return !tables.isEmpty() && !Collections.disjoint(tables.keySet(), operator.lineage().tables());
  }

  private Times workOut(Operator operator, IntTrie<Node> nodes) {
    Step step = operator.step();
    List<FilterProject> input = step.inputs().isEmpty() ? List.of() : step.inputs().getFirst();
    int keyCount = step.keyTypes().size();
    return switch (step) {
      case Step.Constants _ -> NO_TIMES;
      case Step.Table table -> ofTable(table.scan().relation());
      case Step.Join join -> ofJoin(join, operator.lineage(), nodes);
      case Step.Aggregate aggregate ->
          operator.planVersion() < GroupWindow.SINCE_PLAN_VERSION
              ? ofGroups(input, this::isShortWindow, nodes)
              : ofWholeWindows(input, aggregate.windows(), nodes)
                  .orElseGet(() -> ofGroups(input, _ -> false, nodes));
      case Step.HavingPrefilter _ -> ofPrefilter(input, keyCount - 1, nodes);
      case Step.Materialize _ -> ofRows(columnsOf(input, nodes), _ -> true, input, nodes);
      case Step.Partitioned rows when !(rows.rel() instanceof Rel.Repeat) ->
          ofWholeWindows(input, GroupWindow.of(rows.rel()), nodes)
              .orElseGet(
                  () -> ofRows(columnsOf(input, nodes), column -> column < keyCount, input, nodes));
      case Step.Partitioned _, Step.TimeIndex _, Step.TimeTest _ ->
          new Times(columnsOf(input, nodes), null, Set.of());
    };
  }

  private Times ofTable(RelationId table) {
    Retained retained = requireNonNull(tables.get(table));
    EventTime time = EventTime.of(retained.type());
    return new Times(
        List.of(new Timed(table, retained.column(), time, true, List.of())),
        new Lifetime(table, retained.column(), time, Lifetime.Kind.FOLLOWS_INPUT, Set.of()),
        Set.of());
  }

  private Times ofJoin(Step.Join join, Lineage lineage, IntTrie<Node> nodes) {
    List<Integer> expiring =
        IntStream.range(0, JoinLayout.SIDES)
            .filter(side ->
                join.inputs().get(side).stream()
                    .anyMatch(arm -> expires(nodes.get(arm.source()).operator())))
            .boxed()
            .toList();
    if (expiring.size() != 1) {
      return NO_TIMES;
    }
    int side = expiring.getFirst();
    int offset = side == 0 ? 0 : FilterProject.types(join.left()).size();
    List<FilterProject> input = join.inputs().get(side);
    List<Timed> columns =
        columnsOf(input, nodes).stream()
            .map(each -> each.at(offset + each.column(), each.isCut()))
            .filter(each -> each.column() < join.types().size())
            .toList();
    // A row of the other side that loses its last partner might have to show, or to go.
    boolean leavesOthersAlone =
        join.kind() == Rel.JoinKind.INNER || (side == 0 && join.kind() != Rel.JoinKind.FULL);
    boolean canDrop =
        leavesOthersAlone
            && join.storage() == Step.Join.Storage.READ_COLUMNS
            && !lineage.multiplies();
    return ofRows(columns, _ -> canDrop, input, nodes);
  }

  private Times ofRows(
      List<Timed> columns, IntPredicate canDropBy, List<FilterProject> input, IntTrie<Node> nodes) {
    return columns.stream()
        .filter(each -> each.isCut() && canDropBy.test(each.column()))
        .findFirst()
        .map(cut -> dropping(columns, cut, Lifetime.Kind.FOLLOWS_INPUT, input, nodes))
        .orElseGet(() -> new Times(columns, null, Set.of()));
  }

  /** Empty unless the groups or partitions leave whole by one of these windows. */
  private Optional<Times> ofWholeWindows(
      List<FilterProject> input, List<GroupWindow> windows, IntTrie<Node> nodes) {
    GroupWindow window = GroupWindow.leavingWhole(windows, this::retentionOf).orElse(null);
    if (window == null) {
      return Optional.empty();
    }
    // Where the time cannot be followed through the operators, it gets retractions, and drops them.
    List<Timed> key = new ArrayList<>(columnsOf(input, nodes));
    Optional<Timed> followed = key.stream().filter(each -> each.column() == window.key()).findAny();
    followed.ifPresent(key::remove);
    Timed by =
        new Timed(
            window.table(),
            window.key(),
            window.time(),
            true,
            followed.map(Timed::sourceColumns).orElse(Collections.nCopies(input.size(), -1)));
    key.add(by);
    key.sort(Comparator.comparingInt(Timed::column));
    boolean isCut = followed.filter(Timed::isCut).isPresent();
    return Optional.of(
        dropping(
            key,
            by,
            isCut ? Lifetime.Kind.FOLLOWS_INPUT : Lifetime.Kind.WHOLE_WINDOWS,
            input,
            nodes));
  }

  private Optional<TableOptions.Retention> retentionOf(RelationId table) {
    return Optional.ofNullable(tables.get(table))
        .map(kept -> new TableOptions.Retention(kept.column(), kept.micros(), RetentionZone.UTC));
  }

  /** Of several times in its key, the finest says what a group is. */
  private Times ofGroups(
      List<FilterProject> input, Predicate<Timed> leavesWhole, IntTrie<Node> nodes) {
    List<Timed> key = columnsOf(input, nodes);
    Timed finest =
        key.stream()
            .filter(each -> each.isCut() || leavesWhole.test(each))
            .min(Comparator.comparingLong(each -> each.time().spanMicros()))
            .orElse(null);
    if (finest == null) {
      return new Times(key, null, Set.of());
    }
    return dropping(
        key.stream()
            .map(each -> each.equals(finest) ? each.at(each.column(), true) : each)
            .toList(),
        finest,
        finest.isCut() ? Lifetime.Kind.FOLLOWS_INPUT : Lifetime.Kind.WHOLE_WINDOWS,
        input,
        nodes);
  }

  /** No step reads it: its readers' steps name its own source. */
  private Times ofPrefilter(List<FilterProject> input, int windowColumn, IntTrie<Node> nodes) {
    return columnsOf(input, nodes).stream()
        .filter(each -> each.column() == windowColumn && isShortWindow(each))
        .findFirst()
        .map(window -> dropping(List.of(), window, Lifetime.Kind.PAST_WINDOWS, input, nodes))
        .orElse(NO_TIMES);
  }

  private boolean isShortWindow(Timed column) {
    return column.time().spanMicros() > 0
        && GroupWindow.isShort(column.time(), requireNonNull(tables.get(column.table())).micros());
  }

  private Times dropping(
      List<Timed> columns,
      Timed by,
      Lifetime.Kind kind,
      List<FilterProject> input,
      IntTrie<Node> nodes) {
    Set<Integer> followed =
        input.stream().map(FilterProject::source).collect(Collectors.toCollection(HashSet::new));
    for (int arm = 0; arm < input.size(); arm++) {
      int source = input.get(arm).source();
      Lifetime ofSource = timesOf(nodes.get(source).operator(), nodes).lifetime();
      if (ofSource == null || ofSource.column() != by.sourceColumns().get(arm)) {
        followed.remove(source);
      }
    }
    return new Times(
        columns, new Lifetime(by.table(), by.column(), by.time(), kind, Set.of()), followed);
  }

  /** The columns that all arms of an input compute from one table's time, and in one way. */
  private List<Timed> columnsOf(List<FilterProject> input, IntTrie<Node> nodes) {
    List<Timed> columns = new ArrayList<>();
    for (int column = 0; column < input.getFirst().columns().size(); column++) {
      List<Timed> ofArms = new ArrayList<>();
      for (FilterProject arm : input) {
        columnOf(arm, column, nodes).ifPresent(ofArms::add);
      }
      if (ofArms.size() == input.size()
          && ofArms.stream().map(each -> List.of(each.table(), each.time())).distinct().count()
              == 1) {
        columns.add(
            new Timed(
                ofArms.getFirst().table(),
                column,
                ofArms.getFirst().time(),
                ofArms.stream().allMatch(Timed::isCut),
                ofArms.stream().map(each -> each.sourceColumns().getFirst()).toList()));
      }
    }
    return columns;
  }

  private Optional<Timed> columnOf(FilterProject arm, int column, IntTrie<Node> nodes) {
    return timesOf(nodes.get(arm.source()).operator(), nodes).columns().stream()
        .flatMap(from ->
            from
                .time()
                .through(arm.columns().get(column), from.column())
                .filter(time -> !time.isLoose())
                .map(time ->
                    new Timed(
                        from.table(),
                        column,
                        time,
                        from.isCut() && time.keepsOrder(),
                        List.of(from.column())))
                .stream())
        .findFirst();
  }
}
