package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Section;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What a run that lost nothing showed, by name. Any later run must show the same. */
final class Observations {
  private final Map<List<Object>, Object> expected = new HashMap<>();
  private final Map<Object, Integer> comparedByKind = new HashMap<>();

  /** For each shard, the last version whose changes any of its lives was told to forget. */
  final Map<Integer, Long> changesForgotten = new HashMap<>();

  private boolean recording = true;

  /** What rows add up to, in a form that can be compared. */
  static Map<List<Object>, Long> sum(List<Batch> parts, int sumCount) {
    Map<List<Object>, Long> weights = new HashMap<>();
    if (!parts.isEmpty()) {
      Batch rows = Folding.fold(Batch.concat(parts), Math.max(0, sumCount));
      for (int row = 0; row < rows.size(); row++) {
        List<Object> cells = new ArrayList<>();
        for (Column column : rows.columns()) {
          cells.add(
              column.mark(row) == Marks.VALUE ? column.cell(row) : "mark " + column.mark(row));
        }
        weights.put(cells, rows.weights()[row]);
      }
    }
    return weights;
  }

  /** The sum of each lane's rows, for the lanes whose rows do not cancel. */
  static Map<Integer, Object> sum(List<Section> sections) {
    Map<Integer, Object> sums = new TreeMap<>();
    sections.stream()
        .collect(Collectors.groupingBy(Section::lane))
        .forEach((lane, same) ->
            sums.put(
                lane, sum(same.stream().map(Section::rows).toList(), same.getFirst().sumCount())));
    sums.values().removeIf(Map.of()::equals);
    return sums;
  }

  void stopRecording() {
    recording = false;
  }

  /** The first part of the name is its kind. */
  void see(Object value, Object... name) {
    if (recording) {
      expected.put(List.of(name), value);
    } else {
      assertThat(value).as(() -> Arrays.toString(name)).isEqualTo(expected.get(List.of(name)));
      comparedByKind.merge(name[0], 1, Integer::sum);
    }
  }

  Map<Object, Integer> comparedByKind() {
    return comparedByKind;
  }
}
