package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets the small sections of many joins travel as one. Each side of a join has a lane of its own,
 * and every hop splits, encodes and merges a section at a cost far above that of a few rows.
 *
 * <p>A bundle has the rows of sections with one target and the same classes of columns, each row
 * with its lane in one more column. The bundle's own lane spells out those classes, so all shards
 * agree on it with no plan. No answer rests on whether a section was bundled.
 */
final class Bundles {
  private static final int FIRST_LANE = 1 << 29;
  private static final int WIDTH_MAX = 28;
  private static final int SECTION_ROWS_MAX = 512;
  private static final int SECTIONS_MIN = 4;

  private record Shape(int lane, Section.Target target) {}

  private Bundles() {}

  static boolean hasLane(int lane) {
    return lane >= FIRST_LANE && lane < 2 * FIRST_LANE;
  }

  static List<Section> pack(List<Section> sections, SharedPlan plan) {
    if (sections.size() < SECTIONS_MIN) {
      return sections;
    }
    List<Section> packed = new ArrayList<>();
    Map<Shape, List<Section>> byShape = new LinkedHashMap<>();
    for (Section section : sections) {
      Batch rows = section.rows();
      if (rows.size() <= SECTION_ROWS_MAX
          && rows.width() <= WIDTH_MAX
          && plan.exchangeInputsByLane().find(section.lane()) instanceof ExchangeInput.JoinSide) {
        byShape
            .computeIfAbsent(new Shape(laneFor(rows), section.target()), _ -> new ArrayList<>())
            .add(section);
      } else {
        packed.add(section);
      }
    }
    byShape.forEach((shape, alike) ->
        packed.addAll(alike.size() < SECTIONS_MIN ? alike : List.of(bundle(shape, alike))));
    return packed;
  }

  static List<Section> unpack(List<Section> sections) {
    List<Section> unpacked = new ArrayList<>(sections.size());
    for (Section section : sections) {
      if (!hasLane(section.lane())) {
        unpacked.add(section);
        continue;
      }
      List<Column> columns = section.rows().columns();
      Batch laneFirst =
          section
              .rows()
              .withColumns(
                  Lists.concat(List.of(columns.getLast()), columns.subList(0, columns.size() - 1)));
      TaggedRows.split(
          laneFirst,
          _ -> true,
          (lane, rows) -> unpacked.add(new Section(lane, section.target(), Section.NO_FOLD, rows)));
    }
    return unpacked;
  }

  /** The lane comes last, so that the target's columns stay where they are. */
  private static Section bundle(Shape shape, List<Section> sections) {
    Batch rows = Batch.concat(sections.stream().map(Section::rows).toList());
    long[] lanes = new long[rows.size()];
    int from = 0;
    for (Section section : sections) {
      Arrays.fill(lanes, from, from + section.rows().size(), section.lane());
      from += section.rows().size();
    }
    return new Section(
        shape.lane(),
        shape.target(),
        Section.NO_FOLD,
        rows.withColumns(Lists.concat(rows.columns(), List.of(new LongColumn(lanes)))));
  }

  /** A one, and after it a bit for each column. */
  private static int laneFor(Batch rows) {
    int classes = 1;
    for (int column = 0; column < rows.width(); column++) {
      classes = classes << 1 | (rows.column(column) instanceof LongColumn ? 1 : 0);
    }
    return FIRST_LANE + classes;
  }
}
