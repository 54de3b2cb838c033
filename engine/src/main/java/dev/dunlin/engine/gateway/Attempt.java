package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.engine.rules.Ledger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * One attempt to save all of a write in one epoch.
 *
 * <pre>
 * reserving   each shard promises to keep an epoch open, and the highest of those is chosen
 * preparing   each logs its pieces in that epoch, judges them, and changes nothing
 * deciding    all have passed, so one shard logs a {@link Command.Decide} and the epoch may close
 * </pre>
 *
 * <p>The epoch's barrier then tells every shard, and this node, whether the attempt has won. It is
 * made from the logs, so nothing is left to do if this node dies at any step.
 */
final class Attempt {
  /** Hears once how an attempt has ended. */
  interface Listener {
    void won(PendingWrite write, long epoch, List<Answer> answers);

    /** Nothing is saved, and another attempt may do better. */
    void lost(PendingWrite write);

    void rejected(PendingWrite write, SqlException error);

    /** Nothing is saved, and the client has left. */
    void orphaned(PendingWrite write);

    /** This node has skipped the barrier. */
    void missed(PendingWrite write);
  }

  /** What a piece comes to if the attempt wins. The strand is the write's own. */
  record Answer(Strand strand, Outcome.Applied applied) {}

  /** {@code ahead} is a copy of the strand, which has got to this piece. */
  private record Sent(Strand strand, Strand ahead) {}

  private final long id;
  private final PendingWrite write;
  private final Desk desk;
  private final Budget budget;
  private final Listener listener;
  private final Map<Long, Attempt> byTicket;
  private final long startMillis;
  private final SequencedSet<ShardId> held = new LinkedHashSet<>();
  private final Set<ShardId> unreserved = new HashSet<>();
  private final Map<Long, Optional<Sent>> unanswered = new HashMap<>();
  private final List<Strand.Piece> pieces = new ArrayList<>();
  private final List<Answer> answers = new ArrayList<>();
  private final Set<Long> rivals = new TreeSet<>();
  private long epoch;
  private boolean isDeciding;

  /** It keeps itself in {@code byTicket} under each ticket that it awaits an answer to. */
  Attempt(
      PendingWrite write,
      Desk desk,
      Budget budget,
      Map<Long, Attempt> byTicket,
      Listener listener) {
    this.write = write;
    this.desk = desk;
    this.budget = budget;
    this.byTicket = byTicket;
    this.listener = listener;
    id = desk.newTicket();
    startMillis = desk.nowMillis();
  }

  void start() {
    byTicket.put(id, this);
    write.open.keySet().forEach(strand -> held.add(strand.shard.id()));
    write.naming.ifPresent(naming -> held.add(home(naming)));
    unreserved.addAll(held);
    for (ShardId shard : List.copyOf(held)) {
      send(shard, reservation(shard));
    }
  }

  /** From then on it may be saved, and only the barrier tells. */
  boolean isDeciding() {
    return isDeciding;
  }

  void reserved(Message.Reserved reserved) {
    if (!unreserved.remove(reserved.shard())) {
      return;
    }
    epoch = Math.max(epoch, reserved.epoch());
    if (unreserved.isEmpty()) {
      write.firstEpoch = Math.min(write.firstEpoch, epoch);
      write.open.keySet().forEach(strand -> prepare(new Sent(strand, strand.copy())));
      write.naming.ifPresent(this::prepare);
    }
  }

  void answered(Message.Written written) {
    byTicket.remove(written.ticket());
    Optional<Sent> sent = requireNonNull(unanswered.remove(written.ticket()));
    switch (written.outcome()) {
      case Outcome.Prepared prepared -> {
        rivals.addAll(prepared.rivals());
        sent.ifPresent(piece -> passed(piece, (Outcome.Applied) prepared.outcome()));
        if (unanswered.isEmpty()) {
          decide();
        }
      }
      case Outcome.Rejected rejected -> listener.rejected(write, rejected.error());
      default -> listener.lost(write);
    }
  }

  /** Ends it, if it is deciding and its barrier has come. */
  void review(Ledger ledger) {
    if (!isDeciding || ledger.current() <= epoch) {
      return;
    }
    Optional<List<Long>> winners = ledger.winnersOf(epoch);
    if (winners.isEmpty()) {
      listener.missed(write);
    } else if (winners.get().contains(id)) {
      pieces.forEach(piece -> budget.saved(piece, epoch, startMillis));
      pieces.clear();
      listener.won(write, epoch, answers);
    } else {
      isDeciding = false;
      listener.lost(write);
    }
  }

  /** Gives back all that it holds. */
  void close() {
    byTicket.remove(id);
    unanswered.keySet().forEach(byTicket::remove);
    pieces.forEach(budget::abandon);
    releaseAll();
  }

  private void passed(Sent sent, Outcome.Applied applied) {
    answers.add(new Answer(sent.strand(), applied));
    var _ = sent.ahead().advance(applied.to());
    if (!sent.ahead().isDone()) {
      prepare(sent);
    }
  }

  private void prepare(Sent sent) {
    Strand.Piece piece = sent.ahead().next(desk);
    pieces.add(piece);
    budget.take(piece);
    budget.noteRows(sent.strand().write.request().table().id(), piece.rowCount());
    prepare(
        sent.strand().shard.id(), Optional.of(sent), OptionalLong.empty(), piece.command().array());
  }

  private void prepare(Database.Naming naming) {
    ShardId home = home(naming);
    Command receipt =
        new Command.Register(desk.place().self(), id, naming.name(), home, naming.description());
    prepare(home, Optional.empty(), naming.token(), receipt.encode());
  }

  private void prepare(ShardId shard, Optional<Sent> sent, OptionalLong token, byte[] piece) {
    long ticket = desk.newTicket();
    unanswered.put(ticket, sent);
    byTicket.put(ticket, this);
    send(
        shard,
        new Message.AppendIn(
            reservation(shard), epoch, Command.Prepare.encode(ticket, id, epoch, token, piece)));
  }

  private void decide() {
    if (write.isOrphan(false)) {
      listener.orphaned(write);
      return;
    }
    isDeciding = true;
    ShardId shard = held.removeFirst();
    Command decision = new Command.Decide(id, write.firstEpoch, List.copyOf(rivals));
    send(shard, new Message.Conclude(release(shard), new Bytes(decision.encode())));
    releaseAll();
  }

  private void releaseAll() {
    held.forEach(shard -> send(shard, release(shard)));
    held.clear();
  }

  private ShardId home(Database.Naming naming) {
    return Registrations.homeOf(naming.name(), desk.place().ring());
  }

  private Message.Reserve reservation(ShardId shard) {
    return new Message.Reserve(shard, desk.place().self(), id);
  }

  private Message.Release release(ShardId shard) {
    return new Message.Release(shard, desk.place().self(), id);
  }

  /** A shard that has split since has forgotten its promise, with the roster. */
  private void send(ShardId shard, Message message) {
    Cluster cluster = desk.cluster();
    if (cluster != null && desk.place().ring().has(shard)) {
      cluster.sendToOwner(shard, message);
    }
  }
}
