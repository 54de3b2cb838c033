package dev.dunlin.chaos.check;

import dev.dunlin.bench.check.Answer;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Query;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * DuckDB, holding each row with the positions from which and until which it counts. It runs a query
 * at many versions in one statement, and gives a digest of each answer.
 */
final class Recomputation implements AutoCloseable {
  /** The count of some rows and the sum of their hashes, so that their order does not matter. */
  record Digest(long count, long sum) {
    static Digest of(List<? extends List<?>> rows) {
      long sum = 0;
      for (List<?> row : rows) {
        long hash = SEED;
        for (Object cell : row) {
          long mixed = (hash + (Long) cell % PRIME + 1) % PRIME;
          hash = mixed * mixed % PRIME;
        }
        sum += hash;
      }
      return new Digest(rows.size(), sum);
    }
  }

  /** What a read asks for: the rows of one key, or of {@link Event#ALL_KEYS}. */
  record Asked(long version, long key) {}

  private static final long PRIME = Integer.MAX_VALUE;
  private static final long SEED = 1_234_567_891;
  private static final int VERSIONS_AT_ONCE = 200;
  private static final int THREADS_MAX = 4;

  private final DuckDBConnection database;

  Recomputation(List<Ledger> ledgers) throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty(
        "threads",
        Integer.toString(Math.min(THREADS_MAX, Runtime.getRuntime().availableProcessors())));
    database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:", settings);
    for (Ledger ledger : ledgers) {
      load(ledger);
    }
  }

  Map<Asked, Digest> digests(Query query, long floor, List<Asked> asked) throws SQLException {
    Map<Asked, Digest> digests = new HashMap<>();
    asked.forEach(one -> digests.put(one, new Digest(0, 0)));
    String hash = SEED + "::BIGINT";
    List<String> steps = new ArrayList<>();
    for (String column : query.columns()) {
      String mixed = "m" + steps.size();
      steps.add(
          "(%s + coalesce(q.%s, %d)::BIGINT %% %d + 1) %% %d AS %s"
              .formatted(hash, column, Query.NULL, PRIME, PRIME, mixed));
      hash = mixed + " * " + mixed + " % " + PRIME;
    }
    for (int first = 0; first < asked.size(); first += VERSIONS_AT_ONCE) {
      List<Asked> some = asked.subList(first, Math.min(asked.size(), first + VERSIONS_AT_ONCE));
      try (Statement statement = database.createStatement();
          ResultSet result =
              statement.executeQuery(
                  "SELECT v, k, count(*), sum(%s)::BIGINT FROM (SELECT v, k, %s FROM %s) GROUP BY v, k"
                      .formatted(hash, String.join(", ", steps), answers(query, floor, some)))) {
        while (result.next()) {
          digests.put(
              new Asked(result.getLong(1), result.getLong(2)),
              new Digest(result.getLong(3), result.getLong(4)));
        }
      }
    }
    return digests;
  }

  /** How some rows differ from the right answer. */
  String difference(Query query, long floor, Asked asked, List<? extends List<?>> rows)
      throws SQLException {
    String sql =
        "SELECT coalesce(COLUMNS(q.*), %d) FROM %s"
            .formatted(Query.NULL, answers(query, floor, List.of(asked)));
    return Answer.query(database, sql)
        .differenceOf(rows.stream().<List<@Nullable Object>>map(ArrayList::new).toList())
        .orElse("only the digests differ");
  }

  @Override
  public void close() throws SQLException {
    database.close();
  }

  /** Pairs some rising versions v, and their keys k, with the query's rows q there. */
  private static String answers(Query query, long floor, List<Asked> asked) {
    List<Long> versions = asked.stream().map(Asked::version).toList();
    List<String> relations = new ArrayList<>();
    for (Query table : Query.all(Query.Kind.TABLE)) {
      relations.add(
          "%1$s AS NOT MATERIALIZED (SELECT %2$s FROM %1$s_rows WHERE since <= %3$d AND until > %4$d AND since <= v AND until > v)"
              .formatted(
                  table.sqlName(), table.columnList(), versions.getLast(), versions.getFirst()));
    }
    for (Query view : Query.all(Query.Kind.VIEW)) {
      if (query.select(floor).contains(view.sqlName())) {
        relations.add(
            "%s (%s) AS NOT MATERIALIZED (%s)"
                .formatted(view.sqlName(), view.columnList(), view.select(floor)));
      }
    }
    return "(SELECT unnest(%s::BIGINT[]), unnest(%s::BIGINT[])) asked (v, k), LATERAL (WITH %s %s) q (%s) WHERE k IN (%d, q.%s)"
        .formatted(
            versions,
            asked.stream().map(Asked::key).toList(),
            String.join(", ", relations),
            query.select(floor),
            query.columnList(),
            Event.ALL_KEYS,
            query.columns().getFirst());
  }

  private void load(Ledger ledger) throws SQLException {
    String name = ledger.table().sqlName() + "_rows";
    Jdbc.execute(
        database,
        "CREATE TABLE %s (%s BIGINT, since BIGINT, until BIGINT)"
            .formatted(name, String.join(" BIGINT, ", ledger.table().columns())));
    try (DuckDBAppender out = database.createAppender(name)) {
      for (List<Ledger.Change> changes : ledger.changesByKey()) {
        for (int i = 0; i < changes.size(); i++) {
          if (!changes.get(i).isDelete()) {
            out.beginRow();
            for (long cell : changes.get(i).row()) {
              out.append(cell);
            }
            out.append(changes.get(i).position())
                .append(i + 1 < changes.size() ? changes.get(i + 1).position() : Long.MAX_VALUE)
                .endRow();
          }
        }
      }
      out.flush();
    }
  }
}
