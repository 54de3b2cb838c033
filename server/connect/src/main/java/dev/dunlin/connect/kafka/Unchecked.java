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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The option {@code unchecked}, by which a source goes on where its table may become wrong. It is
 * empty by default for that reason. Name a check in it if the nodes cannot reach the connector or
 * the database, or if the case is known not to arise. See journal/debezium-checks.md.
 */
final class Unchecked {
  /** PostgreSQL's object_not_in_prerequisite_state. */
  private static final String NOT_READY = "55000";

  private static final String ALL = "all";

  private final Connector source;
  private final Set<String> names = new TreeSet<>();

  /** Throws an error for the client if the option has an unknown name. */
  Unchecked(Connector source) {
    this.source = source;
    source.list(Option.UNCHECKED).forEach(name -> names.add(name.strip().toLowerCase(Locale.ROOT)));
    List<String> known =
        Stream.of(
                Stream.of(ALL),
                Stream.of(Check.values()).map(Check::word),
                DebeziumSettings.names())
            .flatMap(some -> some)
            .toList();
    if (!known.containsAll(names)) {
      throw Option.UNCHECKED.invalid("It lists some of: " + String.join(", ", known) + ".");
    }
  }

  boolean has(Check check) {
    return has(check.word());
  }

  boolean has(String check) {
    return names.contains(check) || names.contains(ALL);
  }

  /** Whether it waives no other check. */
  boolean hasAtMost(Check check) {
    return names.stream().allMatch(check.word()::equals);
  }

  List<Finding> without(List<Finding> findings) {
    return findings.stream().filter(finding -> !has(finding.check())).toList();
  }

  /** Refuses a statement, and says all that is wrong. */
  SqlException refusal(List<Finding> findings) {
    return new SqlException(NOT_READY, findings.getFirst().problem())
        .withDetail(
            "%s%s To accept a table that may be wrong, give the option %s."
                .formatted(findings.getFirst().remedy(), others(findings), optionFor(findings)));
  }

  SqlException stall(List<Finding> findings) {
    return new SqlException(NOT_READY, findings.getFirst().problem())
        .withDetail(
            "%s%s To accept a table that may be wrong, use %s"
                .formatted(
                    findings.getFirst().remedy(), others(findings), alter(optionFor(findings))));
  }

  private static String others(List<Finding> findings) {
    return findings.stream()
        .skip(1)
        .map(finding -> " Also, %s. %s".formatted(finding.problem(), finding.remedy()))
        .collect(Collectors.joining());
  }

  /** The statement that gives the source an option. */
  String alter(String option) {
    return "ALTER SOURCE %s SET (%s)".formatted(Names.quoteIfNeeded(source.name()), option);
  }

  String optionFor(List<Finding> findings) {
    Set<String> more = new TreeSet<>(names);
    findings.forEach(finding -> more.add(finding.check()));
    return "unchecked = '%s'".formatted(String.join(", ", more));
  }
}
