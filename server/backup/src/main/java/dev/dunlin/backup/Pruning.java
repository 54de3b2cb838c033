package dev.dunlin.backup;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Deletes old backups, and the files that only they had. It may run beside backups and other
 * prunes, and stop at any point.
 *
 * <p>Let m be the newest finished backup when it looks. It deletes only files of backups up to m.
 * An unfinished backup below m is given up first: its manifest's name is taken, so it can never
 * finish. One above m keeps every backup from the one that its claim names. And one that is claimed
 * after the look takes files only from m or a later backup, whose older files are all kept.
 */
public final class Pruning {
  private static final int DELETERS = 16;

  /** How many backups are kept and deleted, and how many files of data are deleted. */
  public record Outcome(int kept, int deleted, int deletedFiles) {}

  private final Repository repository;
  private final Place place;

  private Pruning(Place place) {
    this.place = place;
    repository = new Repository(place);
  }

  /** Keeps the newest {@code keep} finished backups, which is at least 1. */
  public static Outcome run(Place place, int keep, Consumer<String> report)
      throws InterruptedException {
    if (keep < 1) {
      throw new BackupException("a prune must keep at least one backup");
    }
    return new Pruning(place).prune(keep, report);
  }

  private Outcome prune(int keep, Consumer<String> report) throws InterruptedException {
    Repository.Listing listing = repository.list();
    int newest = listing.newestFinished();
    if (newest == 0) {
      throw new BackupException("%s has no finished backup that could be pruned".formatted(place));
    }
    giveUpUnfinished(listing);
    int oldestBase =
        listing.started().tailSet(newest, false).stream()
            .mapToInt(repository::oldestBaseOf)
            .min()
            .orElse(newest);

    Set<String> needed = new HashSet<>();
    Set<Integer> kept = new HashSet<>();
    List<Integer> dropped = new ArrayList<>();
    for (int number : listing.ended().reversed()) {
      Optional<Repository.Finished> backup = repository.read(number);
      if (backup.isPresent() && (kept.size() < keep || number >= oldestBase)) {
        kept.add(number);
        backup.get().manifest().files().forEach(file -> needed.add(file.name()));
      } else if (backup.isPresent()) {
        dropped.add(number);
      }
    }
    // A listing is no snapshot. But numbers only grow, so two equal ones held all the time between.
    if (!repository.list().equals(listing)) {
      return prune(keep, report);
    }

    for (int number : dropped.reversed()) {
      // In this order, nothing that is left half done passes for an unfinished backup.
      place.delete(Repository.name(Repository.STARTED, number));
      place.delete(Repository.name(Repository.MANIFEST, number));
    }
    Queue<String> unneeded =
        place.list(Repository.DATA).stream()
            .filter(
                name -> Repository.numberOf(name).filter(number -> number <= newest).isPresent())
            .filter(name -> !needed.contains(name))
            .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    int fileCount = unneeded.size();
    Workers.forEach(
        unneeded,
        DELETERS,
        place::delete,
        () -> "%,d files left to delete".formatted(unneeded.size()),
        report);
    return new Outcome(kept.size(), dropped.size(), fileCount);
  }

  /** If one finishes first, the listing changes, and the prune starts over. */
  private void giveUpUnfinished(Repository.Listing listing) {
    for (int number : listing.started().headSet(listing.newestFinished(), false)) {
      String name = Repository.name(Repository.MANIFEST, number);
      if (!listing.ended().contains(number)) {
        try {
          place.create(name, Repository.GIVEN_UP);
        } catch (BackupException failure) {
          if (place.length(name).isEmpty()) {
            throw failure;
          }
        }
      }
    }
  }
}
