package dev.dunlin.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.tollgate.Inputs;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.client.Saved;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private static final long MILLI = 1_000_000;
  private static final long SEED = 11;

  @Test
  void freshnessEqualsACountOfEveryEventAndSubscriber() {
    Random random = new Random(SEED);
    List<Arrivals> subscribers = Stream.generate(Arrivals::new).limit(7).toList();
    List<TreeMap<Long, Long>> times = new ArrayList<>();
    for (Arrivals subscriber : subscribers) {
      times.add(new TreeMap<>());
      long at = 0;
      for (long version = 1; version < 520; version += 1 + random.nextInt(3)) {
        at = Math.max(at, (version * 10 + 30) * MILLI + random.nextLong(200 * MILLI));
        subscriber.add(version, at);
        times.getLast().put(version, at);
      }
    }
    Timeline timeline = new Timeline(0, Duration.ofSeconds(1), Crew.ALONE);
    List<Long> newWaits = new ArrayList<>();
    List<Long> revisionWaits = new ArrayList<>();
    for (long write = 0; write < 500; write++) {
      long[] planned = new long[50];
      long[] positions = new long[50];
      BitSet revisions = new BitSet();
      for (int row = 0; row < 50; row++) {
        planned[row] = write * 10 * MILLI + row * MILLI / 5;
        positions[row] = write + 1 + random.nextInt(3);
        revisions.set(row, random.nextInt(10) == 0);
        for (TreeMap<Long, Long> subscriber :
            planned[row] < 1000 * MILLI ? List.<TreeMap<Long, Long>>of() : times) {
          (revisions.get(row) ? revisionWaits : newWaits)
              .add(subscriber.ceilingEntry(positions[row]).getValue() - planned[row]);
        }
      }
      timeline.add(
          inputs(planned, revisions),
          new Saved(write + 3, new LongColumn(positions), write == 300 ? 2 : 0),
          (write * 10 + 15) * MILLI);
    }

    Timeline.Freshness freshness = timeline.freshness(subscribers, Long.MAX_VALUE);
    assertMatches(freshness.newEvents(), newWaits);
    assertMatches(freshness.revisions(), revisionWaits);
    assertThat(freshness.growthMillis()).isCloseTo(0, within(50.0));
    assertThat(timeline.acknowledgments().max()).isEqualTo(15);
    assertThat(timeline.acknowledgments().count()).isEqualTo(400 * 50);
    assertThat(timeline.refused()).isEqualTo(50);
  }

  @Test
  void aSubscriberThatFallsBehindOrStopsShows() {
    Timeline timeline = new Timeline(0, Duration.ZERO, Crew.ALONE);
    Arrivals subscriber = new Arrivals();
    for (long second = 0; second < 100; second++) {
      timeline.add(
          inputs(new long[] {second * 1000 * MILLI}, new BitSet()),
          new Saved(second, new LongColumn(new long[] {second}), 0),
          second * 1000 * MILLI);
      if (second < 99) {
        subscriber.add(second, second * 1010 * MILLI);
      }
    }
    Timeline.Freshness freshness = timeline.freshness(List.of(subscriber), 159_000 * MILLI);
    assertThat(freshness.growthMillis()).isCloseTo(750, within(50.0));
    assertThat(freshness.newEvents().max()).isCloseTo(60_000, within(100.0));
    Waits span =
        timeline
            .freshness(List.of(subscriber), 159_000 * MILLI, 10_000 * MILLI, 20_000 * MILLI)
            .newEvents();
    assertThat(span.count()).isEqualTo(10);
    assertThat(span.max()).isEqualTo(190);
  }

  @Test
  void aStormLastsUntilTheLastSubscriberHasItsLastWrite() {
    Arrivals quick = new Arrivals();
    Arrivals slow = new Arrivals();
    quick.add(9, 110 * MILLI);
    slow.add(7, 120 * MILLI);
    slow.add(8, 400 * MILLI);
    StormWatch storms = new StormWatch();
    storms.add(100 * MILLI, true, List.of(new AtomicLong(8), new AtomicLong(7)));
    storms.add(105 * MILLI, false, List.of(new AtomicLong(9)));
    assertThat(storms.waits(true, List.of(quick, slow), 505 * MILLI).max()).isEqualTo(300);
    assertThat(storms.waits(false, List.of(quick, slow), 505 * MILLI).max()).isEqualTo(400);
  }

  private static Inputs inputs(long[] planned, BitSet revisions) {
    return new Inputs(
        Table.PAYMENTS,
        Batch.inserts(List.of(), planned.length),
        new LongColumn(planned),
        revisions);
  }

  private static void assertMatches(Waits waits, List<Long> nanos) {
    Collections.sort(nanos);
    assertThat(waits.count()).isEqualTo(nanos.size());
    Map.of(0.5, waits.p50(), 0.99, waits.p99(), 0.999, waits.p999(), 1.0, waits.max())
        .forEach((share, millis) -> {
          double exact = nanos.get((int) Math.ceil(share * nanos.size()) - 1) / 1e6;
          assertThat(millis).as("share %s, seed %d", share, SEED).isBetween(exact, exact + 0.5);
        });
  }
}
