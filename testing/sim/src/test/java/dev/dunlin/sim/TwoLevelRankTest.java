package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.sim.world.Cluster;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hot top-N gets its helper by itself, and stays right through deletes, expiry and restarts. */
class TwoLevelRankTest {
  private static final long SECOND = 1_000_000;
  private static final int ROWS_PER_WRITE = 400;

  private final Console console =
      Console.quick(4, Settings.DEFAULT.withBuilds(BuildSettings.slow(8)), 1L << 30);
  private final Cluster cluster = console.cluster;
  private final SplittableRandom random = new SplittableRandom(1);
  private int sequence;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "PARTITION BY at",
        "PARTITION BY date_bin(INTERVAL '16 seconds', at, TIMESTAMPTZ '2000-01-01 00:00:00+00')"
      })
  void equalsItsQueryAllAlong(String partition) {
    String query =
        "SELECT id, place FROM (SELECT id, row_number() OVER (%s ORDER BY n DESC, id) AS place FROM t) x WHERE place <= 2"
            .formatted(partition);
    console.define(
        database(),
        "CREATE TABLE t (id INT PRIMARY KEY, n INT, at TIMESTAMPTZ NOT NULL) WITH (event_time = 'at', retention = '20 seconds')");
    console.define(database(), "CREATE MATERIALIZED VIEW v AS " + query);
    for (int second = 0; second < 50; second++) {
      if (second < 25) {
        insert();
        console.write(
            database(), ++sequence, "DELETE FROM t WHERE n > " + random.nextInt(900, 1000));
      }
      if (second % 16 == 1) {
        cluster.machines().forEach(machine -> cluster.stop(machine, Cluster.Ending.KILL));
        cluster.machines().forEach(cluster::start);
        console.awaitUntil(cluster::isHealthy);
      }
      console.scheduler.runFor(SECOND);
      for (String difference :
          List.of("(%s) EXCEPT ALL SELECT * FROM v", "SELECT * FROM v EXCEPT ALL (%s)")) {
        Batch rows = console.read(database(), difference.formatted(query), false).rows();
        assertThat(rows.size()).as("second %d", second).isZero();
      }
    }
    assertThat(console.countRows(database(), "SELECT id FROM t")).isLessThan(10 * ROWS_PER_WRITE);
    assertThat(database().explain(database().catalog().find("v").orElseThrow().id()))
        .anyMatch(line -> line.contains("split by value"));
  }

  private void insert() {
    Instant at = Instant.ofEpochSecond(cluster.calendar().getEpochSecond() / 8 * 8);
    int first = ++sequence * ROWS_PER_WRITE;
    console.write(
        database(),
        sequence,
        IntStream.range(first, first + ROWS_PER_WRITE)
            .mapToObj(id -> "(%d, %d, '%s')".formatted(id, random.nextInt(1000), at))
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
  }

  private Database database() {
    return cluster.processes().getFirst().database();
  }
}
