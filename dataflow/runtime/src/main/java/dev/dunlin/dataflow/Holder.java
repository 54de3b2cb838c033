package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.match.Fanout;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.operators.AggregateState;
import dev.dunlin.operators.Aggregation;
import dev.dunlin.operators.Floors;
import dev.dunlin.operators.OneOff;
import dev.dunlin.operators.PartitionedState;
import dev.dunlin.plan.Rel;
import dev.dunlin.store.RowBag;
import dev.dunlin.store.Tier;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One operator's state on one shard. */
interface Holder {
  /** Takes some of an epoch's input, which has no effect before {@link #advance}. */
  void add(int part, Batch rows);

  /**
   * Gives a slice of the epoch's changes, and says whether more are left. State that views are read
   * from takes the whole epoch in one call, so a scan never sees half of one.
   */
  boolean advance(long epoch, Consumer<Batch> changes);

  /** A reader has come. From the first on, it may leave out the rows that none has ever wanted. */
  default void want(Floors floors) {}

  /** As {@link #advance} of state that views are read from, if nobody wants the changes. */
  default void absorb() {
    advance(0, _ -> {});
  }

  /**
   * The rows whose {@link Lineage#arcColumns} hash onto an arc, before the input that was added
   * since the last epoch. It costs about as much as those rows.
   */
  void snapshot(long epoch, Arc arc, Consumer<Batch> rows);

  /** As a snapshot, of the rows whose {@link Step#keyTypes keys} hash onto an arc. */
  default void lookUp(long epoch, Arc arc, Consumer<Batch> rows) {
    snapshot(epoch, arc, rows);
  }

  /** Does a little of what a first snapshot of an arc would have to, and says if more is left. */
  default boolean prepareArcs() {
    return false;
  }

  /** No snapshot of an arc is in sight. */
  default void endArcs() {}

  /** Takes input of epochs that are over, in any order, and gives no changes. */
  default void load(int part, Batch rows) {
    throw new IllegalStateException("this operator stores no input");
  }

  /** Ends a load. */
  default void loaded() {}

  /** About how much memory its own state holds. */
  default long bytes() {
    return 0;
  }

  /** Gives the parts of that state which can be on disk. */
  default void tiers(Consumer<Tier> out) {}

  static Holder of(Running running, ShardFlow.Shard shard) {
    Operator operator = running.node.operator();
    List<Integer> arcColumns = operator.lineage().arcColumns();
    return switch (operator.step()) {
      case Step.Table table -> new Table(table.scan().relation(), arcColumns, shard);
      case Step.Constants constants ->
          new Constants(constants.values(), arcColumns, shard.holds(0));
      case Step.Join join ->
          new JoinHolder(join, operator.lineage(), () -> running.node.columnsRead());
      case Step.Aggregate _ -> {
        Aggregation aggregation = ((Inlet.Partials) operator.inlets().getFirst()).atRoot();
        boolean holdsEmptyKey = shard.holds(Hashing.combine(0, operator.number()));
        yield new Groups(aggregation.newState(holdsEmptyKey));
      }
      case Step.Partitioned step ->
          step.rel() instanceof Rel.Repeat repeat
              ? new RepeatHolder(repeat)
              : new Partitions(PartitionedState.of(step.rel()));
      case Step.Keep keep ->
          keep.keyCount() < keep.types().size() ? new KeyedBag(keep) : new Bag(keep.types());
    };
  }

  /** A table, whose input is its changes. The shard has applied them already. */
  final class Table implements Holder {
    private final RelationId table;
    private final List<Integer> key;
    private final ShardFlow.Shard shard;
    private @Nullable Batch changed;
    private int given;

    Table(RelationId table, List<Integer> key, ShardFlow.Shard shard) {
      this.table = table;
      this.key = key;
      this.shard = shard;
    }

    @Override
    public void add(int part, Batch rows) {
      changed = rows;
      given = 0;
    }

    @Override
    public boolean advance(long epoch, Consumer<Batch> changes) {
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
    public void snapshot(long epoch, Arc arc, Consumer<Batch> rows) {
      shard.scanTable(table, epoch, arc, rows);
      if (changed != null) {
        rows.accept(arc.select(changed, key).negate());
      }
    }
  }

  /** Rows that have always been there. */
  record Constants(Rel.Values values, List<Integer> columns, boolean held) implements Holder {
    @Override
    public void add(int part, Batch rows) {
      throw new IllegalStateException("constants have no input");
    }

    @Override
    public boolean advance(long epoch, Consumer<Batch> changes) {
      return false;
    }

    @Override
    public void snapshot(long epoch, Arc arc, Consumer<Batch> rows) {
      if (held) {
        OneOff.run(values, (_, _) -> {}).forEach(batch -> rows.accept(arc.select(batch, columns)));
      }
    }
  }

  /** State that keeps an epoch's input aside, and then takes all of it in one call. */
  abstract class Buffered implements Holder {
    private final List<Added> input = new ArrayList<>();

    private record Added(int part, Batch rows) {}

    abstract void take(int part, Batch rows, Consumer<Batch> changes);

    /** Gives the changes that {@link #take} has not. */
    void flush(Consumer<Batch> changes) {}

    @Override
    public final void add(int part, Batch rows) {
      input.add(new Added(part, rows));
    }

    @Override
    public final boolean advance(long epoch, Consumer<Batch> changes) {
      for (Added added : input) {
        take(added.part(), added.rows(), changes);
      }
      input.clear();
      flush(changes);
      return false;
    }

    /** Takes the input as that of epochs that are over. */
    final void loadInput() {
      input.forEach(added -> load(added.part(), added.rows()));
      input.clear();
    }
  }

  /** An aggregate's groups. */
  final class Groups extends Buffered {
    private final AggregateState state;
    private @Nullable Floors wanted;

    Groups(AggregateState state) {
      this.state = state;
    }

    @Override
    void take(int part, Batch rows, Consumer<Batch> changes) {
      state.add(part, rows);
    }

    @Override
    public void absorb() {
      loadInput();
      state.loaded();
    }

    @Override
    void flush(Consumer<Batch> changes) {
      state.flush(changes);
    }

    @Override
    public void want(Floors floors) {
      wanted = wanted == null ? floors : wanted.or(floors);
      state.showOnly(wanted);
    }

    @Override
    public void load(int part, Batch rows) {
      state.load(part, rows);
      if (state.tier().hasRows()) {
        // Or every group that a long chain has emptied would stay in memory until its end.
        state.loaded();
      }
    }

    @Override
    public void loaded() {
      state.loaded();
    }

    @Override
    public void snapshot(long epoch, Arc arc, Consumer<Batch> rows) {
      state.snapshot(arc, rows);
    }

    @Override
    public void tiers(Consumer<Tier> out) {
      out.accept(state.tier());
    }

    @Override
    public long bytes() {
      return state.bytes();
    }
  }

  /** The partitions of a rank or of window functions. */
  final class Partitions extends Buffered implements PartitionedHolder {
    private final PartitionedState state;

    Partitions(PartitionedState state) {
      this.state = state;
    }

    @Override
    void take(int part, Batch rows, Consumer<Batch> changes) {
      state.add(rows);
    }

    @Override
    public void absorb() {
      loadInput();
    }

    @Override
    void flush(Consumer<Batch> changes) {
      state.flush(changes);
    }

    @Override
    public PartitionedState state() {
      return state;
    }
  }

  /** Rows that are kept as they are. */
  final class Bag extends Buffered {
    private final RowBag state;

    Bag(List<Type> types) {
      state = new RowBag(types);
    }

    @Override
    void take(int part, Batch rows, Consumer<Batch> changes) {
      state.add(rows);
      changes.accept(rows);
    }

    @Override
    public void load(int part, Batch rows) {
      state.add(rows);
    }

    @Override
    public void snapshot(long epoch, Arc arc, Consumer<Batch> rows) {
      state.scan(arc, rows);
    }

    @Override
    public void tiers(Consumer<Tier> out) {
      out.accept(state.tier());
    }

    @Override
    public long bytes() {
      return state.bytes();
    }
  }
}
