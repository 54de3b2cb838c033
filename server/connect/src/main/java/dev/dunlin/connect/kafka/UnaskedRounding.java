package dev.dunlin.connect.kafka;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.util.Map;
import java.util.Optional;

/**
 * A source of format 7 or earlier rounds nanoseconds, and an upgrade must not stop it or reject all
 * its records. Once it has rounded one, it shows as stalled until its user has chosen a rule.
 */
final class UnaskedRounding {
  private UnaskedRounding() {}

  /** What to log before the rows that have been made are saved. */
  static Map<Option, String> optionsFor(Connector source, RowMaker rows) {
    return rows.roundedColumn()
        .filter(_ -> source.option(Option.ROUNDED_COLUMN).isEmpty())
        .map(column -> Map.of(Option.ROUNDED_COLUMN, column))
        .orElse(Map.of());
  }

  static Optional<String> warning(Connector source) {
    return source
        .option(Option.ROUNDED_COLUMN)
        .filter(_ -> source.option(Option.EXTRA_DECIMALS).isEmpty())
        .map(column ->
            "reading goes on, but it has rounded a value of \"%s\". To list such records as bad, set the option extra_decimals to reject. To keep rounding them, use %s"
                .formatted(column, Offsets.alterStatement(source, Option.EXTRA_DECIMALS, "round")));
  }
}
