package dev.dunlin.sql;

import dev.dunlin.core.SqlException;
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
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a view's WITH clause. */
final class ViewOptions {
  /**
   * With skip, a view holds no row in error, so a user who may read only the view gets the plan of
   * an administrator for her lookups. It is off because a rule would then miss such a row in
   * silence. Choose it for a view that serves lookups, and watch its error_rows. See
   * journal/lookups-for-all-users.md.
   *
   * <p>With isolate, a failing input spoils no group, so no subscription of such a user ends for
   * it. It is off because that input's key is lost, and so every lookup of the view fails until it
   * is corrected. Choose it for a rule whose readers subscribe. See journal/isolated-errors.md.
   */
  private static final String ON_ERROR = "on_error";

  private static final Map<String, FailedRowPolicy> POLICIES =
      Map.of(
          "keep", FailedRowPolicy.MAY_SPREAD,
          "isolate", FailedRowPolicy.ISOLATED,
          "skip", FailedRowPolicy.SKIPPED);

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

  static FailedRowPolicy askedPolicy(@Nullable TableOptionsContext options) {
    List<TableOptionContext> given = named(ON_ERROR, options);
    if (given.isEmpty()) {
      return FailedRowPolicy.MAY_SPREAD;
    }
    TableOptionContext option = given.getLast();
    FailedRowPolicy asked =
        POLICIES.get(option.optionValue() == null ? "" : Literals.option(option.optionValue()));
    if (given.size() > 1 || asked == null) {
      throw Errors.at(
          option,
          SqlState.INVALID_PARAMETER,
          "option \"on_error\" takes one of 'keep', 'isolate' and 'skip'");
    }
    return asked;
  }

  /** Throws if the view cannot have the policy that it asks for. */
  static FailedRowPolicy policyOf(String name, Rel query, FailedRowPolicy asked, Catalog catalog) {
    return switch (asked) {
      case MAY_SPREAD, CONFINED ->
          FailingConditions.maySpreadIn(query, catalog)
              ? FailedRowPolicy.MAY_SPREAD
              : FailedRowPolicy.CONFINED;
      case ISOLATED -> {
        if (FailingConditions.maySpreadIn(query, catalog)) {
          throw new SqlException(
                  SqlState.NOT_SUPPORTED, "the errors of " + name + " cannot be isolated")
              .withDetail(
                  "Give the option to the materialized views that it reads too. If an ON, an ORDER BY or a PARTITION BY can fail, compute its value in a subquery.");
        }
        yield asked;
      }
      case SKIPPED -> {
        if (hasMask(query)) {
          throw Permissions.denied("to skip the errors of " + name)
              .withDetail(
                  "Which row went missing could tell a hidden one's key. Its owner must be able to read the tables behind its inputs.");
        }
        yield asked;
      }
    };
  }

  private static boolean hasMask(Rel rel) {
    return (rel instanceof Rel.Project step && RowMask.is(step))
        || Rels.inputs(rel).stream().anyMatch(ViewOptions::hasMask);
  }
}
