package dev.dunlin.plan;

import dev.dunlin.expr.function.PatternFunctions;
import java.util.List;

/** A CHECK cannot be dropped, so one that an earlier release took must go on taking rows. */
public final class OldChecks {
  private OldChecks() {}

  public static Relation.Table keptWorking(Relation.Table table) {
    TableOptions options = table.options();
    List<TableOptions.Check> checks =
        options.checks().stream()
            .map(check ->
                new TableOptions.Check(
                    check.name(), PatternFunctions.readingAnyGroups(check.condition())))
            .toList();
    return table.with(
        new TableOptions(options.revision(), options.retention(), options.fills(), checks));
  }
}
