package dev.dunlin.operators;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import dev.dunlin.operators.state.InputPart;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.WindowCall;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.SegmentSettings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WindowStateTest {
  private static final List<Type> TYPES =
      List.of(
          Type.BOOLEAN,
          Type.INTEGER,
          Type.numeric(6, 0),
          Type.BIGINT,
          Type.NUMERIC,
          Type.DOUBLE,
          Type.TEXT,
          Type.INTERVAL);
  private static final Rel ROWS = Plans.scan(0, TYPES);
  private static final Expr WIDE = Casts.explicit(Plans.column(ROWS, 2), Type.INTEGER);
  private static final Frame SO_FAR = new Frame(Frame.UNBOUNDED, Frame.PEERS);
  private static final int SEEDS = Integer.getInteger("seeds", 300);

  @Test
  void windowFunctionsEqualRecomputation() {
    List<Expr> values = Lists.concat(Ops.identity(TYPES), List.of(WIDE, WIDE));
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      follow(RandomWindows.over(ROWS, values, random), random, seed % 3 == 0 ? 2 : 0, seed);
    }
  }

  @Test
  void sessionsSplitAndMerge() {
    for (int seed = 0; seed < SEEDS / 10; seed++) {
      Random random = new Random(seed);
      long gap = random.nextLong(1, 200);
      List<WindowCall> calls =
          List.of(
              new WindowCall(
                  WindowCall.Kind.SESSION_FIRST,
                  WIDE,
                  new Frame(Frame.UNBOUNDED, Frame.PEERS),
                  Type.INTEGER,
                  gap),
              new WindowCall(
                  WindowCall.Kind.SESSION_LAST,
                  WIDE,
                  new Frame(Frame.PEERS, Frame.UNBOUNDED),
                  Type.INTEGER,
                  gap));
      List<SortKey> order = List.of(new SortKey(WIDE, false, false));
      follow(new Rel.Window(ROWS, List.of(), order, calls), random, 0, seed);
    }
  }

  @Test
  void limitsThatGoBackwardsAreWithinTheSlack() {
    Expr wobble = Plans.call("*", Plans.call("%", WIDE, Plans.integer(3)), Plans.integer(50));
    for (int seed = 0; seed < SEEDS / 10; seed++) {
      Random random = new Random(seed);
      Frame.Edge edge = new Frame.Range(WIDE, Plans.call("-", WIDE, wobble), false, 200);
      Frame frame =
          Revisions.pick(
              random, List.of(new Frame(edge, Frame.PEERS), new Frame(Frame.UNBOUNDED, edge)));
      WindowCall count = new WindowCall(WindowCall.Kind.COUNT, Ops.TRUE, frame, Type.BIGINT);
      List<SortKey> order = List.of(new SortKey(WIDE, random.nextBoolean(), false));
      follow(new Rel.Window(ROWS, List.of(), order, List.of(count)), random, 0, seed);
    }
  }

  @Test
  void repeatsEqualRecomputation() {
    for (int seed = 0; seed < 20; seed++) {
      follow(new Rel.Repeat(ROWS, Plans.column(ROWS, 1)), new Random(seed), 5, seed);
    }
  }

  @Test
  void anEmptiedPartitionHoldsNothing() {
    Rel rows = Plans.scan(0, List.of(Type.BIGINT));
    Expr time = Plans.column(rows, 0);
    WindowCall highest =
        new WindowCall(
            WindowCall.Kind.MAX, time, new Frame(new Frame.Rows(-100), Frame.PEERS), Type.BIGINT);
    PartitionedState state =
        PartitionedState.of(
            new Rel.Window(
                rows, List.of(), List.of(new SortKey(time, false, false)), List.of(highest)));
    Batch all =
        Batch.inserts(List.of(new LongColumn(LongStream.range(0, 20_000).toArray())), 20_000);
    state.add(all);
    Rows result = Rows.from(state::flush);
    assertThat(result.weights).hasSize(20_000);

    state.add(all.negate());
    state.flush(result::add);

    assertThat(result.weights).isEmpty();
    assertThat(state.bytes()).isLessThan(1000);
  }

  @Test
  void manyPlacesOfManyColumnsTakeLittleMemory() {
    List<WindowCall> calls = new ArrayList<>();
    for (Expr column : Ops.identity(Collections.nCopies(30, Type.BIGINT))) {
      for (int place = 1; place <= 20; place++) {
        calls.add(new WindowCall(column, SO_FAR, new WindowCall.Nth(Ops.TRUE, -place)));
      }
    }
    assertThat(allocatedForOneMoreRow(calls)).isLessThan(16 << 20);
  }

  @Test
  void aFarPlaceTakesLittleMemory() {
    WindowCall far =
        new WindowCall(
            new Expr.Input(0, Type.BIGINT), SO_FAR, new WindowCall.Nth(Ops.TRUE, 10_000));
    assertThat(allocatedForOneMoreRow(List.of(far))).isLessThan(16 << 20);
  }

  /** The row's frame has the 20,000 rows before it. */
  private static long allocatedForOneMoreRow(List<WindowCall> calls) {
    Rel rows = Plans.scan(0, Collections.nCopies(30, Type.BIGINT));
    List<SortKey> order = List.of(new SortKey(Plans.column(rows, 0), false, false));
    PartitionedState state = PartitionedState.of(new Rel.Window(rows, List.of(), order, calls));
    Batch all =
        Batch.inserts(
            Collections.nCopies(30, new LongColumn(LongStream.rangeClosed(0, 20_000).toArray())),
            20_001);
    state.load(all.slice(0, 20_000));
    state.add(all.slice(20_000, 20_001));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    List<Batch> changes = new ArrayList<>();
    state.flush(changes::add);
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;

    for (int call = 0; call < calls.size(); call++) {
      long place = requireNonNull(calls.get(call).nth()).place();
      assertThat(changes.getFirst().column(30 + call).cell(0))
          .isEqualTo(place < 0 ? 20_001 + place : place - 1);
    }
    return bytes;
  }

  @Test
  void aLargePartitionIsReadInManySteps() {
    Rel rows = Plans.scan(0, List.of(Type.BIGINT));
    Expr time = Plans.column(rows, 0);
    WindowCall count =
        new WindowCall(
            WindowCall.Kind.COUNT, Ops.TRUE, new Frame(Frame.UNBOUNDED, Frame.PEERS), Type.BIGINT);
    StoredOperator window =
        StoredOperator.of(
            new Rel.Window(
                rows, List.of(), List.of(new SortKey(time, false, false)), List.of(count)),
            Layout.NO_TIME,
            true,
            SegmentSettings.DEFAULT);
    long[] weights =
        LongStream.range(0, 70_000).map(row -> row == 500 ? 1L << 40 : 1 + row % 3).toArray();
    Batch all = new Batch(List.of(new LongColumn(LongStream.range(0, 70_000).toArray())), weights);
    window.apply(List.of(new InputPart(0, all)));

    Steps steps = ((CachedPartitions) window.state()).snapshotInSteps(window.latest(), Arc.WHOLE);
    Rows read = new Rows();
    for (boolean more = true; more; ) {
      int before = read.weights.size();
      more = steps.advance(read::add);
      assertThat(read.weights.size() - before).isLessThan(20_000);
    }
    assertThat(read.weights).isEqualTo(window.result.weights);
  }

  /** Puts a copy of the partition in front of the rows, as the planner does. */
  private static void follow(Rel.Partitioned plan, Random random, int errorPercent, int seed) {
    Revisions input = new Revisions(random, TYPES, errorPercent);
    Reference reference = new Reference(List.of(input.present));
    List<Expr> columns = Lists.concat(plan.partition(), Ops.identity(TYPES));
    int keyCount = plan.partition().size();
    Rel.Partitioned keyed =
        Rels.over(
            plan,
            new Rel.Project(ROWS, columns),
            keyCount,
            IntStream.range(0, keyCount).boxed().toList());
    Projection widen = Projection.compile(columns);
    StoredOperator state = StoredOperator.of(keyed, Layout.NO_TIME, true, SegmentSettings.TINY);
    state.givesOnlyNetChanges = false;
    for (int epoch = 0; epoch < 20; epoch++) {
      List<Batch> changes = input.next().stream().map(widen::apply).toList();
      state.checkEpoch(
          StoredOperator.input(changes),
          reference.run(keyed),
          random,
          "seed %d: %s".formatted(seed, plan));
    }
  }
}
