package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.plan.Relation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The version of a large write is logged for its repeats, and forgotten as any write is. */
class StageVersionsTest {
  private static final int LATER_STAGES = 20;

  @Test
  void aStageGetsOneThoughThoseOfLaterStagesAreForgotten() {
    Duration minute = Duration.ofMinutes(1);
    Console console =
        Console.quick(3, Settings.DEFAULT.withLifetimes(new Lifetimes(minute, minute)), 1L << 30);
    Database database = console.cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY)");
    Database.Staging slow = begin(console, database);
    for (int later = 0; later < LATER_STAGES; later++) {
      assertThat(end(begin(console, database), console, database)).isEqualTo(Console.DONE);
    }
    console.scheduler.runFor(150_000_000);
    assertThat(end(slow, console, database)).isEqualTo(Console.DONE);
  }

  private static Database.Staging begin(Console console, Database database) {
    return console.await(
        database.stage(
            List.of((Relation.Table) database.catalog().find("t").orElseThrow()),
            Optional.empty(),
            database.caller()));
  }

  private static String end(Database.Staging staging, Console console, Database database) {
    return console.outcome(
        database.commit(
            Database.Commit.of(staging, Optional.empty(), Optional.empty()), database.caller()));
  }
}
