package dev.dunlin.tree;

import static dev.dunlin.tree.Totals.BY_KEY;
import static dev.dunlin.tree.Totals.expect;
import static dev.dunlin.tree.Totals.randomSections;
import static dev.dunlin.tree.Totals.totals;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import dev.dunlin.overlay.Shard;
import dev.dunlin.tree.Totals.Cell;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreesTest {

  @ParameterizedTest
  @CsvSource({"2,0", "3,0", "5,0", "32,0", "2,3", "2,40", "3,1", "3,20", "5,9", "32,5"})
  void everyRowArrivesOnceThroughShuffledAndRepeatedMessages(int width, int idle) {
    for (int nodes : new int[] {3, 4, 5, 7, 9, 10, 11, 17, 26, 28, 33, 64}) {
      long seed = 1000L * width + nodes;
      Random random = new Random(seed);
      Forest forest = new Forest(nodes, idle, 1 + random.nextInt(3), width, 1);
      Map<Cell, Long> expected = new HashMap<>();
      List<Runnable> sends = new ArrayList<>();
      for (int route : new int[] {-3, 0}) {
        for (long epoch : new long[] {1, 2, 200}) {
          for (Shard shard : forest.roster.shards()) {
            List<Section> sections = randomSections(forest, random);
            for (Section section : sections) {
              expect(forest, route, epoch, section, expected);
            }
            sends.add(() -> forest.send(shard, route, epoch, sections));
          }
        }
      }
      Collections.shuffle(sends, random);
      for (Runnable send : sends) {
        send.run();
        forest.step(random);
      }
      forest.drain(random);
      List.copyOf(forest.sent).forEach(forest::receive);

      assertThat(forest.inFlight).as("seed " + seed).isEmpty();
      assertThat(forest.delivered).as("seed " + seed).hasSize(6 * nodes);
      assertThat(forest.heard).as("seed " + seed).isEqualTo(forest.delivered.keySet());
      assertThat(totals(forest, forest.delivered)).as("seed " + seed).isEqualTo(expected);
    }
  }

  @Test
  void nobodyDeliversWhileOneShardIsMissing() {
    Forest forest = new Forest(11, 2, 4, 1);
    List<Shard> shards = forest.roster.shards();
    shards.subList(1, shards.size()).forEach(shard -> forest.send(shard, 0, 1, List.of()));
    forest.drain(new Random(1));
    assertThat(forest.delivered).isEmpty();
    forest.send(shards.getFirst(), 0, 1, List.of());
    forest.drain(new Random(1));
    assertThat(forest.delivered).hasSize(11);
  }

  @Test
  void relaysFoldAHotKeyEvenInALaneThatWasCold() {
    Forest forest = new Forest(64, 2, 8, 1);
    for (long epoch = 1; epoch <= 12; epoch++) {
      for (Shard shard : forest.roster.shards()) {
        long firstCold = 100L * shard.id().number();
        boolean hot = epoch > 3;
        long[] keys = IntStream.range(0, 100).mapToLong(i -> hot ? 42 : firstCold + i).toArray();
        Batch rows = Batch.inserts(List.of(new LongColumn(keys), new LongColumn(keys)), 100);
        forest.send(shard, 0, epoch, List.of(new Section(0, BY_KEY, 1, rows)));
      }
      forest.drain(new Random(epoch));
    }
    List<Section> last =
        forest.delivered.entrySet().stream()
            .filter(entry -> entry.getKey().epoch() == 12)
            .flatMap(entry -> entry.getValue().byShard().stream().flatMap(List::stream))
            .toList();
    // One partial from each of the root's 8 relays, for 128 shards' 100 rows.
    assertThat(last).hasSize(1);
    assertThat(last.getFirst().rows().weights()).hasSize(8).containsOnly(1600);
  }

  @Test
  void aLargeExchangeMessageThatCannotBeReadIsBlamedOnItsSender() {
    Forest forest = new Forest(3, 1, 32, 1);
    Shard sender = forest.roster.shards().getFirst();
    Batch rows = Batch.inserts(List.of(new LongColumn(new Random(1).longs(900).toArray())), 900);
    forest.send(sender, 0, 1, List.of(new Section(0, BY_KEY, Section.NO_FOLD, rows)));
    Forest.Message whole = forest.inFlight.removeLast();
    forest.receive(
        new Forest.Message(
            whole.from(), whole.to(), Arrays.copyOf(whole.bytes(), whole.bytes().length - 9)));
    forest.roster.shards().stream().skip(1).forEach(shard -> forest.send(shard, 0, 1, List.of()));
    forest.drain(new Random(1));
    assertThat(forest.unreadableFrom).containsExactly(sender.owner());
    assertThat(forest.delivered).hasSize(2);
  }

  @Test
  void anEmptyExchangeMessageIsAFewBytesEvenOn800Nodes() {
    Forest forest = new Forest(800, 1, 32, 1);
    forest.roster.shards().forEach(shard -> forest.send(shard, 20, 1_000_000, List.of()));
    forest.drain(new Random(1));
    assertThat(forest.delivered).hasSize(800);
    assertThat(forest.sent).hasSizeLessThan(800 * 56).allMatch(sent -> sent.bytes().length <= 11);
  }

  @Test
  void exchangeMessagesOfAnotherTermOrAForgottenEpochAreIgnored() {
    Forest old = new Forest(5, 1, 32, 1);
    old.roster.shards().forEach(shard -> old.send(shard, 0, 70, List.of()));
    Forest nextRoster = new Forest(5, 1, 32, 2);
    old.sent.forEach(nextRoster::receive);
    assertThat(nextRoster.heard).isEmpty();

    old.drain(new Random(1));
    old.heard.clear();
    for (long epochMin : new long[] {70, 71, 500}) {
      old.trees.values().forEach(trees -> trees.forgetBefore(epochMin));
      old.sent.forEach(old::receive);
      assertThat(old.heard).isEmpty();
    }
  }
}
