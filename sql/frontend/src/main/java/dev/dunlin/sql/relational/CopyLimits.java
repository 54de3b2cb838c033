package dev.dunlin.sql.relational;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Keeps the weights in a view from overflowing. Equal rows are held as one with a weight, and a
 * join multiplies weights, so a few small tables can stand for more rows than a long can count.
 *
 * <p>Two tables cannot get there, and neither can rows that have a key, which cost work one by one.
 * It takes a many-to-many join of rows that have no key and came out of a join themselves. Only
 * there do the rows pass a {@link Rel.RankKind#CAPPED} rank, on the way in and on the way out.
 */
public final class CopyLimits {
  private CopyLimits() {}

  /** A plan with the same rows, or an error in place of a row that has too many copies. */
  public static Rel apply(Rel rel, Catalog catalog, Symbols symbols) {
    Rel limited = limit(rel, catalog);
    symbols.complexity().check(limited);
    return limited;
  }

  private static Rel limit(Rel rel, Catalog catalog) {
    Rel step = Rels.map(rel, input -> limit(input, catalog), UnaryOperator.identity());
    if (step instanceof Rel.AsOf asOf && asOf.count() > 1 && isHeavy(asOf.left(), catalog)) {
      return capped(step);
    }
    if (!(step instanceof Rel.Join join)
        || !givesPairs(join)
        || Rels.inputs(join).stream().noneMatch(input -> isHeavy(input, catalog))
        || isKey(join.left(), join.keys().stream().map(Rel.JoinKey::left).toList(), catalog)
        || isKey(join.right(), join.keys().stream().map(Rel.JoinKey::right).toList(), catalog)) {
      return step;
    }
    return capped(
        Rels.map(
            join,
            input -> isHeavy(input, catalog) ? capped(input) : input,
            UnaryOperator.identity()));
  }

  /** Whether a row may have more copies than any table has rows. */
  private static boolean isHeavy(Rel rel, Catalog catalog) {
    return comesFromJoin(rel, catalog) && !isKey(rel, Ops.identity(rel.types()), catalog);
  }

  private static boolean comesFromJoin(Rel rel, Catalog catalog) {
    return switch (rel) {
      case Rel.Scan scan ->
          catalog.find(scan.relation()).orElseThrow() instanceof Relation.View view
              && view.key().isEmpty();
      case Rel.Aggregate _ -> false;
      case Rel.AsOf join -> join.count() > 1 || comesFromJoin(join.left(), catalog);
      case Rel.Join join -> givesPairs(join) || comesFromJoin(join.left(), catalog);
      default -> Rels.inputs(rel).stream().anyMatch(input -> comesFromJoin(input, catalog));
    };
  }

  private static boolean givesPairs(Rel.Join join) {
    return join.kind() != Rel.JoinKind.SEMI && join.kind() != Rel.JoinKind.ANTI;
  }

  private static boolean isKey(Rel rel, List<Expr> columns, Catalog catalog) {
    return UniqueKeys.exists(new Rel.Project(rel, columns), catalog);
  }

  private static Rel capped(Rel rel) {
    List<Expr> columns = Ops.identity(rel.types());
    return new Rel.Project(
        new Rel.Rank(rel, Rel.RankKind.CAPPED, columns, List.of(), Long.MAX_VALUE), columns);
  }
}
