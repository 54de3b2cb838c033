package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Empties the backlogs and timelines of what no scan can need. Each is visited only once in a round
 * of epochs, so that its waiting input is worth applying, and each epoch visits an even share of
 * them.
 */
final class Sweeper {
  static final int ROUND_EPOCHS = 32;
  static final int SLICE_ROWS = 4096;
  private static final int PATIENCE_EPOCHS = ROUND_EPOCHS / 2;

  /** The operators whose timelines are not empty, by their turn in the round. */
  private final List<List<Running>> byTurn = new ArrayList<>();

  private final Deque<Running> due = new ArrayDeque<>();
  private long oldestVersion;

  /** How many epochs in a row have found work left over. */
  private int lateEpochs;

  /** By the first lane of their family. None is empty. */
  private final Map<Integer, Backlog> backlogs = new TreeMap<>();

  private final Deque<Integer> dueBacklogs = new ArrayDeque<>();

  /** The operators that may have rows in a backlog. */
  private final BitSet behind = new BitSet();

  private final BitSet neverWaiting = new BitSet();
  private final IntObjectHashMap<Running> operators;

  Sweeper(IntObjectHashMap<Running> operators) {
    this.operators = operators;
    for (int turn = 0; turn < ROUND_EPOCHS; turn++) {
      byTurn.add(new ArrayList<>());
    }
  }

  /** To be called when an operator's timeline has grown. */
  void track(Running operator) {
    if (!operator.tracked) {
      operator.tracked = true;
      byTurn.get(operator.number % ROUND_EPOCHS).add(operator);
    }
  }

  /** Puts off the rows of a section that are for operators which can wait, and gives the others. */
  Batch putOff(long epoch, Inlet inlet, Section section, IntPredicate canWait) {
    Batch tagged = section.rows();
    long[] tags = ((LongColumn) tagged.column(0)).values();
    int[] waiting = new int[tags.length];
    int[] urgent = new int[tags.length];
    int waitingCount = 0;
    boolean waits = false;
    for (int row = 0; row < tags.length; row++) {
      if (row == 0 || tags[row] != tags[row - 1]) {
        waits = canWait.test((int) tags[row]);
        if (waits) {
          behind.set((int) tags[row]);
        }
      }
      if (waits) {
        waiting[waitingCount++] = row;
      } else {
        urgent[row - waitingCount] = row;
      }
    }
    if (waitingCount == 0) {
      return tagged;
    }
    backlogs
        .computeIfAbsent(inlet.firstLane(), _ -> new Backlog(inlet instanceof Inlet.Rows))
        .add(epoch, section.lane() - inlet.firstLane(), tagged, waiting, waitingCount);
    return tagged.gather(urgent, 0, tags.length - waitingCount);
  }

  /** Notes whether an operator's input must be applied at once, whatever is watched. */
  void review(Node node) {
    // Rows from a join that multiplies could pile up to a long stall. Those of a split aggregate
    // would wait in several backlogs, and leave them out of step.
    Operator operator = node.operator();
    neverWaiting.set(
        operator.number(), node.hasFeeds() || operator.lineage().amplified() || operator.isSplit());
  }

  boolean mayWait(int operator) {
    return !neverWaiting.get(operator);
  }

  void untrack(Running operator) {
    if (operator.tracked && !byTurn.get(operator.number % ROUND_EPOCHS).remove(operator)) {
      due.remove(operator);
    }
  }

  /** Takes the oldest version that may be scanned. Every stage has finished it. */
  void forgetBefore(long version) {
    oldestVersion = Math.max(oldestVersion, version);
  }

  long bytes() {
    return backlogs.values().stream().mapToLong(Backlog::bytes).sum()
        + Stream.concat(byTurn.stream().flatMap(List::stream), due.stream())
            .mapToLong(operator -> operator.timeline.bytes())
            .sum();
  }

  boolean hasWork() {
    return !due.isEmpty() || !dueBacklogs.isEmpty();
  }

  boolean isOverdue() {
    return lateEpochs > PATIENCE_EPOCHS;
  }

  void takeTurn(long epoch) {
    lateEpochs = hasWork() ? lateEpochs + 1 : 0;
    List<Running> turn = byTurn.get((int) (epoch % ROUND_EPOCHS));
    due.addAll(turn);
    turn.clear();
    for (int lane : backlogs.keySet()) {
      if ((lane + epoch) % ROUND_EPOCHS == 0) {
        dueBacklogs.add(lane);
      }
    }
  }

  /** Applies what an operator has waiting up to an epoch, as cheaply as later scans allow. */
  void catchUp(Running operator, long through) {
    if (behind.get(operator.number)) {
      behind.clear(operator.number);
      Backlog backlog = backlogs.get(operator.node.operator().inlets().getFirst().firstLane());
      if (backlog != null) {
        backlog.giveTo(operator);
        track(operator);
      }
    }
    operator.timeline.forgetBefore(Math.min(oldestVersion, through));
    operator.timeline.catchUp(through);
  }

  /** Works on about this many rows at most, and says how many it did work on. */
  long advance(long budgetRows) {
    long workRows = 0;
    while (workRows < budgetRows && hasWork()) {
      workRows += 1 + (due.isEmpty() ? deal(dueBacklogs.removeFirst()) : sweep(due.removeFirst()));
    }
    return workRows;
  }

  private long sweep(Running operator) {
    long rowCount = operator.timeline.applySome(oldestVersion);
    if (rowCount > 0) {
      due.addFirst(operator);
      return rowCount;
    }
    operator.timeline.forgetBefore(oldestVersion);
    operator.tracked = false;
    if (!operator.timeline.isEmpty()) {
      track(operator);
    }
    return 0;
  }

  private long deal(int lane) {
    Backlog backlog = backlogs.get(lane);
    if (backlog == null) {
      return 0;
    }
    long rowCount = backlog.deal(oldestVersion, this::sweepSoon);
    if (backlog.isEmpty()) {
      backlogs.remove(lane);
    } else if (backlog.hasRowsThrough(oldestVersion)) {
      dueBacklogs.addFirst(lane);
    }
    return rowCount;
  }

  private @Nullable Timeline sweepSoon(int number) {
    Running operator = operators.get(number);
    if (operator != null && !operator.tracked) {
      operator.tracked = true;
      due.add(operator);
    }
    return operator == null ? null : operator.timeline;
  }
}
