package dev.dunlin.plan;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.expr.function.EventTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the {@link GroupWindow windows} of a view, from its query as it was written. So no rewrite,
 * no sharing and no split of a hot key has a say in which groups leave whole.
 */
public final class WindowFinder {
  /**
   * What is known of a plan.
   *
   * @param times its columns that follow from a table's time, also those that are not rounded. A
   *     column comes once for each way in which the parts of a set operation compute it
   * @param tables those that give it rows
   */
  private record Found(Rel marked, List<GroupWindow> times, Set<RelationId> tables) {}

  /** Each set operation may double the ways of a column. One with more is no window. */
  private static final int WAYS_MAX = 128;

  private final Function<RelationId, Optional<Relation>> relations;
  private final Map<RelationId, Found> views = new HashMap<>();

  /** The input of each rank. */
  private final IdentityHashMap<Rel, Found> ranked = new IdentityHashMap<>();

  public WindowFinder(Function<RelationId, Optional<Relation>> relations) {
    this.relations = relations;
  }

  /** A view's query, in which each step has its {@linkplain GroupWindow#of windows}. */
  public Rel mark(Rel query) {
    return stepsIn(query).anyMatch(WindowFinder::groupsByTime) ? find(query).marked() : query;
  }

  /** The same by the rules of its plan version, so that a replay shares operators as at first. */
  public Rel mark(Relation.View view) {
    return view.planVersion() < GroupWindow.SINCE_PLAN_VERSION ? view.query() : mark(view.query());
  }

  /** The windows of each of a view's own steps that has some. */
  public List<List<GroupWindow>> windowsIn(Relation.View view) {
    return stepsIn(mark(view)).map(GroupWindow::of).filter(some -> !some.isEmpty()).toList();
  }

  /** The columns of a view that follow from a table's time, also those that are not rounded. */
  public List<GroupWindow> timesIn(Relation.View view) {
    return merged(scanned(new Rel.Scan(view.id(), view.types())).times());
  }

  private static boolean groupsByTime(Rel step) {
    return switch (step) {
      case Rel.Aggregate groups ->
          groups.writtenKeys().stream()
              .anyMatch(key -> TimeBounds.isTime(groups.keys().get(key).type()));
      case Rel.Join join ->
          matchesCopies(join) && join.types().stream().anyMatch(TimeBounds::isTime);
      default -> false;
    };
  }

  private static Stream<Rel> stepsIn(Rel query) {
    List<Rel> steps = new ArrayList<>(List.of(query));
    for (int next = 0; next < steps.size(); next++) {
      steps.addAll(Rels.inputs(steps.get(next)));
    }
    return steps.stream();
  }

  private Found find(Rel rel) {
    if (rel instanceof Rel.Scan scan) {
      return scanned(scan);
    }
    IdentityHashMap<Rel, Found> byInput = new IdentityHashMap<>();
    List<Found> inputs = new ArrayList<>();
    Set<RelationId> tables = new HashSet<>();
    for (Rel input : Rels.inputs(rel)) {
      inputs.add(find(input));
      byInput.put(input, inputs.getLast());
      tables.addAll(inputs.getLast().tables());
    }
    Rel marked = Rels.map(rel, input -> requireNonNull(byInput.get(input)).marked(), expr -> expr);
    if (rel instanceof Rel.Rank) {
      ranked.put(rel, inputs.getFirst());
    }
    List<GroupWindow> times = timesOf(rel, inputs);
    if (marked instanceof Rel.Join join && matchesCopies(join)) {
      return new Found(
          Rels.map(join, side -> withWindows((Rel.Rank) side, times), expr -> expr), times, tables);
    }
    if (!(marked instanceof Rel.Aggregate groups)) {
      return new Found(marked, times, tables);
    }
    // These are the outer query's values, for which a correlated subquery is computed.
    boolean repeatsOuterRows = groups.writtenKeys().isEmpty() && groups.calls().isEmpty();
    return new Found(
        groups.withWindows(windowsOf(groups.writtenKeys(), times)),
        times,
        repeatsOuterRows ? Set.of() : tables);
  }

  private Found scanned(Rel.Scan scan) {
    Relation relation = relations.apply(scan.relation()).orElse(null);
    if (relation instanceof Relation.Table table) {
      int ids = table.primaryKey().isEmpty() ? RowIds.WIDTH : 0;
      List<GroupWindow> times = new ArrayList<>();
      for (int place = 0; place < scan.types().size(); place++) {
        Type type = scan.types().get(place);
        if (type.kind() == Type.Kind.TIMESTAMP || type.kind() == Type.Kind.TIMESTAMPTZ) {
          times.add(
              new GroupWindow(place, scan.relation(), ids + place, EventTime.of(type), List.of()));
        }
      }
      return new Found(scan, times, Set.of(scan.relation()));
    }
    if (relation == null) {
      // The query is out of date, and will not run.
      return new Found(scan, List.of(), Set.of());
    }
    Found view = viewAt(scan.relation());
    return new Found(
        scan,
        view.times().stream().filter(each -> each.key() < scan.types().size()).toList(),
        view.tables());
  }

  /** Takes the views beneath it first, since a long chain of them would overflow the stack. */
  private Found viewAt(RelationId id) {
    Deque<RelationId> waiting = new ArrayDeque<>(List.of(id));
    while (!views.containsKey(id)) {
      Rel query = ((Relation.View) relations.apply(waiting.getFirst()).orElseThrow()).query();
      Rels.relations(query).stream()
          .filter(input ->
              !views.containsKey(input)
                  && relations.apply(input).orElse(null) instanceof Relation.View)
          .findFirst()
          .ifPresentOrElse(waiting::push, () -> views.put(waiting.pop(), find(query)));
    }
    return requireNonNull(views.get(id));
  }

  private List<GroupWindow> timesOf(Rel rel, List<Found> inputs) {
    return switch (rel) {
      case Rel.Filter _, Rel.Repeat _, Rel.Timed _ -> inputs.getFirst().times();
      case Rel.Project project -> through(project.columns(), inputs.getFirst());
      case Rel.Aggregate groups -> through(groups.keys(), groupedRows(groups, inputs.getFirst()));
      case Rel.AsOf _ -> joined(inputs.getFirst(), 0, inputs.getLast());
      case Rel.Join join when isSetOperation(join) ->
          matched(
              join.kind(),
              unnumbered(join.left(), inputs.getFirst()),
              unnumbered(join.right(), inputs.getLast()));
      case Rel.Join join ->
          Lists.concat(
              joined(inputs.getFirst(), 0, inputs.getLast()),
              join.kind() == Rel.JoinKind.SEMI || join.kind() == Rel.JoinKind.ANTI
                  ? List.of()
                  : joined(inputs.getLast(), join.left().types().size(), inputs.getFirst()));
      case Rel.Union _ -> common(inputs);
      // What a rank or a window function gives for a row depends on rows of other times.
      case Rel.Rank _, Rel.Window _, Rel.Values _, Rel.Scan _ -> List.of();
    };
  }

  /** A sum of distinct intervals numbers the rows within each of its own groups. */
  private Found groupedRows(Rel.Aggregate groups, Found input) {
    return groups.input() instanceof Rel.Rank rank && rank.partition().containsAll(groups.keys())
        ? requireNonNull(ranked.get(rank))
        : input;
  }

  /** A group by the very time is no window, whatever its other keys are. */
  private static List<GroupWindow> windowsOf(List<Integer> keys, List<GroupWindow> ways) {
    List<GroupWindow> times = merged(ways);
    return times.stream()
        .filter(each -> keys.contains(each.key()))
        .filter(each ->
            times.stream()
                .noneMatch(other -> other.time().spanMicros() == 0 && haveOneSource(each, other)))
        .toList();
  }

  /** The equal rows of one side are a group of the set operation that has these times. */
  private static Rel.Rank withWindows(Rel.Rank side, List<GroupWindow> times) {
    List<Expr> columns = Ops.identity(side.input().types());
    return side.withWindows(
        windowsOf(IntStream.range(0, columns.size()).boxed().toList(), times).stream()
            .map(window -> window.at(side.partition().indexOf(columns.get(window.key()))))
            .toList());
  }

  /** One time for each column and source. It covers all the ways in which that is computed. */
  private static List<GroupWindow> merged(List<GroupWindow> times) {
    List<GroupWindow> all = new ArrayList<>();
    for (List<GroupWindow> ways : byColumn(times)) {
      GroupWindow joined =
          ways.stream().reduce((one, other) -> one.joinedTo(other.joinedTables())).orElseThrow();
      EventTime.covering(ways.stream().map(GroupWindow::time).distinct().toList())
          .ifPresent(time -> all.add(joined.at(joined.key(), time)));
    }
    return all;
  }

  private static Collection<List<GroupWindow>> byColumn(List<GroupWindow> times) {
    return times.stream()
        .collect(
            Collectors.groupingBy(
                each -> List.of(each.key(), each.table(), each.column()),
                LinkedHashMap::new,
                Collectors.toList()))
        .values();
  }

  private static List<GroupWindow> through(List<Expr> columns, Found input) {
    List<GroupWindow> times = new ArrayList<>();
    Collection<List<GroupWindow>> known = byColumn(input.times());
    for (int place = 0; place < columns.size(); place++) {
      for (List<GroupWindow> ways : known) {
        int key = place;
        List<GroupWindow> derived =
            ways.stream()
                .flatMap(from ->
                    from
                        .time()
                        .through(columns.get(key), from.key())
                        .map(time -> from.at(key, time.asColumn()))
                        .stream())
                .toList();
        if (derived.size() == ways.size()) {
          times.addAll(derived);
        }
      }
    }
    return times;
  }

  private static List<GroupWindow> joined(Found side, int offset, Found other) {
    return side.times().stream()
        .map(each -> each.at(offset + each.key()).joinedTo(other.tables()))
        .toList();
  }

  /** Whether it matches whole rows, column by column, as EXCEPT and INTERSECT do. */
  private static boolean isSetOperation(Rel.Join join) {
    List<Expr> left = Ops.identity(join.left().types());
    List<Expr> right = Ops.identity(join.right().types());
    return (join.kind() == Rel.JoinKind.SEMI || join.kind() == Rel.JoinKind.ANTI)
        && left.size() == right.size()
        && left.size() == join.keys().size()
        && IntStream.range(0, left.size())
            .filter(at ->
                TimeBounds.isTime(left.get(at).type()) || TimeBounds.isTime(right.get(at).type()))
            .allMatch(
                at -> join.keys().contains(new Rel.JoinKey(left.get(at), right.get(at), true)));
  }

  /** Whether it is an EXCEPT ALL or an INTERSECT ALL. */
  private static boolean matchesCopies(Rel.Join join) {
    return numbersCopies(join.left()) && numbersCopies(join.right()) && isSetOperation(join);
  }

  /** With ALL, equal rows are numbered first. Such a number depends on no row of another time. */
  private static boolean numbersCopies(Rel side) {
    return side instanceof Rel.Rank rank
        && rank.order().isEmpty()
        && rank.placeMax() == Long.MAX_VALUE
        && Ops.identity(rank.input().types()).stream()
            .filter(column -> TimeBounds.isTime(column.type()))
            .allMatch(rank.partition()::contains);
  }

  private Found unnumbered(Rel side, Found found) {
    return numbersCopies(side) ? requireNonNull(ranked.get(side)) : found;
  }

  /**
   * A time that both sides take from one table is matched only by rows that leave together with it.
   */
  private static List<GroupWindow> matched(Rel.JoinKind kind, Found left, Found right) {
    Stream<GroupWindow> ofOneSide =
        Stream.concat(
                joined(left, 0, right).stream(),
                kind == Rel.JoinKind.SEMI ? joined(right, 0, left).stream() : Stream.empty())
            .filter(each -> !each.joinedTables().contains(each.table()));
    return Stream.concat(common(List.of(left, right)).stream(), ofOneSide).distinct().toList();
  }

  /** The columns that all inputs of a union compute from one table's time. */
  private static List<GroupWindow> common(List<Found> inputs) {
    return byColumn(inputs.stream().flatMap(input -> input.times().stream()).distinct().toList())
        .stream()
        .filter(ways -> inputs.stream().allMatch(input -> has(input, ways.getFirst())))
        .filter(ways -> ways.size() <= WAYS_MAX)
        .flatMap(List::stream)
        .toList();
  }

  private static boolean has(Found input, GroupWindow column) {
    return input.times().stream()
        .anyMatch(other -> other.key() == column.key() && haveOneSource(column, other));
  }

  private static boolean haveOneSource(GroupWindow one, GroupWindow other) {
    return one.table().equals(other.table()) && one.column() == other.column();
  }
}
