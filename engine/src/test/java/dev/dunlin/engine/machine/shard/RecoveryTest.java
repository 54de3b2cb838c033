package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.dataflow.RandomPlans;
import dev.dunlin.dataflow.Scan;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Rel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecoveryTest {
  private static final int SEEDS = Integer.getInteger("seeds", 30);

  @Test
  void shardsThatAreLostAndRestoredDoWhatTheyWouldHaveDone() {
    Map<Object, Integer> compared = new HashMap<>();
    for (long seed = 0; seed < SEEDS; seed++) {
      compare(seed, Script.random(new Random(seed), 45, 8, 10), 80)
          .forEach((kind, count) -> compared.merge(kind, count, Integer::sum));
    }
    assertThat(compared).containsOnlyKeys("rows", "history", "feed", "sent", "delta", "outcome");
    assertThat(compared.values()).allMatch(count -> count > 10 * SEEDS);
  }

  /** Another release may have read it, and acknowledged it. */
  @Test
  void aLoggedWriteThatCannotBeReadIsNotSkipped() {
    Script script = scriptWithTable();
    Incarnation shard =
        new Incarnation(script, 0, new Random(1), new Observations(), new TreeMap<>());
    byte[] cutShort = {Command.WRITE};
    shard.worker.writes().apply(cutShort, 1, script.newLedger().epochCatalog(), true);

    assertThatThrownBy(
            () -> {
              while (shard.runTask()) {}
            })
        .hasCauseInstanceOf(MalformedException.class);
  }

  /** Large epochs take the paths that fold early, cut chunks, and load and resend in slices. */
  @Test
  void largeDeltasComeBackWhole() {
    Random random = new Random(1);
    RandomPlans plans = new RandomPlans(random);
    Script script = scriptWithTable();
    RelationId table = RandomPlans.TABLES.getFirst();
    Rel scan = new Rel.Scan(table, RandomPlans.TABLE_TYPES);
    Expr key = new Expr.Input(0, Type.BIGINT);
    script.createView(scan);
    script.createView(new Rel.Aggregate(scan, List.of(key), List.of()));
    script.createView(
        new Rel.Join(
            Rel.JoinKind.LEFT, scan, scan, List.of(new Rel.JoinKey(key, key, false)), Ops.TRUE));
    for (int epoch = 0; epoch < 6; epoch++) {
      if (epoch < 4) {
        script.write(
            new WriteId("p", epoch),
            table,
            false,
            new Mutation.Put(plans.revise(table, epoch == 0 ? 110_000 : 15_000, 200_000)));
      }
      if (epoch % 2 == 1) {
        script.notice(new Command.Cut());
      }
      script.closeEpoch();
    }
    assertThat(compare(1, script, 40)).containsKeys("rows", "sent", "delta");
  }

  /** Cuts fall between the halt and the record that suspends its views, and after that. */
  @Test
  void aHaltAndTheVersionBeforeItComeBack() {
    Script script = scriptWithTable();
    RelationId table = RandomPlans.TABLES.getFirst();
    Rel scan = new Rel.Scan(table, RandomPlans.TABLE_TYPES);
    Expr key = new Expr.Input(1, Type.BIGINT);
    Rel pairs =
        new Rel.Join(
            Rel.JoinKind.INNER, scan, scan, List.of(new Rel.JoinKey(key, key, false)), Ops.TRUE);
    script.createView(pairs);
    script.createView(new Rel.Aggregate(pairs, List.of(key), List.of()));
    script.createView(new Rel.Aggregate(scan, List.of(key), List.of()));
    // After the table come the two operators of its arrangement.
    int join = 3;
    script.order(new BuildOrder.Move(0, Scan.TURN));
    for (int view = 2; view <= 3; view++) {
      script.order(new BuildOrder.Pass(new RelationId(view)));
      script.notice(
          new Command.Watch(Script.GATEWAY, 0, new RelationId(view), Command.Interest.KEEP));
    }
    script.closeEpoch();
    long haltedAt = script.epochCount() + 4;
    for (long id = 0; script.epochCount() < haltedAt + 10; ) {
      long epoch = script.epochCount() + 1;
      BatchBuilder rows = new BatchBuilder(RandomPlans.TABLE_TYPES, 0);
      for (int count = epoch == haltedAt ? 3_000 : 5; count > 0; count--) {
        rows.add(1, id++, epoch == haltedAt ? 0 : id % 7, 0L, "a");
      }
      script.write(new WriteId("p", epoch), table, false, new Mutation.Put(rows.build()));
      if (epoch == haltedAt + 6) {
        script.order(new BuildOrder.Suspend(join, haltedAt, BuildOrder.Cause.BURST));
      }
      if (epoch % 2 == 0) {
        script.notice(new Command.Cut());
      }
      script.closeEpoch();
    }
    for (long seed = 0; seed < 10; seed++) {
      assertThat(compare(seed, script, 60)).containsKeys("halted", "rows", "delta", "history");
    }
  }

  @Test
  void aRestoredShardKnowsWhichWritesItHasForgotten() {
    Script script = scriptWithTable();
    Batch row = new BatchBuilder(RandomPlans.TABLE_TYPES, 1).add(1, 1L, 2L, 3L, "a").build();
    LongConsumer write =
        sequence ->
            script.write(
                new WriteId("p", sequence),
                RandomPlans.TABLES.getFirst(),
                false,
                new Mutation.Put(row));
    int perEpoch = 100;
    for (long epoch = 0; epoch < 11; epoch++) {
      LongStream.range(epoch * perEpoch, (epoch + 1) * perEpoch).forEach(write);
      if (epoch == 5) {
        script.logEverywhere(new Command.Forget(2, 100, Arc.WHOLE));
      }
      script.notice(new Command.Cut());
      script.closeEpoch();
    }
    script.closeEpoch();
    // After the last cut come repeats of the newest write that is forgotten, and of the next.
    write.accept(perEpoch - 1);
    write.accept(perEpoch);
    script.closeEpoch();
    for (long seed = 0; seed < 6; seed++) {
      assertThat(compare(seed, script, 2_000)).containsKeys("outcome", "delta");
    }
  }

  @Test
  void aWarmStandbyReadsFarLessThanAColdOne() {
    ScriptedRun run = runWithGroups(_ -> Command.Interest.KEEP);
    long coldReads = run.readsOfStandby(1, false);
    assertThat(run.readsOfStandby(1, true)).isLessThan(coldReads / 8);
  }

  @Test
  void aWarmStandbyForgetsWhatItCachedBeforeAViewLostItsSubscribers() {
    ScriptedRun run =
        runWithGroups(epoch -> epoch == 4 ? Command.Interest.NONE : Command.Interest.KEEP);
    assertThat(run.readsOfStandby(1, true)).isLessThan(run.readsOfStandby(1, false));
  }

  /** Every epoch changes all groups of one view. The last few come after the last cut. */
  private static ScriptedRun runWithGroups(LongFunction<Command.Interest> interestAfter) {
    Script script = scriptWithTable();
    RelationId table = RandomPlans.TABLES.getFirst();
    Rel scan = new Rel.Scan(table, RandomPlans.TABLE_TYPES);
    AggregateCall count =
        new AggregateCall(AggregateCall.Kind.COUNT, Ops.TRUE, false, Ops.TRUE, Type.BIGINT);
    script.createView(
        new Rel.Aggregate(scan, List.of(new Expr.Input(1, Type.BIGINT)), List.of(count)));
    script.closeEpoch();
    for (long epoch = 0; epoch < 12; epoch++) {
      BatchBuilder rows = new BatchBuilder(RandomPlans.TABLE_TYPES, 0);
      for (long group = 0; group < 300; group++) {
        rows.add(1, 300 * epoch + group, group, 0L, "a");
      }
      script.write(new WriteId("p", epoch), table, false, new Mutation.Put(rows.build()));
      script.notice(
          new Command.Watch(Script.GATEWAY, epoch, new RelationId(2), interestAfter.apply(epoch)));
      if (epoch < 9) {
        script.notice(new Command.Cut());
      }
      script.closeEpoch();
    }
    Observations observations = new Observations();
    ScriptedRun run = new ScriptedRun(script, new Random(1), observations);
    run.runCalmly();
    observations.stopRecording();
    return run;
  }

  private static Script scriptWithTable() {
    Script script = new Script(3);
    script.createTable("t");
    script.closeEpoch();
    return script;
  }

  private static Map<Object, Integer> compare(long seed, Script script, int stepsPerRoster) {
    Observations observations = new Observations();
    try {
      new ScriptedRun(script, new Random(seed), observations).runCalmly();
      observations.stopRecording();
      new ScriptedRun(script, new Random(seed), observations).runWithLosses(stepsPerRoster);
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError("seed " + seed, failure);
    }
    return observations.comparedByKind();
  }
}
