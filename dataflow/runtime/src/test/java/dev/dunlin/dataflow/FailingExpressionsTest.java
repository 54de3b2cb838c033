package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** An expression that throws on one row is put at a random place in one of many views. */
class FailingExpressionsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 200);
  private static final long FATAL = 77;

  private static final List<String> QUERIES =
      List.of(
          "SELECT id, b + 1 AS c FROM t WHERE b + 1 > 0",
          "SELECT a, sum(b + 1) FROM t WHERE b + 1 > 0 GROUP BY a",
          "SELECT a, sum(b + 1) FROM t WHERE b + 1 > 1 GROUP BY a",
          "SELECT a, sum(b + 1) FROM t WHERE b + 1 > 2 GROUP BY a",
          "SELECT a, max(b + 1), max(b) + 1 AS c FROM t GROUP BY a",
          "SELECT b + 1 AS c, count(*) FROM t GROUP BY 1",
          "SELECT t.id, u.b + 1 AS c FROM t JOIN t u ON u.id = t.id AND t.b + 1 > u.a - 9",
          "SELECT t.id FROM t LEFT JOIN t u ON u.id = t.b + 1 AND u.b + 1 > 0 WHERE u.a > 0",
          "SELECT id, sum(b + 1) OVER (PARTITION BY a ORDER BY b + 1, id) FROM t",
          "SELECT id FROM t ORDER BY b + 1 DESC, id LIMIT 3");

  @Test
  void itsViewHaltsOrIsRightAndTheOthersGoOn() {
    int haltCount = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        haltCount += new Run(seed).haltsAView() ? 1 : 0;
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
    assertThat(haltCount).isGreaterThan(SEEDS / 2);
  }

  /** No write lets such a cell in. Operators compare it in their own code. */
  @Test
  void anOperatorThatThrowsHaltsAndTheOthersGoOn() {
    for (String query :
        List.of(
            "SELECT id, dense_rank() OVER (ORDER BY list) FROM lists",
            "SELECT id FROM lists ORDER BY list LIMIT 1",
            "SELECT id, count(*) OVER (ORDER BY list) FROM lists")) {
      Run run = new Run(0);
      RelationId lists =
          run.sql.table("CREATE TABLE lists (id BIGINT PRIMARY KEY, list BIGINT[])").id();
      run.planner.addTable(lists, List.of(0));
      Relation.View sorting = run.sql.view(query);
      Relation.View counting = run.sql.view("SELECT count(*) FROM lists");
      run.planner.add(sorting);
      run.planner.add(counting);
      BatchBuilder rows = new BatchBuilder(List.of(Type.BIGINT, Type.arrayOf(Type.BIGINT)), 9);
      for (long id = 0; id < 9; id++) {
        rows.add(1, id, "no array " + id);
      }
      run.cluster.open(run.planner.endEpoch(), Set.of(sorting.id()), Map.of(lists, rows.build()));
      run.cluster.settle();

      assertThat(run.cluster.overruns()).anyMatch(each -> each.kind() == Overrun.Kind.FAILED);
      assertThat(run.cluster.scan(counting.id(), 1)).isPresent();
    }
  }

  /** It equals {@code sum}, but throws where the first term is {@link #FATAL}. */
  private static Expr failing(Expr.Call sum) {
    Expr isFatal =
        Functions.call(
            Ops.EQUAL, List.of(sum.arguments().getFirst(), new Expr.Literal(Type.BIGINT, FATAL)));
    Expr noNumber =
        Ops.onlyIf(isFatal, Casts.explicit(new Expr.Literal(Type.TEXT, "0".repeat(32)), Type.UUID));
    return new Expr.Call(
        Ops.COALESCE,
        List.of(new Expr.Call(Ops.CAST, List.of(noNumber), sum.type()), sum),
        sum.type());
  }

  private static Rel mapSums(Rel rel, Function<Expr.Call, Expr> change) {
    return Rels.map(rel, input -> mapSums(input, change), each -> mapSums(each, change));
  }

  private static Expr mapSums(Expr expression, Function<Expr.Call, Expr> change) {
    if (!(expression instanceof Expr.Call call)) {
      return expression;
    }
    return call.function().equals("+")
        ? change.apply(call)
        : new Expr.Call(
            call.function(),
            call.arguments().stream().map(each -> mapSums(each, change)).toList(),
            call.type());
  }

  private static final class Run implements FakeCluster.Observer {
    private record Change(RelationId view, long epoch) {}

    private final SqlViews sql = new SqlViews();
    private final RelationId table =
        sql.table("CREATE TABLE t (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT)").id();
    private final SharedPlanner planner = new SharedPlanner();
    private final Map<Change, List<Batch>> changes = new HashMap<>();
    private final List<RelationId> sound = new ArrayList<>();
    private final Random random;
    private final FakeCluster cluster;
    private final RelationId victim;
    private final RelationId twin;
    private long nextId;

    Run(int seed) {
      random = new Random(seed);
      cluster = new FakeCluster(1 + random.nextInt(3), random, this);
      planner.addTable(table, List.of(0));
      for (String query : QUERIES) {
        Relation.View view = sql.view(query);
        planner.add(view);
        sound.add(view.id());
      }
      twin = sound.get(seed % QUERIES.size());
      Relation.View view = sql.view(QUERIES.get(seed % QUERIES.size()));
      victim = view.id();
      planner.add(
          view.withQuery(mapSums(view.query(), sum -> random.nextInt(3) > 0 ? failing(sum) : sum)));
    }

    boolean haltsAView() {
      int fatalEpoch = 2 + random.nextInt(8);
      int watchedFrom = random.nextInt(24);
      cluster.cutEvery(3 + random.nextInt(8));
      for (int epoch = 1; epoch <= 12; epoch++) {
        cluster.open(
            planner.endEpoch(),
            epoch >= watchedFrom ? Set.of(victim, twin) : Set.of(),
            Map.of(table, rows(epoch == fatalEpoch)));
        cluster.settle();
        Batch told = changesOf(victim, epoch);
        if (!Suspension.isSignIn(told)) {
          assertSame(told, changesOf(twin, epoch));
        }
      }

      for (int version = 1; version <= 12; version++) {
        for (RelationId view : sound) {
          assertThat(cluster.scan(view, version)).isPresent();
        }
        Batch expected = scan(twin, version);
        try {
          assertSame(scan(victim, version), expected);
        } catch (SqlException halted) {
          assertThat(halted.state()).isEqualTo(SqlState.SUSPENDED);
        } catch (IllegalArgumentException ofTheRead) {
          assertThat(ofTheRead.getStackTrace())
              .anyMatch(frame -> frame.getClassName().equals(ViewRead.class.getName()));
        }
      }
      return cluster.overruns().stream().anyMatch(each -> each.kind() == Overrun.Kind.FAILED);
    }

    private Batch rows(boolean hasFatal) {
      BatchBuilder rows = new BatchBuilder(List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT), 20);
      for (int row = 0; row < 20; row++) {
        rows.add(
            1, nextId++, random.nextLong(9), hasFatal && row == 7 ? FATAL : random.nextLong(9));
      }
      return rows.build();
    }

    private Batch changesOf(RelationId view, long epoch) {
      return all(changes.getOrDefault(new Change(view, epoch), List.of()));
    }

    private Batch scan(RelationId view, long version) {
      return all(cluster.scan(view, version).orElseThrow().stream().flatMap(List::stream).toList());
    }

    private Batch all(List<Batch> parts) {
      return Batch.concat(
          Lists.concat(List.of(Batch.empty(sql.find(twin).orElseThrow().types())), parts));
    }

    private static void assertSame(Batch rows, Batch expected) {
      assertThat(Folding.consolidate(Batch.concat(List.of(rows, expected.negate()))).size())
          .isZero();
    }

    @Override
    public void changed(RelationId view, long epoch, Batch rows) {
      changes.computeIfAbsent(new Change(view, epoch), _ -> new ArrayList<>()).add(rows);
    }

    @Override
    public void stageFinished(int stage, long epoch) {}
  }
}
