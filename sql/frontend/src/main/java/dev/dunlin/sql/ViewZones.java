package dev.dunlin.sql;

import dev.dunlin.core.SqlState;
import dev.dunlin.expr.value.Zones;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.grammar.SqlParser.TableOptionContext;
import dev.dunlin.sql.grammar.SqlParser.TableOptionsContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Chooses the time zone in which a view computes. */
final class ViewZones {
  static final String OPTION = "timezone";

  private ViewZones() {}

  /**
   * The zone that the statement names, or else the one kept by the view which it replaces. So a
   * replace from another laptop does not move a view's days.
   */
  static Optional<ZoneId> of(
      NameContext view, boolean replaces, @Nullable TableOptionsContext options, Binding binding) {
    List<TableOptionContext> named = ViewOptions.named(OPTION, options);
    if (!named.isEmpty()) {
      return Optional.of(named(named.getLast(), named.size() == 1));
    }
    return switch (replaces
        ? binding.catalog().find(binding.searchPath().ofNew(view)).orElse(null)
        : null) {
      case Relation.View last -> Optional.of(last.text().zone());
      case Relation.PlainView last when last.keepsZone() -> Optional.of(last.zone());
      case null, default -> Optional.empty();
    };
  }

  /** The zone that an option names. It is an error unless it {@code isTheOnlyOne} to do so. */
  static ZoneId named(TableOptionContext option, boolean isTheOnlyOne) {
    // A bare offset counts eastward in some places and westward in others.
    return Optional.ofNullable(option.optionValue())
        .filter(_ -> isTheOnlyOne)
        .map(Literals::option)
        .filter(text -> !text.matches("[-+\\d:.]+"))
        .flatMap(Zones::ofSession)
        .orElseThrow(() ->
            Errors.at(
                option,
                SqlState.INVALID_PARAMETER,
                "option \"timezone\" takes one name of a time zone, such as 'Europe/Paris'"));
  }
}
