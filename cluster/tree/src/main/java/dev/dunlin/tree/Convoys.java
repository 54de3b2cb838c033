package dev.dunlin.tree;

import dev.dunlin.core.Offload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rounds that leave the shards together from drifting apart at the relays. They then
 * share a frame on every link, and a frame costs far more than a message in it. See
 * journal/convoys.md.
 *
 * <p>A round that has all its parts at a stop waits there for the epoch's other rounds that are
 * under way, but no longer than a spare waits for its owner. Their rows are then worked on in one
 * piece, so that the small ones do not leave ahead of the large.
 */
final class Convoys implements Offload {
  /** The rounds of one epoch. */
  private static final class Party {
    final List<Round> rounds = new ArrayList<>();

    /** What goes on once the others have come to a stop. */
    final Map<Stop, List<Runnable>> waiting = new HashMap<>();
  }

  private final Crew crew;
  private final Offload offload;
  private final Trees.Outbox out;
  private final NavigableMap<Long, Party> parties = new TreeMap<>();

  /** Null unless it is gathering the work of a convoy. */
  private @Nullable List<Supplier<Runnable>> works;

  private long workBytes;

  Convoys(Crew crew, Offload offload, Trees.Outbox out) {
    this.crew = crew;
    this.offload = offload;
    this.out = out;
  }

  void opened(Round round) {
    if (!round.isWide && out.goesInConvoy(round.route())) {
      parties.computeIfAbsent(round.epoch(), _ -> new Party()).rounds.add(round);
    }
  }

  /** A round has all its parts at a stop, and is to go on from there. */
  void covered(Round round, Stop stop, Runnable goOn) {
    Party party = parties.get(round.epoch());
    if (stop.isWide || party == null || !party.rounds.contains(round)) {
      goOn.run();
      return;
    }
    List<Runnable> convoy = party.waiting.computeIfAbsent(stop, _ -> new ArrayList<>());
    convoy.add(goOn);
    if (party.rounds.stream().noneMatch(other -> isUnderWay(other, stop))) {
      depart(convoy);
    } else if (convoy.size() == 1) {
      out.schedule(
          crew.racing.hedgeMillis(),
          () -> {
            if (convoy.contains(goOn)) {
              depart(convoy);
            }
          });
    }
  }

  /** A round that has ended here, or has left the relays, keeps nobody waiting. */
  void leave(Round round) {
    Party party = parties.get(round.epoch());
    if (party != null) {
      party.rounds.remove(round);
    }
  }

  void forgetBefore(long epoch) {
    parties.headMap(epoch).clear();
  }

  private static boolean isUnderWay(Round round, Stop stop) {
    Cover cover = round.cover(stop);
    return !cover.isExact() && (round.own != null || !cover.isEmpty());
  }

  private void depart(List<Runnable> convoy) {
    List<Runnable> due = List.copyOf(convoy);
    convoy.clear();
    together(due);
  }

  private void together(List<Runnable> steps) {
    if (works != null) {
      steps.forEach(Runnable::run);
      return;
    }
    List<Supplier<Runnable>> due = new ArrayList<>();
    works = due;
    workBytes = 0;
    try {
      steps.forEach(Runnable::run);
    } finally {
      works = null;
    }
    if (!due.isEmpty()) {
      offload.run(
          workBytes,
          () -> {
            List<Runnable> next = due.stream().map(Supplier::get).toList();
            return () -> together(next);
          });
    }
  }

  @Override
  public void run(long bytes, Supplier<Runnable> work) {
    if (works == null) {
      offload.run(bytes, work);
    } else {
      works.add(work);
      workBytes += bytes;
    }
  }
}
