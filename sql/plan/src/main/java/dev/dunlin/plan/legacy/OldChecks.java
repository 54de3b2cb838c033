package dev.dunlin.plan.legacy;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.function.FunctionTable;
import dev.dunlin.expr.function.PatternFunctions;
import dev.dunlin.expr.value.Meaning;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import java.util.List;
import java.util.function.UnaryOperator;

/** A CHECK cannot be dropped, so one that an earlier release took must go on taking rows. */
public final class OldChecks {
  private OldChecks() {}

  /**
   * For a table whose patterns may be refused for their groups at a new level. In the replay of an
   * earlier release's upgrade, that release decides which those are.
   */
  public static Relation.Table keptWorking(Relation.Table table, Level level) {
    Relation.Table[] kept = {table};
    (level.isAtLeast(Level.V8) ? Meaning.NEWEST : Meaning.FORMAT_7)
        .run(() -> kept[0] = map(table, PatternFunctions::readingAnyGroups));
    return kept[0];
  }

  /** For a table of format 6 or before, whose rows passed while only ASCII had letters. */
  public static Relation.Table keptInC(Relation.Table table) {
    return map(table, OldChecks::inC);
  }

  static Expr inC(Expr stored) {
    return stored instanceof Expr.Call(String function, List<Expr> arguments, Type type)
        ? new Expr.Call(
            FunctionTable.inC(function, arguments),
            arguments.stream().map(OldChecks::inC).toList(),
            type)
        : stored;
  }

  private static Relation.Table map(Relation.Table table, UnaryOperator<Expr> change) {
    TableOptions options = table.options();
    List<TableOptions.Check> checks =
        options.checks().stream()
            .map(check -> new TableOptions.Check(check.name(), change.apply(check.condition())))
            .toList();
    return table.with(
        new TableOptions(options.revision(), options.retention(), options.fills(), checks));
  }
}
