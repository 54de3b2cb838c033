package dev.dunlin.backup;

import dev.dunlin.client.Login;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.machine.protocol.HashRange;
import dev.dunlin.plan.RestoreMarker;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Saves one version of a running cluster, and sends only the files that its place lacks. */
public final class Backup {
  /** A finished backup, its number in the place, and how many of its bytes were new. */
  public record Outcome(int number, BackupManifest manifest, long sentBytes) {}

  private final HeldCheckpoint held;
  private final Jobs jobs;
  private final List<BackupManifest.SavedShard> earlier;
  private final Queue<BackupManifest.SavedShard> saved = new ConcurrentLinkedQueue<>();
  private final AtomicLong readBytes = new AtomicLong();
  private final AtomicLong sentBytes = new AtomicLong();

  private Backup(HeldCheckpoint held, Jobs jobs, Optional<BackupManifest> base) {
    this.held = held;
    this.jobs = jobs;
    earlier = base.map(BackupManifest::shards).orElse(List.of());
  }

  /** As with the next method, through the command. */
  public static Outcome run(
      List<String> contacts, Optional<Login> login, Place place, Consumer<String> report)
      throws InterruptedException {
    return run(contacts, login, place, Mover.COMMAND, report);
  }

  /**
   * Returns once the backup is whole.
   *
   * @param contacts members' addresses, of which one must answer
   * @param report takes lines of progress
   */
  public static Outcome run(
      List<String> contacts,
      Optional<Login> login,
      Place place,
      Mover mover,
      Consumer<String> report)
      throws InterruptedException {
    Repository repository = new Repository(place);
    repository.requireOwn();
    long random = new SecureRandom().nextLong();
    String id = RestoreMarker.nameOf(random);
    Instant startedAt = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    try (Members members = new Members(contacts, login, report);
        HeldCheckpoint held = HeldCheckpoint.take(members, random, report)) {
      Backups.Checkpoint checkpoint = held.checkpoint;
      String cluster = HexFormat.of().toHexDigits(checkpoint.cluster());
      Repository.Claim claim = repository.claim(id, cluster);
      Jobs jobs = new Jobs(mover, members, repository.files, claim.number(), id);
      Backup backup = new Backup(held, jobs, claim.base());
      report.accept("saving version %d to %s".formatted(checkpoint.version(), place));
      BackupManifest.Entry catalog =
          repository.files.save(
              claim.number(),
              checkpoint.catalog().array(),
              claim
                  .base()
                  .map(base -> Map.of(base.catalog().sha256(), base.catalog()))
                  .orElse(Map.of()),
              backup.sentBytes);
      jobs.forEach(checkpoint.shards(), backup::save, backup::progress, report);

      BackupManifest manifest =
          new BackupManifest(
              id,
              cluster,
              checkpoint.version(),
              startedAt.toString(),
              catalog,
              List.of(),
              backup.saved.stream()
                  .sorted(Comparator.comparingLong(BackupManifest.SavedShard::firstHash))
                  .toList());
      repository.finish(claim.number(), manifest);
      return new Outcome(claim.number(), manifest, backup.sentBytes.get());
    }
  }

  /** If its replica fails, the shard starts over on another. */
  private void save(ShardId shard) throws InterruptedException {
    HashRange range = held.rangeOf(shard);
    // The halves of a split shard go on with its files.
    List<BackupManifest.SavedShard> before =
        earlier.stream().filter(each -> !each.range().intersect(range).isEmpty()).toList();
    List<BackupManifest.Entry> known =
        before.stream().flatMap(each -> each.files().stream()).toList();
    saved.add(
        jobs.members()
            .call(
                member -> saveFrom(member, held.on(member, shard), known),
                () -> held.requireHoldersOf(shard),
                before.stream().map(BackupManifest.SavedShard::replica).findFirst(),
                // One replica may have restarted, or have a damaged file.
                error -> !error.state().equals(SqlState.PERMISSION_DENIED)));
  }

  private BackupManifest.SavedShard saveFrom(
      Members.Member member, Backups.HeldShard shard, List<BackupManifest.Entry> known)
      throws InterruptedException {
    List<BackupManifest.SavedSegment> segments = new ArrayList<>();
    for (Backups.HeldSegment segment : shard.segments()) {
      Job.Result result =
          jobs.runOn(
              member,
              new Job.Save(
                  jobs.number(), shard.id().number(), segments.size(), segment.length(), known));
      segments.add(
          new BackupManifest.SavedSegment(
              segment.directoryLength(), segment.isMixed(), result.files()));
      readBytes.addAndGet(segment.length());
      sentBytes.addAndGet(result.count());
    }
    return BackupManifest.SavedShard.of(shard, member.address, segments);
  }

  private String progress() {
    return "%d of %d shards: %,.0f MB read, %,.0f MB sent"
        .formatted(
            saved.size(),
            held.checkpoint.shards().size(),
            (double) readBytes.get() / 1e6,
            (double) sentBytes.get() / 1e6);
  }
}
