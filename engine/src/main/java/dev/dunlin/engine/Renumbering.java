package dev.dunlin.engine;

import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.replica.epoch.Epochs;
import dev.dunlin.overlay.Descent;
import dev.dunlin.overlay.Histories;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.Numbering;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/** Says when and how far the {@linkplain Numbering versions} must skip ahead. */
final class Renumbering {
  private Renumbering() {}

  /**
   * Whether the cluster may have lost its latest epochs since versions last skipped. All rosters of
   * a routing term give the same answer.
   */
  static boolean isDue(Roster roster, Numbering numbering) {
    long lastRevival = -1;
    for (Descent.Revival revival : roster.descent().revivals()) {
      if (revival.roster() <= roster.routing()) {
        lastRevival = Math.max(lastRevival, revival.roster());
      }
    }
    long since = lastRevival < 0 ? roster.descent().since() : lastRevival;
    return numbering.roster() < Math.max(since, roster.histories().firstRoster());
  }

  static Command.Renumber notice(
      Roster roster, CatalogVersion catalog, Epochs epochs, Environment environment) {
    Numbering numbering = catalog.numbering();
    boolean isFirst = numbering.equals(Numbering.PLAIN);
    // An earlier release did not skip, so it may have gone on from these very folders, and given
    // clients the next epochs' numbers. Its own forks are long past.
    long lastSharedEpoch =
        isFirst
            ? epochs.resumedAfter()
            : newForks(roster, numbering).reduce(lastToldEpoch(catalog, epochs), Math::min);
    return new Command.Renumber(
        roster.routing(),
        lastSharedEpoch,
        isFirst && catalog.isUnused()
            ? 0
            : Numbering.versionPast(
                numbering.versionOf(epochs.openEpoch()),
                environment.calendar().instant(),
                environment.random()));
  }

  /** The version up to which no input is lost, if a holder was given up since the last skip. */
  static OptionalLong lastKeptVersion(Roster roster, Numbering numbering) {
    return newForks(roster, numbering).map(numbering::versionOf).min();
  }

  /** For each fork since the last skip, the last epoch that both histories have. */
  private static LongStream newForks(Roster roster, Numbering numbering) {
    return roster.histories().forks().stream()
        .filter(fork -> fork.roster() > numbering.roster())
        .mapToLong(Histories.Fork::commonEpoch);
  }

  /**
   * The last epoch that a client may know of if nothing was lost: as a version, or as the position
   * of a write or of a query version. Whoever names a later one has it from a lost history.
   */
  private static long lastToldEpoch(CatalogVersion catalog, Epochs epochs) {
    return catalog.relations().stream()
        .mapToLong(relation -> catalog.queryVersions(relation).live().firstVersion())
        .reduce(Math.max(epochs.resumedAfter(), epochs.lastInputEpoch()), Math::max);
  }
}
