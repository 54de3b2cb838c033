package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.match.Fanout;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.operators.OneOff;
import dev.dunlin.operators.state.Floors;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.plan.Rel;
import dev.dunlin.segment.Cutoff;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.StoreHorizon;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** One operator's state on one shard. */
interface OperatorInstance {
  /** Takes some of an epoch's input, which has no effect before {@link #advance}. */
  void add(int part, Batch rows);

  /** Gives a slice of the epoch's changes, and says whether more are left. */
  boolean advance(long epoch, Consumer<Batch> changes);

  /**
   * Reads a word of each object that its next call will need, and returns their sum. See {@link
   * Running#prefetch}.
   */
  default long prefetch() {
    return 0;
  }

  /** A reader has come. From the first on, it may leave out the rows that none has ever wanted. */
  default void want(Floors floors) {}

  /**
   * The rows whose {@link Lineage#arcColumns} hash onto an arc, before the input that was added
   * since the last epoch. It costs about as much as those rows. They may come as late as in {@link
   * #advance}, before its changes.
   */
  void snapshot(long epoch, Arc arc, Consumer<Batch> rows);

  /**
   * Brings its caches up to date with what another owner has stored, which the tree still lacks.
   * The result does a step of that, and says whether more may be left. One that leaves its caches
   * empty need do nothing.
   */
  default BooleanSupplier warm(Warming.Added added) {
    return () -> false;
  }

  /**
   * From an epoch on, it has and takes no row below a cutoff, whose column is that of its {@link
   * Lifetime}. Says whether rows may leave it in that epoch.
   */
  default boolean expireIn(long epoch, Cutoff cutoff, StoreHorizon horizon) {
    throw new UnsupportedOperationException("the operator has no lifetime");
  }

  /** The rows that leave it so. To be read after its snapshots, and before its input. */
  default Steps expired(long epoch) {
    throw new UnsupportedOperationException("the operator has no lifetime");
  }

  /**
   * Gives the stores that {@link #expired} reads, each with its place for the lifetime's column.
   */
  default void forEachExpiring(int column, ObjIntConsumer<RowSet> out) {}

  /** Drops all that {@link #warm} has cached. */
  default void dropCaches() {}

  /** Frees some of its caches. */
  default void shrink() {}

  /** Frees some of what only late revisions need. */
  default void evictPast() {}

  /** There is room again for all that {@link #shrink} has freed. */
  default void regrow() {}

  /** About how much memory its own state holds. */
  default long bytes() {
    return 0;
  }

  /** About how large all its state would be in memory. */
  default long storedBytes() {
    return bytes();
  }

  static OperatorInstance of(Running running, ShardFlow.Shard shard) {
    Operator operator = running.node.operator();
    List<Integer> arcColumns = operator.lineage().arcColumns();
    return switch (operator.step()) {
      case Step.Table table -> new Table(table.scan().relation(), shard);
      case Step.Constants constants ->
          new Constants(constants.values(), arcColumns, shard.holds(0));
      case Step.Join _ -> new JoinInstance(running, shard);
      case Step.Partitioned step when step.rel() instanceof Rel.Repeat ->
          new RepeatInstance(operator, shard);
      case Step.TimeTest test -> new TimeTestInstance(test, shard);
      case Step.TimeIndex _ -> new TimeIndexInstance(operator, shard);
      case Step.Aggregate _, Step.Partitioned _, Step.Materialize _, Step.HavingPrefilter _ ->
          new StatefulInstance(operator, shard);
    };
  }

  /** A table, whose input is its changes. The shard has applied them already. */
  final class Table implements OperatorInstance {
    private final RelationId table;
    private final ShardFlow.Shard shard;
    private @Nullable Batch changed;
    private int given;
    private Cutoff cutoff = Cutoff.NONE;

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
    public boolean advance(long epoch, Consumer<Batch> changes) {
      if (changed != null) {
        int from = given;
        given = Fanout.endOfChunk(changed, from);
        Batch slice = changed.slice(from, given);
        changed = given == changed.size() ? null : changed;
        changes.accept(slice);
      }
      return changed != null;
    }

    @Override
    public void snapshot(long epoch, Arc arc, Consumer<Batch> rows) {
      throw new UnsupportedOperationException("a table is read only for what its feeds demand");
    }

    /** It may leave out the rows and columns that are not demanded. */
    void snapshot(long epoch, Arc arc, ScanDemand demand, Consumer<Batch> rows) {
      shard.scanTable(table, epoch, arc, demand, rows);
    }

    @Override
    public void forEachExpiring(int column, ObjIntConsumer<RowSet> out) {
      shard.willReadExpired(table);
    }

    /** The shard has moved the horizon of the table's stores. */
    @Override
    public boolean expireIn(long epoch, Cutoff next, StoreHorizon unused) {
      boolean rises = !cutoff.covers(next);
      cutoff = next;
      return rises;
    }

    @Override
    public Steps expired(long epoch) {
      return shard.expiredRows(table, epoch);
    }
  }

  /** Rows that have always been there. */
  record Constants(Rel.Values values, List<Integer> columns, boolean held)
      implements OperatorInstance {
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
}
