package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Database;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.sql.Statement;
import java.util.Optional;
import java.util.Set;

/**
 * Deletes are how room is made. So one that has no room to stage its keys {@linkplain
 * Database#stageDelete stages its condition}, if that says all by itself.
 */
final class DeleteCondition {
  /** The calls that take no longer than reading their arguments, whatever the types. */
  private static final Set<String> CHEAP =
      Ops.choosingAnd(
          Ops.AND,
          Ops.OR,
          Ops.NOT,
          "length",
          "octet_length",
          "starts_with",
          "lower",
          "upper",
          "substr",
          "left",
          "right");

  /** These take as long as reading their first argument once for each character of the others. */
  private static final Set<String> MATCHING =
      Set.of("like", "ilike", "strpos", "split_part", "ltrim", "rtrim", "btrim", "->", "->>", "?");

  private static final int PATTERN_CHARACTERS_MAX = 100;

  private DeleteCondition() {}

  /** Throws the error itself, unless a condition can get the write past it. */
  static Expr inPlaceOf(SqlException error, Statement.Write write) {
    if (!StagingTable.isNoRoom(error)
        || !(write.mutation() instanceof Mutation.Delete)
        || write.returning().isPresent()) {
      throw error;
    }
    return write
        .rows()
        .flatMap(search -> conditionOf(search.rows(), write))
        .filter(DeleteCondition::isCheap)
        .orElseThrow(() -> error);
  }

  /** It comes from the search, since the mutation's own may leave out what rests on the key. */
  private static Optional<Expr> conditionOf(Rel search, Statement.Write write) {
    Rel rows = search instanceof Rel.Project keys ? keys.input() : search;
    Rel source = rows instanceof Rel.Filter filter ? filter.input() : rows;
    return source instanceof Rel.Scan scan && scan.relation().equals(write.table().id())
        ? Optional.of(rows instanceof Rel.Filter filter ? filter.condition() : Ops.TRUE)
        : Optional.empty();
  }

  private static boolean isCheap(Expr expr) {
    if (!(expr instanceof Expr.Call call)) {
      return expr instanceof Expr.Input || expr instanceof Expr.Literal;
    }
    boolean hasFixedSize =
        call.type().heldAsLong()
            && call.arguments().stream().allMatch(argument -> argument.type().heldAsLong());
    boolean hasShortPattern =
        MATCHING.contains(call.function())
            && call.arguments().stream().skip(1).allMatch(DeleteCondition::isShortConstant);
    return (hasFixedSize || hasShortPattern || CHEAP.contains(call.function()))
        && call.arguments().stream().allMatch(DeleteCondition::isCheap);
  }

  private static boolean isShortConstant(Expr expr) {
    return expr instanceof Expr.Literal literal
        && !(literal.cell() instanceof String text && text.length() > PATTERN_CHARACTERS_MAX);
  }
}
