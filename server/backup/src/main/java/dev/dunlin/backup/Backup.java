package dev.dunlin.backup;

import dev.dunlin.client.Login;
import dev.dunlin.core.Arc;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.plan.RestoreMarker;
import dev.dunlin.plan.SavedCatalog;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Saves one version of a running cluster. */
public final class Backup {
  /** A file is built in memory, and is one request to S3. */
  private static final int FILE_BYTES = 8 << 20;

  /**
   * A read keeps one core busy. Its thread has the lowest priority, but its garbage and its bytes
   * do not, so more reads at once raise the live p99: see journal/online-backup.md.
   */
  private static final int CORES_FOR_EACH_READ = 8;

  /** Some write their files while others read. */
  private static final int WORKERS_FOR_EACH_READ = 3;

  /** What one call reads, unless it turns out too large. */
  private record Piece(ShardId shard, long section, Arc arc) {}

  private final HeldCheckpoint held;
  private final BackupFiles files;
  private final Semaphore reads;
  private final Queue<Piece> left;
  private final int pieceCount;
  private final Queue<BackupManifest.Entry> written = new ConcurrentLinkedQueue<>();
  private final AtomicInteger fileCount = new AtomicInteger();
  private final AtomicInteger piecesRead = new AtomicInteger();
  private final AtomicLong rowsRead = new AtomicLong();

  private Backup(HeldCheckpoint held, BackupFiles files, int readsMax) {
    reads = new Semaphore(readsMax);
    this.held = held;
    this.files = files;
    left = new ConcurrentLinkedQueue<>(pieces(held));
    pieceCount = left.size();
  }

  /**
   * Returns once the backup is whole.
   *
   * @param contacts members' addresses, of which one must answer
   * @param report takes lines of progress
   */
  public static BackupManifest run(
      List<String> contacts, Optional<Login> login, Place place, Consumer<String> report)
      throws InterruptedException {
    BackupFiles files = new BackupFiles(place);
    files.requireEmpty();
    long number = new SecureRandom().nextLong();
    String id = RestoreMarker.nameOf(number);
    Instant startedAt = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    try (Members members = new Members(contacts, login, report);
        HeldCheckpoint held = HeldCheckpoint.take(members, number, report)) {
      int readsMax = Math.max(1, members.cores() / CORES_FOR_EACH_READ);
      Backup backup = new Backup(held, files, readsMax);
      files.start(id);
      report.accept("saving version %d to %s".formatted(held.checkpoint.version(), place));
      BackupManifest.Entry catalog = files.writeCatalog(held.checkpoint.catalog());
      Workers.run(WORKERS_FOR_EACH_READ * readsMax, backup::copy, backup::progress, report);
      BackupManifest manifest =
          new BackupManifest(
              id,
              HexFormat.of().toHexDigits(held.checkpoint.cluster()),
              held.checkpoint.version(),
              startedAt.toString(),
              catalog,
              backup.written.stream()
                  .sorted(Comparator.comparing(BackupManifest.Entry::name))
                  .toList());
      files.finish(manifest);
      return manifest;
    }
  }

  /** The shards take turns, so that both a backup and its restore keep all nodes busy. */
  private static List<Piece> pieces(HeldCheckpoint held) {
    SavedCatalog catalog = SavedCatalog.read(new WireReader(held.checkpoint.catalog().array()));
    List<Piece> pieces = new ArrayList<>();
    for (ShardId shard : held.checkpoint.shards()) {
      for (Backups.Section section : Backups.Section.wanted(held.sectionsOf(shard), catalog)) {
        for (int index = 0; index < section.arcCount(); index++) {
          pieces.add(new Piece(shard, section.id(), section.arc(index)));
        }
      }
    }
    pieces.sort(
        Comparator.comparingLong(Piece::section).thenComparingLong(piece -> piece.arc().from()));
    return pieces;
  }

  private void copy() throws InterruptedException {
    List<BackupBlock> blocks = new ArrayList<>();
    long bytes = 0;
    for (Piece piece = left.poll(); piece != null; piece = left.poll()) {
      for (Deque<Arc> arcs = new ArrayDeque<>(List.of(piece.arc())); !arcs.isEmpty(); ) {
        for (BackupBlock block : readFirst(piece, arcs)) {
          blocks.add(block);
          bytes += block.encodedRows().array().length;
          rowsRead.addAndGet(BackupFiles.rowsIn(block));
        }
        if (bytes >= FILE_BYTES) {
          write(blocks);
          bytes = 0;
        }
      }
      piecesRead.incrementAndGet();
    }
    write(blocks);
  }

  /** Takes the first arc and reads it, or puts its halves back if it has too much. */
  private List<BackupBlock> readFirst(Piece piece, Deque<Arc> arcs) throws InterruptedException {
    Arc arc = arcs.pop();
    reads.acquire();
    try {
      return held.read(piece.shard(), piece.section(), arc);
    } catch (SqlException error) {
      long middle = (arc.from() + arc.to()) / 2;
      if (!error.state().equals(SqlState.LIMIT_EXCEEDED) || middle == arc.from()) {
        throw error;
      }
      arcs.push(new Arc(middle, arc.to()));
      arcs.push(new Arc(arc.from(), middle));
      return List.of();
    } finally {
      reads.release();
    }
  }

  private void write(List<BackupBlock> blocks) {
    if (!blocks.isEmpty()) {
      written.add(files.writeData(fileCount.incrementAndGet(), blocks));
      blocks.clear();
    }
  }

  private String progress() {
    return "%d%%: %,d rows"
        .formatted(100L * piecesRead.get() / Math.max(1, pieceCount), rowsRead.get());
  }
}
