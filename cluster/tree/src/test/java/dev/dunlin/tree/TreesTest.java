package dev.dunlin.tree;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreesTest {
  private static final Section.Target BY_KEY = new Section.ByKey(List.of(0));

  /** A weight or a sum of one key, where it is delivered: at a shard or a node. */
  private record Cell(Object at, int route, long epoch, int lane, long key, boolean isSum) {}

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

  @ParameterizedTest
  @CsvSource({"2,0", "3,4", "32,0"})
  void sparesGetWhatTheirOwnersGetAndTheOwnersNeedNone(int width, int idle) {
    for (boolean losesMessages : new boolean[] {false, true}) {
      Random random = new Random(width);
      Forest forest = new Forest(11, idle, 1 + idle % 3, width, 1);
      forest.addSpares();
      forest.isLost =
          message ->
              losesMessages
                  && (forest.spares.containsKey(message.from())
                      || forest.spares.containsKey(message.to()))
                  && random.nextBoolean();
      Map<Cell, Long> expected = race(forest, _ -> true, random);

      assertThat(totals(forest, forest.delivered)).isEqualTo(expected);
      if (!losesMessages) {
        assertThat(totals(forest, forest.deliveredToSpares)).isEqualTo(expected);
      }
    }
  }

  @Test
  void aSpareStandsInForAnOwnerThatDoesNothing() {
    Forest forest = new Forest(11, 1, 3, 1);
    forest.addSpares();
    NodeId frozen = forest.roster.shards().getLast().owner();
    forest.isLost = message -> message.to().equals(frozen);
    Map<Cell, Long> expected = race(forest, owner -> !owner.equals(frozen), new Random(1));

    assertThat(forest.delivered).hasSize(10);
    assertThat(totals(forest, forest.deliveredToSpares)).isEqualTo(expected);
  }

  /** Runs one round, in which every spare and some owners send, and says what must arrive. */
  private static Map<Cell, Long> race(Forest forest, Predicate<NodeId> sends, Random random) {
    Map<Cell, Long> expected = new HashMap<>();
    List<Runnable> all = new ArrayList<>();
    for (Shard shard : forest.roster.shards()) {
      List<Section> sections = randomSections(forest, random);
      sections.forEach(section -> expect(forest, 0, 1, section, expected));
      all.add(() -> forest.sendFromSpare(shard, 0, 1, sections));
      if (sends.test(shard.owner())) {
        all.add(() -> forest.send(shard, 0, 1, sections));
      }
    }
    Collections.shuffle(all, random);
    for (Runnable send : all) {
      send.run();
      forest.step(random);
    }
    forest.drain(random);
    return expected;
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

  private static List<Section> randomSections(Forest forest, Random random) {
    List<NodeId> owners = List.copyOf(forest.trees.keySet());
    List<Section> sections = new ArrayList<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      int lane = random.nextInt(6);
      Section.Target target =
          switch (lane) {
            case 0 -> new Section.EveryShard();
            case 1 -> new Section.EveryNode();
            case 2 -> new Section.ToNode(owners.get(random.nextInt(owners.size())));
            default -> BY_KEY;
          };
      int size = random.nextInt(lane < 3 ? 4 : 60);
      List<Column> columns =
          List.of(
              new LongColumn(random.longs(size, 0, lane == 3 ? 100_000 : 20).toArray()),
              new LongColumn(random.longs(size, -5, 5).toArray()));
      Batch rows = new Batch(columns, random.longs(size, -2, 3).toArray());
      sections.add(new Section(lane, target, lane == 4 ? Section.NO_FOLD : 1, rows));
    }
    return sections;
  }

  private static void expect(
      Forest forest, int route, long epoch, Section section, Map<Cell, Long> totals) {
    List<Shard> shards = forest.roster.shards();
    for (int row = 0; row < section.rows().size(); row++) {
      long hash = Hashing.combine(0, (Long) section.rows().column(0).cell(row));
      Stream<?> ends =
          switch (section.target()) {
            case Section.ByKey _ -> shards.stream().filter(s -> s.holds(hash)).map(Shard::id);
            case Section.EveryShard _ -> shards.stream().map(Shard::id);
            case Section.EveryNode _ -> forest.trees.keySet().stream();
            case Section.ToNode to -> Stream.of(to.node());
          };
      for (Object at : ends.toList()) {
        addRow(at, route, epoch, section, row, totals);
      }
    }
  }

  private static Map<Cell, Long> totals(Forest forest, Map<Forest.Key, Trees.Delivery> delivered) {
    Map<Cell, Long> totals = new HashMap<>();
    delivered.forEach((key, delivery) -> {
      addAll(key.node(), key, delivery.forNode(), totals);
      List<Shard> owned = forest.ring.ownedBy(key.node());
      for (int i = 0; i < owned.size(); i++) {
        addAll(owned.get(i).id(), key, delivery.byShard().get(i), totals);
      }
    });
    return totals;
  }

  private static void addAll(
      Object at, Forest.Key key, List<Section> sections, Map<Cell, Long> totals) {
    assertThat(sections.stream().map(Section::lane)).doesNotHaveDuplicates();
    for (Section section : sections) {
      for (int row = 0; row < section.rows().size(); row++) {
        addRow(at, key.route(), key.epoch(), section, row, totals);
      }
    }
  }

  private static void addRow(
      Object at, int route, long epoch, Section section, int row, Map<Cell, Long> totals) {
    Batch rows = section.rows();
    long key = (Long) rows.column(0).cell(row);
    for (boolean isSum : new boolean[] {false, true}) {
      long amount = isSum ? (Long) rows.column(1).cell(row) : rows.weights()[row];
      totals.compute(
          new Cell(at, route, epoch, section.lane(), key, isSum),
          (_, before) -> {
            long total = (before == null ? 0 : before) + amount;
            return total == 0 ? null : total;
          });
    }
  }
}
