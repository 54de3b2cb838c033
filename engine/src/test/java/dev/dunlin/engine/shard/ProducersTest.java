package dev.dunlin.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.segment.EncodedRun;
import dev.dunlin.segment.Manifest;
import dev.dunlin.segment.Segment;
import dev.dunlin.segment.SegmentSettings;
import dev.dunlin.segment.StateTree;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ProducersTest {
  private static final long BYTES_MAX = 64_000;

  private final List<Segment> chain = new ArrayList<>();
  private final Rules rules = new Script(3).newLedger().rules();
  private final Deltas deltas = new Deltas(new StateTree(_ -> true, SegmentSettings.DEFAULT));
  private Producers producers = new Producers();

  private long epoch = 1;
  private long forgottenThrough;

  /**
   * Producers of every kind come, go and repeat themselves, while the shard is restored now and
   * then.
   */
  @Test
  void noWriteIsTakenForNewTwiceAndDatedProducersAlwaysWork() {
    Random random = new Random(1);
    List<WriteId> sent = new ArrayList<>();
    Map<WriteId, Long> positions = new HashMap<>();
    Map<String, Integer> seen = new TreeMap<>();
    for (int write = 0; write < 60_000; write++) {
      WriteId id =
          switch (random.nextInt(4)) {
            case 0 -> new WriteId("once" + write + "@v" + (epoch - 1), 1);
            case 1 -> new WriteId("steady" + random.nextInt(5), write);
            case 2 -> new WriteId("clock" + write, write);
            default ->
                sent.isEmpty()
                    ? new WriteId("first", 0)
                    : sent.get(
                        sent.size()
                            - 1
                            - random.nextInt(
                                Math.min(sent.size(), random.nextBoolean() ? 100 : 100_000)));
          };
      Outcome earlier = producers.earlier(id, 0);
      if (!positions.containsKey(id)) {
        assertThat(earlier).as("%s is new", id).isNull();
        positions.put(id, epoch);
        sent.add(id);
        producers.remember(id, 0, epoch, applied(Command.Write.END));
      } else if (earlier instanceof Outcome.Applied applied) {
        assertThat(applied.position()).isEqualTo(positions.get(id));
        seen.merge("repeat", 1, Integer::sum);
      } else {
        assertTooOld(earlier);
        seen.merge("too old", 1, Integer::sum);
      }
      if (write % 20 == 0) {
        closeEpoch();
        assertThat(producers.bytes()).isLessThan(4 * BYTES_MAX);
      }
      if (write % 3_000 == 0) {
        restore(random);
      }
    }
    assertThat(seen).containsKeys("repeat", "too old");
    assertTooOld(producers.earlier(new WriteId("never seen, and not dated", 1), 0));
    assertThat(chain.stream().mapToLong(Segment::length).sum()).isLessThan(8 * BYTES_MAX);
  }

  @Test
  void aLongWriteGoesOnAfterItsFirstPiecesAreForgotten() {
    WriteId id = new WriteId("p", 1);
    producers.remember(id, 0, epoch, applied(10));
    producers.remember(id, 10, ++epoch, applied(20));
    producers.forget(new Command.Forget(epoch - 1, 100));
    assertTooOld(producers.earlier(id, 0));
    assertThat(producers.earlier(id, 20)).isNull();
    producers.forget(new Command.Forget(epoch, 100));
    assertTooOld(producers.earlier(id, 20));
  }

  /** A write of format 4 is registered only by its first repeat. */
  @Test
  void aLaterRegistrationDoesNotMakeAForgottenPieceNew() {
    WriteId id = new WriteId("p", 1);
    producers.remember(id, 0, epoch, applied(Command.Write.END));
    Outcome registered = new Outcome.Registered(new Bytes(new byte[] {7}));
    producers.remember(id, Command.Register.PLACE, ++epoch, registered);
    producers.forget(new Command.Forget(epoch - 1, 100));
    assertThat(producers.earlier(id, Command.Register.PLACE)).isEqualTo(registered);
    assertTooOld(producers.earlier(id, 0));
  }

  private Outcome applied(int to) {
    return new Outcome.Applied(epoch, to, Optional.empty(), Optional.empty());
  }

  private void closeEpoch() {
    producers
        .excess(epoch, BYTES_MAX)
        .ifPresent(forget -> {
          producers.forget(forget);
          forgottenThrough = forget.through();
        });
    deltas.close(epoch, rules, false);
    producers.moveChangesTo(deltas.of(epoch));
    epoch++;
  }

  /** Compacts the chain, and starts again from it. */
  private void restore(Random random) {
    deltas.close(epoch, rules, true);
    deltas.finish(epoch++);
    while (deltas.hasWork()) {
      deltas.advance().forEach(checkpoint -> chain.add(Segment.inMemory(checkpoint.runs())));
    }
    Manifest manifest = Chains.open(chain, epoch, _ -> true, random);
    chain.clear();
    producers = new Producers();
    for (Store store :
        random.nextBoolean()
            ? List.of(Store.OUTCOMES, Store.FORGOTTEN)
            : List.of(Store.FORGOTTEN, Store.OUTCOMES)) {
      List<Batch> parts = new ArrayList<>();
      manifest.scan(store.number(0), SegmentSettings.DEFAULT, parts::add);
      parts.forEach(store == Store.OUTCOMES ? producers::loadOutcomes : producers::loadForgotten);
      if (!parts.isEmpty()) {
        Batch rows = Batch.concat(parts);
        Batch kept = store == Store.OUTCOMES ? Producers.after(forgottenThrough, rows) : rows;
        chain.add(
            Segment.inMemory(
                List.of(
                    EncodedRun.of(
                        store.number(0),
                        Store.layoutOf(store.number(0), rules),
                        kept,
                        SegmentSettings.DEFAULT))));
      }
    }
  }

  private static void assertTooOld(Outcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Rejected.class,
            rejected -> assertThat(rejected.error().state()).isEqualTo(SqlState.VERSION_TOO_OLD));
  }
}
