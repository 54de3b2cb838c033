package dev.dunlin.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when rows may be sent. The cluster does not order two unanswered writes, so a row whose
 * key is in an earlier unanswered write waits for it. All other rows pass, even those of its own
 * write.
 */
final class WriteOrder {
  /**
   * A shard forgets a producer's old sequence numbers, and then cannot tell a repeat from a new
   * write. So no write is sent this far ahead of the oldest unanswered one.
   */
  static final int SEQUENCES_AHEAD_MAX = 4096;

  /**
   * One turn for a whole write, or two: the first for the rows that are free, and the second for
   * {@code heldRows}.
   */
  record Entry(List<Turn> turns, BitSet heldRows) {}

  /** The place in the order of one part of a write. */
  static final class Turn {
    private final long number;
    private final List<Turn> followers = new ArrayList<>();
    private final CompletableFuture<Long> sequence = new CompletableFuture<>();
    private int awaited;
    private boolean followsDoubt;

    private Turn(long number) {
      this.number = number;
    }

    /** Waits until the write may be sent, and gives its sequence number. */
    long await() {
      return sequence.join();
    }

    /** Waits for at most this long, and says whether the write may be sent. */
    boolean becomesDueIn(long nanos) {
      return isDue()
          || sequence
              .thenApply(_ -> true)
              .completeOnTimeout(false, nanos, TimeUnit.NANOSECONDS)
              .join();
    }

    boolean isDue() {
      return sequence.isDone();
    }

    /** Once due: whether an earlier write of one of its keys may yet land, after this one. */
    boolean followsDoubt() {
      return followsDoubt;
    }
  }

  private final LastWriters lastWriters = new LastWriters();
  private final Map<Long, Turn> unanswered = new LinkedHashMap<>();
  private final Deque<Turn> awaitingSequence = new ArrayDeque<>();
  private final TreeSet<Long> sequencesOut = new TreeSet<>();
  private long lastNumber;
  private long lastSequence;
  private long searchSteps;

  synchronized Entry enter(long[] keyHashes) {
    lastWriters.reserve(keyHashes.length, this::unansweredNumbers);
    Turn free = new Turn(++lastNumber);
    Turn held = new Turn(++lastNumber);
    BitSet heldRows = new BitSet();
    for (int row = 0; row < keyHashes.length; row++) {
      long before = lastWriters.swap(keyHashes[row], free.number);
      Turn earlier = before == LastWriters.NONE ? null : unanswered.get(before);
      if (earlier != null || before == held.number) {
        lastWriters.swap(keyHashes[row], held.number);
        heldRows.set(row);
        follow(earlier, held);
      }
    }
    List<Turn> turns = new ArrayList<>();
    if (heldRows.isEmpty() || heldRows.cardinality() < keyHashes.length) {
      turns.add(free);
      awaitingSequence.add(free);
    }
    if (!heldRows.isEmpty()) {
      turns.add(held);
    }
    turns.forEach(turn -> unanswered.put(turn.number, turn));
    release();
    return new Entry(turns, heldRows);
  }

  /** One turn for all of a write, which waits if any of its rows must. */
  synchronized Entry enterWhole(long[] keyHashes) {
    lastWriters.reserve(keyHashes.length, this::unansweredNumbers);
    Turn turn = new Turn(++lastNumber);
    for (long hash : keyHashes) {
      follow(unanswered.get(lastWriters.swap(hash, turn.number)), turn);
    }
    BitSet heldRows = new BitSet();
    if (turn.awaited == 0) {
      awaitingSequence.add(turn);
    } else {
      heldRows.set(0, keyHashes.length);
    }
    unanswered.put(turn.number, turn);
    release();
    return new Entry(List.of(turn), heldRows);
  }

  /** For a further write within a turn that is due. The turn's own number stays the older. */
  synchronized long nextSequence() {
    searchSteps++;
    return ++lastSequence;
  }

  /** How many such writes there have been. */
  synchronized long searchSteps() {
    return searchSteps;
  }

  /** Ends a turn that was due. {@code inDoubt} says that the write's outcome is unknown. */
  synchronized void leave(Turn turn, boolean inDoubt) {
    unanswered.remove(turn.number);
    sequencesOut.remove(turn.await());
    for (Turn follower : turn.followers) {
      follower.followsDoubt |= inDoubt || turn.followsDoubt;
      if (--follower.awaited == 0) {
        awaitingSequence.add(follower);
      }
    }
    release();
  }

  /** Ends a turn whose write will not be sent. Its followers still wait for what it waits for. */
  void skip(Turn turn) {
    var _ = turn.sequence.thenRunAsync(() -> leave(turn, false), Producer.VIRTUAL_THREADS);
  }

  private static void follow(@Nullable Turn earlier, Turn later) {
    if (earlier != null
        && (earlier.followers.isEmpty() || earlier.followers.getLast().number != later.number)) {
      earlier.followers.add(later);
      later.awaited++;
    }
  }

  private void release() {
    while (!awaitingSequence.isEmpty()
        && (sequencesOut.isEmpty() || lastSequence - sequencesOut.first() < SEQUENCES_AHEAD_MAX)) {
      sequencesOut.add(++lastSequence);
      awaitingSequence.remove().sequence.complete(lastSequence);
    }
  }

  private LongPredicate unansweredNumbers() {
    long oldest = unanswered.isEmpty() ? lastNumber : unanswered.keySet().iterator().next();
    BitSet open = new BitSet();
    unanswered.keySet().forEach(number -> open.set(Math.toIntExact(number - oldest)));
    return number -> number >= oldest && open.get((int) (number - oldest));
  }
}
