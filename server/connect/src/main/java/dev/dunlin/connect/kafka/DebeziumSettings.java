package dev.dunlin.connect.kafka;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.dunlin.connect.upstream.Finding;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A Debezium connector's settings, and which of them lose or change data before it reaches Kafka.
 * They hold the database's password, so no value is ever shown.
 */
final class DebeziumSettings {
  /** A setting must match a pattern, of which {@code advised} is one value. */
  private record Rule(String name, String byDefault, String pattern, String advised, String harm) {
    Rule(String name, String byDefault, String advised, String harm) {
      this(name, byDefault, Pattern.quote(advised), advised, harm);
    }
  }

  private static final String PREFIX = "topic.prefix";
  private static final String TABLES = "table.include.list";
  private static final String COLUMNS = "column.include.list";
  private static final String SNAPSHOT = "snapshot";
  private static final String PLACEHOLDER = "__debezium_unavailable_value";

  private static final List<Rule> RULES =
      List.of(
          // Without it, the worker's converter counts, whose settings Connect does not tell.
          new Rule(
              "value.converter",
              "",
              "org.apache.kafka.connect.json.JsonConverter",
              "does not say that it writes JSON"),
          new Rule(
              "value.converter.replace.null.with.default",
              "true",
              "false",
              "turns a NULL into its column's default"),
          new Rule("skipped.operations", "t", "none", "drops some changes, such as a TRUNCATE"),
          new Rule("decimal.handling.mode", "precise", "string", "changes some decimals"),
          new Rule("interval.handling.mode", "numeric", "string", "turns a month into days"),
          new Rule(
              "time.precision.mode",
              "adaptive",
              "(?:adaptive|isostring|micro|nano|structured).*",
              "adaptive",
              "drops the microseconds of times"),
          new Rule(
              "event.converting.failure.handling.mode",
              "warn",
              "fail",
              "sends NULL for a value that it cannot convert"),
          new Rule(
              "event.processing.failure.handling.mode",
              "fail",
              "fail",
              "skips a change that it cannot read"),
          new Rule("errors.tolerance", "none", "none", "skips a record that it cannot write"),
          new Rule(
              "unavailable.value.placeholder",
              PLACEHOLDER,
              PLACEHOLDER,
              "has a placeholder that would be stored as a value"),
          new Rule(
              "snapshot.mode",
              "initial",
              "always|initial|no_data|never|when_needed|configuration_based|custom",
              "initial",
              "sends no changes after its snapshot"));

  private final Map<String, String> values;

  DebeziumSettings(Map<String, String> values) {
    this.values = values;
  }

  boolean lacksTransactionMetadata() {
    return known("provide.transaction.metadata", "false")
        .filter("false"::equalsIgnoreCase)
        .isPresent();
  }

  Optional<String> prefix() {
    return known(PREFIX, "");
  }

  Optional<String> slot() {
    return known("slot.name", "debezium");
  }

  boolean lacksSchemas() {
    return known("value.converter.schemas.enable", "")
        .filter("false"::equalsIgnoreCase)
        .isPresent();
  }

  Optional<String> publication() {
    return known("publication.name", "dbz_publication");
  }

  List<Finding> findings(String topic, UpstreamChecks.TableName table) {
    List<Finding> findings = new ArrayList<>();
    for (Rule rule : RULES) {
      String value = values.getOrDefault(rule.name(), rule.byDefault()).strip();
      if (!matches(rule.pattern(), value)) {
        findings.add(
            new Finding(
                rule.name(),
                "the connector " + rule.harm(),
                "Give it %s=%s, and have it take a new snapshot, since its records so far may be wrong."
                    .formatted(rule.name(), rule.advised())));
      }
    }
    // A transformation may send records to any topic.
    if (!values.containsKey("transforms") && !prefix().map(topic::startsWith).orElse(true)) {
      findings.add(
          new Finding(
              PREFIX, "the connector writes other topics", "Name the one that writes this."));
    }
    if (!passes("schema", table.schema()) || !passes("table", table.toString())) {
      findings.add(
          new Finding(
              TABLES,
              "the connector leaves out the table " + table,
              "Change its lists of schemas and tables."));
    }
    if (known("snapshot.mode", "").filter(mode -> matches("no_data|never", mode)).isPresent()
        || lists("snapshot.select.statement.overrides", table.toString()).orElse(false)
        || !lists("snapshot.include.collection.list", table.toString()).orElse(true)) {
      findings.add(
          new Finding(
              SNAPSHOT,
              "the connector's snapshot may leave out rows of " + table,
              "Have it take one of the whole table."));
    }
    return findings;
  }

  /** For a column that is followed, by its name with its schema and table. */
  Optional<Finding> ofColumn(String name) {
    boolean isChanged =
        values.keySet().stream()
            .filter(setting -> matches("column\\.(mask|truncate)\\..*", setting))
            .anyMatch(setting -> lists(setting, name).orElse(false));
    return isChanged || !passes("column", name)
        ? Optional.of(
            new Finding(
                COLUMNS,
                "the connector leaves out, masks or cuts the column " + name,
                "Change its settings for columns, and have it take a new snapshot."))
        : Optional.empty();
  }

  /** Whether a timestamp is a bare number, whose unit goes by its column's precision. */
  boolean hidesTimeUnits() {
    return lacksSchemas()
        && known("time.precision.mode", "adaptive")
            .filter(mode -> matches("adaptive.*", mode))
            .isPresent();
  }

  private boolean passes(String kind, String name) {
    return lists(kind + ".include.list", name).orElse(true)
        && !lists(kind + ".exclude.list", name).orElse(false);
  }

  /** Empty if there is no such list, or only Connect could tell what it means. */
  private Optional<Boolean> lists(String setting, String name) {
    try {
      return known(setting, "")
          .filter(list -> !list.isEmpty())
          .map(list ->
              Stream.of(list.split(",(?![\\d ]*})", -1))
                  .anyMatch(pattern -> matches(pattern.strip(), name)));
    } catch (PatternSyntaxException _) {
      return Optional.empty();
    }
  }

  /** Empty if the value comes from one of the worker's config providers. */
  private Optional<String> known(String name, String byDefault) {
    return Optional.of(values.getOrDefault(name, byDefault).strip())
        .filter(value -> !value.contains("${"));
  }

  private static boolean matches(String pattern, String text) {
    return Pattern.compile(pattern, Pattern.CASE_INSENSITIVE).matches(text);
  }
}
