package dev.dunlin.sql.relational;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A FROM clause, kept as a tree until the WHERE clause can give its joins their keys. */
public sealed interface JoinTree {
  /** One table or subquery. */
  record Leaf(Flow flow) implements JoinTree {}

  /** A series of constants. {@code crossJoin} gives some rows each of its values, with no join. */
  record Series(UnaryOperator<Flow> crossJoin, Expr number) implements JoinTree {}

  /** Rows that each have a series, a subquery or nearest rows of their own. */
  record Lateral(JoinTree rows, UnaryOperator<Flow> step) implements JoinTree {}

  /** Items that are separated by commas or CROSS JOIN, and may be joined in any order. */
  record Product(List<JoinTree> items) implements JoinTree {}

  /** An INNER, LEFT or FULL join, with the conjuncts of its ON. */
  record Joined(Rel.JoinKind kind, JoinTree left, JoinTree right, List<Expr> on)
      implements JoinTree {}

  /**
   * Makes the joins.
   *
   * @param filters conditions that all rows must meet. Those that become keys are taken out
   */
  default Flow plan(Symbols symbols, List<Expr> filters) {
    return switch (this) {
      case Leaf leaf -> leaf.flow();
      case Series series -> series.crossJoin().apply(Flow.oneRow(symbols));
      case Lateral lateral -> lateral.step().apply(lateral.rows().plan(symbols, filters));
      case Product product -> joinAll(symbols, product.items(), filters);
      case Joined joined when joined.kind() == Rel.JoinKind.INNER ->
          inner(symbols, joined, filters);
      case Joined joined -> {
        // A filter cannot go below a join that would pad the rows that it drops.
        List<Expr> leftFilters = joined.kind() == Rel.JoinKind.LEFT ? filters : new ArrayList<>();
        Flow left = joined.left().plan(symbols, leftFilters);
        yield outer(symbols, joined, left, joined.right().plan(symbols, new ArrayList<>()));
      }
    };
  }

  /** A subquery in ON is joined beforehand to the one side that it reads. */
  private static Flow outer(Symbols symbols, Joined joined, Flow leftRows, Flow rightRows) {
    Flow left = leftRows;
    Flow right = rightRows;
    for (Expr symbol : Symbols.in(Ops.and(joined.on()))) {
      if (symbols.hasSubquery(symbol)) {
        try {
          left = left.providing(List.of(symbol));
        } catch (SqlException readsOthers) {
          if (!readsOthers.state().equals(SqlState.NOT_SUPPORTED)) {
            throw readsOthers;
          }
          right = right.providing(List.of(symbol));
        }
      }
    }
    return left.join(joined.kind(), right, joined.on());
  }

  private static Flow inner(Symbols symbols, Joined joined, List<Expr> filters) {
    List<Expr> on = new ArrayList<>(joined.on());
    Flow plain = joined.left().plan(symbols, filters);
    Flow right = joined.right().plan(symbols, filters);
    List<Expr> lookups = lookupsIn(Lists.concat(on, filters), symbols, plain);
    Flow left = plain.providing(lookups);
    on.addAll(takeKeys(left, right, filters));
    Predicate<Expr> needsPairs =
        condition ->
            Symbols.in(condition).stream()
                .anyMatch(symbol -> symbols.hasSubquery(symbol) && !lookups.contains(symbol));
    List<Expr> afterwards = on.stream().filter(needsPairs).toList();
    on.removeIf(needsPairs);
    return left.join(Rel.JoinKind.INNER, right, on).filter(afterwards);
  }

  /** Takes next the first item that has a key to those before it, to avoid cross products. */
  private static Flow joinAll(Symbols symbols, List<JoinTree> items, List<Expr> filters) {
    List<Flow> planned = items.stream().map(item -> item.plan(symbols, filters)).toList();
    List<Flow> waiting = new ArrayList<>(planned);
    Flow joined = waiting.removeFirst();
    while (!waiting.isEmpty()) {
      Flow left = joined.providing(lookupsIn(filters, symbols, joined));
      Flow right =
          waiting.stream()
              .filter(item -> filters.stream().anyMatch(filter -> isKey(filter, left, item)))
              .findFirst()
              .orElse(waiting.getFirst());
      waiting.remove(right);
      List<Expr> keys = takeKeys(left, right, filters);
      // A join with no key would bring all rows to one shard.
      joined =
          keys.isEmpty() && items.get(planned.indexOf(right)) instanceof Series series
              ? series.crossJoin().apply(left)
              : left.join(Rel.JoinKind.INNER, right, keys);
    }
    return joined;
  }

  /**
   * The as-of lookups that can be a join's keys if they are made before it, as in {@code r.since =
   * (SELECT max(since) ... WHERE since <= p.at)}.
   */
  private static List<Expr> lookupsIn(List<Expr> conditions, Symbols symbols, Flow rows) {
    return conditions.stream()
        .flatMap(condition ->
            condition instanceof Expr.Call call && call.function().equals(Ops.EQUAL)
                ? Symbols.in(call).stream()
                : Stream.empty())
        .filter(symbol ->
            Stream.ofNullable(symbols.definition(symbol))
                .anyMatch(lookup -> lookup.looksUpNearestFor(rows)))
        .toList();
  }

  private static List<Expr> takeKeys(Flow left, Flow right, List<Expr> filters) {
    List<Expr> keys = filters.stream().filter(filter -> isKey(filter, left, right)).toList();
    filters.removeAll(Set.copyOf(keys));
    return keys;
  }

  private static boolean isKey(Expr condition, Flow left, Flow right) {
    return Equality.of(condition, left::covers, right::covers).isPresent();
  }
}
