package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.match.Fanout;
import dev.dunlin.dataflow.normal.Arm;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.operators.AggregateState;
import dev.dunlin.operators.Aggregation;
import dev.dunlin.operators.JoinState;
import dev.dunlin.operators.OneOff;
import dev.dunlin.operators.PartitionedState;
import dev.dunlin.plan.Rel;
import dev.dunlin.store.RowBag;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One operator's state on one shard. */
sealed interface Holder {
  /** Takes some of an epoch's input, which has no effect before {@link #advance}. */
  void add(int part, Batch rows);

  /**
   * Gives a slice of the epoch's changes, and says whether more are left. State that views are read
   * from takes the whole epoch in one call, so a scan never sees half of one.
   */
  boolean advance(Consumer<Batch> changes);

  /** The rows before the input that was added since the last epoch. */
  void snapshot(long epoch, Consumer<Batch> rows);

  /** Takes input of epochs that are over, in any order, and gives no changes. */
  default void load(int part, Batch rows) {
    throw new IllegalStateException("this operator stores no input");
  }

  /** About how much memory its own state holds. */
  default long bytes() {
    return 0;
  }

  /** Ends a load. */
  default void loaded() {}

  static Holder of(Operator operator, ShardFlow.Shard shard) {
    return switch (operator.step()) {
      case Step.Table table -> new Table(table.scan().relation(), shard);
      case Step.Constants constants -> new Constants(constants.values(), shard.holds(0));
      case Step.Join join -> new Join(join);
      case Step.Aggregate _ -> {
        Aggregation aggregation = ((Inlet.Partials) operator.inlets().getFirst()).atRoot();
        boolean holdsEmptyKey = shard.holds(Hashing.combine(0, operator.number()));
        yield new Groups(aggregation.newState(holdsEmptyKey));
      }
      case Step.Partitioned step -> new Partitions(PartitionedState.of(step.rel()));
      case Step.Keep keep -> new Bag(keep.types());
    };
  }

  /** A table, whose input is its changes. The shard has applied them already. */
  final class Table implements Holder {
    private final RelationId table;
    private final ShardFlow.Shard shard;
    private @Nullable Batch changed;
    private int given;

    Table(RelationId table, ShardFlow.Shard shard) {
      this.table = table;
      this.shard = shard;
    }

    @Override
    public void add(int part, Batch rows) {
      changed = rows;
      given = 0;
    }

    @Override
    public boolean advance(Consumer<Batch> changes) {
      if (changed != null) {
        int from = given;
        given = Math.min(from + Fanout.CHUNK_ROWS, changed.size());
        Batch slice = changed.slice(from, given);
        changed = given == changed.size() ? null : changed;
        changes.accept(slice);
      }
      return changed != null;
    }

    @Override
    public void snapshot(long epoch, Consumer<Batch> rows) {
      shard.scanTable(table, epoch, rows);
      if (changed != null) {
        rows.accept(changed.negate());
      }
    }
  }

  /** Rows that have always been there. */
  record Constants(Rel.Values values, boolean held) implements Holder {
    @Override
    public void add(int part, Batch rows) {
      throw new IllegalStateException("constants have no input");
    }

    @Override
    public boolean advance(Consumer<Batch> changes) {
      return false;
    }

    @Override
    public void snapshot(long epoch, Consumer<Batch> rows) {
      if (held) {
        OneOff.run(values, (_, _) -> {}).forEach(rows);
      }
    }
  }

  /** A join, whose parts are its sides. */
  final class Join implements Holder {
    private final JoinState state;
    private List<List<Batch>> sides = noInput();
    private boolean begun;

    Join(Step.Join join) {
      state =
          new JoinState(
              Arm.types(join.left()),
              Arm.types(join.right()),
              join.kind(),
              join.leftKey(),
              join.rightKey(),
              join.nullsMatch(),
              join.condition());
    }

    @Override
    public void add(int part, Batch rows) {
      sides.get(part).add(rows);
    }

    @Override
    public void load(int part, Batch rows) {
      state.load(part == 0, rows);
    }

    @Override
    public boolean advance(Consumer<Batch> changes) {
      if (!begun) {
        state.begin(sides.getFirst(), sides.getLast());
        sides = noInput();
      }
      begun = state.advance(changes);
      return begun;
    }

    @Override
    public void snapshot(long epoch, Consumer<Batch> rows) {
      state.snapshot(rows);
    }

    @Override
    public long bytes() {
      return state.bytes();
    }

    private static List<List<Batch>> noInput() {
      return List.of(new ArrayList<>(), new ArrayList<>());
    }
  }

  /** An aggregate's groups. */
  final class Groups implements Holder {
    private final AggregateState state;
    private final List<Added> input = new ArrayList<>();

    private record Added(int part, Batch rows) {}

    Groups(AggregateState state) {
      this.state = state;
    }

    @Override
    public void add(int part, Batch rows) {
      input.add(new Added(part, rows));
    }

    @Override
    public void load(int part, Batch rows) {
      state.load(part, rows);
    }

    @Override
    public void loaded() {
      state.loaded();
    }

    @Override
    public boolean advance(Consumer<Batch> changes) {
      for (Added added : input) {
        state.add(added.part(), added.rows());
      }
      input.clear();
      state.flush(changes);
      return false;
    }

    @Override
    public void snapshot(long epoch, Consumer<Batch> rows) {
      state.snapshot(rows);
    }

    @Override
    public long bytes() {
      return state.bytes();
    }
  }

  /** The partitions of a rank, window or repeat. */
  final class Partitions implements Holder {
    private final PartitionedState state;
    private final List<Batch> input = new ArrayList<>();

    Partitions(PartitionedState state) {
      this.state = state;
    }

    @Override
    public void add(int part, Batch rows) {
      input.add(rows);
    }

    @Override
    public void load(int part, Batch rows) {
      state.load(rows);
    }

    @Override
    public boolean advance(Consumer<Batch> changes) {
      input.forEach(state::add);
      input.clear();
      state.flush(changes);
      return false;
    }

    @Override
    public void snapshot(long epoch, Consumer<Batch> rows) {
      state.snapshot(rows);
    }

    @Override
    public long bytes() {
      return state.bytes();
    }
  }

  /** Rows that are kept as they are. */
  final class Bag implements Holder {
    private final RowBag state;
    private final List<Batch> input = new ArrayList<>();

    Bag(List<Type> types) {
      state = new RowBag(types);
    }

    @Override
    public void add(int part, Batch rows) {
      input.add(rows);
    }

    @Override
    public void load(int part, Batch rows) {
      state.add(rows);
    }

    @Override
    public boolean advance(Consumer<Batch> changes) {
      for (Batch rows : input) {
        state.add(rows);
        changes.accept(rows);
      }
      input.clear();
      return false;
    }

    @Override
    public void snapshot(long epoch, Consumer<Batch> rows) {
      state.scan(rows);
    }

    @Override
    public long bytes() {
      return state.bytes();
    }
  }
}
