package dev.dunlin.bench.tollgate;

import dev.dunlin.bench.support.Scripts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The views that a run keeps up to date. */
public record QuerySet(String name, List<StandingQuery> queries, boolean areAllSubscribed) {
  private static final Pattern VIEW =
      Pattern.compile(
          "CREATE\\s+MATERIALIZED\\s+VIEW\\s+(\\w+)\\s+AS\\s+(.*)",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  public QuerySet {
    if (queries.isEmpty()) {
      throw new IllegalArgumentException(name + " has no queries");
    }
  }

  /** The statements that make the tables. */
  public static List<String> schema() {
    return Scripts.statements(Scripts.read(QuerySet.class, "schema"));
  }

  public static QuerySet named(String name) {
    if (!name.equals("core") && !name.equals("full")) {
      throw new IllegalArgumentException(
          "there is no query set \"" + name + "\": choose core or full");
    }
    return parse(name, Scripts.read(QuerySet.class, name));
  }

  public static QuerySet read(Path file) throws IOException {
    if (!Files.isReadable(file)) {
      throw new IllegalArgumentException("cannot read " + file);
    }
    return parse(file.toString(), Files.readString(file));
  }

  public static QuerySet parse(String name, String script) {
    List<StandingQuery> queries = new ArrayList<>();
    for (String statement : Scripts.statements(script)) {
      Matcher view = VIEW.matcher(statement);
      if (!view.matches()) {
        throw new IllegalArgumentException(
            "statement "
                + (queries.size() + 1)
                + " of "
                + name
                + " is not CREATE MATERIALIZED VIEW name AS ...");
      }
      queries.add(new StandingQuery(view.group(1).toLowerCase(Locale.ROOT), view.group(2)));
    }
    return new QuerySet(name, queries, false);
  }

  public QuerySet first(int count) {
    if (count < 1 || count > queries.size()) {
      throw new IllegalArgumentException(
          "the count must be from 1 to " + queries.size() + ", the size of " + name);
    }
    return new QuerySet(name, queries.subList(0, count), areAllSubscribed);
  }

  public QuerySet shortenedFor(Model model) {
    return new QuerySet(name, queries.stream().map(model::shorten).toList(), areAllSubscribed);
  }

  public QuerySet withAllSubscribed() {
    return new QuerySet(name, queries, true);
  }

  /** The views that have a subscriber. There is always one, or freshness would have no meaning. */
  public List<StandingQuery> subscribed() {
    List<StandingQuery> subscribed =
        queries.stream().filter(query -> areAllSubscribed || query.isSubscribed()).toList();
    return subscribed.isEmpty() ? queries.subList(0, 1) : subscribed;
  }
}
