package dev.dunlin.sql;

import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.FailedRowPolicy;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.RowMask;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.sql.grammar.SqlParser.CreateViewContext;
import dev.dunlin.sql.grammar.SqlParser.TableOptionContext;
import dev.dunlin.sql.grammar.SqlParser.TableOptionsContext;
import dev.dunlin.sql.relational.FailingConditions;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a view's WITH clause. */
final class ViewOptions {
  /**
   * With skip, a view holds no row in error, so a user who may read only the view gets the plan of
   * an administrator for her lookups. It is off because a rule would then miss such a row in
   * silence. Choose it for a view that serves lookups, and watch its error_rows. See
   * journal/lookups-for-all-users.md.
   */
  private static final String ON_ERROR = "on_error";

  private ViewOptions() {}

  /** Those of this name. Throws if any is unknown. */
  static List<TableOptionContext> named(String wanted, @Nullable TableOptionsContext options) {
    List<TableOptionContext> all = options == null ? List.of() : options.tableOption();
    for (TableOptionContext option : all) {
      String name = Names.of(option.label());
      boolean isMaterialized = option.getParent().getParent() instanceof CreateViewContext;
      if (!name.equals(ViewZones.OPTION) && !(isMaterialized && name.equals(ON_ERROR))) {
        throw Errors.unsupported(option, "the view option " + Errors.quote(name))
            .withDetail("The options are timezone, and for a materialized view on_error.");
      }
    }
    return all.stream().filter(option -> Names.of(option.label()).equals(wanted)).toList();
  }

  static boolean skipsErrors(@Nullable TableOptionsContext options) {
    List<TableOptionContext> given = named(ON_ERROR, options);
    if (given.isEmpty()) {
      return false;
    }
    TableOptionContext option = given.getLast();
    String value = option.optionValue() == null ? "" : Literals.option(option.optionValue());
    if (given.size() > 1 || !List.of("keep", "skip").contains(value)) {
      throw Errors.at(
          option, SqlState.INVALID_PARAMETER, "option \"on_error\" takes one of 'keep' and 'skip'");
    }
    return value.equals("skip");
  }

  /** Throws if it asks to skip the errors of rows that are hidden from its owner. */
  static FailedRowPolicy policyOf(String name, Rel query, FailedRowPolicy asked, Catalog catalog) {
    if (asked != FailedRowPolicy.SKIPPED) {
      return FailingConditions.maySpreadIn(query, catalog)
          ? FailedRowPolicy.MAY_SPREAD
          : FailedRowPolicy.CONFINED;
    }
    if (hasMask(query)) {
      throw Permissions.denied("to skip the errors of " + name)
          .withDetail(
              "Which row went missing could tell a hidden one's key. Its owner must be able to read the tables behind its inputs.");
    }
    return FailedRowPolicy.SKIPPED;
  }

  private static boolean hasMask(Rel rel) {
    return (rel instanceof Rel.Project step && RowMask.is(step))
        || Rels.inputs(rel).stream().anyMatch(ViewOptions::hasMask);
  }
}
