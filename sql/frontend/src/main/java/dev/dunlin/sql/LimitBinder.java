package dev.dunlin.sql;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.Limit;
import dev.dunlin.sql.grammar.SqlParser.AlterTableContext;
import dev.dunlin.sql.grammar.SqlParser.OptionValueContext;
import dev.dunlin.sql.grammar.SqlParser.SetLimitContext;
import dev.dunlin.sql.grammar.SqlParser.SetOptionsContext;
import dev.dunlin.sql.grammar.SqlParser.TableOptionsContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.Timeouts;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds the limits of a role, and the protection of a view from them. */
final class LimitBinder {
  /**
   * Keeps a view running though its owner is over her share. It is off because an overload that
   * such a view causes slows all others. Turn it on for the rules that must never stop. There is no
   * gain to measure. See journal/shares.md.
   */
  private static final String PROTECTED = "protected";

  private LimitBinder() {}

  static Map<Limit, Long> bind(SetLimitContext node) {
    String name = Names.of(node.label());
    List<Limit> meant =
        Stream.of(Limit.values())
            .filter(
                limit -> limit.word().equals(name) || (node.RESET() != null && name.equals("all")))
            .toList();
    if (meant.isEmpty()) {
      throw Errors.unsupported(node.label(), "the setting %s for a role".formatted(name))
          .withDetail("A role has cpu_share, max_views, max_connections and statement_timeout.");
    }
    String text = node.RESET() != null ? "default" : Literals.option(node.optionValue());
    return meant.stream().collect(Collectors.toMap(limit -> limit, limit -> value(limit, text)));
  }

  static long value(Limit limit, String text) {
    boolean isTime = limit == Limit.STATEMENT_TIMEOUT;
    long value =
        isTime ? Timeouts.millis(text) : text.matches("\\d{1,9}") ? Long.parseLong(text) : -1;
    if (text.equals("default") || text.equals("-1") || (isTime && value == 0)) {
      return Limit.NONE;
    }
    if (value < 0 || (limit == Limit.CPU_SHARE && (value < 1 || value > 100))) {
      // It does not repeat the text, which may be a misplaced password.
      throw new SqlException(
          SqlState.INVALID_PARAMETER,
          limit.word()
              + switch (limit) {
                case CPU_SHARE -> " takes a percentage, as a whole number from 1 to 100";
                case MAX_VIEWS, MAX_CONNECTIONS -> " takes a whole number, or -1 for no limit";
                case STATEMENT_TIMEOUT -> " takes a time such as '30s', or 0 for no limit";
              });
    }
    return value;
  }

  /** Empty unless it is {@code SET (protected = ...)} or {@code RESET (protected)} alone. */
  static Optional<AccessChange> protection(AlterTableContext node, Binding binding) {
    TableOptionsContext options = node.alteration(0).getChild(TableOptionsContext.class, 0);
    if (node.alteration().size() > 1
        || options == null
        || options.tableOption().size() > 1
        || !Names.of(options.tableOption(0).label()).equals(PROTECTED)) {
      return Optional.empty();
    }
    Errors.refuse(node.EXISTS(), "IF EXISTS with this option");
    OptionValueContext given = options.tableOption(0).optionValue();
    String text = given == null ? "true" : Literals.option(given).toLowerCase(Locale.ROOT);
    if (!List.of("true", "on", "false", "off").contains(text)) {
      throw Errors.at(options, SqlState.INVALID_PARAMETER, "protected takes true or false");
    }
    return Optional.of(
        new AccessChange.Protect(
            binding.searchPath().ofExisting(node.name()),
            node.alteration(0) instanceof SetOptionsContext
                && List.of("true", "on").contains(text)));
  }
}
