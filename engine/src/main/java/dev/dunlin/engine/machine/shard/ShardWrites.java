package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Lists;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Forwarded;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes to one shard's tables: logged commands, and dry runs. The event loop calls these
 * methods, which queue their work for the shard's thread.
 */
public final class ShardWrites {
  private final Shard shard;
  private final ShardWorker.EventLoop eventLoop;
  private final Turns turns;
  private final Tables tables;
  private final TableWrites tableWrites;
  private final LongSupplier openEpoch;
  private final BiConsumer<NodeId, Message.Reply> replies;

  // For the shard's thread.
  private Command.Decline decline = Command.Decline.NONE;
  private long declinedEpoch;

  ShardWrites(
      Shard shard,
      ShardWorker.EventLoop eventLoop,
      Turns turns,
      Tables tables,
      TableWrites tableWrites,
      LongSupplier openEpoch,
      BiConsumer<NodeId, Message.Reply> replies) {
    this.shard = shard;
    this.eventLoop = eventLoop;
    this.turns = turns;
    this.tables = tables;
    this.tableWrites = tableWrites;
    this.openEpoch = openEpoch;
    this.replies = replies;
  }

  /**
   * Applies a write that all three replicas have synced. Nobody waits for one that is {@code
   * replayed}.
   */
  public void apply(byte[] command, long epoch, EpochCatalog epochCatalog, boolean replayed) {
    turns.submit(() -> {
      Command.OfPiece write = (Command.OfPiece) Command.decodeLogged(command);
      tables.enter(epoch, epochCatalog);
      // A half cannot speak for the whole. Its gateway will ask each half again.
      boolean isAwaited = !replayed && write.shard().equals(shard.id());
      Command.meaningOf(command, epochCatalog.catalog().level())
          .run(() ->
              tableWrites.take(
                  write,
                  epoch,
                  epochCatalog.catalog(),
                  isAwaited
                      ? Optional.of(outcome ->
                          replies.accept(
                              write.gateway(), new Message.Written(write.ticket(), outcome)))
                      : Optional.empty()));
    });
  }

  /** Replays a {@link Command.RoutedWrites}, which formats 7 and 8 logged where it was applied. */
  public void applyRouted(byte[] command, long epoch, EpochCatalog epochCatalog) {
    turns.submit(() -> {
      tables.enter(epoch, epochCatalog);
      tableWrites.take(
          (Command.RoutedWrites) Command.decodeLogged(command),
          epoch,
          epochCatalog.catalog(),
          _ -> {});
    });
  }

  public void decline(Command.Decline record, long epoch) {
    turns.submit(() -> {
      decline = record;
      declinedEpoch = epoch;
    });
  }

  /** Judges the rows of the write route. Call after all other inputs of their epoch. */
  public void apply(Forwarded rows, long epoch, EpochCatalog epochCatalog) {
    turns.submit(() -> {
      tables.enter(epoch, epochCatalog);
      if (epochCatalog.catalog().tableDates().hasRetention()) {
        tableWrites.tick(new Command.Tick(rows.time(), List.of()), epoch, epochCatalog.catalog());
      }
      List<RoutedOutcome> declined = new ArrayList<>();
      tableWrites.take(
          rows.pieces(declinedEpoch == epoch ? decline : Command.Decline.NONE, declined::add),
          epoch,
          epochCatalog.catalog(),
          unusual ->
              turns.tellEventLoop(
                  () -> eventLoop.judged(shard.id(), epoch, Lists.concat(declined, unusual))));
    });
  }

  /** Applies a logged {@link Command.Tick}. */
  public void tick(byte[] command, EpochCatalog epochCatalog) {
    turns.submit(() -> {
      long epoch = openEpoch.getAsLong();
      tables.enter(epoch, epochCatalog);
      tableWrites.tick((Command.Tick) Command.decodeLogged(command), epoch, epochCatalog.catalog());
    });
  }

  /** Gives it the time by which it plans what expires next. It queues nothing. */
  public void hearTime(long micros) {
    tables.hearTime(micros);
  }

  /** It queues nothing. */
  public ExpiryPlan expiryPlan() {
    return tables.expiryPlan();
  }

  /** Whether a piece for this table may be logged with no trial. It queues nothing. */
  public boolean takesUntried(RelationId table, long rowBytesMax, EpochCatalog epochCatalog) {
    return untriedRowBytesMin(table, epochCatalog) <= rowBytesMax;
  }

  /** The least {@code rowBytesMax} for which it {@link #takesUntried} a piece. */
  public long untriedRowBytesMin(RelationId table, EpochCatalog epochCatalog) {
    boolean isOld =
        epochCatalog.catalog().find(table).isPresent()
            && epochCatalog.catalog().firstVersion(table) < epochCatalog.endOfOldWrites();
    return (!isOld || tables.isMeasured(table)) && !tables.stagingTables.isAnyOn(table)
        ? tables.widestRowBytes(table)
        : Long.MAX_VALUE;
  }

  public void tryOut(Message.Try trial, long clockMicros, EpochCatalog epochCatalog) {
    turns.submit(() -> {
      if (readable(trial.command().array()) instanceof Command.Write write) {
        replies.accept(
            write.gateway(),
            new Message.Written(
                trial.ticket(),
                tableWrites.tryOut(
                    write, trial.aim(), trial.stage(), clockMicros, epochCatalog.catalog())));
      }
    });
  }

  /** Lets go of the outcomes of the writes up to an epoch, as a record in its log says. */
  public void forgetOutcomes(Command.Forget forget, EpochCatalog epochCatalog) {
    turns.submit(() ->
        tableWrites.forgetOutcomes(
            forget, openEpoch.getAsLong(), epochCatalog.catalog(), epochCatalog.endOfOldWrites()));
  }

  /** A dry run is in no log, so one that cannot be read counts as a lost message. */
  private static @Nullable Command readable(byte[] command) {
    try {
      return Command.decode(command);
    } catch (MalformedException _) {
      return null;
    }
  }
}
