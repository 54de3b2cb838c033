package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RandomViewsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 150);

  @Test
  void viewsThatComeAndGoEqualARecomputationAtEveryVersion() {
    long rowsCompared = 0;
    for (long seed = 0; seed < SEEDS; seed++) {
      try {
        rowsCompared += churn(seed);
      } catch (RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(rowsCompared).isGreaterThan(1_000L * SEEDS);
  }

  @Test
  void replacedViewsKeepTheirLastRowsThoughTheyShareOrMove() {
    long rowsCompared = 0;
    for (long seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      RandomPlans plans = new RandomPlans(random);
      CheckedRun run = new CheckedRun(seed, 1 + random.nextInt(4));
      run.buildSlowly(RandomPlans.TABLES.get((int) seed % RandomPlans.TABLES.size()));
      for (int number = 10; number < 18; number += 2) {
        Rel query = plans.plan(random.nextInt(4), List.of());
        run.add(view(number, query));
        run.add(view(number + 1, query));
      }
      for (int epoch = 0; epoch < FakeCluster.CUT_EPOCHS + 10; epoch++) {
        run.operators(Step.class).stream().filter(_ -> random.nextInt(8) == 0).forEach(run::spread);
        run.views().stream()
            .map(Relation::id)
            .filter(view -> run.isBuilt(view) && random.nextInt(20) == 0)
            .forEach(run::retire);
        RandomPlans.TABLES.forEach(
            table -> run.change(table, plans.revise(table, random.nextInt(8), 10)));
        run.epoch();
      }
      rowsCompared += run.compareLastRows();
      run.views().forEach(view -> run.remove(view.id()));
      assertThat(run.plan().nodes().values()).as("seed " + seed).isEmpty();
      assertThat(run.plan().exchangeInputsByLane().values()).as("seed " + seed).isEmpty();
    }
    assertThat(rowsCompared).isGreaterThan(10L * SEEDS);
  }

  /** Large batches and many filters take the paths that chunk, fold early and use the indexes. */
  @Test
  void manyFiltersOverLargeBatchesEqualARecomputation() {
    for (long seed = 0; seed < 1 + SEEDS / 100; seed++) {
      RandomPlans plans = new RandomPlans(new Random(seed));
      CheckedRun run = new CheckedRun(seed, 2);
      RelationId table = RandomPlans.TABLES.getFirst();
      for (int epoch = 0; epoch < 4; epoch++) {
        for (int i = 0; i < 40; i++) {
          Rel query = plans.filteredAggregate(new Rel.Scan(table, RandomPlans.TABLE_TYPES));
          run.add(view(10 + 40 * epoch + i, query));
        }
        run.change(table, plans.revise(table, 3_000, 5_000));
        run.epoch();
      }
      // A few changes among many views patch the indexes that those have.
      for (int change = 0; change < 8; change++) {
        run.remove(run.views().get(17 * change).id());
        run.add(
            view(
                200 + change,
                plans.filteredAggregate(new Rel.Scan(table, RandomPlans.TABLE_TYPES))));
        run.change(table, plans.revise(table, 100, 5_000));
        run.epoch();
      }
      assertThat(run.finish()).isPositive();
    }
  }

  private static long churn(long seed) {
    Random random = new Random(seed);
    RandomPlans plans = new RandomPlans(random);
    CheckedRun run = new CheckedRun(seed, 1 + random.nextInt(4));
    if (seed % 4 < 2) {
      run.cluster().evictOften();
    }
    Random layouts = new Random(-seed);
    int nextView = 10;
    for (int epoch = 0; epoch < FakeCluster.CUT_EPOCHS + 10; epoch++) {
      if (seed % 3 > 0 && random.nextInt(5) == 0) {
        run.buildSlowly(RandomPlans.TABLES.get(random.nextInt(RandomPlans.TABLES.size())));
      }
      for (int operator : seed % 2 == 0 ? run.operators(Step.class) : List.<Integer>of()) {
        switch (layouts.nextInt(6)) {
          case 0, 1 -> run.spread(operator);
          case 2 -> run.gather(operator);
          default -> {}
        }
      }
      for (int changes = random.nextInt(4) == 0 ? random.nextInt(8) : 0; changes > 0; changes--) {
        if (run.views().isEmpty() || random.nextInt(4) > 0) {
          Relation.View view = view(nextView++, plans.plan(random.nextInt(4), run.views()));
          run.add(
              seed % 5 == 0 && epoch < 8
                  ? view.withPlanVersion(Relation.View.FIRST_PLAN_VERSION)
                  : view);
        } else {
          removeUnlessRead(run, run.views().get(random.nextInt(run.views().size())).id());
        }
      }
      for (RelationId table : RandomPlans.TABLES) {
        if (random.nextInt(4) > 0) {
          run.change(table, plans.revise(table, random.nextInt(8), 10));
        }
      }
      run.epoch();
    }
    run.views().reversed().forEach(view -> run.remove(view.id()));
    run.epoch();
    assertThat(run.plan().nodes().values()).as("seed " + seed).isEmpty();
    assertThat(run.plan().exchangeInputsByLane().values()).as("seed " + seed).isEmpty();
    assertThat(run.plan().scans()).as("seed " + seed).isEmpty();
    assertThat(run.plan().stages()).as("seed " + seed).hasSize(1);
    return run.finish();
  }

  private static void removeUnlessRead(CheckedRun run, RelationId id) {
    if (run.views().stream().noneMatch(view -> Rels.relations(view.query()).contains(id))) {
      run.remove(id);
    }
  }

  private static Relation.View view(int number, Rel query) {
    List<Field> fields = query.types().stream().map(type -> new Field("c", type, true)).toList();
    return new Relation.View(
        new RelationId(number),
        "v" + number,
        fields,
        Optional.empty(),
        Relation.View.Text.NONE,
        query);
  }
}
