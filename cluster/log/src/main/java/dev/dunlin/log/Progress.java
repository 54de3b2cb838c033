package dev.dunlin.log;

import dev.dunlin.core.NodeId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far one other keeper has got, as the owner sees it. It sends the keeper what it lacks.
 *
 * <pre>
 * silent     it has not reported in this term, and is sent nothing
 * current    it is sent each record at once
 * behind     its window is full. Each acknowledgment makes room for the next piece
 * </pre>
 *
 * <p>A keeper that stalls thus costs its owner one window, in the queue of its link. Nothing else
 * is kept for it: what it missed is read from the disk again, and if that has been trimmed, it goes
 * on from the new base.
 */
final class Progress {
  /** With two, the keeper syncs one piece while the next travels. */
  private static final int WINDOW_PIECES = 2;

  /** Records up to an index, which have been sent and not yet acknowledged. */
  private record Flight(long last, long bytes) {}

  final NodeId node;
  private final int shard;
  private final Storage storage;
  private final Post post;
  private final boolean isNeeded;
  private final Deque<Flight> flights = new ArrayDeque<>();
  private long flyingBytes;

  /** Its copy when it reported. Dropped once the owner knows what they share. */
  private @Nullable Lineage reported;

  private boolean isPlaced;
  private long sent;
  private long synced;
  private long toldCommitted;

  /** {@code isNeeded} says whether every commit takes this keeper. */
  Progress(NodeId node, boolean isNeeded, int shard, Storage storage, Post post) {
    this.node = node;
    this.isNeeded = isNeeded;
    this.shard = shard;
    this.storage = storage;
    this.post = post;
  }

  /** The last index that it has synced, of the owner's log in this term. */
  long synced() {
    return synced;
  }

  /** Only the owner changes a keeper's copy, so a report stays true however late it comes. */
  void hear(Lineage copy) {
    if (!isPlaced) {
      reported = copy;
    }
  }

  /** Returns whether that is news. */
  boolean acknowledge(long index) {
    if (index <= synced) {
      return false;
    }
    synced = index;
    while (!flights.isEmpty() && flights.getFirst().last() <= index) {
      flyingBytes -= flights.removeFirst().bytes();
    }
    return true;
  }

  /** Sends what there is room for, up to {@code last}, of a log that has its opening record. */
  void send(long opening, long last) {
    RecordIndex own = storage.recordIndex(shard);
    if (reported != null) {
      sent = Math.max(reported.baseIndex(), own.sharedWith(reported));
      reported = null;
      isPlaced = true;
    }
    // Every holder has been told of the base, and drops a copy that does not reach it.
    sent = Math.max(sent, own.base().index());
    while (isPlaced && sent < last && hasRoom(opening)) {
      List<LogRecord> piece = storage.readPiece(shard, sent + 1, last);
      sent += piece.size();
      long bytes = piece.stream().mapToLong(LogRecord::storedBytes).sum();
      flights.add(new Flight(sent, bytes));
      flyingBytes += bytes;
      post.send(node, new Note.Records(shard, piece));
    }
  }

  /** Tells it of no more than it has been sent, so that these notes too stop when it stalls. */
  void tellCommitted(long committed) {
    long index = Math.min(committed, sent);
    if (isPlaced && index > toldCommitted) {
      toldCommitted = index;
      post.send(node, new Note.Committed(shard, index));
    }
  }

  /**
   * Earlier terms go one piece at a time: a newcomer may be nearly out of disk, and judges its room
   * only by what it has written. What a needed keeper lacks of this term is uncommitted, so the
   * owner's user already bounds it, and a window would only slow large writes.
   */
  private boolean hasRoom(long opening) {
    return sent < opening
        ? flights.isEmpty()
        : isNeeded || flyingBytes < WINDOW_PIECES * storage.pieceBytes();
  }
}
