package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.ParsedStatement;
import dev.dunlin.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.util.PSQLException;

/**
 * Runs the {@code sql} blocks of each page of the manual, from the top, on an empty database. Lines
 * that start with {@code -->} give the rows of the statement above them, or its error. SQL in an
 * HTML comment that starts with {@code setup:} is run too.
 */
@Timeout(300)
class DocsExamplesTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final Pattern BLOCK =
      Pattern.compile("```sql\\n(.*?)```|<!--\\s*setup:(.*?)-->", Pattern.DOTALL);
  private static final Pattern EXPECTED = Pattern.compile("^\\s*--> (.*)$", Pattern.MULTILINE);
  private static final int FETCH_ROWS = 1000;

  private record Example(String sql, List<String> expected) {}

  static List<Path> pages() throws IOException {
    try (Stream<Path> docs = Files.walk(Path.of("../..", "docs"))) {
      List<Path> pages = new ArrayList<>();
      for (Path page :
          Stream.concat(Stream.of(Path.of("../..", "README.md")), docs.sorted()).toList()) {
        if (page.toString().endsWith(".md") && BLOCK.matcher(Files.readString(page)).find()) {
          pages.add(page);
        }
      }
      return pages;
    }
  }

  @ParameterizedTest
  @MethodSource("pages")
  void examplesGiveWhatThePageSays(Path page) throws Exception {
    try (Connection db = CLUSTER.connect(0, "&user=admin&preferQueryMode=extendedForPrepared")) {
      for (Relation relation : CLUSTER.catalog().relations()) {
        run(
            db,
            "DROP " + relation.kind().words() + " IF EXISTS \"" + relation.name() + "\" CASCADE");
      }
      run(db, "SET TIME ZONE 'UTC'");
      for (MatchResult block : BLOCK.matcher(Files.readString(page)).results().toList()) {
        for (Example example :
            examples(Objects.requireNonNullElse(block.group(1), block.group(2)))) {
          checkSoon(example, db, page);
        }
      }
    }
  }

  private static List<Example> examples(String block) {
    List<String> texts;
    try {
      texts = Sql.parse(block).stream().map(ParsedStatement::text).toList();
    } catch (SqlException error) {
      throw new AssertionError(error.getMessage() + " in:\n" + block, error);
    }
    List<Example> examples = new ArrayList<>();
    int at = 0;
    for (int place = 0; place < texts.size(); place++) {
      at = block.indexOf(texts.get(place), at) + texts.get(place).length();
      int next =
          place + 1 < texts.size() ? block.indexOf(texts.get(place + 1), at) : block.length();
      examples.add(
          new Example(
              texts.get(place),
              EXPECTED
                  .matcher(block.substring(at, next))
                  .results()
                  .map(line -> line.group(1).strip())
                  .toList()));
    }
    return examples;
  }

  private static List<String> outcome(String sql, Connection db) throws SQLException {
    try (Statement statement = db.createStatement()) {
      Matcher subscription =
          Pattern.compile("(?:COPY \\()?(SUBSCRIBE [^()]*(?:\\(\\w+\\))?).*", Pattern.DOTALL)
              .matcher(sql);
      if (subscription.matches()) {
        return snapshot(subscription.group(1));
      }
      statement.setEscapeProcessing(false);
      return statement.execute(sql) ? lines(statement.getResultSet(), _ -> false) : List.of();
    } catch (PSQLException error) {
      return List.of("ERROR " + error.getSQLState(), error.getMessage());
    }
  }

  /**
   * A subscription never ends, so it is read to its first progress row, on a connection of its own.
   */
  private static List<String> snapshot(String subscribe) throws SQLException {
    try (Connection db = CLUSTER.connect(1);
        Statement statement = db.createStatement()) {
      run(db, "SET TIME ZONE 'UTC'");
      db.setAutoCommit(false);
      statement.setFetchSize(FETCH_ROWS);
      return lines(statement.executeQuery(subscribe), cells -> cells.get(2).equals("progress"));
    }
  }

  private static List<String> lines(ResultSet results, Predicate<List<String>> isLast)
      throws SQLException {
    List<String> lines = new ArrayList<>();
    for (boolean more = true; more && results.next(); ) {
      List<String> cells = SqlCluster.cells(results);
      lines.add(
          cells.stream()
              .map(cell -> Objects.requireNonNullElse(cell, "NULL").strip())
              .collect(Collectors.joining(" | ")));
      more = !isLast.test(cells);
    }
    return lines;
  }

  /** A history is written a moment after its view has changed. */
  private static void checkSoon(Example example, Connection db, Path page) throws Exception {
    boolean mayLag =
        !CLUSTER.catalog().connectors().all().isEmpty() && example.sql().startsWith("SELECT");
    for (int triesLeft = mayLag ? 600 : 0; ; triesLeft--) {
      try {
        check(example, outcome(example.sql(), db), page);
        return;
      } catch (AssertionError differs) {
        if (triesLeft == 0) {
          throw differs;
        }
        Thread.sleep(50);
      }
    }
  }

  private static void check(Example example, List<String> outcome, Path page) {
    String what = "%s: %s%ngave %s".formatted(page.getFileName(), example.sql(), outcome);
    if (!outcome.isEmpty() && outcome.getFirst().startsWith("ERROR ")) {
      assertThat(example.expected())
          .as(what)
          .singleElement()
          .asString()
          .startsWith(outcome.getFirst());
    } else if (example.expected().equals(List.of("no rows"))) {
      assertThat(outcome).as(what).isEmpty();
    } else if (!example.expected().isEmpty()) {
      List<String> left = new ArrayList<>(outcome);
      boolean ordered = Pattern.compile("ORDER BY[^()]*$").matcher(example.sql()).find();
      for (String line : example.expected()) {
        Optional<String> found =
            left.stream()
                .limit(ordered ? 1 : left.size())
                .filter(row(line).asMatchPredicate())
                .findFirst();
        assertThat(found).as("%s%nand not %s", what, line).isPresent();
        left.remove(found.orElseThrow());
      }
      assertThat(left).as(what).isEmpty();
    }
  }

  /** Columns may be lined up with spaces, and three dots stand for any cell. */
  private static Pattern row(String line) {
    return Pattern.compile(
        Pattern.compile("\\|")
            .splitAsStream(line + " ")
            .map(String::strip)
            .map(cell -> cell.equals("...") ? "[^|]*" : Pattern.quote(cell))
            .collect(Collectors.joining(" \\| ")));
  }
}
