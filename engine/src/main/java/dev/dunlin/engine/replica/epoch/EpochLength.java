package dev.dunlin.engine.replica.epoch;

import dev.dunlin.engine.Settings;
import dev.dunlin.overlay.Roster;

/**
 * How long an epoch stays open while writes keep coming. Every epoch has a fixed cost, so a short
 * one buys fresher results with CPU time. See journal/epochs-paced-by-spare-cpu.md.
 */
sealed interface EpochLength permits LengthByWork, LengthByLoad {
  /** What an epoch's length may grow by under load, beside a large cluster's slack. */
  long GROWTH_MILLIS_MAX = 80;

  static EpochLength of(Settings settings, Roster roster) {
    if (settings.epochMillis() != Settings.BY_SIZE) {
      return new LengthByLoad(settings.epochMillis(), settings.epochMillis());
    }
    long leastMillis = Sizing.shortestEpochMillis(roster);
    long slackMillis = Sizing.slackMillis(roster);
    return roster.hasGuests()
        ? new LengthByLoad(leastMillis, leastMillis + GROWTH_MILLIS_MAX + slackMillis)
        : new LengthByWork(leastMillis, leastMillis + GROWTH_MILLIS_MAX, slackMillis);
  }

  long leastMillis();

  long millis();

  /** The length of an epoch that a reader waits for, and that has no stream of writes. */
  default long millisForReader() {
    return leastMillis();
  }

  /** Whether this node's barrier should say that it is short of CPU. Parts are from 0 to 1. */
  boolean isShortOfCpu(double coresBusyPart, double workersBusyPart);

  /** Takes the shortages of a barrier, which came so long after the last. */
  void adjust(long shortages, long elapsedMillis);

  /** An epoch took this long from its close until this node had finished it. */
  void finishedIn(long millis);
}
