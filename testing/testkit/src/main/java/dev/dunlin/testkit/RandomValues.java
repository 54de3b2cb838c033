package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes scalar expressions over the columns that are in sight. */
public final class RandomValues {
  private static final Pattern HOLE = Pattern.compile("(?<!<)([@$])(?![>'])([a-z]*)");
  private static final Pattern PROBED = Pattern.compile("t\\d+\\.|\\(");
  private static final Pattern CALL = Pattern.compile("\\[(.*)]");

  private static final List<String> OPERATORS =
      List.of(
          " = ",
          " = ",
          " < ",
          " <= ",
          " > ",
          " >= ",
          " <> ",
          " <> ",
          " IS DISTINCT FROM ",
          " IS NOT DISTINCT FROM ");

  final Random random;
  private final Random constants;
  final boolean mayFail;
  private final List<String> failures = new ArrayList<>();

  /** With {@code mayFail}, some expressions overflow or divide by zero on some rows. */
  public RandomValues(Random random, boolean mayFail) {
    this(random, random, mayFail);
  }

  /** Expressions from equal {@code random}s differ only in their constants and comparisons. */
  public RandomValues(Random random, Random constants, boolean mayFail) {
    this.random = random;
    this.constants = constants;
    this.mayFail = mayFail;
  }

  public String value(Family family, List<Column> seen) {
    if (random.nextInt(3) > 0) {
      return column(family, seen);
    }
    if (random.nextInt(10) == 0) {
      return "CASE WHEN %s THEN %s END".formatted(comparison(seen), column(family, seen));
    }
    if (random.nextInt(8) == 0 && (family == Family.INTEGER || family == Family.BOOLEAN)) {
      OperatorChains chains = new OperatorChains(this, seen);
      return "(" + (family == Family.INTEGER ? chains.number() : chains.condition()) + ")";
    }
    return "(%s)"
        .formatted(
            mayFail && seen.stream().allMatch(RandomValues::canBeProbed) && random.nextInt(4) == 0
                ? failing(pick(family.failingFunctions), family, seen)
                : fill(pick(family.functions), family, hole -> column(hole, seen)));
  }

  public String comparison(List<Column> seen) {
    Family family = pick(seen).family();
    String left = value(family, seen);
    String literal = literal(family);
    return switch (random.nextInt(10)) {
      case 0 -> left + pick(" IS NULL", " IS NOT NULL");
      case 1 -> "%s %sIN (%s, %s)".formatted(left, pick("", "NOT "), literal, literal(family));
      case 2 -> "%s BETWEEN %s AND %s".formatted(left, literal, literal(family));
      default ->
          left
              + OPERATORS.get(constants.nextInt(OPERATORS.size()))
              + (random.nextBoolean() ? value(family, seen) : literal);
    };
  }

  String aggregate(Family family, List<Column> seen) {
    boolean counts = family == Family.INTEGER && random.nextBoolean();
    if (!counts && family.aggregates.isEmpty()) {
      return "CASE WHEN count(*) > 1 THEN " + pick(family.literals) + " END";
    }
    String template = counts ? pick("count[*]", "count[]", "count[]") : pick(family.aggregates);
    MatchResult call = CALL.matcher(template).results().findFirst().orElseThrow();
    String argument =
        call.group(1).isEmpty()
            ? any(seen)
            : fill(call.group(1), family, hole -> value(hole, seen));
    return "%s(%s%s)%s%s"
        .formatted(
            template.substring(0, call.start()),
            !argument.equals("*") && random.nextInt(4) == 0 ? "DISTINCT " : "",
            argument,
            random.nextInt(5) == 0 ? " FILTER (WHERE " + comparison(seen) + ")" : "",
            template.substring(call.end()));
  }

  String literal(Family family) {
    return family.literals.get(constants.nextInt(family.literals.size()));
  }

  String any(List<Column> seen) {
    return value(pick(seen).family(), seen);
  }

  /** A column of the family, or a constant if there is none. */
  String column(Family family, List<Column> seen) {
    List<Column> fitting = seen.stream().filter(column -> column.family() == family).toList();
    return fitting.isEmpty() ? "(" + pick(family.literals) + ")" : pick(fitting).name();
  }

  public String pick(String... choices) {
    return pick(List.of(choices));
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** An expression for the SQLSTATE of each fallible one that was made since the last call. */
  List<String> takeFailures() {
    List<String> taken = List.copyOf(failures);
    failures.clear();
    return taken;
  }

  /** Marks an expression that fails with the SQLSTATE that {@code failure} gives, if any. */
  String fallible(String expression, String failure, Family family) {
    failures.add(failure);
    String standIn =
        switch (family) {
          case TIME -> "'2026-03-08'";
          case UUID -> "'00000000-0000-0000-0000-000000000001'";
          default -> "'1'";
        };
    return Dialect.fallible(expression, failure, standIn);
  }

  /** A probe can compute a column of an alias, or an aggregate of a HAVING. */
  private static boolean canBeProbed(Column column) {
    return PROBED.matcher(column.name()).lookingAt();
  }

  /** The template has at most two holes. */
  private String failing(String template, Family family, List<Column> seen) {
    List<String> arguments = new ArrayList<>();
    String expression =
        fill(
            template,
            family,
            hole -> {
              arguments.add(column(hole, seen));
              return arguments.getLast();
            });
    Iterator<String> parameters = List.of("$1", "$2").iterator();
    String failure =
        "failure('%s', %s, %s)"
            .formatted(
                fill(template, family, _ -> parameters.next()).replace("'", "''"),
                arguments.getFirst(),
                arguments.getLast());
    return fallible(expression, failure, family);
  }

  private static String fill(String template, Family own, Function<Family, String> column) {
    StringBuilder filled = new StringBuilder();
    String last = "";
    Matcher hole = HOLE.matcher(template);
    while (hole.find()) {
      String name = hole.group(2).toUpperCase(Locale.ROOT);
      if (!name.equals("SAME")) {
        Family family = name.isEmpty() ? own : Family.valueOf(name);
        last = (hole.group(1).equals("$") ? family.small : "@").replace("@", column.apply(family));
      }
      hole.appendReplacement(filled, Matcher.quoteReplacement(last));
    }
    return hole.appendTail(filled).toString();
  }
}
