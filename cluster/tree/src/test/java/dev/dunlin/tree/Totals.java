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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Random sections, and what they add up to where they are delivered. */
final class Totals {
  static final Section.Target BY_KEY = new Section.ByKey(List.of(0));

  /** A weight or a sum of one key, where it is delivered: at a shard or a node. */
  record Cell(Object at, int route, long epoch, int lane, long key, boolean isSum) {}

  private Totals() {}

  static List<Section> randomSections(Forest forest, Random random) {
    List<NodeId> owners = forest.owners();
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

  static void expect(
      Forest forest, int route, long epoch, Section section, Map<Cell, Long> totals) {
    List<Shard> shards = forest.roster.shards();
    for (int row = 0; row < section.rows().size(); row++) {
      long hash = Hashing.combine(0, (Long) section.rows().column(0).cell(row));
      Stream<?> ends =
          switch (section.target()) {
            case Section.ByKey _ -> shards.stream().filter(s -> s.holds(hash)).map(Shard::id);
            case Section.EveryShard _ -> shards.stream().map(Shard::id);
            case Section.EveryNode _ -> forest.owners().stream();
            case Section.ToNode to -> Stream.of(to.node());
          };
      for (Object at : ends.toList()) {
        addRow(at, route, epoch, section, row, totals);
      }
    }
  }

  static Map<Cell, Long> totals(Forest forest, Map<Forest.Key, Trees.Delivery> delivered) {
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
