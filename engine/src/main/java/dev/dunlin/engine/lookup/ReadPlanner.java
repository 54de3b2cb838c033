package dev.dunlin.engine.lookup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Marks;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.ViewIndex;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.Lookup;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.rewrite.Chain;
import dev.dunlin.plan.FilterPushdown;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.Pins;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Rewrites a one-off query so that it looks up what it would scan. To that end it first asks
 * smaller queries at the same version: for the entries of an index, and for the keys that a few
 * rows bring to a join. The query keeps all its own conditions, so a lookup may find too much but
 * never too little.
 */
public final class ReadPlanner {
  /** Trying both sides of every join could take a time that is exponential in their number. */
  private static final int TRIES_MAX = 200;

  /** A plan with the same rows, and the way to each of its scans in the order that it has them. */
  public record Planned(Rel rows, List<AccessPath> paths) {
    private long scanCount() {
      return paths.stream().filter(AccessPath::isScan).count();
    }
  }

  private final EpochCatalog catalog;
  private final Function<RelationId, List<Relation.View>> indexes;
  private final Prober prober;
  private final ReadPlanner dryRun;
  private int tries;

  /** What a dry run has made of each plan. */
  private final IdentityHashMap<Rel, Planned> outcomes = new IdentityHashMap<>();

  /** {@code indexes} gives those of a relation that may be used. */
  public ReadPlanner(
      EpochCatalog catalog, Function<RelationId, List<Relation.View>> indexes, Prober prober) {
    this.catalog = catalog;
    this.indexes = indexes;
    this.prober = prober;
    dryRun =
        prober.equals(Prober.DRY_RUN) ? this : new ReadPlanner(catalog, indexes, Prober.DRY_RUN);
  }

  /** Throws at once if a relation of the query is gone. */
  public CompletableFuture<Planned> plan(Query query) {
    Rels.relations(query.rows()).forEach(catalog.catalog()::require);
    Rel rows = FilterPushdown.holdingFailures(query.rows());
    return plan(rows, FirstRows.of(query))
        .thenApply(planned ->
            planned.rows().equals(rows) ? new Planned(query.rows(), planned.paths()) : planned);
  }

  private CompletableFuture<Planned> plan(Rel rel, FirstRows wanted) {
    if (Chain.sourceOf(rel) instanceof Rel.Scan scan) {
      Chain chain = Chain.of(rel);
      List<Expr> conjuncts = Ops.conjuncts(Lookup.whereItHolds(Ops.and(chain.conditions())));
      return access(scan, conjuncts, wanted.through(chain.columns()))
          .thenApply(found -> new Planned(over(rel, found.rows()), found.paths()));
    }
    if (outcomes.containsKey(rel)) {
      return completedFuture(outcomes.get(rel));
    }
    for (int few : drivingSides(rel)) {
      if (pays(rel, few)) {
        return joinFrom(rel, few);
      }
    }
    CompletableFuture<List<Planned>> inputs = completedFuture(List.of());
    for (Rel input : Rels.inputs(rel)) {
      inputs =
          inputs.thenCompose(done ->
              plan(input, FirstRows.neededBy(rel))
                  .thenApply(next -> Lists.concat(done, List.of(next))));
    }
    return inputs.thenApply(done -> withInputs(rel, done));
  }

  private static Rel over(Rel chain, Rel rows) {
    return chain instanceof Rel.Scan
        ? rows
        : Rels.map(chain, input -> over(input, rows), expression -> expression);
  }

  private static Planned withInputs(Rel step, List<Planned> inputs) {
    Iterator<Planned> next = inputs.iterator();
    return new Planned(
        Rels.map(step, _ -> next.next().rows(), expression -> expression),
        inputs.stream().flatMap(input -> input.paths().stream()).toList());
  }

  private CompletableFuture<Planned> access(Rel.Scan scan, List<Expr> conjuncts, FirstRows wanted) {
    Relation relation = catalog.catalog().require(scan.relation());
    Planned whole = new Planned(scan, List.of(AccessPath.scan(relation)));
    if (Lookup.of(FilterPushdown.filter(scan, conjuncts), catalog).isPresent()) {
      return completedFuture(new Planned(scan, List.of(AccessPath.byKey(relation))));
    }
    IndexWalk walk =
        indexes.apply(scan.relation()).stream()
            .filter(index -> covers(index, scan, relation) || relation.key().isPresent())
            .map(
                index -> new IndexWalk(index, conjuncts, wanted, relation instanceof Relation.View))
            .filter(each -> each.merit() > 0)
            .max(Comparator.comparingInt(IndexWalk::merit))
            .orElse(null);
    if (walk == null) {
      return relation instanceof Relation.View view
          ? byPartition(view, conjuncts, whole)
          : completedFuture(whole);
    }
    List<AccessPath> path = List.of(new AccessPath(relation, walk.kind(), Optional.of(walk.view)));
    return walk.rows(prober)
        .thenCompose(found -> {
          if (found.isEmpty() || covers(walk.view, scan, relation)) {
            return completedFuture(found.map(rows -> asScanned(rows, scan)));
          }
          List<Expr> key =
              relation.key().orElseThrow().stream().map(Ops.identity(scan.types())::get).toList();
          return narrowed(scan, key, new Rel.Project(found.get(), key));
        })
        .thenApply(found -> found.map(rows -> new Planned(rows, path)).orElse(whole));
  }

  /** An index lacks the columns that its table has gained since, and the ids of keyless rows. */
  private static boolean covers(Relation.View index, Rel.Scan scan, Relation relation) {
    int width = index.fields().size() - Index.of(index).orElseThrow().rowStart();
    return relation instanceof Relation.View
        || (scan.equals(relation.scan())
            && relation.fields().stream().skip(width).allMatch(Field::isDropped));
  }

  private static Rel asScanned(Rel rows, Rel.Scan scan) {
    int width = rows.types().size();
    return new Rel.Project(
        rows,
        Ops.identity(scan.types()).stream()
            .map(column ->
                column.inputs().length() <= width ? column : new Expr.Literal(column.type(), null))
            .toList());
  }

  /** A view of window functions is placed by their partition, which its input tells for a key. */
  private CompletableFuture<Planned> byPartition(
      Relation.View view, List<Expr> conjuncts, Planned whole) {
    List<Integer> key = view.key().orElse(List.of());
    Optional<Batch> pinned = Pins.of(Ops.and(conjuncts), key, view.types());
    Optional<ViewIndex> placement = pinned.flatMap(_ -> catalog.plan().indexOf(view.id()));
    if (key.isEmpty() || placement.isEmpty() || catalog.plan().suspension(view.id()).isPresent()) {
      return completedFuture(whole);
    }
    List<Expr> columns = Ops.identity(view.types());
    List<Expr> partition = placement.get().columns().stream().map(columns::get).toList();
    List<Expr> read = new ArrayList<>(partition);
    key.forEach(at ->
        read.add(among(columns.get(at), view.types().get(at), pinned.orElseThrow().column(at))));
    Chain below = Chain.of(view.query());
    List<Expr> terms = below.through(read);
    while (below.source() instanceof Rel.Partitioned step) {
      if (terms.stream().anyMatch(term -> term.inputs().length() > step.input().types().size())) {
        return completedFuture(whole);
      }
      below = Chain.of(step.input());
      terms = below.through(terms);
    }
    Rel partitions =
        FilterPushdown.holdingFailures(
            new Rel.Project(
                FilterPushdown.filter(
                    below.source(), terms.subList(partition.size(), terms.size())),
                terms.subList(0, partition.size())));
    ReadPlanner unindexed = new ReadPlanner(catalog, _ -> List.of(), prober);
    if (unindexed.tried(partitions).scanCount() > 0) {
      return completedFuture(whole);
    }
    return unindexed
        .plan(partitions, FirstRows.ALL)
        .thenCompose(found -> prober.first(found.rows(), List.of(), Long.MAX_VALUE))
        .thenApply(found ->
            found
                // NULL is a partition too, but no list of values finds it.
                .filter(rows ->
                    IntStream.range(0, rows.size())
                        .allMatch(row -> rows.worstMark(row) == Marks.VALUE))
                .map(rows ->
                    new Planned(
                        withKeys(whole.rows(), partition, partitions.types(), rows),
                        List.of(AccessPath.byKey(view))))
                .orElse(whole));
  }

  /** The sides of a join whose keys leave out only rows of the other side that cannot matter. */
  private static List<Integer> drivingSides(Rel rel) {
    return switch (rel) {
      case Rel.AsOf _ -> List.of(0);
      case Rel.Join join ->
          switch (join.kind()) {
            case INNER, SEMI -> List.of(0, 1);
            case LEFT, ANTI -> List.of(0);
            case FULL -> List.of();
          };
      default -> List.of();
    };
  }

  private static List<Expr> keyOf(Rel join, int side) {
    return (join instanceof Rel.AsOf asOf ? asOf.keys() : ((Rel.Join) join).keys())
        .stream()
            .filter(key -> !key.nullsMatch())
            .map(key -> side == 0 ? key.left() : key.right())
            .toList();
  }

  /** Whether one side of a join has few rows, whose keys spare the other side a scan. */
  private boolean pays(Rel join, int few) {
    List<Expr> key = keyOf(join, 1 - few);
    if (key.isEmpty() || ++dryRun.tries > TRIES_MAX) {
      return false;
    }
    Planned driver = tried(Rels.inputs(join).get(few));
    if (driver.paths().stream().anyMatch(this::isLargeScan)) {
      return false;
    }
    Rel other = Rels.inputs(join).get(1 - few);
    Planned before = tried(other);
    return (driver.scanCount() == 0
            ? before.scanCount() > 0
            : before.paths().stream().anyMatch(this::isLargeScan))
        && tried(withKeys(other, key, Ops.types(key), Batch.empty(Ops.types(key)))).scanCount()
            < before.scanCount();
  }

  private boolean isLargeScan(AccessPath path) {
    RelationId id = path.relation().id();
    return path.isScan()
        && (path.relation() instanceof Relation.Table
            ? catalog.plan().isLarge(id)
            : catalog.plan().readsLargeTable(id));
  }

  private Planned tried(Rel rel) {
    Planned known = dryRun.outcomes.get(rel);
    if (known == null) {
      known = dryRun.plan(rel, FirstRows.ALL).join();
      dryRun.outcomes.put(rel, known);
    }
    return known;
  }

  private CompletableFuture<Planned> joinFrom(Rel join, int few) {
    Rel other = Rels.inputs(join).get(1 - few);
    return plan(Rels.inputs(join).get(few), FirstRows.ALL)
        .thenCompose(driver ->
            narrowed(other, keyOf(join, 1 - few), new Rel.Project(driver.rows(), keyOf(join, few)))
                .thenCompose(rows -> plan(rows.orElse(other), FirstRows.ALL))
                .thenApply(driven ->
                    withInputs(
                        join, few == 0 ? List.of(driver, driven) : List.of(driven, driver))));
  }

  /** Some rows of a plan, among which are all whose key is a row of {@code keys}. */
  private CompletableFuture<Optional<Rel>> narrowed(Rel rows, List<Expr> key, Rel keys) {
    return prober
        .first(keys, List.of(), Long.MAX_VALUE)
        .thenApply(found -> found.map(values -> withKeys(rows, key, keys.types(), values)));
  }

  private static Rel withKeys(Rel rows, List<Expr> key, List<Type> types, Batch values) {
    List<Expr> lists =
        IntStream.range(0, key.size())
            // A row whose key fails is in error whatever it would match.
            .mapToObj(at -> Ops.trueOrError(among(key.get(at), types.get(at), values.column(at))))
            .toList();
    return FilterPushdown.holdingFailures(FilterPushdown.filter(rows, lists));
  }

  /** Whether a value is among the cells of a column of some type. */
  static Expr among(Expr value, Type type, Column cells) {
    Set<Expr> arguments = new LinkedHashSet<>();
    for (int row = 0; row < cells.size(); row++) {
      arguments.add(new Expr.Literal(type, cells.cell(row)));
    }
    if (arguments.isEmpty()) {
      arguments.add(new Expr.Literal(type, null));
    }
    return new Expr.Call(
        Ops.IN, Lists.concat(List.of(value), List.copyOf(arguments)), Type.BOOLEAN);
  }
}
