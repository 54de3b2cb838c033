package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.segment.Segment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/** Runs a script on all its shards, in a random order of steps. */
final class ScriptedRun {
  private final Script script;
  private final Random random;
  private final Observations observations;
  private final List<Incarnation> shards = new ArrayList<>();
  private final List<NavigableMap<Long, Segment>> chains = new ArrayList<>();
  private final Set<Incarnation> connected = new HashSet<>();
  private Exchange exchange;
  private long safeCut;
  private long lastClosed;
  private long rosterCount;

  ScriptedRun(Script script, Random random, Observations observations) {
    this.script = script;
    this.random = random;
    this.observations = observations;
    for (int index = 0; index < script.ring.roster().shards().size(); index++) {
      chains.add(new TreeMap<>());
      shards.add(new Incarnation(script, index, random, observations, chains.getLast()));
    }
    exchange = newExchange();
  }

  /** Finishes one epoch at a time, and looks at everything after each. */
  void runCalmly() {
    for (long epoch = 1; epoch <= script.epochCount(); epoch++) {
      settle(epoch);
      shards.forEach(shard -> shard.askAbout(shard.finished, 1));
      settle(epoch);
    }
  }

  /**
   * Runs with epochs overlapping, and has a new roster about once in so many steps. At the end all
   * shards are lost.
   */
  void runWithLosses(int stepsPerRoster) {
    while (shards.stream().anyMatch(shard -> shard.finished < script.epochCount())) {
      boolean moved = false;
      // A burst for one shard lets its tables and early stages run ahead.
      Incarnation shard = shards.get(random.nextInt(shards.size()));
      for (int steps = 1 + random.nextInt(8); steps > 0; steps--) {
        moved |= step(shard, script.epochCount());
      }
      if (!moved && shards.stream().anyMatch(some -> some.finished < script.epochCount())) {
        assertThat(stepAll(script.epochCount())).as("the shards can go on").isTrue();
      }
      if (shard.finished > 0 && random.nextInt(10) == 0) {
        shard.askAbout(shard.finished, 4);
        shard.worker.forget(shard.finished - 2);
      }
      if (random.nextInt(10) == 0) {
        raiseSafeCut();
      }
      // Losses that came faster than a replay for ever would let nothing end.
      if (random.nextInt(stepsPerRoster) == 0 && rosterCount < lastClosed) {
        rosterCount++;
        changeRoster(3);
      }
    }
    settle(script.epochCount());
    raiseSafeCut();
    changeRoster(1);
    settle(script.epochCount());
    shards.forEach(shard -> shard.askAbout(shard.finished, 1));
    settle(script.epochCount());
  }

  /** After a calm run, loses one shard. Says how often its standby reads a file in the replay. */
  long readsOfStandby(int index, boolean isWarm) {
    long[] reads = {0};
    NavigableMap<Long, Segment> chain = new TreeMap<>(chains.get(index));
    chain.replaceAll((_, segment) ->
        new Segment(
            (offset, length) -> {
              reads[0]++;
              return segment.bytes().read(offset, length);
            },
            segment.directory(),
            false));
    Incarnation standby = new Incarnation(script, index, random, observations, chain);
    if (isWarm) {
      standby.warmBefore(chain.lastKey(), _ -> true);
    }
    standby.open(Chains.asSaved(chain, chain.lastKey()));
    reads[0] = 0;
    exchange.end();
    connected.clear();
    shards.set(index, standby);
    exchange = newExchange();
    settle(script.epochCount());
    long replayReads = reads[0];
    standby.askAbout(standby.finished, 1);
    settle(script.epochCount());
    return replayReads;
  }

  private void settle(long lastEpoch) {
    boolean moved = true;
    while (moved) {
      moved = stepAll(lastEpoch);
    }
    assertThat(shards).allMatch(shard -> shard.finished == lastEpoch && shard.hasSavedAll());
  }

  private boolean stepAll(long lastEpoch) {
    boolean moved = false;
    for (Incarnation shard : shards) {
      moved |= step(shard, lastEpoch);
    }
    return moved;
  }

  /** Takes a step if there is any to take. */
  private boolean step(Incarnation shard, long lastEpoch) {
    int first = random.nextInt(3);
    for (int choice = first; choice < first + 3; choice++) {
      boolean moved =
          switch (choice % 3) {
            case 0 -> shard.runTask();
            case 1 -> exchange.deliverOne(random);
            default -> connectOrFeed(shard, lastEpoch);
          };
      if (moved) {
        return true;
      }
    }
    return false;
  }

  private boolean connectOrFeed(Incarnation shard, long lastEpoch) {
    if (connected.add(shard)) {
      exchange.connect(shard.worker);
      return true;
    }
    boolean fed = shard.feed(lastEpoch);
    lastClosed = Math.max(lastClosed, shard.closed);
    return fed;
  }

  private void raiseSafeCut() {
    long finished =
        shards.stream()
            .mapToLong(shard -> Math.min(shard.finished, shard.saved()))
            .min()
            .orElseThrow();
    Long cut = chains.getFirst().floorKey(finished);
    if (cut != null && cut > safeCut && connected.size() == shards.size()) {
      safeCut = cut;
      shards.forEach(shard -> shard.worker.safe(cut));
    }
  }

  /** Loses what is in flight, and any number of shards. */
  private void changeRoster(int shardsPerLoss) {
    exchange.end();
    connected.clear();
    for (int index = 0; index < shards.size(); index++) {
      if (random.nextInt(shardsPerLoss) == 0) {
        shards.set(index, new Incarnation(script, index, random, observations, chains.get(index)));
        if (random.nextBoolean()) {
          shards.get(index).warmBefore(safeCut, _ -> random.nextInt(4) > 0);
        }
        shards.get(index).restore(safeCut);
      }
    }
    exchange = newExchange();
  }

  private Exchange newExchange() {
    long[] neededAfter = shards.stream().mapToLong(shard -> shard.finished).toArray();
    return new Exchange(
        script, observations, neededAfter, lastClosed + 1, index -> shards.get(index).worker);
  }
}
