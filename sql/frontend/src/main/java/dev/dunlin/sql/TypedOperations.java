package dev.dunlin.sql;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.StaleWrites;
import dev.dunlin.plan.Violations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells whether a text computes the same once it is bound to wider columns. A sum of INTEGER is a
 * BIGINT and one of BIGINT is a NUMERIC, so the same text may come to call other functions.
 */
public final class TypedOperations {
  /**
   * These give the same value for whole numbers, whichever type holds them. No other is trusted.
   */
  private static final Set<String> BY_VALUE =
      Ops.choosingAnd(
          "+",
          "-",
          "*",
          "%",
          "mod",
          "abs",
          Ops.GREATEST,
          Ops.LEAST,
          Ops.CAST,
          Ops.IS_ERROR,
          Ops.UNLESS_ERROR,
          Ops.MASKED,
          Ops.AT_MOST_ONE,
          "concat",
          "concat_ws",
          "format",
          "to_char",
          "to_jsonb",
          "jsonb_build_object",
          "jsonb_build_array");

  private record Operation(String name, List<Type.Kind> arguments) {}

  private TypedOperations() {}

  /**
   * Throws a conflict if a view that waits for its commit has come to compute something else, since
   * another session has changed the columns under it.
   */
  public static void checkComputesTheSame(
      Definition first, Catalog then, Definition again, Catalog now) {
    Relation before = viewOf(first).orElse(null);
    Relation after = viewOf(again).orElse(null);
    if (before == null || after == null) {
      return;
    }
    if (Readers.inputsOf(before).stream().anyMatch(input -> hasPassedAName(input.id(), then, now))
        || (!inputTypes(before, then).equals(inputTypes(after, now))
            && difference(planOf(before, then), planOf(after, now)).isPresent())) {
      throw Violations.conflict(
          "The columns that \"%s\" reads have changed.".formatted(after.name()));
    }
  }

  private static boolean hasPassedAName(RelationId input, Catalog then, Catalog now) {
    Relation old = then.find(input).orElse(null);
    return old != null
        && now.find(input)
            .filter(next -> !StaleWrites.columnsWithTakenNames(old, next).isEmpty())
            .isPresent();
  }

  private static Optional<Relation> viewOf(Definition definition) {
    return switch (definition) {
      case Definition.Create create ->
          Optional.of(create.relation()).filter(view -> view.kind() != Relation.Kind.INDEX);
      case Definition.Replace replace -> Optional.of(replace.views().getFirst());
      case Definition.ReplacePlain replace -> Optional.of(replace.view());
      default -> Optional.empty();
    };
  }

  private static List<List<Type>> inputTypes(Relation view, Catalog catalog) {
    return Readers.inputsOf(view).stream()
        .flatMap(input -> catalog.find(input.name()).stream())
        .map(Relation::types)
        .toList();
  }

  private static Rel planOf(Relation view, Catalog catalog) {
    return new Replacement(StoredTexts.binding(catalog)).rowsOf(view).rows();
  }

  /** The name of an operation that one plan has more often than the other, if there is any. */
  static Optional<String> difference(Rel before, Rel after) {
    Map<Operation, Integer> surplus = new HashMap<>();
    count(before, 1, surplus);
    count(after, -1, surplus);
    surplus.values().removeIf(count -> count == 0);
    return surplus.keySet().stream().map(Operation::name).sorted().findFirst();
  }

  private static void count(Rel plan, int step, Map<Operation, Integer> counts) {
    var _ =
        Rels.mapExpressions(
            plan,
            expr -> {
              operationsOf(expr).forEach(operation -> counts.merge(operation, step, Integer::sum));
              return expr;
            });
  }

  private static Stream<Operation> operationsOf(Expr expr) {

    if (!(expr instanceof Expr.Call call)) {
      return Stream.empty();
    }
    Operation own =
        new Operation(
            call.function(), call.arguments().stream().map(TypedOperations::family).toList());
    // Beside a CHAR, trailing spaces count in a TEXT, and not in a VARCHAR.
    return Stream.concat(
        BY_VALUE.contains(call.function())
                && call.type().kind() != Type.Kind.CHAR
                && !own.arguments().contains(Type.Kind.CHAR)
            ? Stream.empty()
            : Stream.of(own),
        call.arguments().stream().flatMap(TypedOperations::operationsOf));
  }

  private static Type.Kind family(Expr value) {
    return switch (value.type().kind()) {
      case SMALLINT, INTEGER -> Type.Kind.BIGINT;
      case VARCHAR -> Type.Kind.TEXT;
      default -> value.type().kind();
    };
  }
}
