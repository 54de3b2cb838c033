package dev.dunlin.engine.lookup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.FilterPushdown;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.Pins;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Finds the leaves of an {@link Index} that have all the rows which a read needs of one scan. */
final class IndexWalk {
  /** By how much a walk widens, when its first rows were too few after the other conditions. */
  private static final int WIDENING = 16;

  final Relation.View view;
  private final Index index;
  private final List<Index.Step> path;
  private final List<Expr> conjuncts;

  /** The values that the conjuncts allow for the first terms, as far as they list them. */
  private final Batch pinned;

  /** The order of the rows that are wanted, if it starts with the term after those. */
  private final @Nullable SortKey order;

  private final long rowsWanted;
  private final boolean mayFail;

  /** The conjuncts and the order are over the columns of the indexed relation. */
  IndexWalk(Relation.View view, List<Expr> conjuncts, FirstRows wanted, boolean isOfView) {
    this.view = view;
    this.conjuncts = conjuncts;
    index = Index.of(view).orElseThrow();
    path = index.path();
    mayFail = isOfView || index.terms().stream().anyMatch(Failures::mayFail);
    pinned = pins(index.terms(), Ops.and(conjuncts));
    rowsWanted = wanted.count();
    order =
        wanted.order().stream()
            .filter(key -> !pinnedTerms().contains(key.value()))
            .findFirst()
            .filter(key -> index.terms().indexOf(key.value()) == pinned.width())
            .filter(_ -> pinned.size() <= 1 && rowsWanted > 0 && rowsWanted < Prober.KEYS_MAX)
            .orElse(null);
  }

  private static Batch pins(List<Expr> terms, Expr condition) {
    Expr overTerms = overTerms(condition, terms);
    for (int count = terms.size(); count > 0; count--) {
      Optional<Batch> keys =
          Pins.of(
              overTerms,
              IntStream.range(0, count).boxed().toList(),
              Ops.types(terms.subList(0, count)));
      // Lists of several terms multiply, and each combination would become a constant.
      if (keys.isPresent() && (count == 1 || keys.get().size() <= Prober.KEYS_MAX)) {
        return keys.get();
      }
    }
    return Batch.inserts(List.of(), 1);
  }

  /** An expression over a row that has the terms before its own columns. */
  private static Expr overTerms(Expr expression, List<Expr> terms) {
    if (terms.contains(expression)) {
      return new Expr.Input(terms.indexOf(expression), expression.type());
    }
    return expression instanceof Expr.Call(String function, List<Expr> arguments, Type type)
        ? new Expr.Call(
            function, arguments.stream().map(each -> overTerms(each, terms)).toList(), type)
        : expression.shifted(terms.size());
  }

  private List<Expr> pinnedTerms() {
    return index.terms().subList(0, pinned.width());
  }

  /** Higher for an index that narrows the read more, and 0 for one that is of no use. */
  int merit() {
    int count = pinned.width();
    if (!conjuncts.containsAll(index.predicate())) {
      return 0;
    } else if (count == index.terms().size()) {
      return 4 * count + 1;
    } else if (count == 0 ? !index.hasRoot() : !index.isOrdered()) {
      return 0;
    }
    return 4 * count + (order != null ? 3 : bounds(count).isEmpty() ? 0 : 2);
  }

  /** What EXPLAIN calls it. */
  String kind() {
    return merit() % 4 < 2 ? "Index lookup" : order == null ? "Index range" : "Index order";
  }

  private List<Bound> bounds(int term) {
    return conjuncts.stream()
        .flatMap(conjunct -> Bound.of(conjunct, index.terms().get(term)).stream())
        .toList();
  }

  /** The rows of those leaves, with the columns that the index has. Empty if they are too many. */
  CompletableFuture<Optional<Rel>> rows(Prober prober) {
    return rows(order == null ? Long.MAX_VALUE : rowsWanted, prober);
  }

  private CompletableFuture<Optional<Rel>> rows(long count, Prober prober) {
    List<Expr> known = Ops.identity(Ops.types(pinnedTerms()));
    List<Expr> start =
        path.stream()
            .filter(step -> step.term() < known.size())
            .map(step -> step.value().through(List.of(known.get(step.term()))))
            .toList();
    long[] nodes = ((LongColumn) Evaluator.compile(Index.node(start)).evaluate(pinned)).values();
    return descend(new Frontier(start.size(), nodes, false), count, prober)
        .thenCompose(leaves -> {
          Optional<Rel> rows = leaves.map(this::rowsIn);
          if (leaves.filter(Frontier::isCut).isEmpty() || entriesCountMatches()) {
            return completedFuture(rows);
          }
          long more = count * WIDENING < Prober.KEYS_MAX ? count * WIDENING : Long.MAX_VALUE;
          return hasEnough(rows.orElseThrow(), prober)
              .thenCompose(isEnough -> isEnough ? completedFuture(rows) : rows(more, prober));
        });
  }

  /** The nodes that a walk has reached. {@code isCut} if it has left out some for their order. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the array.
  private record Frontier(int depth, long[] nodes, boolean isCut) {}

  private CompletableFuture<Optional<Frontier>> descend(Frontier at, long count, Prober prober) {
    if (at.depth() == path.size() || at.nodes().length == 0) {
      return completedFuture(Optional.of(at));
    }
    Index.Step step = path.get(at.depth());
    Expr value = index.entryValue(at.depth());
    List<Expr> inRange = bounds(step.term()).stream().map(bound -> bound.on(value, step)).toList();
    Rel entries =
        new Rel.Project(
            FilterPushdown.filter(contents(at.depth(), Arrays.stream(at.nodes())), inRange),
            List.of(Index.CHILD, Index.ROWS_MIN, value));
    boolean cuts = count < Long.MAX_VALUE && step.term() == pinned.width();
    List<SortKey> sorted =
        cuts ? List.of(requireNonNull(order).map(_ -> new Expr.Input(2, value.type()))) : List.of();
    return prober
        .first(entries, sorted, cuts ? count + 2 : Long.MAX_VALUE)
        .thenCompose(found -> {
          if (found.isEmpty()) {
            return completedFuture(Optional.empty());
          }
          Batch rows = found.get();
          int taken = cuts ? entriesFor(count, rows, !inRange.isEmpty()) : rows.size();
          long[] children = Arrays.copyOf(((LongColumn) rows.column(0)).values(), taken);
          return descend(
              new Frontier(at.depth() + 1, children, at.isCut() || taken < rows.size()),
              count,
              prober);
        });
  }

  /** How many entries surely have so many rows. A bound may rule out all rows of the first. */
  private static int entriesFor(long count, Batch entries, boolean isBounded) {
    long[] rowsMin = ((LongColumn) entries.column(1)).values();
    int taken = isBounded ? Math.min(1, entries.size()) : 0;
    for (long rows = 0; rows < count && taken < entries.size(); taken++) {
      rows += rowsMin[taken];
    }
    return taken;
  }

  /** Whether the conjuncts keep all rows, or none, of each leaf that is inside their bounds. */
  private boolean entriesCountMatches() {
    Expr sorted = index.terms().get(pinned.width());
    return conjuncts.stream()
        .allMatch(conjunct ->
            index.predicate().contains(conjunct)
                || overTerms(conjunct, pinnedTerms()).inputs().length() <= pinned.width()
                || Bound.of(conjunct, sorted).stream().anyMatch(Bound::isExact));
  }

  private CompletableFuture<Boolean> hasEnough(Rel rows, Prober prober) {
    if (Ops.and(conjuncts).inputs().length() > rows.types().size()) {
      // They read a column that was added after the index.
      return completedFuture(false);
    }
    Rel matches = new Rel.Project(FilterPushdown.filter(rows, conjuncts), List.of(Ops.TRUE));
    return prober
        .first(matches, List.of(), rowsWanted)
        .thenApply(found -> found.filter(some -> some.size() == rowsWanted).isPresent());
  }

  private Rel rowsIn(Frontier leaves) {
    Rel rows =
        contents(
            path.size(),
            LongStream.concat(
                Arrays.stream(leaves.nodes()),
                LongStream.of(Index.FAILED_LEAF)
                    .limit(mayFail || leaves.nodes().length == 0 ? 1 : 0)));
    List<Expr> columns = Ops.identity(rows.types());
    return new Rel.Project(rows, columns.subList(index.rowStart(), columns.size()));
  }

  private Rel contents(int depth, LongStream nodes) {
    Expr isAtDepth =
        new Expr.Call(
            Ops.EQUAL,
            List.of(Index.DEPTH, new Expr.Literal(Type.BIGINT, (long) depth)),
            Type.BOOLEAN);
    return FilterPushdown.filter(
        view.scan(),
        List.of(
            ReadPlanner.among(Index.NODE, Type.BIGINT, new LongColumn(nodes.toArray())),
            isAtDepth));
  }
}
