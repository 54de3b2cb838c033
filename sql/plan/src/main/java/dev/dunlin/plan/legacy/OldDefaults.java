package dev.dunlin.plan.legacy;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.ZonedFunctions;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Earlier releases stored a {@code date_trunc} in its author's zone as if that zone had been named,
 * so it cannot follow the writer's. The rest of such a default must then keep that zone too, or a
 * day that is cut in one zone would be read in another.
 */
public final class OldDefaults {
  private static final Set<String> IN_ZONE =
      Set.of(
          ZonedFunctions.CAST,
          ZonedFunctions.ADD,
          ZonedFunctions.EXTRACT,
          ZonedFunctions.DATE_PART);

  private OldDefaults() {}

  public static Relation.Table keptWhole(Relation.Table table) {
    return new Relation.Table(
        table.id(),
        table.name(),
        table.fields(),
        table.primaryKey(),
        table.defaults().stream().map(OldDefaults::keptWhole).toList(),
        table.options());
  }

  private static Expr keptWhole(Expr value) {
    List<Expr> authorsZone =
        calls(value)
            .filter(call -> IN_ZONE.contains(call.function()))
            .map(call -> call.arguments().getLast())
            .toList();
    return calls(value)
            .anyMatch(call ->
                call.function().equals("date_trunc")
                    && authorsZone.contains(call.arguments().getLast()))
        ? new Expr.Call(Ops.AS_DEFINED, List.of(value), value.type())
        : value;
  }

  private static Stream<Expr.Call> calls(Expr value) {
    return value instanceof Expr.Call call
        ? Stream.concat(Stream.of(call), call.arguments().stream().flatMap(OldDefaults::calls))
        : Stream.empty();
  }
}
