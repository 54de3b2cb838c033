package dev.dunlin.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies deltas from other holders, one errand at a time. A long delta comes in pieces, and what
 * has come is kept from one roster to the next.
 *
 * <pre>
 * idle -> wanting -> (copying ->) syncing -> idle;   wanting, copying -> resting -> idle
 * </pre>
 */
final class Fetcher {
  /** Pieces that may be on their way, or waiting for the disk. */
  private static final int WINDOW_PIECES = 4;

  /** A log's message may have to wait behind what one ask brings. */
  private static final int ASK_BYTES_MAX = 256 << 10;

  /** After a refusal or a bad copy, time for the source to find out and say what it really has. */
  private static final long REST_MILLIS = 100;

  /** A long wait for a turn may end early, when another pacer takes over. */
  private static final long TURN_CHECK_MILLIS = 1_000;

  private static final long NO_REQUEST = 0;

  private static final class Copy {
    final Label label;
    final DeltaWriter writer;
    final Room.Claim claim;
    final Map<Long, byte[]> early = new HashMap<>();
    long asked;
    long drained;

    Copy(Label label, DeltaWriter writer, Room.Claim claim) {
      this.claim = claim;
      this.label = label;
      this.writer = writer;
    }
  }

  private final Host host;
  private final ShardId shard;
  private final Chain chain;
  private final boolean waitsForRoom;
  private final Runnable wake;

  /** For the answer to a want, until that is on the disk. */
  private Room.Claim answerClaim;

  private boolean wantsRoom;
  private long request = NO_REQUEST;
  private @Nullable NodeId source;
  private @Nullable Copy copy;
  private int unsyncedCount;
  private boolean resting;
  private boolean waitingForTurn;
  private Pacer pacer;

  /**
   * @param waitsForRoom false for new deltas, without which no cut gets safe and no room comes back
   */
  Fetcher(Host host, ShardId shard, Chain chain, boolean waitsForRoom, Runnable wake) {
    this.waitsForRoom = waitsForRoom;
    this.host = host;
    this.shard = shard;
    this.chain = chain;
    this.wake = wake;
    pacer = host.fullSpeed;
    answerClaim = host.room.noClaim();
  }

  /** The roster has ended, so no answer will come. */
  void interrupt() {
    answerClaim.release();
    request = NO_REQUEST;
  }

  void abandon() {
    request = NO_REQUEST;
    if (copy != null) {
      copy.writer.abandon();
      copy.claim.release();
      copy = null;
    }
  }

  /** Whether it has waited for room since the last call. */
  boolean takeWantsRoom() {
    boolean wanted = wantsRoom;
    wantsRoom = false;
    return wanted;
  }

  /** Asks for whatever may be asked for now. */
  void advance(Peers peers, Pacer turns, Supplier<Optional<Peers.Errand>> plan) {
    pacer = turns;
    if (copy != null
        && (copy.claim.isOverdrawn() || !(chain.lacks(copy.label) && resume(copy, peers)))) {
      abandon();
    }
    if (copy != null) {
      askForPieces(copy);
    } else if (request == NO_REQUEST && unsyncedCount == 0 && !resting) {
      answerClaim.release();
      plan.get().filter(_ -> hasTurn()).ifPresent(errand -> want(errand, peers));
    }
  }

  /** What the copy under way will add to the chain. */
  long comingBytes() {
    return copy == null ? 0 : copy.label.length();
  }

  private void want(Peers.Errand errand, Peers peers) {
    claim(peers.bytesOfAnswer(errand, host.settings.pieceBytes()))
        .ifPresent(claim -> {
          answerClaim = claim;
          request = host.nextNumber();
          source = errand.source();
          send(new Message.Want(request, errand.spans()));
        });
  }

  void take(Message.Bundle bundle, Peers peers) {
    if (bundle.request() != request) {
      return;
    }
    abandon();
    if (bundle.deltas().isEmpty()) {
      rest(peers);
    }
    for (Message.Whole delta : bundle.deltas()) {
      pacer.spend(Header.BYTES + delta.label().length(), Header.BYTES + delta.label().length());
      DeltaWriter writer = new DeltaWriter(host, chain.files);
      writer.append(delta.contents().array());
      finish(delta.label(), writer, peers);
    }
  }

  void take(Message.Offer offer) {
    if (offer.request() == request) {
      request = NO_REQUEST;
      Label label = offer.label();
      answerClaim.release();
      claim(label.length())
          .ifPresent(claim -> copy = new Copy(label, new DeltaWriter(host, chain.files), claim));
    }
  }

  void take(Message.Piece piece, Peers peers) {
    Copy current = copy;
    if (piece.request() != request || current == null || piece.offset() < current.writer.length()) {
      return;
    }
    DeltaWriter writer = current.writer;
    current.early.put(piece.offset(), piece.contents().array());
    for (byte[] next = current.early.remove(writer.length());
        next != null;
        next = current.early.remove(writer.length())) {
      writer.append(next);
      current.claim.wrote(writer.writtenBytes());
    }
    long length = writer.length();
    if (length == current.label.length()) {
      request = NO_REQUEST;
      copy = null;
      finish(current.label, writer, peers);
      current.claim.release();
      wake.run();
    } else {
      writer.whenDrained(() -> {
        current.drained = length;
        goOn();
      });
    }
  }

  /** Between the pieces of a copy nothing has changed that the replica needs to look at. */
  private void goOn() {
    if (copy != null && request != NO_REQUEST && !copy.claim.isOverdrawn()) {
      askForPieces(copy);
    } else {
      wake.run();
    }
  }

  /** Makes sure that a request stands for the rest of a copy. False if nobody has it any more. */
  private boolean resume(Copy current, Peers peers) {
    if (request == NO_REQUEST) {
      source = peers.holderOf(current.label, requireNonNull(source)).orElse(null);
      request = host.nextNumber();
      current.early.clear();
      current.asked = current.writer.length();
    }
    return source != null;
  }

  private void askForPieces(Copy current) {
    int pieceBytes = host.settings.pieceBytes();
    long limit =
        Math.min(current.label.length(), current.drained + (long) WINDOW_PIECES * pieceBytes);
    while (current.asked < limit && hasTurn()) {
      int length =
          (int)
              Math.min(Math.min(pieceBytes, ASK_BYTES_MAX), current.label.length() - current.asked);
      send(new Message.Ask(request, current.label, current.asked, length));
      current.asked += length;
      pacer.spend(length, current.label.length());
    }
  }

  private void finish(Label label, DeltaWriter writer, Peers peers) {
    if (!writer.matches(label)) {
      writer.abandon();
      send(new Message.Doubt(label));
      rest(peers);
    } else if (chain.lacks(label)) {
      unsyncedCount++;
      chain.liveBytes += waitsForRoom ? label.length() : 0;
      writer.finish(
          label,
          delta -> {
            unsyncedCount--;
            chain.add(delta);
          });
    } else {
      writer.abandon();
    }
  }

  private void rest(Peers peers) {
    peers.demote(requireNonNull(source));
    resting = true;
    host.loop.schedule(
        REST_MILLIS,
        () -> {
          resting = false;
          wake.run();
        });
  }

  private Optional<Room.Claim> claim(long bytes) {
    Optional<Room.Claim> claim =
        waitsForRoom
            ? host.room.claimCopy(bytes, chain.liveBytes + bytes)
            : Optional.of(host.room.noClaim());
    wantsRoom = claim.isEmpty();
    return claim;
  }

  private boolean hasTurn() {
    long waitMillis = pacer.waitMillis();
    if (waitMillis > 0 && !waitingForTurn) {
      waitingForTurn = true;
      host.loop.schedule(
          Math.min(waitMillis, TURN_CHECK_MILLIS),
          () -> {
            waitingForTurn = false;
            goOn();
          });
    }
    return waitMillis == 0;
  }

  private void send(Message message) {
    host.send(requireNonNull(source), shard, message);
  }
}
