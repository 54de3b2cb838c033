package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction has created a table and a view, and is to drop another. Then its node fails. */
class UncommittedRelationsTest {
  private static final long SECOND = 1_000_000;
  private static final List<String> BEFORE = List.of("old");
  private static final List<String> AFTER = List.of("t", "v");

  private final Console console = Console.quick(4, Settings.DEFAULT, 1L << 30);
  private final Definition commit;

  UncommittedRelationsTest() {
    console.define(database(1), "CREATE TABLE old (k INT)");
    List<StagedName> holders =
        List.of(create("CREATE TABLE t (k INT)"), create("CREATE MATERIALIZED VIEW v AS TABLE t"));
    commit =
        new Definition.Batch(
            holders,
            List.of(bind("DROP TABLE old")),
            List.of(DraftCatalog.FIRST_NUMBER),
            Optional.empty(),
            List.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 10, 30, 1000})
  void allOfItsCommitIsMadeOrNone(int millisToCrash) {
    assertThat(names(database(2).catalog().committed())).isEqualTo(BEFORE);
    CompletableFuture<Database.Defined> answer = database(1).define(commit);
    console.scheduler.runFor(millisToCrash * SECOND / 1000);
    boolean isAcknowledged = answer.isDone();
    console.cluster.stop(console.cluster.machines().get(1), Cluster.Ending.KILL);
    console.scheduler.runFor(15 * SECOND);
    List<String> left = names(database(2).catalog());
    assertThat(left).isIn(isAcknowledged ? List.of(AFTER) : List.of(BEFORE, AFTER));
    assertThat(names(database(3).catalog().committed())).isEqualTo(left);
  }

  @Test
  void noneOfItOutlastsAStopOfAllNodes() {
    console.scheduler.runFor(70 * SECOND);
    console.cluster.machines().forEach(one -> console.cluster.stop(one, Cluster.Ending.KILL));
    console.cluster.machines().forEach(console.cluster::start);
    console.awaitUntil(console.cluster::isHealthy);
    assertThat(names(database(2).catalog().committed())).isEqualTo(BEFORE);
    console.awaitUntil(() -> names(database(2).catalog()).equals(BEFORE));
    assertThat(console.outcome(database(2).define(commit))).isEqualTo("42P01");
  }

  private StagedName create(String sql) {
    StagedName holder = database(1).stagedNames().take();
    console.await(database(1).define(new Definition.Uncommitted(bind(sql), holder)));
    return holder;
  }

  private Definition bind(String sql) {
    return ((Statement.Define) Console.bind(database(1), sql)).definition();
  }

  private static List<String> names(Catalog catalog) {
    return catalog.relations().stream().map(Relation::name).toList();
  }

  private Database database(int node) {
    return console.cluster.machines().get(node).process().orElseThrow().database();
  }
}
