package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Offload;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.segment.ExpiryReadAhead;
import dev.dunlin.segment.Increment;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.store.Probe;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The shared plan's operators and state on one shard. One thread calls it. Its outputs depend only
 * on the epochs' inputs: never on their order of arrival, or on how the trees folded them. Only the
 * form in which it sends rows for a {@link Shuffle} may differ, and never what they add up to at a
 * root.
 *
 * <p>The plan is cut into stages by routes. Each stage takes epochs in order and whole, but waits
 * only for its own inputs, so stages may be at different epochs.
 */
public interface ShardFlow {
  /** The stage that has finished an epoch as soon as the tables have. */
  int TABLES_STAGE = Stage.TABLES;

  /** What a flow needs from its shard. Calls come only from within {@link #advance}. */
  interface Shard {
    /** Whether the shard holds this point of the ring. A key of no columns hashes to 0. */
    boolean holds(long hash);

    /** Where operators keep their input. {@link Plan#layoutOf} says how. */
    LsmTree state();

    /** Takes long work that no version waits for. The flow is advanced again after each. */
    default Offload offload() {
      return Offload.NONE;
    }

    /** Its part of what the node may hold of recent changes. */
    default long recentBytesMax() {
      return Long.MAX_VALUE / 4;
    }

    /** Its part of what the disks have room for. {@link #recentBytesMax} is never more. */
    default long diskBytesMax() {
      return Long.MAX_VALUE / 4;
    }

    /**
     * Whether the state of operators that were made under a plan version may be wrong as an open
     * epoch begins. They halt. Whatever holds for one version must hold for the earlier ones.
     */
    default boolean isDistrusted(long epoch, int planVersion) {
      return false;
    }

    /** The part of the ring that it holds, from 0 to 1. */
    double ringShare();

    /**
     * This shard's rows of a table whose keys hash onto an arc, as they were before an epoch that
     * is not finished yet. It need give only what is demanded, and a row may come with its
     * retraction.
     */
    void scanTable(RelationId table, long epoch, Arc arc, ScanDemand demand, Consumer<Batch> rows);

    /**
     * Says that the next steps will ask for a table's {@link #expiredRows}. It keeps the stores.
     */
    default void willReadExpired(RelationId table) {}

    /** The rows that a table's horizon has passed in an open epoch. */
    default Steps expiredRows(RelationId table, long epoch) {
      return _ -> false;
    }

    /**
     * This shard's part of a route, which is a number from 0. In each epoch, every shard sends once
     * on each of the same routes, with no sections if it has nothing.
     */
    void send(int route, long epoch, List<Section> sections);

    /**
     * Changes to a watched view. They need not be consolidated, and may come in several calls. A
     * view that has halted gives a row of {@link Marks#halted} in their place.
     */
    void changed(RelationId view, long epoch, Batch changes);

    /**
     * Asks it to hold a view's changes so far in less memory. All its changes in this epoch are
     * rows of the last version or of the new one, and none of a state in between.
     *
     * @return what those take now that it had not packed before, unless it has left them alone
     */
    default OptionalLong pack(RelationId view, long epoch) {
      return OptionalLong.empty();
    }

    /** A stage has given all the changes of its views in this epoch. */
    void stageFinished(int stage, long epoch);

    /**
     * Whether it reads a replaced view's last version as this open epoch begins, so that all
     * earlier ones must have finished.
     */
    default boolean comparesVersionsAt(long epoch) {
      return false;
    }

    /** Every stage has finished this epoch, and nothing more will be sent in it. */
    void epochFinished(long epoch);
  }

  /**
   * Sets the logged time of the epochs that are opened or loaded from now on. Views that read the
   * time change in the epoch in which it does.
   */
  void setTime(long micros);

  /**
   * Sets the tables' horizons for the epochs that are opened from now on, and for the next cut that
   * it is loaded or warmed at. The rows that expire are not among a table's changes.
   */
  void setHorizons(Map<RelationId, TableHorizon> horizons);

  /** Whether the operators that it runs now expire by the retentions of a plan. */
  boolean hasRetentionsOf(Plan plan);

  /** Names the rows that operators will read as the horizons move from some times to others. */
  void expectExpiry(
      Map<RelationId, TableHorizon> from,
      Map<RelationId, TableHorizon> to,
      ExpiryReadAhead.Expectations expectations);

  /**
   * Starts the next epoch. Epochs count from 1, with no gap. If a view is new in {@code plan}, its
   * changes in this epoch are all its rows so far.
   *
   * @param watched the views whose changes in this epoch are wanted: the same object until it
   *     changes
   * @param tableChanges the weighted rows of the tables that changed on this shard
   */
  void open(long epoch, Plan plan, Set<RelationId> watched, Map<RelationId, Batch> tableChanges);

  /**
   * All that every shard sent to this one on a route. Epochs may come out of order. A repeat is
   * ignored, and so is anything for a finished epoch.
   */
  void deliver(int route, long epoch, List<Section> sections);

  /** Works for about a millisecond's worth of rows, and says whether there is more to do now. */
  boolean advance();

  /**
   * The shard goes on in a new routing term.
   *
   * @param firstLiveEpoch the first that no shard had closed by then
   */
  void beginTerm(long firstLiveEpoch, boolean isShadow);

  /** No shard will replay this epoch, or an earlier one. */
  void safe(long cut);

  /**
   * While it is hurried, {@link #advance} takes the oldest epochs first, and leaves all that no
   * version waits for to {@link #sweep}.
   */
  void setHurried(boolean hurried);

  /** Whether there is work that no version waits for, such as input to views that nobody reads. */
  boolean needsSweeping();

  /** Does a little of that. If it is left for long, {@link #advance} does it. */
  void sweep();

  /**
   * This shard's part of a view at a version that the view's stage has finished, and that is not
   * forgotten. A row may come more than once and with a negative weight, but the weights add up to
   * this shard's part, in which none is negative. Returns false, with no rows, if the view is gone.
   * Throws an error for the client if the view has halted or is suspended, and lacks that version.
   */
  default boolean scan(RelationId view, long version, Consumer<Batch> rows) {
    return scan(view, 0, version, Optional.empty(), rows);
  }

  /**
   * The same, but only for some keys of the view's {@link ViewIndex} if any are given. The rows
   * have their sort columns too if {@code width} is more than the view shows.
   */
  boolean scan(
      RelationId view, int width, long version, Optional<Probe> keys, Consumer<Batch> rows);

  /** Begins a {@link #scan} of a view that is there. */
  SlicedScan scanInSlices(RelationId view, int width, long version);

  /** The same, without sort columns. */
  default SlicedScan scanInSlices(RelationId view, long version) {
    return scanInSlices(view, 0, version);
  }

  /** The same for some keys. Empty if each has few rows, so that {@link #scan} will be brief. */
  Optional<SlicedScan> lookUpInSlices(
      RelationId view, int width, long version, Probe keys, boolean isIndex);

  /** One that is only {@linkplain Planner#retire retired} is neither this nor live. */
  boolean isSuspended(RelationId view);

  /** Whether a view is suspended or retired, and this is its last version. */
  boolean endsAt(RelationId view, long version);

  /** Whether it has this view, and still keeps it up to date. */
  boolean isLive(RelationId view);

  /** As of the last epoch that has finished. It has bytes only if it is to {@code measure}. */
  Survey survey(boolean measure);

  List<OperatorUse> uses();

  /** The CPU time since the last call, or of at most the last few seconds. */
  CpuPeriod takeCpuPeriod();

  /** The halts that no suspension has followed yet. Any thread may ask. */
  List<Overrun> overruns();

  /** The last epoch in which a stage has come near to halting for its size. Any thread may ask. */
  long lastLargeEpoch();

  /**
   * An epoch that all stages which a table or view depends on have finished, if those are ahead of
   * others. Otherwise it may be 0. Any thread may ask.
   */
  long finishedFor(RelationId relation, boolean isTable);

  /** The same for each {@linkplain Plan#stageOf stage}. Not to be changed. */
  Map<Integer, Long> finishedByStage();

  /** No version below this one will be scanned again. */
  void forgetBefore(long version);

  /** About how much memory it holds for reads of recent versions, and as input that waits. */
  long recentBytes();

  /** About how much memory the operators' state holds. */
  long bytes();

  /**
   * Evicts operators' caches until about {@code wantedBytes} are free. If past windows give {@code
   * neededBytes}, nothing else goes. It goes by the last {@link #bytes}.
   */
  Eviction shrink(long neededBytes, long wantedBytes);

  /** Lets caches that were evicted fill again, as far as this room holds them. */
  void regrow(long roomBytes);

  /**
   * Brings the operators' caches up to date with a checkpoint that follows the tree's cut. No epoch
   * has been opened. The result does a step of that, and says whether more may be left. What it
   * adds to the tree is to be replaced by that checkpoint.
   *
   * @param plan that of the checkpoint's cut, or of a later one
   */
  BooleanSupplier warm(Plan plan, Set<RelationId> watched, Increment.Reader increment);

  /** Drops all that {@link #warm} has cached, even in the middle of that work. */
  void dropCaches();

  /**
   * Takes back the rows of a store that {@link Plan#isLoaded}, in any order. The store is live in
   * {@code plan}, which is that of the epoch being loaded. No epoch has been opened.
   */
  void load(Plan plan, long store, Batch rows);

  /**
   * Takes the rows of such a store while it runs, from files that it is about to read in place of
   * its own rows. An earlier owner may have saved those after a meter had halted an operator that
   * has not halted here.
   */
  void inheritHalts(long store, Batch rows);

  /**
   * All rows up to an epoch are loaded, so the flow is as if it had finished that one. Next comes
   * {@link #open}, or a load to a later epoch.
   */
  void loaded(Plan plan, long epoch);
}
