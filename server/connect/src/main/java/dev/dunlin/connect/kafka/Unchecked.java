package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.sql.syntax.Names;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The option {@code unchecked}, which skips a check that a source cannot make. It never overrides
 * one that was made and has failed. It is empty by default, since the user then vouches for what
 * the check would tell. Name a check in it if the nodes cannot reach the connector or the database,
 * or if the case is known not to arise. See journal/debezium-checks.md.
 */
final class Unchecked {
  private static final String ALL = "all";

  private static final List<String> WAIVABLE =
      Stream.of(
              Check.CONNECTOR,
              Check.DATABASE,
              Check.ROWS,
              Check.ARRAYS,
              Check.PLACEHOLDERS,
              Check.TRANSACTIONS)
          .map(Check::word)
          .toList();

  private final Connector source;
  private final Set<String> names = new TreeSet<>();

  Unchecked(Connector source) {
    this.source = source;
    source.list(Option.UNCHECKED).forEach(name -> names.add(name.strip().toLowerCase(Locale.ROOT)));
  }

  /**
   * Throws an error for the client if the option has any other name, as earlier releases let it.
   */
  void checkNames() {
    if (!names.stream().allMatch(name -> name.equals(ALL) || WAIVABLE.contains(name))) {
      throw Option.UNCHECKED.invalid(
          "It lists some of: %s. Any other check must pass, or the table would get wrong rows. Take it out, and follow the check's error."
              .formatted(String.join(", ", WAIVABLE)));
    }
  }

  boolean has(Check check) {
    return has(check.word());
  }

  private boolean has(String check) {
    return names.contains(check) || names.contains(ALL);
  }

  /** These and the next two methods take only findings that a check cannot be made. */
  List<Finding> without(List<Finding> findings) {
    return findings.stream().filter(finding -> !has(finding.check())).toList();
  }

  SqlException refusal(List<Finding> findings) {
    return Finding.error(
        findings, " To do without that, give the option " + optionFor(findings) + ".");
  }

  SqlException stall(List<Finding> findings) {
    return Finding.error(findings, " To do without that, use " + alter(optionFor(findings)));
  }

  /** The statement that gives the source an option. */
  String alter(String option) {
    return "ALTER SOURCE %s SET (%s)".formatted(Names.quoteIfNeeded(source.name()), option);
  }

  private String optionFor(List<Finding> findings) {
    Set<String> more = new TreeSet<>(names);
    findings.forEach(finding -> more.add(finding.check()));
    return "unchecked = '%s'".formatted(String.join(", ", more));
  }
}
