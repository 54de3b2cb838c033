package dev.dunlin.sql.relational;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.sql.syntax.Errors;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one statement. A <em>symbol</em> is an {@link Expr.Input} whose index is unique in
 * the statement, so an expression over symbols keeps its meaning however joins are ordered, and in
 * a subquery too. {@link Flow} turns symbols into places in a row.
 */
public final class Symbols {
  /** How to compute a symbol that stands for a subquery, once a flow needs it. */
  public interface Deferred {
    /** The flow with the symbol added. */
    Flow provide(Flow flow, Expr symbol);

    /** The rows for which the symbol is {@code wanted}, if that is cheaper than its value. */
    default Optional<Flow> keep(Flow flow, boolean wanted) {
      return Optional.empty();
    }

    /** Whether it is an as-of join that needs only these rows. */
    default boolean looksUpNearestFor(Flow flow) {
      return false;
    }
  }

  private record Reference(Supplier<String> name, int position) {}

  private final Complexity complexity = new Complexity();
  private final Map<Expr, Deferred> deferred = new HashMap<>();
  private final IdentityHashMap<Expr, Reference> references = new IdentityHashMap<>();
  private final Map<Rel, List<Expr>> standIns = new HashMap<>();
  private int count;
  private final Set<Expr> readBySubqueries = new HashSet<>();
  private int subqueryDepth;
  private boolean isWrite;

  public Complexity complexity() {
    return complexity;
  }

  public Expr fresh(Type type) {
    complexity.spend();
    return new Expr.Input(count++, type);
  }

  public List<Expr> fresh(List<Type> types) {
    return types.stream().map(this::fresh).toList();
  }

  public Expr defer(Type type, Deferred definition) {
    Expr symbol = fresh(type);
    deferred.put(symbol, definition);
    return symbol;
  }

  /** Binds a subquery, and notes the columns that it names. */
  public <T> T inSubquery(Supplier<T> binding) {
    subqueryDepth++;
    try {
      return binding.get();
    } finally {
      subqueryDepth--;
    }
  }

  /** The statement's conditions will be checked again, on rows that may have changed. */
  public void markAsWrite() {
    isWrite = true;
  }

  public boolean isAtTopOfWrite() {
    return isWrite && subqueryDepth == 0;
  }

  /** Gives what undoes every note of {@link #feedsSubquery} from now on. */
  public Runnable feedsSoFar() {
    Set<Expr> before = new HashSet<>(readBySubqueries);
    return () -> readBySubqueries.retainAll(before);
  }

  /** Notes that the symbol of some subquery is computed from this. */
  public void feedsSubquery(Expr value) {
    readBySubqueries.addAll(in(value));
  }

  public boolean isReadBySubquery(Expr symbol) {
    return readBySubqueries.contains(symbol);
  }

  /**
   * * Rows that stand in for the distinct values of some symbols of an outer query. The join to
   * that query puts the real ones in their place.
   */
  public Rel standIn(List<Expr> outer) {
    Rel rows = new Rel.Scan(new RelationId(-1 - standIns.size()), Ops.types(outer));
    standIns.put(rows, outer);
    return rows;
  }

  /** Whether a plan reads a stand-in, so that each join to it repeats the outer query's plan. */
  public boolean readsStandIn(Rel plan) {
    return standsFor(plan) != null || Rels.inputs(plan).stream().anyMatch(this::readsStandIn);
  }

  boolean hasStandIns() {
    return !standIns.isEmpty();
  }

  @Nullable List<Expr> standsFor(Rel plan) {
    return plan instanceof Rel.Scan ? standIns.get(plan) : null;
  }

  @Nullable Deferred definition(Expr symbol) {
    return symbol instanceof Expr.Input ? deferred.get(symbol) : null;
  }

  public boolean hasSubquery(Expr expression) {
    return !deferred.isEmpty() && in(expression).stream().anyMatch(deferred::containsKey);
  }

  /** An equal expression, which remembers how and where it was written for an error's sake. */
  public Expr reference(Expr column, Supplier<String> name, int position) {
    if (subqueryDepth > 0) {
      feedsSubquery(column);
    }
    return column.mapLeaves(leaf -> {
      if (!(leaf instanceof Expr.Input(int index, Type type))) {
        return leaf;
      }
      Expr copy = new Expr.Input(index, type);
      references.put(copy, new Reference(name, position));
      return copy;
    });
  }

  /** An equal expression that is another object. */
  public Expr copyOf(Expr value) {
    Expr copy =
        switch (value) {
          case Expr.Input(int index, Type type) -> new Expr.Input(index, type);
          case Expr.Parameter(int index, Type type) -> new Expr.Parameter(index, type);
          case Expr.Literal literal -> new Expr.Literal(literal.type(), literal.cell());
          case Expr.Call call -> new Expr.Call(call.function(), call.arguments(), call.type());
          case Expr.TableHorizon horizon ->
              new Expr.TableHorizon(horizon.table(), horizon.isStart(), horizon.type());
          case Expr.ReadVersion _ -> new Expr.ReadVersion();
          case Expr.VersionTime _ -> new Expr.VersionTime();
        };
    Reference written = references.get(value);
    if (written != null) {
      references.put(copy, written);
    }
    return copy;
  }

  /** The symbols that an expression reads, in order, each once. */
  public static Set<Expr> in(Expr expression) {
    Set<Expr> found = new LinkedHashSet<>();
    collect(expression, found);
    return found;
  }

  public static boolean isConstant(Expr expression) {
    return in(expression).isEmpty();
  }

  private static void collect(Expr expression, Set<Expr> found) {
    if (expression instanceof Expr.Input) {
      found.add(expression);
    } else if (expression instanceof Expr.Call call) {
      for (Expr argument : call.arguments()) {
        collect(argument, found);
      }
    }
  }

  /** The error for a symbol that is read where it cannot be had. */
  SqlException unavailable(Expr symbol, boolean ungrouped) {
    if (deferred.containsKey(symbol)) {
      return SqlException.notSupported("a subquery in this place");
    }
    Reference reference = references.getOrDefault(symbol, new Reference(() -> "?column?", 0));
    String column = Errors.quote(reference.name().get());
    SqlException error =
        ungrouped
            ? new SqlException(
                Errors.GROUPING_ERROR,
                "column "
                    + column
                    + " must appear in the GROUP BY clause or be used in an aggregate function")
            : SqlException.notSupported("this use of the outer column " + column)
                .withDetail("A subquery may use the query just outside it in its WHERE clause.");
    return error.at(reference.position());
  }
}
