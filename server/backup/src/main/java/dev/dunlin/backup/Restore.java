package dev.dunlin.backup;

import dev.dunlin.client.Login;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RestoreMarker;
import dev.dunlin.plan.SavedCatalog;
import dev.dunlin.serve.direct.BackupCall;
import dev.dunlin.sql.syntax.Names;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Fills a new cluster from a backup. If it is cut off, it can be run again from the start. */
public final class Restore {
  private static final int WORKERS_FOR_EACH_NODE = 4;
  private static final Duration VIEW_POLL = Duration.ofMillis(200);

  private interface BlockTask {
    void take(BackupBlock block) throws InterruptedException;
  }

  private final Members members;
  private final BackupFiles files;
  private final BackupManifest manifest;
  private final long backup;
  private final Consumer<String> report;

  private Restore(
      Members members, BackupFiles files, BackupManifest manifest, Consumer<String> report) {
    this.members = members;
    this.files = files;
    this.manifest = manifest;
    this.report = report;
    backup = HexFormat.fromHexDigitsToLong(manifest.id());
  }

  /** As with the next method, and keeps the rows that have passed their retention. */
  public static BackupManifest run(
      List<String> contacts, Optional<Login> login, Place place, Consumer<String> report)
      throws InterruptedException {
    return run(contacts, login, place, false, report);
  }

  /**
   * Returns once the tables are whole and the views are built. See {@link Backup#run}.
   *
   * @param expires whether the rows that have passed their retention since the backup go at once
   */
  public static BackupManifest run(
      List<String> contacts,
      Optional<Login> login,
      Place place,
      boolean expires,
      Consumer<String> report)
      throws InterruptedException {
    BackupFiles files = new BackupFiles(place);
    BackupManifest manifest = files.readManifest();
    SavedCatalog catalog = files.readCatalog(manifest).withExpiryPaused(!expires);
    try (Members members = new Members(contacts, login, report)) {
      report.accept(
          "restoring backup %s of %s, with version %d"
              .formatted(manifest.id(), manifest.startedAt(), manifest.version()));
      new Restore(members, files, manifest, report).fill(catalog);
    }
    return manifest;
  }

  private void fill(SavedCatalog catalog) throws InterruptedException {
    // Once begun, a cluster takes no other backup. So damage must be found before that.
    forEachBlock("checked", _ -> {});
    boolean loads = members.call(BackupCall.beginRestore(backup, catalog, manifest.version()));
    if (loads) {
      report.accept("all files are intact. Loading %,d rows".formatted(manifest.rows()));
      forEachBlock("loaded", block -> members.call(BackupCall.load(backup, block)));
    } else {
      report.accept(
          "an interrupted run has restored the tables, so nothing is loaded, and later changes stay");
    }
    RestoredConnectors connectors = new RestoredConnectors(members, catalog.connectors());
    if (loads) {
      finish(catalog);
    }
    describeExpiry(catalog, loads);
    if (loads) {
      report.accept("all tables are restored");
    }
    connectors.describe(report);
    awaitViews();
    var _ = members.call(BackupCall.confirmRestore(backup));
  }

  /** After an interrupted run, it is not known whether that one has paused it. */
  private void describeExpiry(SavedCatalog catalog, boolean hasLoaded) {
    for (Relation.Table table : catalog.tables()) {
      if (hasLoaded ? table.options().isExpiryPaused() : table.options().retention().isPresent()) {
        String name = Names.qualified(table.name(), catalog.access().schemas());
        report.accept(
            "the expiry of %s is paused%s, so it keeps the rows that have passed its retention. To let them go, run: ALTER TABLE %s SET (expiry_paused = 'false')"
                .formatted(
                    name, hasLoaded ? "" : " unless the interrupted run had --expire", name));
      }
    }
  }

  private void forEachBlock(String done, BlockTask task) throws InterruptedException {
    Queue<BackupManifest.Entry> left = new ConcurrentLinkedQueue<>(manifest.data());
    AtomicLong bytes = new AtomicLong();
    AtomicLong rows = new AtomicLong();
    Workers.run(
        WORKERS_FOR_EACH_NODE * members.all().size(),
        () -> {
          for (BackupManifest.Entry entry = left.poll(); entry != null; entry = left.poll()) {
            for (BackupBlock block : files.readData(entry)) {
              task.take(block);
              bytes.addAndGet(block.encodedRows().array().length);
              rows.addAndGet(BackupFiles.rowsIn(block));
            }
          }
        },
        () -> "%s %d%%: %,d rows".formatted(done, 100 * bytes.get() / manifest.bytes(), rows.get()),
        report);
  }

  private void finish(SavedCatalog catalog) throws InterruptedException {
    try {
      var _ =
          members.call(
              BackupCall.finishRestore(backup, catalog, Instant.parse(manifest.startedAt())));
    } catch (SqlException error) {
      // Only its finish ends a restore, so a try whose answer was lost has done that.
      if (!error.state().equals(RestoreMarker.WRONG_STATE)) {
        throw error;
      }
    }
  }

  private void awaitViews() throws InterruptedException {
    AtomicReference<BackupCall.ViewsLeft> left =
        new AtomicReference<>(members.call(BackupCall.viewsToBuild()));
    Workers.run(
        1,
        () -> {
          while (left.get().count() > 0) {
            Thread.sleep(VIEW_POLL);
            left.set(members.call(BackupCall.viewsToBuild()));
          }
        },
        () ->
            "building %,d views: %d%%. That goes on without this command"
                .formatted(left.get().count(), left.get().percent()),
        report);
  }
}
