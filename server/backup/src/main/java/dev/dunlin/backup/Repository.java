package dev.dunlin.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The backups of one cluster in one place. They are numbered, and share their unchanged files.
 *
 * <p>Backup n creates {@code started-n}, which names the newest finished backup that it has seen.
 * It then writes files named {@code data-n-...}, and takes others only from the backup that is the
 * newest finished one <em>after</em> that claim. It is finished once it has created {@code
 * manifest-n}. {@link Pruning} relies on these rules, so neither needs a lock or a clock.
 */
public final class Repository {
  static final String STARTED = "started-";
  static final String MANIFEST = "manifest-";
  static final String DATA = "data-";

  /** Stands in the place of the manifest of a backup that a prune has given up. */
  static final byte[] GIVEN_UP = "dunlin backup given up\n".getBytes(UTF_8);

  private static final Pattern NUMBERED =
      Pattern.compile("[a-z]+-(\\d{6,9})(-\\p{XDigit}{64}(\\.[-\\p{XDigit}]+\\.draft)?)?");
  private static final Pattern CLAIM =
      Pattern.compile("dunlin backup (\\p{XDigit}+) after (\\d{1,9})\n");

  /** A finished backup. One of format 1 has the number 0. */
  public record Finished(int number, BackupManifest manifest) {}

  /** A backup that has begun, and the one whose files it may take. */
  record Claim(int number, Optional<BackupManifest> base) {}

  /** The numbers that have each kind of file. */
  record Listing(NavigableSet<Integer> started, NavigableSet<Integer> ended) {
    /** Only backups below a finished one are given up, so the highest has a real manifest. */
    int newestFinished() {
      return ended.isEmpty() ? 0 : ended.last();
    }

    int next() {
      return 1 + Math.max(newestFinished(), started.isEmpty() ? 0 : started.last());
    }
  }

  final Place place;
  final BackupFiles files;

  public Repository(Place place) {
    this.place = place;
    files = new BackupFiles(place);
  }

  static String name(String kind, int number) {
    return String.format(Locale.ROOT, "%s%06d", kind, number);
  }

  static String dataName(int backup, String sha256) {
    return name(DATA, backup) + "-" + sha256;
  }

  static Optional<Integer> numberOf(String name) {
    return Optional.of(NUMBERED.matcher(name))
        .filter(Matcher::matches)
        .map(found -> Integer.parseInt(found.group(1)));
  }

  Listing list() {
    return new Listing(numbers(STARTED), numbers(MANIFEST));
  }

  /** The finished backups, oldest first. It reads each manifest only when its turn comes. */
  public Stream<Finished> finished() {
    NavigableSet<Integer> ended = numbers(MANIFEST);
    return ended.isEmpty()
        ? Stream.of(find(Optional.empty()))
        : ended.stream().flatMap(number -> read(number).stream());
  }

  /** Reads all of a backup's files, and throws if one is missing or damaged. */
  public void check(Optional<String> backup, Consumer<String> report) throws InterruptedException {
    Queue<BackupManifest.Entry> left = new ConcurrentLinkedQueue<>(find(backup).manifest().files());
    Workers.forEach(
        left,
        Workers.countInHeap(),
        files::check,
        () -> "%,d files left to check".formatted(left.size()),
        report);
  }

  /** Finds a backup by its number or id, or else the newest. */
  Finished find(Optional<String> wanted) {
    Optional<Finished> found;
    if (wanted.filter(name -> name.matches("\\d{1,9}")).isPresent()) {
      found = read(Integer.parseInt(wanted.get()));
    } else {
      found =
          Format1.manifestIn(files)
              .map(manifest -> Stream.of(new Finished(0, manifest)))
              .orElseGet(() ->
                  numbers(MANIFEST).reversed().stream().flatMap(number -> read(number).stream()))
              .filter(each -> wanted.stream().allMatch(each.manifest().id()::equals))
              .findFirst();
    }
    return found.orElseThrow(() -> {
      if (wanted.isPresent()) {
        return new BackupException(
            "%s has no finished backup '%s': see `dunlin backups`".formatted(place, wanted.get()));
      }
      return new BackupException(
          place.list("started").isEmpty()
              ? "there is no backup at " + place
              : "the backup at %s is unfinished: it has no manifest".formatted(place));
    });
  }

  /** Empty if it has been pruned or given up, or is unfinished. */
  Optional<Finished> read(int number) {
    String name = name(MANIFEST, number);
    return place
        .read(name)
        .filter(bytes -> !Arrays.equals(bytes, GIVEN_UP))
        .map(bytes -> new Finished(number, files.decodeManifest(name, bytes)));
  }

  /** Refuses a place with other files, before a backup does any work. */
  void requireOwn() {
    if (list().next() == 1 && !place.isEmpty()) {
      throw new BackupException(
          Format1.manifestIn(files).isPresent()
              ? "%s holds a backup of an earlier release, which takes no further ones. Use a new place"
                  .formatted(place)
              : "%s is not empty. The first backup needs a new or empty place".formatted(place));
    }
  }

  /** Of two backups that want one number, only one gets past this. */
  Claim claim(String id, String cluster) {
    Listing before = list();
    Optional<BackupManifest> base = baseOf(before, cluster);
    int number = before.next();
    place.create(
        name(STARTED, number),
        ("dunlin backup " + id + " after " + before.newestFinished() + "\n").getBytes(UTF_8));
    Listing after = list();
    if (after.newestFinished() > number) {
      // A prune may have passed this number by.
      return claim(id, cluster);
    }
    return new Claim(
        number, after.newestFinished() == before.newestFinished() ? base : baseOf(after, cluster));
  }

  /** Whether this place is the one in which that backup was claimed. */
  boolean hasClaim(int number, String id) {
    return claimOf(number).filter(claim -> claim.group(1).equals(id)).isPresent();
  }

  /** The oldest backup whose files an unfinished one may be taking. */
  int oldestBaseOf(int number) {
    return claimOf(number).map(claim -> Integer.parseInt(claim.group(2))).orElse(0);
  }

  /** Call once all other files are saved. */
  void finish(int number, BackupManifest manifest) {
    String name = name(MANIFEST, number);
    try {
      place.create(name, BackupFiles.encode(manifest));
    } catch (BackupException failure) {
      if (place.read(name).filter(bytes -> Arrays.equals(bytes, GIVEN_UP)).isPresent()) {
        throw new BackupException(
            "a prune has given this backup up, since a later one finished first");
      }
      throw failure;
    }
  }

  private Optional<Matcher> claimOf(int number) {
    return place
        .read(name(STARTED, number))
        .map(bytes -> CLAIM.matcher(new String(bytes, UTF_8)))
        .filter(Matcher::matches);
  }

  /**
   * A prune would count another cluster's backups among those to keep, and delete the real ones.
   */
  private Optional<BackupManifest> baseOf(Listing listing, String cluster) {
    Optional<BackupManifest> base = read(listing.newestFinished()).map(Finished::manifest);
    if (base.filter(manifest -> !manifest.cluster().equals(cluster)).isPresent()) {
      throw new BackupException(
          "%s holds the backups of another cluster. Give each cluster, also a restored one, a place of its own"
              .formatted(place));
    }
    return base;
  }

  private NavigableSet<Integer> numbers(String kind) {
    return place.list(kind).stream()
        .flatMap(name -> numberOf(name).stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
