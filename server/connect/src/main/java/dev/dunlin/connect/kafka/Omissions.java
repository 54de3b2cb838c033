package dev.dunlin.connect.kafka;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.util.Locale;

/** The option {@code partial}: what becomes of a stored value that a record leaves out. */
enum Omissions {
  /** The record is rejected, unless that value is the column's default. */
  REJECT,
  /**
   * The column gets its default, which saves the read of the stored row. A tester saw it load 7 to
   * 13 times faster, once. It is off because it wipes stored values in silence. Choose it if
   * producers leave NULLs out. See journal/bugs/record-wipes-omitted-column.md.
   */
  REPLACE;

  static Omissions of(Connector source) {
    return source
        .option(Option.PARTIAL)
        .map(word -> valueOf(word.toUpperCase(Locale.ROOT)))
        .orElse(REJECT);
  }
}
