package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.plan.StagingTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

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

  /** What a piece comes to if the attempt wins. The shard write is the write's own. */
  record Answer(ShardWrite shardWrite, Outcome.Applied applied) {}

  /** {@code ahead} is a copy of the shard write, which has got to the next piece to send. */
  private record Cursor(ShardWrite shardWrite, ShardWrite ahead) {}

  /** A piece, or with none the receipt, a seal or a guard. */
  private record Sent(ShardId shard, Optional<Cursor> cursor, int bytes) {}

  /** So much of the heap may be on its way at once. Links hold an eighth. */
  private static final int WINDOW_PART = 64;

  private final long id;
  private final PendingWrite write;
  private final GatewayContext gatewayContext;
  private final WriteAdmission writeAdmission;
  private final Listener listener;
  private final Map<Long, Attempt> byTicket;
  private final long startMillis;
  private final long holdMillis;
  private final Set<ShardId> held = new LinkedHashSet<>();
  private final Set<ShardId> unreserved = new HashSet<>();
  private final Deque<Cursor> ready = new ArrayDeque<>();
  private final Map<Long, Sent> unanswered = new HashMap<>();
  private final List<ShardWrite.Piece> pieces = new ArrayList<>();
  private final List<Answer> answers = new ArrayList<>();
  private final Set<Long> rivals = new TreeSet<>();
  private long unansweredBytes;
  private long epoch;
  private boolean isDeciding;
  private boolean hasReleased;

  /** It keeps itself in {@code byTicket} under each ticket that it awaits an answer to. */
  Attempt(
      PendingWrite write,
      long holdMillis,
      GatewayContext gatewayContext,
      WriteAdmission writeAdmission,
      Map<Long, Attempt> byTicket,
      Listener listener) {
    this.write = write;
    this.holdMillis = holdMillis;
    this.gatewayContext = gatewayContext;
    this.writeAdmission = writeAdmission;
    this.byTicket = byTicket;
    this.listener = listener;
    id = gatewayContext.newTicket();
    startMillis = gatewayContext.nowMillis();
  }

  void start() {
    byTicket.put(id, this);
    write.open.keySet().forEach(shardWrite -> held.add(shardWrite.shard.id()));
    write.kind.naming().ifPresent(naming -> held.add(home(naming)));
    if (write.kind.sealing().isPresent()
        || write
            .kind
            .definition()
            .filter(defining -> !defining.unchangedSince().isEmpty())
            .isPresent()) {
      gatewayContext.place().ring().roster().shards().forEach(shard -> held.add(shard.id()));
    }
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
      // Every shard must hear of the epoch, however large the pieces are.
      write.open.keySet().forEach(shardWrite -> prepare(new Cursor(shardWrite, shardWrite.copy())));
      fillWindow();
      write.kind.sealing().ifPresent(sealing -> held.forEach(shard -> prepare(shard, sealing)));
      write.kind.definition().ifPresent(defining -> held.forEach(shard -> guard(shard, defining)));
      write.kind.naming().ifPresent(this::prepare);
    }
  }

  void answered(Message.Written written) {
    byTicket.remove(written.ticket());
    Sent sent = requireNonNull(unanswered.remove(written.ticket()));
    unansweredBytes -= sent.bytes();
    switch (written.outcome()) {
      case Outcome.Prepared prepared -> {
        rivals.addAll(prepared.rivals());
        if (write.firstEpoch == epoch) {
          write.movedAtMillis = gatewayContext.nowMillis();
        }
        sent.cursor().ifPresent(cursor -> passed(cursor, (Outcome.Applied) prepared.outcome()));
        fillWindow();
        if (unanswered.isEmpty()) {
          decide(sent.shard());
        }
      }
      case Outcome.Rejected rejected -> listener.rejected(write, rejected.error());
      default -> listener.lost(write);
    }
  }

  /** Ends it, if it is deciding and its barrier has come. */
  void review(CatalogHistory catalogHistory) {
    if (!isDeciding || catalogHistory.current() <= epoch) {
      return;
    }
    Optional<List<Long>> winners = catalogHistory.winnersOf(epoch);
    if (winners.isEmpty()) {
      listener.missed(write);
    } else if (winners.get().contains(id)) {
      pieces.forEach(piece -> writeAdmission.saved(piece, epoch, startMillis));
      pieces.clear();
      // Links may reorder them.
      answers.sort(Comparator.comparingInt(answer -> answer.applied().to()));
      listener.won(write, epoch, answers);
    } else {
      isDeciding = false;
      write
          .kind
          .definition()
          .map(PendingWrite.Defining::result)
          .filter(CompletableFuture::isCompletedExceptionally)
          .ifPresentOrElse(
              refused -> listener.rejected(write, (SqlException) refused.exceptionNow()),
              () -> listener.lost(write));
    }
  }

  /** Gives back all that it holds. */
  void close() {
    byTicket.remove(id);
    unanswered.keySet().forEach(byTicket::remove);
    pieces.forEach(writeAdmission::abandon);
    if (!hasReleased) {
      releaseAll();
    }
  }

  private void passed(Cursor cursor, Outcome.Applied applied) {
    answers.add(new Answer(cursor.shardWrite(), applied));
    if (!write.isCommit()) {
      // An earlier try of a statement may have cut it otherwise, so only the answer says where to
      // go on.
      advance(cursor, applied.to());
    }
  }

  private void advance(Cursor cursor, int to) {
    var _ = cursor.ahead().advance(to);
    if (!cursor.ahead().isDone()) {
      ready.add(cursor);
    }
  }

  /** The epoch stays open for all tables meanwhile, so pieces share their syncs. */
  private void fillWindow() {
    while (!ready.isEmpty() && unansweredBytes < gatewayContext.memory.heapBytes() / WINDOW_PART) {
      prepare(ready.removeFirst());
    }
  }

  private void prepare(Cursor cursor) {
    ShardWrite.Piece piece = cursor.ahead().next(gatewayContext);
    pieces.add(piece);
    writeAdmission.take(piece);
    writeAdmission.noteRows(cursor.shardWrite().write.request().table().id(), piece.rowCount());
    prepare(
        cursor.shardWrite().shard.id(),
        Optional.of(cursor),
        OptionalLong.empty(),
        piece.command().array());
    if (write.isCommit()) {
      advance(cursor, piece.to());
    }
  }

  private void prepare(Database.Naming naming) {
    ShardId home = home(naming);
    Command receipt =
        new Command.Register(
            gatewayContext.place().self(), id, naming.name(), home, naming.description());
    prepare(home, Optional.empty(), naming.token(), receipt.encode());
  }

  private void prepare(ShardId shard, PendingWrite.Sealing sealing) {
    List<StagingTable> stagingTables = sealing.staging().stagingTables();
    Command seal =
        new Command.Seal(
            gatewayContext.place().self(),
            id,
            sealing.id(),
            shard,
            stagingTables.stream().map(StagingTable::id).toList(),
            stagingTables.stream().map(StagingTable::target).toList());
    prepare(shard, Optional.empty(), OptionalLong.empty(), seal.encode());
  }

  private void prepare(ShardId shard, Optional<Cursor> cursor, OptionalLong token, byte[] piece) {
    long ticket = gatewayContext.newTicket();
    unanswered.put(ticket, new Sent(shard, cursor, piece.length));
    unansweredBytes += piece.length;
    byTicket.put(ticket, this);
    send(
        shard,
        new Message.AppendIn(
            reservation(shard), epoch, Command.Prepare.encode(ticket, id, epoch, token, piece)));
  }

  private void guard(ShardId shard, PendingWrite.Defining defining) {
    List<RelationId> stages =
        write.kind.sealing().stream()
            .flatMap(sealing -> sealing.staging().stagingTables().stream())
            .map(StagingTable::id)
            .toList();
    new TreeMap<>(defining.unchangedSince())
        .forEach((table, version) -> {
          long readEpoch = gatewayContext.numbering().epochOf(version).orElse(0);
          Command guard =
              new Command.Guard(
                  gatewayContext.place().self(),
                  id,
                  defining.id(),
                  shard,
                  table,
                  readEpoch,
                  stages);
          prepare(shard, Optional.empty(), OptionalLong.empty(), guard.encode());
        });
  }

  /** The shard that has answered last is the surest to have the epoch open still. */
  private void decide(ShardId shard) {
    if (write.isOrphan(false)) {
      listener.orphaned(write);
      return;
    }
    isDeciding = true;
    hasReleased = true;
    Command decision =
        new Command.Decide(
            id,
            epoch,
            write.firstEpoch,
            List.copyOf(rivals),
            write.kind.definition().map(PendingWrite.Defining::command));
    send(shard, new Message.Conclude(release(shard), new Bytes(decision.encode())));
    held.stream()
        .filter(other -> !other.equals(shard))
        .forEach(other -> send(other, release(other)));
  }

  /** Those of a deciding attempt may have been lost with a guest's session. */
  void releaseAll() {
    held.forEach(shard -> send(shard, release(shard)));
  }

  private ShardId home(Database.Naming naming) {
    return Registrations.homeOf(naming.name(), gatewayContext.place().ring());
  }

  private Message.Reserve reservation(ShardId shard) {
    return new Message.Reserve(shard, gatewayContext.place().self(), id, holdMillis);
  }

  private Message.Release release(ShardId shard) {
    return new Message.Release(shard, gatewayContext.place().self(), id);
  }

  /** A shard that has split since has forgotten its promise, with the roster. */
  private void send(ShardId shard, Message message) {
    Cluster cluster = gatewayContext.cluster();
    if (cluster != null && gatewayContext.place().ring().has(shard)) {
      cluster.sendToOwner(shard, message);
    }
  }
}
