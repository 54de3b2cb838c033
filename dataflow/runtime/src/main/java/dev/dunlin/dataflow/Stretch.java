package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import dev.dunlin.operators.state.InputPart;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows that came for one stage in some epochs, for its operators that nobody reads. Once it is
 * closed they are split, and each operator stores its share as the input of the last epoch. The
 * rows stay for as long as a version inside the stretch can be read.
 */
final class Stretch {
  /** The most rows that are split in one step, unless one epoch brought more. */
  private static final int STEP_ROWS = 8_192;

  /** What storing for an operator costs before its first row, counted in rows. */
  private static final int OPERATOR_COST_ROWS = 16;

  final BitSet waiting;
  final long firstEpoch;

  /** Lets the next checkpoint go ahead. */
  final Runnable release;

  long lastEpoch;
  long rowCount;
  long bytes;

  private final IntObjectHashMap<Running> operators;
  private final Map<Integer, Lane> lanes = new LinkedHashMap<>();

  /** The shares that have been split off, and are not stored yet. */
  private final Map<Integer, List<InputPart>> shares = new LinkedHashMap<>();

  private static final class Lane {
    final Splitter splitter;
    final List<Batch> batches = new ArrayList<>();
    final LongArrayList epochs = new LongArrayList();
    int splitCount;

    Lane(Splitter splitter) {
      this.splitter = splitter;
    }
  }

  Stretch(BitSet waiting, long firstEpoch, Runnable release, IntObjectHashMap<Running> operators) {
    this.release = release;
    this.waiting = waiting;
    this.firstEpoch = firstEpoch;
    this.operators = operators;
    lastEpoch = firstEpoch;
  }

  /** The plan is the same in all its epochs. */
  void add(long epoch, Section section, Splitter splitter) {
    Lane lane = lanes.computeIfAbsent(section.lane(), _ -> new Lane(splitter));
    lane.batches.add(section.rows());
    lane.epochs.add(epoch);
    lastEpoch = epoch;
    rowCount += section.rows().size();
    bytes += RowBytes.onHeap(section.rows());
  }

  /** Does a step of the storing. Says how many rows that took, which is 0 once all are stored. */
  long advance() {
    long workRows = splitSome();
    if (workRows > 0 || shares.isEmpty()) {
      return workRows;
    }
    return OPERATOR_COST_ROWS + storeShare(shares.keySet().iterator().next());
  }

  /** Stores one operator's share now, if that has not been done. */
  void store(int operator) {
    while (splitSome() > 0) {
      // Its rows may be in any lane.
    }
    storeShare(operator);
  }

  /** One operator's input in the epochs up to a version. */
  List<InputPart> inputOf(int operator, long version) {
    List<InputPart> input = new ArrayList<>();
    for (Lane lane : lanes.values()) {
      int count = 0;
      while (count < lane.epochs.size() && lane.epochs.get(count) <= version) {
        count++;
      }
      if (count > 0) {
        lane.splitter.split(
            Batch.concat(lane.batches.subList(0, count)),
            number -> number == operator,
            (_, part, rows) -> input.add(new InputPart(part, rows)));
      }
    }
    return input;
  }

  private long splitSome() {
    for (Lane lane : lanes.values()) {
      int from = lane.splitCount;
      long count = 0;
      while (lane.splitCount < lane.batches.size() && count < STEP_ROWS) {
        count += lane.batches.get(lane.splitCount++).size();
      }
      if (lane.splitCount > from) {
        lane.splitter.split(
            lane.splitter.fold(Batch.concat(lane.batches.subList(from, lane.splitCount))),
            waiting::get,
            (operator, part, rows) ->
                shares
                    .computeIfAbsent(operator, _ -> new ArrayList<>(2))
                    .add(new InputPart(part, rows)));
        return 1 + count;
      }
    }
    return 0;
  }

  private long storeShare(int number) {
    List<InputPart> share = shares.remove(number);
    Running operator = operators.get(number);
    if (share == null || operator == null) {
      return 0;
    }
    StateHolder holder = (StateHolder) operator.holder;
    share.forEach(part -> holder.add(part.number(), part.rows()));
    while (holder.absorb(lastEpoch)) {
      // A share has few slices.
    }
    operator.weigh();
    operator.rowCount += InputPart.rowCount(share);
    return InputPart.rowCount(share);
  }
}
