package dev.dunlin.backup;

import dev.dunlin.client.Login;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RestoreMarker;
import dev.dunlin.plan.SavedCatalog;
import dev.dunlin.serve.direct.BackupCall;
import dev.dunlin.sql.syntax.Names;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;

/** Fills a new cluster from a backup. If it is cut off, it can be run again from the start. */
public final class Restore {
  private static final Duration VIEW_POLL = Duration.ofMillis(200);

  /**
   * What the operator may choose.
   *
   * @param backup a number or an id. Without one, it takes the newest
   * @param expires whether the rows that have passed their retention since the backup go at once
   */
  public record Options(Optional<String> backup, boolean expires, Mover mover) {
    public static final Options DEFAULT = new Options(Optional.empty(), false, Mover.COMMAND);
  }

  /** The backup, and how many rows of users' tables this run has loaded. */
  public record Outcome(BackupManifest manifest, long rows) {}

  /** A job, and how many of the backup's bytes it covers. */
  private record Part(Job job, long bytes) {}

  private final Members members;
  private final Jobs jobs;
  private final BackupManifest manifest;
  private final long backup;
  private final Consumer<String> report;
  private final AtomicLong rows = new AtomicLong();

  private Restore(Jobs jobs, BackupManifest manifest, Consumer<String> report) {
    this.jobs = jobs;
    this.manifest = manifest;
    this.report = report;
    members = jobs.members();
    backup = HexFormat.fromHexDigitsToLong(manifest.id());
  }

  /** As with the next method, with the default options. */
  public static Outcome run(
      List<String> contacts, Optional<Login> login, Place place, Consumer<String> report)
      throws InterruptedException {
    return run(contacts, login, place, Options.DEFAULT, report);
  }

  /** Returns once the tables are whole and the views are built. See {@link Backup#run}. */
  public static Outcome run(
      List<String> contacts,
      Optional<Login> login,
      Place place,
      Options options,
      Consumer<String> report)
      throws InterruptedException {
    Repository repository = new Repository(place);
    Repository.Finished found = repository.find(options.backup());
    BackupManifest manifest = found.manifest();
    if (found.number() == 0 && options.mover() == Mover.NODES) {
      throw new BackupException(
          "%s holds a backup of an earlier release: restore it without --by-nodes"
              .formatted(place));
    }
    SavedCatalog catalog =
        repository.files.readCatalog(manifest).withExpiryPaused(!options.expires());
    try (Members members = new Members(contacts, login, report)) {
      report.accept(
          "restoring backup %s of %s, with version %d"
              .formatted(manifest.id(), manifest.startedAt(), manifest.version()));
      Jobs jobs =
          new Jobs(options.mover(), members, repository.files, found.number(), manifest.id());
      Restore restore = new Restore(jobs, manifest, report);
      restore.fill(catalog);
      return new Outcome(manifest, restore.rows.get());
    }
  }

  private void fill(SavedCatalog catalog) throws InterruptedException {
    // Once begun, a cluster takes no other backup. So damage must be found before that.
    runAll("checked", file -> new Job.Check(List.of(file)), shard -> new Job.Check(shard.files()));
    boolean loads = members.call(BackupCall.beginRestore(backup, catalog, manifest.version()));
    if (loads) {
      report.accept(
          "all files are intact. Loading %,.1f MB".formatted((double) manifest.bytes() / 1e6));
      runAll("loaded", Job.LoadBlocks::new, Job.LoadShard::new);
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

  private void runAll(
      String done,
      Function<BackupManifest.Entry, Job> ofFile,
      Function<BackupManifest.SavedShard, Job> ofShard)
      throws InterruptedException {
    List<Part> parts = new ArrayList<>();
    manifest.data().forEach(file -> parts.add(new Part(ofFile.apply(file), file.bytes())));
    manifest.shards().forEach(shard -> parts.add(new Part(ofShard.apply(shard), shard.bytes())));
    long totalBytes = manifest.bytes();
    AtomicLong bytes = new AtomicLong();
    jobs.forEach(
        parts,
        part -> {
          rows.addAndGet(jobs.run(part.job()).count());
          bytes.addAndGet(part.bytes());
        },
        () -> "%s %d%%".formatted(done, 100 * bytes.get() / totalBytes),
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
    Workers.forEach(
        new ConcurrentLinkedQueue<>(List.of(left)),
        1,
        _ -> {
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
