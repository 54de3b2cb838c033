package dev.dunlin.bench.load;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.core.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;

/**
 * Watches the roster for faults that somebody else causes, and says how the results came through.
 */
public final class Outages {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /**
   * A time in which some members were down.
   *
   * @param start counted from when the watch began
   * @param replaces how many were under way when it was first seen
   * @param staleMax the worst freshness of the writes that were planned before the next outage, and
   *     not shown before this one
   * @param recovery from the members' return until the last late result. Empty if they stayed away
   */
  public record Outage(
      Duration start,
      Duration length,
      long nodes,
      int replaces,
      Duration staleMax,
      Optional<Duration> recovery) {}

  private static final class Spell {
    final long startNanos = System.nanoTime();
    final int replaces;
    long endNanos = startNanos;
    long nodes;
    boolean isOver;

    Spell(int replaces) {
      this.replaces = replaces;
    }
  }

  private final long startNanos = System.nanoTime();
  private final List<Spell> spells = new ArrayList<>();
  private final Thread watcher;
  private long rosterNumber;

  public Outages(List<String> addresses, IntSupplier replacesUnderWay) {
    watcher = Thread.ofVirtual().start(() -> watch(addresses, replacesUnderWay));
  }

  /** A result is late if it took longer than {@code limit}. */
  public List<Outage> finish(Trace trace, Audience audience, Duration limit)
      throws InterruptedException {
    watcher.interrupt();
    watcher.join();
    List<Outage> outages = new ArrayList<>();
    List<Trace.Wait> all = trace.waits(audience);
    for (int index = 0; index < spells.size(); index++) {
      Spell spell = spells.get(index);
      long untilNanos =
          index + 1 < spells.size() ? spells.get(index + 1).startNanos : Long.MAX_VALUE;
      List<Trace.Wait> waits =
          all.stream()
              .filter(
                  wait -> wait.shownNanos() >= spell.startNanos && wait.plannedNanos() < untilNanos)
              .toList();
      long lastLateNanos =
          waits.stream()
              .filter(wait -> wait.nanos() > limit.toNanos())
              .mapToLong(Trace.Wait::shownNanos)
              .reduce(spell.endNanos, Math::max);
      outages.add(
          new Outage(
              Duration.ofNanos(spell.startNanos - startNanos),
              Duration.ofNanos(spell.endNanos - spell.startNanos),
              spell.nodes,
              spell.replaces,
              Duration.ofNanos(waits.stream().mapToLong(Trace.Wait::nanos).max().orElse(0)),
              Optional.of(Duration.ofNanos(lastLateNanos - spell.endNanos))
                  .filter(_ -> spell.isOver)));
    }
    return outages;
  }

  private void watch(List<String> addresses, IntSupplier replacesUnderWay) {
    try {
      while (true) {
        try {
          String address = addresses.get(ThreadLocalRandom.current().nextInt(addresses.size()));
          note(DunlinClient.status(address, TIMEOUT), replacesUnderWay);
        } catch (SqlException _) {
          // That node may be one of those that are down.
        }
        Thread.sleep(POLL);
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }

  private void note(NodeInfo info, IntSupplier replacesUnderWay) {
    if (info.rosterNumber() < rosterNumber) {
      return;
    }
    rosterNumber = info.rosterNumber();
    long down = info.roster().stream().filter(member -> !member.up()).count();
    if (down > 0 && (spells.isEmpty() || spells.getLast().isOver)) {
      spells.add(new Spell(replacesUnderWay.getAsInt()));
    }
    if (!spells.isEmpty() && !spells.getLast().isOver) {
      Spell spell = spells.getLast();
      spell.endNanos = System.nanoTime();
      spell.nodes = Math.max(spell.nodes, down);
      spell.isOver = down == 0;
    }
  }
}
