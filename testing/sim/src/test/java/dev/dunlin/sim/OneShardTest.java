package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.Sql;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A read that asks only its keys' shards gets its answer while some other node is paused. */
class OneShardTest {
  private static final int KEYS = 40;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT * FROM t                                             | t WHERE id = K                            | 1
          SELECT * FROM t                                             | t WHERE id IN (K, NULL) AND 1 / (id + 1) < 2 | 1
          SELECT n, id FROM t WHERE n = 1                             | v WHERE id = K                            | 1
          SELECT n, id FROM t                                         | v WHERE id = K AND 1 / n = 1              | 1
          SELECT a.id, b.name FROM t a JOIN t b ON a.n = b.id         | v WHERE id = K                            | 1
          SELECT name, count(*) FROM t GROUP BY 1                     | v WHERE name = 'nK'                       | 1
          SELECT name, date_trunc('minute', at) m, sum(n) FROM t GROUP BY 1, 2 | v WHERE m = '2027-01-04' AND name = 'nK' | 1
          SELECT id, rank() OVER (PARTITION BY id ORDER BY n) FROM t  | v WHERE id = K                            | 1
          SELECT id FROM t UNION ALL SELECT id FROM t                 | v WHERE id = K                            | 2
          """)
  void mostLookupsDoNotNeedThePausedNode(String view, String lookup, int rowCount) {
    Console console = Console.quick(5, Settings.DEFAULT, 1L << 30);
    Database database = console.cluster.processes().getFirst().database();
    console.define(
        database, "CREATE TABLE t (id INT PRIMARY KEY, n INT, name VARCHAR(9), at TIMESTAMP)");
    console.define(database, "CREATE MATERIALIZED VIEW v AS " + view);
    console.write(
        database,
        1,
        IntStream.range(0, KEYS)
            .mapToObj(key -> "(%d, 1, 'n%d', '2027-01-04')".formatted(key, key))
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
    console.scheduler.runFor(300_000);
    console.cluster.processes().getLast().pause();

    CompletableFuture<Database.Answer> scan = latest(database, "v");
    List<CompletableFuture<Database.Answer>> lookups =
        IntStream.range(0, KEYS)
            .mapToObj(key -> latest(database, lookup.replace("K", Integer.toString(key))))
            .toList();
    console.scheduler.runFor(100_000);

    assertThat(scan).isNotDone();
    assertThat(lookups.stream().filter(CompletableFuture::isDone)).hasSizeGreaterThan(KEYS * 2 / 3);
    console.cluster.processes().getLast().resume();
    lookups.forEach(answer -> assertThat(console.await(answer).rows().size()).isEqualTo(rowCount));
  }

  private static CompletableFuture<Database.Answer> latest(Database database, String from) {
    Statement select =
        Binder.bind(
            Sql.parse("SELECT * FROM " + from).getFirst(), BindContext.of(database.catalog()));
    return database.read(((Statement.Select) select).query(), 0, true);
  }
}
