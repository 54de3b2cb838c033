package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.CopyNumbers;
import dev.dunlin.plan.FilterPushdown;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.RowMask;
import dev.dunlin.plan.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The rewrite that {@code Faults.carry} describes, but for joins, which are in {@link JoinFaults}.
 */
public final class FaultCarrier {
  /**
   * The first plan version that knows which keys cannot repeat, and which columns of views cannot
   * fail.
   */
  public static final int EXACT_SINCE = 7;

  /** The first in which no filter of the first rows can hide a failed group key beneath them. */
  private static final int FIRST_ROWS_SINCE = 8;

  /** The first in which a row in doubt keeps its constants readable. */
  private static final int CONSTANTS_SINCE = 9;

  private final Function<RelationId, Relation> relations;
  private final Function<Relation.View, BitSet> safeColumns;
  private final int planVersion;

  /** Whether rows in doubt may break what the plan's key was proved from. */
  private boolean keyMayRepeat;

  /** How many of the aggregates so far may have a group whose key is an error. */
  private int failingGroupings;

  /** For one plan. {@code safeColumns} gives some columns of a view that never hold an error. */
  public FaultCarrier(
      Function<RelationId, Relation> relations,
      Function<Relation.View, BitSet> safeColumns,
      int planVersion) {
    this.safeColumns = safeColumns;
    this.planVersion = planVersion;
    this.relations = relations;
  }

  /**
   * The plan with its doubts shown in its cells. The columns of {@code key} are spared if others
   * can show them, and still tell the rows apart. The last {@code sortColumnCount} columns show
   * nothing to most readers, so they do not count as such others.
   */
  public Rel rewrite(Rel rel, Optional<List<Integer>> key, int sortColumnCount) {
    Carried carried = carry(rel);
    int width = carried.width();
    boolean merges =
        keyMayRepeat
            && key.isPresent()
            && !carried.faults().isEmpty()
            && !holdsInDoubt(rel, key.get());
    int shown = width - sortColumnCount;
    List<Expr> unseen = carried.risky(carried.columns().subList(shown, width));
    if (carried.rel().types().size() == width && !merges && unseen.isEmpty()) {
      return carried.rel();
    }
    BitSet spared = new BitSet();
    key.orElse(List.of()).forEach(spared::set);

    BitSet groupKeys = carried.groupKeys().get(0, shown);
    if (spared.cardinality() == shown) {
      spared.clear();
    } else if (key.isEmpty() && groupKeys.cardinality() < shown) {
      spared = groupKeys;
    }
    BitSet withConstants = constantColumns(rel).get(0, shown);
    withConstants.or(spared);
    if (planVersion >= CONSTANTS_SINCE && !merges && withConstants.cardinality() < shown) {
      spared = withConstants;
    }
    List<Expr> all = carried.columns();
    Rel rows = carried.rel();
    List<Expr> doubts = all.subList(width, all.size());
    if (merges) {
      // The row that is left stands for all that had its key, so none of its own values may show.
      doubts = carried.faultColumns();
      rows =
          KeyedErrors.oneForEachKey(
              rows, key.orElseThrow().stream().map(all::get).toList(), ErrorExprs.any(doubts));
    }
    List<Expr> columns = new ArrayList<>(all.subList(0, width));
    for (int at = spared.nextClearBit(0); at < width; at = spared.nextClearBit(at + 1)) {
      columns.set(at, ErrorExprs.unless(all.get(at), Lists.concat(doubts, unseen)));
    }
    return new Rel.Project(rows, columns);
  }

  /** Those that are the same for all rows of each part of a union, such as a rule's name. */
  private static BitSet constantColumns(Rel rel) {
    BitSet constants = new BitSet();
    switch (rel) {
      case Rel.Project project -> {
        BitSet below = constantColumns(project.input());
        for (int at = 0; at < project.columns().size(); at++) {
          Expr column = project.columns().get(at);
          constants.set(
              at,
              column instanceof Expr.Literal
                  || (column instanceof Expr.Input input && below.get(input.index())));
        }
      }
      case Rel.Filter filter -> constants.or(constantColumns(filter.input()));
      case Rel.Union union -> {
        constants.set(0, union.types().size());
        union.inputs().forEach(input -> constants.and(constantColumns(input)));
      }
      default -> {}
    }
    return constants;
  }

  private boolean holdsInDoubt(Rel rel, List<Integer> key) {
    return planVersion >= EXACT_SINCE
        && new SingleMatches(relations, true, planVersion)
            .isKey(rel, key.stream().map(Ops.identity(rel.types())::get).toList());
  }

  /** The columns in which {@link #rewrite} never shows an error. */
  public BitSet safeColumns(Rel rel, List<Integer> key, int sortColumnCount) {
    Carried carried = carry(rel);
    BitSet safe = new BitSet();
    if (carried.faults().isEmpty() && carried.rel().types().size() == carried.width()) {
      safe.set(0, carried.width());
    } else if (key.size() < carried.width() - sortColumnCount) {
      key.forEach(safe::set);
    }
    safe.andNot(carried.fallible());
    return safe;
  }

  /** Whether any row of the plan can hold an error. When unsure, this says yes. */
  public boolean mayFail(Rel rel) {
    return !carry(rel).fallible().isEmpty();
  }

  private Carried carry(Rel rel) {
    return switch (rel) {
      case Rel.Scan scan -> {
        // A view cannot say which of its errors put their row in doubt, so all of them do.
        int width = scan.types().size();
        Relation read = relations.apply(scan.relation());
        BitSet errors = ColumnPruning.range(read instanceof Relation.Table ? 0 : width);
        if (read instanceof Relation.View view) {
          errors.andNot(view.skipsErrors() ? ColumnPruning.range(width) : safeColumns.apply(view));
        }
        yield new Carried(scan, width, errors, errors, new BitSet());
      }
      case Rel.Values values -> values(values);
      case Rel.Filter filter -> filter(candidates(filter), filter.condition());
      case Rel.Project mask when RowMask.is(mask) -> masked(carry(mask.input()), mask.columns());
      case Rel.Project project -> carry(project.input()).project(project.columns(), List.of());
      case Rel.Join join -> join(join, carry(join.left()), carry(join.right()));
      case Rel.AsOf join -> asOf(join, carry(join.left()), carry(join.right()));
      case Rel.Aggregate aggregate -> aggregate(carry(aggregate.input()), aggregate);
      case Rel.Rank rank when rank.kind() == Rel.RankKind.CAPPED -> cap(carry(rank.input()), rank);
      case Rel.Rank rank when CopyNumbers.are(rank) ->
          WindowFaults.copyNumbers(carry(rank.input()), rank);
      case Rel.Rank rank -> rank(contenders(rank), rank);
      case Rel.Window window -> WindowFaults.window(carry(window.input()), window);
      case Rel.Repeat repeat -> WindowFaults.repeat(carry(repeat.input()), repeat);
      case Rel.Timed timed -> timed(carry(timed.input()), timed);
      case Rel.Union union -> union(union.inputs().stream().map(this::carry).toList());
    };
  }

  private boolean hasTableRows(RelationId id) {
    Relation relation = relations.apply(id);
    return relation.kind() == Relation.Kind.INDEX
        ? hasTableRows(Rels.relations(((Relation.View) relation).query()).getFirst())
        : relation instanceof Relation.Table;
  }

  private static Carried values(Rel.Values values) {
    BitSet fallible = new BitSet();
    for (List<Expr> row : values.rows()) {
      IntStream.range(0, row.size())
          .filter(at -> Failures.mayFail(row.get(at)))
          .forEach(fallible::set);
    }
    return new Carried(values, values.types().size(), new BitSet(), fallible, new BitSet());
  }

  private static Carried masked(Carried input, List<Expr> mask) {
    List<Expr> columns = mask.stream().map(RowMask::unmasked).toList();
    // Not only the faults: a left join may show a partner's doubt in that partner's cells alone.
    List<Expr> causes = input.risky(input.columns());
    if (causes.isEmpty()) {
      return input.project(columns, List.of());
    }
    // One column stands for all causes, or a wide row would name each of them in each cell.
    Carried flagged = input.plain().project(columns, List.of(ErrorExprs.any(causes)));
    return flagged.project(
        flagged.visibleColumns().stream()
            .map(column -> ErrorExprs.unless(column, flagged.faultColumns()))
            .toList(),
        List.of());
  }

  private Carried candidates(Rel.Filter filter) {
    Carried input = carry(filter.input());
    return planVersion == Relation.View.FIRST_PLAN_VERSION
            && filter.input() instanceof Rel.Scan scan
            && relations.apply(scan.relation()) instanceof Relation.View view
        ? input.withRel(
            KeyedErrors.candidates(scan, view.key().orElse(List.of()), filter.condition()))
        : input;
  }

  private Carried join(Rel.Join join, Carried left, Carried right) {
    keyMayRepeat |= JoinFaults.equalityMayFail(join, left, right);
    boolean single = new SingleMatches(relations, !right.faults().isEmpty(), planVersion).of(join);
    if (!single
        && join.kind() == Rel.JoinKind.LEFT
        && join.condition().equals(Ops.TRUE)
        && new SingleMatches(relations, false, planVersion).of(join)) {
      // Only rows in doubt can be more than one match, and one of them says as much as all.
      List<Expr> key = join.keys().stream().map(Rel.JoinKey::right).toList();
      Rel merged =
          KeyedErrors.oneForEachKey(right.rel(), key, ErrorExprs.any(right.faultColumns()));
      return JoinFaults.carry(join, left, right.withRel(merged), true);
    }
    return JoinFaults.carry(JoinFaults.guarded(join, left, right), left, right, single);
  }

  /**
   * A right row in doubt spoils only the left rows that match it, since no other would match it if
   * it were there. One whose key or place is unknown might be any row's match, so it becomes a row
   * of its own, with an error in every cell.
   */
  private Carried asOf(Rel.AsOf join, Carried left, Carried right) {
    List<Expr> unplaced = right.risky(join.rightTerms());
    Expr isUnplaced = ErrorExprs.isError(ErrorExprs.any(unplaced));
    Rel placed =
        unplaced.isEmpty() ? right.rel() : new Rel.Filter(right.rel(), Ops.not(isUnplaced));
    Carried matches = JoinFaults.carry(join, left, right.withRel(placed));
    if (unplaced.isEmpty()) {
      return matches;
    }
    keyMayRepeat = true;
    List<Expr> errors =
        join.types().stream()
            .map(type -> ErrorExprs.unless(new Expr.Literal(type, null), unplaced))
            .toList();
    Carried failed = right.withRel(new Rel.Filter(right.rel(), isUnplaced));
    return union(List.of(matches, failed.project(errors, unplaced)));
  }

  private Carried filter(Carried input, Expr condition) {
    List<Expr> safe = new ArrayList<>(Ops.conjuncts(condition));
    List<Expr> risky = input.risky(safe);
    if (risky.isEmpty()) {
      return input.withRel(new Rel.Filter(input.rel(), condition));
    }
    safe.removeAll(new HashSet<>(risky));
    keyMayRepeat |= risky.stream().anyMatch(KeyedErrors::mayProveKey);
    Rel rows = FilterPushdown.filter(input.rel(), safe);
    // One AND, so that a false conjunct drops the row whatever the others are.
    Expr doubtful = Ops.and(risky);
    BitSet uncounted = doubtful.inputs();
    uncounted.and(input.fallible());
    uncounted.andNot(input.faults());
    if (uncounted.isEmpty() && !Failures.mayFail(doubtful)) {
      // Any error here is a fault that the row has already.
      return input.withRel(new Rel.Filter(rows, Ops.trueOrError(doubtful)));
    }
    List<Expr> columns = new ArrayList<>(input.columns());
    Expr outcome = new Expr.Input(columns.size(), Type.BOOLEAN);
    BitSet faults = with(input.faults(), columns.size());
    BitSet fallible = with(input.fallible(), columns.size());
    columns.add(doubtful);
    Rel kept = new Rel.Filter(new Rel.Project(rows, columns), Ops.trueOrError(outcome));
    return new Carried(kept, input.width(), faults, fallible, input.groupKeys());
  }

  private Carried aggregate(Carried input, Rel.Aggregate aggregate) {
    List<Expr> keys = aggregate.keys();
    List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
    int width = keys.size() + calls.size();
    BitSet faults = new BitSet();
    IntStream.range(0, keys.size()).filter(at -> input.risks(keys.get(at))).forEach(faults::set);
    failingGroupings += faults.isEmpty() ? 0 : 1;
    if (!input.faults().isEmpty()) {
      calls.add(ErrorExprs.count(ErrorExprs.any(input.faultColumns())));
      faults.set(width);
    }
    BitSet fallible = (BitSet) faults.clone();
    for (int at = keys.size(); at < width; at++) {
      AggregateCall call = calls.get(at - keys.size());
      if (input.risks(call.argument()) || input.risks(call.filter()) || call.mayOverflow()) {
        fallible.set(at);
      }
    }
    Rel groups = aggregate.with(input.rel(), keys, calls);
    Carried carried =
        new Carried(groups, width, faults, fallible, ColumnPruning.range(keys.size()));
    if (faults.isEmpty()) {
      return carried;
    }
    // The results of a group in doubt mean nothing, so no HAVING may drop it for them.
    List<Expr> columns = new ArrayList<>(carried.visibleColumns());
    columns
        .subList(keys.size(), width)
        .replaceAll(call -> ErrorExprs.unless(call, carried.faultColumns()));
    return carried.project(columns, List.of());
  }

  /**
   * A rank's input. A row whose group key has failed may belong to any group, and so bring in a row
   * that the rank leaves out. Its cells become errors, so that it stands for that row under any
   * filter.
   */
  private Carried contenders(Rel.Rank rank) {
    int before = failingGroupings;
    Carried input = carry(rank.input());
    if (planVersion < FIRST_ROWS_SINCE
        || rank.placeMax() == Long.MAX_VALUE
        || input.faults().isEmpty()
        || (failingGroupings == before
            && Rels.relations(rank).stream().noneMatch(this::mayHoldFailedGroup))) {
      return input;
    }
    BitSet partition = new BitSet();
    rank.partition().forEach(term -> partition.or(term.inputs()));
    // One column stands for all faults, or a wide row would name each of them in each cell.
    Carried flagged =
        input
            .plain()
            .project(input.visibleColumns(), List.of(ErrorExprs.any(input.faultColumns())));
    List<Expr> columns = new ArrayList<>(flagged.visibleColumns());
    for (int at = partition.nextClearBit(0);
        at < input.width();
        at = partition.nextClearBit(at + 1)) {
      columns.set(at, ErrorExprs.unless(columns.get(at), flagged.faultColumns()));
    }
    return flagged.project(columns, List.of());
  }

  /** When unsure, as for a view of views, this says yes. */
  private boolean mayHoldFailedGroup(RelationId id) {
    if (!(relations.apply(id) instanceof Relation.View view)) {
      return false;
    } else if (!Rels.relations(view.query()).stream().allMatch(this::hasTableRows)) {
      return true;
    }
    FaultCarrier inner = new FaultCarrier(relations, _ -> new BitSet(), planVersion);
    var _ = inner.carry(view.query());
    return inner.failingGroupings > 0;
  }

  private Carried rank(Carried input, Rel.Rank rank) {
    int width = input.width();
    List<Expr> partitionCauses = input.risky(rank.partition());
    List<Expr> causes = new ArrayList<>(partitionCauses);
    causes.addAll(input.risky(rank.order().stream().map(SortKey::value).toList()));
    if (causes.isEmpty() && input.faults().isEmpty()) {
      Rel ranked = Rels.map(rank, _ -> input.rel(), expr -> expr);
      return new Carried(ranked, width + 1, input.faults(), input.fallible(), input.groupKeys());
    }
    keyMayRepeat |= rank.placeMax() == 1;
    // With the doubt as the first term, every place in a doubtful row's partition is an error.
    Carried rows = input.project(input.visibleColumns(), causes);
    List<SortKey> order = new ArrayList<>(rank.order());
    order.addFirst(new SortKey(ErrorExprs.unless(Ops.FALSE, rows.faultColumns()), false, false));
    int place = rows.rel().types().size();
    Carried ranked =
        new Carried(
            rank.with(rows.rel(), rank.partition(), order),
            width,
            with(new BitSet(), place),
            with(rows.fallible(), place),
            rows.groupKeys());
    // A row whose partition is unknown might move the places in any. Its cells become errors, so
    // that no read of those places can filter it out.
    List<Expr> columns = new ArrayList<>(ranked.visibleColumns());
    columns.replaceAll(column ->
        rank.partition().contains(column) ? column : ErrorExprs.unless(column, partitionCauses));
    columns.add(ranked.columns().get(place));
    return ranked.project(columns, List.of());
  }

  /** Rows in doubt are capped like any others, and only too many copies add to the doubt. */
  private static Carried cap(Carried input, Rel.Rank rank) {
    int place = input.rel().types().size();
    Carried capped =
        new Carried(
            Rels.map(rank, _ -> input.rel(), expr -> expr),
            input.width(),
            with(input.faults(), place),
            with(input.fallible(), place),
            input.groupKeys());
    List<Expr> columns = new ArrayList<>(capped.visibleColumns());
    columns.add(capped.columns().get(place));
    return capped.project(columns, List.of());
  }

  /**
   * A test that fails is a value in error. Only the step that reads it can put its row in doubt.
   */
  private static Carried timed(Carried input, Rel.Timed timed) {
    Rel.Timed tested = new Rel.Timed(input.rel(), timed.tests(), timed.bucketWidth());
    int first = input.rel().types().size();
    int width = tested.types().size();
    BitSet fallible = (BitSet) input.fallible().clone();
    fallible.set(first, width, input.risks(timed.value()) || timed.mayFailByBound());
    Carried all = new Carried(tested, width, input.faults(), fallible, input.groupKeys());
    return first == input.width()
        ? all
        : all.project(
            Lists.concat(input.visibleColumns(), all.columns().subList(first, width)), List.of());
  }

  private static Carried union(List<Carried> inputs) {
    int width = inputs.getFirst().width();
    boolean inDoubt = inputs.stream().anyMatch(input -> !input.faults().isEmpty());
    BitSet faults = inDoubt ? with(new BitSet(), width) : new BitSet();
    BitSet fallible = (BitSet) faults.clone();
    BitSet groupKeys = ColumnPruning.range(width);
    List<Rel> rels = new ArrayList<>();
    for (Carried input : inputs) {
      List<Expr> columns = new ArrayList<>(input.visibleColumns());
      columns.add(ErrorExprs.any(input.faultColumns()));
      rels.add(inDoubt ? new Rel.Project(input.rel(), columns) : input.rel());
      fallible.or(input.fallible().get(0, width));
      groupKeys.and(input.groupKeys());
    }
    return new Carried(new Rel.Union(rels), width, faults, fallible, groupKeys);
  }

  static BitSet with(BitSet columns, int another) {
    BitSet more = (BitSet) columns.clone();
    more.set(another);
    return more;
  }
}
