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
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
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
   * @param times its columns that follow from a table's time, also those that are not rounded
   * @param tables those that give it rows
   */
  private record Found(Rel marked, List<GroupWindow> times, Set<RelationId> tables) {}

  private final Function<RelationId, Optional<Relation>> relations;
  private final Map<RelationId, Found> views = new HashMap<>();

  /** The input of each rank. */
  private final IdentityHashMap<Rel, Found> ranked = new IdentityHashMap<>();

  public WindowFinder(Function<RelationId, Optional<Relation>> relations) {
    this.relations = relations;
  }

  /** A view's query, in which each aggregate has its {@link Rel.Aggregate#windows}. */
  public Rel mark(Rel query) {
    return groupsByTime(query) ? find(query).marked() : query;
  }

  /** The windows of each of a query's own aggregates that has some. */
  public List<List<GroupWindow>> windowsIn(Rel query) {
    return aggregatesIn(mark(query))
        .map(Rel.Aggregate::windows)
        .filter(some -> !some.isEmpty())
        .toList();
  }

  /** The columns of a view that follow from a table's time, also those that are not rounded. */
  public List<GroupWindow> timesIn(Relation.View view) {
    return scanned(new Rel.Scan(view.id(), view.types())).times();
  }

  private static boolean groupsByTime(Rel query) {
    return aggregatesIn(query)
        .anyMatch(groups ->
            groups.writtenKeys().stream()
                .anyMatch(key -> TimeBounds.isTime(groups.keys().get(key).type())));
  }

  private static Stream<Rel.Aggregate> aggregatesIn(Rel query) {
    List<Rel> steps = new ArrayList<>(List.of(query));
    for (int next = 0; next < steps.size(); next++) {
      steps.addAll(Rels.inputs(steps.get(next)));
    }
    return steps.stream().filter(Rel.Aggregate.class::isInstance).map(Rel.Aggregate.class::cast);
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
    if (!(marked instanceof Rel.Aggregate groups)) {
      return new Found(marked, times, tables);
    }
    // These are the outer query's values, for which a correlated subquery is computed.
    boolean repeatsOuterRows = groups.writtenKeys().isEmpty() && groups.calls().isEmpty();
    return new Found(
        groups.withWindows(windowsOf(groups, times)), times, repeatsOuterRows ? Set.of() : tables);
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
  private static List<GroupWindow> windowsOf(Rel.Aggregate groups, List<GroupWindow> times) {
    return times.stream()
        .filter(each -> groups.writtenKeys().contains(each.key()))
        .filter(each ->
            times.stream()
                .noneMatch(other -> other.time().spanMicros() == 0 && haveOneSource(each, other)))
        .toList();
  }

  private static List<GroupWindow> through(List<Expr> columns, Found input) {
    List<GroupWindow> times = new ArrayList<>();
    for (int place = 0; place < columns.size(); place++) {
      for (GroupWindow from : input.times()) {
        Optional<EventTime> time = from.time().through(columns.get(place), from.key());
        if (time.isPresent()) {
          times.add(from.at(place, time.get().asColumn()));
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

  /** With ALL, equal rows are numbered first. Such a number depends on no row of another time. */
  private Found unnumbered(Rel side, Found found) {
    return side instanceof Rel.Rank rank
            && rank.order().isEmpty()
            && Ops.identity(rank.input().types()).stream()
                .filter(column -> TimeBounds.isTime(column.type()))
                .allMatch(rank.partition()::contains)
        ? requireNonNull(ranked.get(rank))
        : found;
  }

  /** A time that both sides compute alike is matched only by rows that leave together with it. */
  private static List<GroupWindow> matched(Rel.JoinKind kind, Found left, Found right) {
    Stream<GroupWindow> ofOneSide =
        Stream.concat(
                joined(left, 0, right).stream(),
                kind == Rel.JoinKind.SEMI ? joined(right, 0, left).stream() : Stream.empty())
            .filter(each -> !each.joinedTables().contains(each.table()));
    return Stream.concat(common(List.of(left, right)).stream(), ofOneSide).distinct().toList();
  }

  /** The columns that all inputs of a union compute from one table's time, and in one way. */
  private static List<GroupWindow> common(List<Found> inputs) {
    List<GroupWindow> times = inputs.getFirst().times();
    for (Found input : inputs) {
      times =
          times.stream()
              .flatMap(each ->
                  input.times().stream()
                      .filter(other ->
                          other.key() == each.key()
                              && haveOneSource(each, other)
                              && other.time().equals(each.time()))
                      .map(other -> each.joinedTo(other.joinedTables())))
              .toList();
    }
    return times;
  }

  private static boolean haveOneSource(GroupWindow one, GroupWindow other) {
    return one.table().equals(other.table()) && one.column() == other.column();
  }
}
