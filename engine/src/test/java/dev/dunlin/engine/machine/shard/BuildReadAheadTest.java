package dev.dunlin.engine.machine.shard;

import static dev.dunlin.expr.value.Timestamps.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.Scan;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RetentionZone;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.segment.Cutoff;
import dev.dunlin.segment.SegmentSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A step gets the same rows however far, and whenever, its shard has read ahead. */
class BuildReadAheadTest {
  private static final RelationId ID = new RelationId(1);
  private static final Relation.Table DECLARED =
      new Relation.Table(
              ID,
              "t",
              List.of(
                  new Field("k", Type.BIGINT, false),
                  new Field("n", Type.BIGINT, false),
                  new Field("at", Type.TIMESTAMP, false)),
              List.of(0),
              List.of())
          .with(
              TableOptions.NONE.withRetention(
                  Optional.of(new TableOptions.Retention(2, SECOND, RetentionZone.UTC))));

  private record Step(long epoch, Arc arc, ScanDemand demand) {}

  private final Table table =
      new Table(DECLARED, Level.NEWEST, new SavedTree(SegmentSettings.TINY).tree());
  private final Deque<Runnable> jobs = new ArrayDeque<>();
  private final Deque<Step> steps = new ArrayDeque<>();
  private long readAheadPoints;

  @Test
  void slicesAndLaterChangesAddUpToTheStepsRows() {
    for (int seed = 0; seed < 30; seed++) {
      BuildReadAheadTest run = new BuildReadAheadTest();
      run.compare(new Random(seed), "seed " + seed);
      assertThat(run.readAheadPoints).as("seed %d", seed).isGreaterThan(Arc.TURN / 2);
    }
  }

  private void compare(Random random, String seed) {

    long cursor = 0;
    long build = 0;
    Optional<Command.Horizon> horizon = Optional.empty();
    for (long epoch = 1; epoch < 120; epoch++) {
      if (random.nextInt(4) == 0) {
        horizon = random.nextInt(12) == 0 ? Optional.empty() : Optional.of(stepTo(epoch - 20));
      }
      table.enter(epoch, horizon);
      for (int count = random.nextInt(3); count > 0; count--) {
        write(epoch, random);
        runJobs(random);
      }
      var _ = table.close();
      if (random.nextInt(3) == 0) {
        long from = cursor;
        cursor += random.nextLong(Arc.TURN / 8);
        long turn = random.nextInt(2) * Arc.TURN;
        steps.add(new Step(epoch, new Arc(from + turn, cursor + turn), demandOf(build)));
      }
      build += random.nextInt(25) == 0 ? 1 : 0;
      Scan.OfTable wanted = new Scan.OfTable(ID, demandOf(build), build, List.of(), Map.of());
      table
          .builds()
          .follow(
              List.of(
                  new Scan(
                      0,
                      cursor,
                      cursor + Arc.TURN,
                      Set.of(ID),
                      false,
                      Optional.of(wanted),
                      List.of())),
              epoch,
              0,
              steps.isEmpty() ? epoch - 1 : steps.getFirst().epoch() - 1,
              60_000);
      runJobs(random);
      // A stage may be some epochs behind the table.
      while (!steps.isEmpty() && random.nextBoolean()) {
        check(steps.removeFirst(), seed);
      }
    }
  }

  private void check(Step step, String seed) {
    readAheadPoints += step.arc().to() - step.arc().from();
    readAhead()
        .scan(
            step.epoch(),
            Cutoff.NONE,
            step.arc(),
            step.demand(),
            _ -> {},
            unread -> readAheadPoints -= unread.to() - unread.from());
    assertThat(
            wanted(step.demand(), out -> table.scan(step.epoch(), step.arc(), step.demand(), out)))
        .as("%s, %s", seed, step)
        .isEqualTo(
            wanted(
                step.demand(),
                out ->
                    table.rows().read(step.epoch(), (rows, to) -> rows.scan(step.arc(), to), out)));
    readAhead().dropPassed(step.epoch());
  }

  private static Object wanted(ScanDemand demand, Consumer<Consumer<Batch>> read) {
    List<Batch> all = new ArrayList<>();
    read.accept(rows -> {
      Batch passed = Evaluator.compile(demand.condition()).filter(rows);
      all.add(passed.withColumns(passed.columns(demand.columns().stream().boxed().toList())));
    });
    return Observations.sum(all, 0);
  }

  private BuildReadAhead readAhead() {
    return table.builds().readAheads().iterator().next();
  }

  private void runJobs(Random random) {
    for (int count = random.nextInt(6); count > 0; count--) {
      for (BuildReadAhead ahead : table.builds().readAheads()) {
        ahead.nextJob().ifPresent(job -> jobs.add(() -> jobs.add(job.get())));
      }
      Optional.ofNullable(jobs.poll()).ifPresent(Runnable::run);
    }
  }

  private void write(long epoch, Random random) {
    BatchBuilder rows = new BatchBuilder(DECLARED.types(), 0);
    random
        .longs(15, 0, 400)
        .distinct()
        .forEach(key ->
            rows.add(
                random.nextInt(6) == 0 ? -1 : 1,
                key,
                (long) random.nextInt(10),
                epoch - random.nextInt(15)));
    Batch puts = rows.build();
    table.apply(epoch, table.judgeFor(puts), new Effects(puts, Optional.empty()));
  }

  private static ScanDemand demandOf(long build) {
    BitSet columns = new BitSet();
    columns.set((int) (build % 2), 2);
    List<Expr> sides =
        List.of(new Expr.Input(1, Type.BIGINT), new Expr.Literal(Type.BIGINT, 3 + build % 3));
    return new ScanDemand(columns, new Expr.Call(Ops.LESS, sides, Type.BOOLEAN));
  }

  private static Command.Horizon stepTo(long micros) {
    return new Command.Horizon(
        ID, micros, SECOND, ClusterTime.UNKNOWN, false, micros, Command.Horizon.NO_TIME);
  }
}
