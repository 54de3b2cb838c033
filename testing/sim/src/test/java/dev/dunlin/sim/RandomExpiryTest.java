package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.sql.Statement;
import dev.dunlin.testkit.Family;
import dev.dunlin.testkit.RandomValues;
import dev.dunlin.testkit.Source;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random views, while a column is widened, a key turns hot and the retention changes, with the
 * horizon inside their windows. The oracle is each view's query, run once with the manual's rule as
 * a condition.
 */
class RandomExpiryTest {
  private static final long SECOND = 1_000_000;
  private static final String DAY = "date_trunc('day', at)";
  private static final List<Source.Column> COLUMNS =
      List.of(
          new Source.Column("cents", Family.INTEGER), new Source.Column("card", Family.INTEGER));

  /** A key, with the bounds of its window if that is short. */
  private record Key(String text, String start, String end) {
    static Key plain(String text) {
      return new Key(text, "NULL::timestamptz", "NULL::timestamptz");
    }

    static Key window(String text, String length) {
      return new Key(text, text, "%s + INTERVAL '%s'".formatted(text, length));
    }
  }

  private final Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
  private final Database database = console.cluster.processes().getFirst().database();
  private final List<String> oracles = new ArrayList<>();
  private long sequence;
  private int nextId;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyViewFollowsTheManualsRule(long seed) {
    Random random = new Random(seed);
    RandomValues values = new RandomValues(random, false);
    console.define(
        database,
        "CREATE TABLE pay (id INT PRIMARY KEY, shop INT, card INT, cents INT, at TIMESTAMPTZ(3))");
    console.define(database, "CREATE TABLE fees (payee INT PRIMARY KEY, since TIMESTAMPTZ)");
    console.write(
        database, ++sequence, "INSERT INTO fees VALUES (0, '2000-01-01'), (1, '2001-01-01')");
    insert(600, 3, 720, random);
    add(
        "pay",
        Key.plain("shop"),
        "count(DISTINCT %s), count(DISTINCT id) d".formatted(DAY),
        "true");

    add("pay JOIN fees ON payee = shop", Key.plain("shop"), "sum(cents * payee)", "true");

    int hours = 700;
    for (int round = 0; round < 4; round++) {
      // A window that is longer than all before it may lack some rows that have passed the
      // retention.
      add("pay", Key.window(DAY, "1 day"), "count(*)", "true");
      IntStream.range(0, 6).forEach(_ -> addAny(values));
      if (round == 1) {
        migrate("ALTER TABLE pay ALTER cents TYPE BIGINT");
      } else if (round == 2) {
        IntStream.range(0, 4).forEach(_ -> insert(10_000, 1, 1, random));
      }
      hours -= random.nextInt(-20, 100);
      console.define(
          database,
          "ALTER TABLE pay SET (event_time = 'at', retention = '%d hours')".formatted(hours));
      console.scheduler.runFor(15 * SECOND);
      insert(50, 3, 250, random);

      for (int view = 0; view < oracles.size(); view++) {
        String differing =
            "(TABLE v%1$d EXCEPT ALL %2$s) UNION ALL (%2$s EXCEPT ALL TABLE v%1$d)"
                .formatted(view, oracles.get(view));
        assertThat(console.countRows(database, differing))
            .as("seed %d: %s", seed, oracles.get(view))
            .isZero();
      }
    }
  }

  private void addAny(RandomValues values) {
    String from =
        values.pick(
            "pay",
            "pay JOIN fees ON payee = shop",
            "pay ASOF LEFT JOIN fees ON payee = shop AND since <= at",
            "pay, generate_series(0, shop) n",
            "(SELECT *, (SELECT count(*) FROM fees WHERE since <= d) n FROM (SELECT *, %s d FROM pay) p) q JOIN fees ON payee = n - 1"
                .formatted(DAY),
            "hop(pay, at, INTERVAL '10 hours', INTERVAL '24 hours')");
    List<Key> keys =
        new ArrayList<>(
            List.of(
                Key.plain("shop"),
                Key.plain("date_trunc('month', at)"),
                Key.plain("extract(epoch FROM %s)".formatted(DAY)),
                Key.window(DAY, "1 day"),
                Key.window("date_bin('7 hours', at, '2000-01-01')", "7 hours")));
    if (from.startsWith("hop")) {
      keys.addAll(Collections.nCopies(3, new Key("window_end", "window_start", "window_end")));
      keys.add(Key.plain("extract(epoch FROM window_start)"));
    }
    add(
        from,
        values.pick(keys),
        values.pick(
            "count(*)", "sum(cents)", "min(at), max(card)", "sum(cents), count(DISTINCT at::date)"),
        values.pick("true", values.comparison(COLUMNS)));
  }

  private void add(String from, Key key, String measures, String condition) {
    UnaryOperator<String> query =
        more ->
            "SELECT %s k, %s FROM %s WHERE (%s)%s GROUP BY 1"
                .formatted(key.text(), measures, from, condition, more);
    console.define(
        database, "CREATE MATERIALIZED VIEW v%d AS %s".formatted(oracles.size(), query.apply("")));
    oracles.add(
        query.apply(
            " AND (%s < retention_horizon('pay') AND %s <= retention_start('pay')) IS NOT TRUE"
                .formatted(key.start(), key.end())));
  }

  private void migrate(String sql) {
    Definition.Batch commit =
        new Definition.Batch(
            List.of(),
            List.of(((Statement.Define) Console.bind(database, sql)).definition()),
            List.of(DraftCatalog.FIRST_NUMBER),
            Optional.of(database.stagedNames().take()),
            List.of());
    console.await(database.define(new Definition.Prepare(commit)));
    console.await(database.define(commit));
  }

  private void insert(int count, int shops, int hours, Random random) {
    Instant now = console.cluster.calendar();
    console.write(
        database,
        ++sequence,
        IntStream.range(0, count)
            .mapToObj(_ ->
                "(%d, %d, %d, %d, '%s')"
                    .formatted(
                        nextId++,
                        random.nextInt(shops),
                        random.nextInt(50),
                        random.nextInt(5),
                        now.minusSeconds(random.nextLong(3600L * hours))))
            .collect(Collectors.joining(", ", "INSERT INTO pay VALUES ", "")));
  }
}
