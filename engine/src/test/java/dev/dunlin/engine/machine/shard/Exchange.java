package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.dataflow.ShuffledRows;
import dev.dunlin.engine.machine.protocol.FeedExchangeMessages;
import dev.dunlin.engine.machine.protocol.Routes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** The trees of one roster. It delivers in any order, and sometimes twice. */
final class Exchange implements ShardWorker.ExchangeSender {
  private record Round(int route, long epoch) {}

  private final Script script;
  private final Observations observations;
  private final long[] neededAfter;
  private final long firstFeedEpoch;
  private final IntFunction<ShardWorker> workers;
  private final Map<Round, Map<ShardId, List<Section>>> rounds = new HashMap<>();
  private final List<Runnable> deliveries = new ArrayList<>();
  private boolean ended;

  Exchange(
      Script script,
      Observations observations,
      long[] neededAfter,
      long firstFeedEpoch,
      IntFunction<ShardWorker> workers) {
    this.script = script;
    this.observations = observations;
    this.neededAfter = neededAfter;
    this.firstFeedEpoch = firstFeedEpoch;
    this.workers = workers;
  }

  void connect(ShardWorker worker) {
    worker.connect(this, script.ring, neededAfter, firstFeedEpoch, firstFeedEpoch);
  }

  void end() {
    ended = true;
  }

  @Override
  public void whenClear(Runnable task) {
    task.run();
  }

  @Override
  public void send(ShardId shard, int route, long epoch, List<Section> sections) {
    if (ended) {
      return;
    }
    Map<ShardId, List<Section>> round =
        rounds.computeIfAbsent(new Round(route, epoch), _ -> new TreeMap<>());
    assertThat(round.put(shard, sections)).as("an earlier send").isNull();
    if (route < 0) {
      assertThat(epoch).isGreaterThanOrEqualTo(firstFeedEpoch);
      observations.see(
          Observations.sum(Routes.isOfSwitch(route) ? sections : opened(sections)),
          "feed",
          shard,
          route,
          epoch);
      return;
    }
    assertThat(epoch).isGreaterThan(Arrays.stream(neededAfter).min().orElseThrow());
    if (round.size() == neededAfter.length) {
      for (int to = 0; to < neededAfter.length; to++) {
        queueDelivery(route, epoch, round, to);
      }
    }
  }

  /** Says whether there was anything to deliver. */
  boolean deliverOne(Random random) {
    if (deliveries.isEmpty()) {
      return false;
    }
    int place = random.nextInt(deliveries.size());
    (random.nextInt(8) == 0 ? deliveries.get(place) : deliveries.remove(place)).run();
    return true;
  }

  private void queueDelivery(int route, long epoch, Map<ShardId, List<Section>> round, int to) {
    Map<Integer, Section> byLane = new TreeMap<>();
    round.forEach((from, sections) -> {
      List<Section> part =
          sections.stream()
              .map(section -> partFor(section, to))
              .filter(section -> !section.rows().isEmpty())
              .toList();
      if (epoch > neededAfter[to]) {
        observations.see(
            Observations.sum(ShuffledRows.asPartials(part, script.planAt(epoch))),
            "sent",
            from,
            to,
            route,
            epoch);
      } else {
        // What is for every shard goes to all of them, or to none.
        assertThat(part)
            .as("rows for a shard that has finished their epoch")
            .allMatch(section -> section.target() instanceof Section.EveryShard);
      }
      for (Section section : part) {
        byLane.merge(
            section.lane(),
            section,
            (a, b) -> a.withRows(Batch.concat(List.of(a.rows(), b.rows()))));
      }
    });
    deliveries.add(() -> workers.apply(to).deliver(route, epoch, List.copyOf(byLane.values())));
  }

  private Section partFor(Section section, int shard) {
    if (section.target() instanceof Section.EveryShard) {
      return section;
    }
    List<Integer> key = ((Section.ByKey) section.target()).columns();
    return section.withRows(script.byShard(section.rows(), key).take(section.rows(), shard));
  }

  /** A feed's changes are encoded, and a replay may have their rows in another order. */
  private static List<Section> opened(List<Section> exchangeMessages) {
    List<Section> sections = new ArrayList<>();
    for (var relation : FeedExchangeMessages.open(0, exchangeMessages)) {
      for (var part : relation.value) {
        sections.add(
            new Section(relation.key, new Section.EveryNode(), Section.NO_FOLD, part.rows()));
      }
    }
    return sections;
  }
}
