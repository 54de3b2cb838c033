package dev.dunlin.serve.direct;

import dev.dunlin.connect.kafka.Progress;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.plan.SavedCatalog;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A call of {@link Backups} as it travels to a node, with the way to read its answer. The command
 * and the nodes must be of one release.
 */
public record BackupCall<T>(Consumer<WireWriter> request, Function<WireReader, T> answer) {
  /**
   * The last report of a part of a source or sink. {@code stall} is the cause, if it has stalled.
   */
  public record PartReport(int connector, int part, long reportedAtMicros, Optional<String> stall) {
    private static void write(Progress row, WireWriter out) {
      out.writeInt(row.connector())
          .writeInt(row.part())
          .writeLong(Objects.requireNonNullElse(row.reportedAtMicros(), 0L))
          .writeString(row.stalled() ? String.valueOf(row.error()) : "");
    }

    private static PartReport read(WireReader in) {
      return new PartReport(
          in.readInt(),
          in.readInt(),
          in.readLong(),
          Optional.of(in.readString()).filter(cause -> !cause.isEmpty()));
    }
  }

  /** The views that are yet to be built again, and how much of their input they have on average. */
  public record ViewsLeft(int count, int percent) {
    private static ViewsLeft of(Database database) {
      int count = database.backups().viewsToBuild();
      double progress =
          database.viewStates().stream()
              .mapToDouble(state -> state instanceof ViewState.Building view ? view.progress() : 0)
              .sum();
      return new ViewsLeft(count, (int) Math.min(100, 100 * progress / Math.max(1, count)));
    }
  }

  public static BackupCall<Backups.Checkpoint> checkpoint() {
    return new BackupCall<>(out -> out.writeByte('C'), Backups.Checkpoint::read);
  }

  public static BackupCall<List<Backups.HeldShard>> hold(long backup, Backups.Scope scope) {
    return new BackupCall<>(
        out -> scope.write(out.writeByte('H').writeLong(backup)),
        in -> in.readList(Backups.HeldShard::read));
  }

  public static BackupCall<byte[]> read(
      long backup, ShardId shard, int segment, long offset, int length) {
    return new BackupCall<>(
        out ->
            out.writeByte('R')
                .writeLong(backup)
                .writeInt(shard.number())
                .writeInt(segment)
                .writeLong(offset)
                .writeInt(length),
        WireReader::readBytes);
  }

  /** See {@link BackupJobs}. */
  public static BackupCall<String> job(String order) {
    return new BackupCall<>(out -> out.writeByte('J').writeString(order), WireReader::readString);
  }

  public static BackupCall<Boolean> renew(long backup) {
    return new BackupCall<>(out -> out.writeByte('N').writeLong(backup), WireReader::readBoolean);
  }

  public static BackupCall<Boolean> release(long backup) {
    return new BackupCall<>(out -> out.writeByte('X').writeLong(backup), _ -> true);
  }

  /** Gives false if an earlier run has restored the tables. */
  public static BackupCall<Boolean> beginRestore(long backup, SavedCatalog catalog, long version) {
    return new BackupCall<>(
        out -> {
          catalog.write(out.writeByte('B').writeLong(backup));
          out.writeLong(version);
        },
        WireReader::readBoolean);
  }

  public static BackupCall<Boolean> load(long backup, BackupBlock block) {
    return new BackupCall<>(out -> block.write(out.writeByte('L').writeLong(backup)), _ -> true);
  }

  /** Gives the first version that has the restored tables. */
  public static BackupCall<Long> finishRestore(long backup, SavedCatalog catalog, Instant takenAt) {
    return new BackupCall<>(
        out -> {
          catalog.write(out.writeByte('F').writeLong(backup));
          out.writeLong(takenAt.toEpochMilli());
        },
        WireReader::readLong);
  }

  public static BackupCall<Long> confirmRestore(long backup) {
    return new BackupCall<>(out -> out.writeByte('E').writeLong(backup), WireReader::readLong);
  }

  public static BackupCall<ViewsLeft> viewsToBuild() {
    return new BackupCall<>(
        out -> out.writeByte('V'), in -> new ViewsLeft(in.readInt(), in.readInt()));
  }

  public static BackupCall<List<PartReport>> connectorReports() {
    return new BackupCall<>(out -> out.writeByte('S'), in -> in.readList(PartReport::read));
  }

  /** Starts an encoded call. The result writes its answer, on whichever thread the caller likes. */
  static CompletableFuture<Consumer<WireWriter>> run(
      WireReader in, Database database, Executor jobs) {
    Backups backups = database.backups();
    byte tag = in.readByte();
    return switch (tag) {
      case 'C' -> answering(backups.checkpoint(), Backups.Checkpoint::write);
      case 'H' ->
          answering(
              backups.hold(in.readLong(), Backups.Scope.read(in)),
              (shards, out) -> out.writeList(shards, Backups.HeldShard::write));
      case 'R' ->
          answering(
              backups.read(
                  in.readLong(),
                  new ShardId(in.readInt()),
                  in.readInt(),
                  in.readLong(),
                  in.readInt()),
              (bytes, out) -> out.writeBytes(bytes.array()));
      case 'J' -> {
        String order = in.readString();
        yield answering(
            CompletableFuture.supplyAsync(() -> BackupJobs.load().run(order, backups), jobs),
            (result, out) -> out.writeString(result));
      }
      case 'N' ->
          answering(backups.renew(in.readLong()), (isHeld, out) -> out.writeBoolean(isHeld));
      case 'X' -> {
        backups.release(in.readLong());
        yield CompletableFuture.completedFuture(_ -> {});
      }
      case 'B' ->
          answering(
              backups.beginRestore(in.readLong(), SavedCatalog.read(in), in.readLong()),
              (begun, out) -> out.writeBoolean(begun.changed()));
      case 'L' -> answering(backups.load(in.readLong(), BackupBlock.read(in)), (_, _) -> {});
      case 'F' ->
          answering(
              backups.finishRestore(
                  in.readLong(), SavedCatalog.read(in), Instant.ofEpochMilli(in.readLong())),
              BackupCall::writeVersion);
      case 'E' -> answering(backups.confirmRestore(in.readLong()), BackupCall::writeVersion);
      case 'V' ->
          answering(
              CompletableFuture.completedFuture(ViewsLeft.of(database)),
              (left, out) -> out.writeInt(left.count()).writeInt(left.percent()));
      case 'S' ->
          answering(
              Progress.readAll(database), (rows, out) -> out.writeList(rows, PartReport::write));
      default -> throw new MalformedException("unknown step of a backup " + tag);
    };
  }

  private static void writeVersion(Database.Defined defined, WireWriter out) {
    out.writeLong(defined.version());
  }

  private static <T> CompletableFuture<Consumer<WireWriter>> answering(
      CompletableFuture<T> result, BiConsumer<T, WireWriter> write) {
    return result.thenApply(value -> out -> write.accept(value, out));
  }
}
