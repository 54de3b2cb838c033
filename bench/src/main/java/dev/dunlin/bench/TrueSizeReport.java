package dev.dunlin.bench;

import static dev.dunlin.bench.Report.line;

import dev.dunlin.bench.analyst.Analyst;
import dev.dunlin.bench.analyst.Task;
import dev.dunlin.bench.faults.FaultFigures;
import dev.dunlin.bench.tollgate.TrueSize;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The true-size scenario's part of a {@link Report}.
 *
 * @param diskBytesPeak the most that all nodes' folders held together, or 0 if it is not known
 */
record TrueSizeReport(TrueSize size, List<Analyst.Outcome> tasks, long diskBytesPeak) {
  /**
   * Whether each task was done, and neither those nor the steady load held up any write. A cold
   * start must.
   */
  boolean passed(List<FaultFigures> events, Duration limit) {
    List<String> own =
        tasks.stream()
            .map(Analyst.Outcome::task)
            .filter(task -> task != Task.COLD)
            .map(Task::label)
            .toList();
    return tasks.stream().allMatch(outcome -> outcome.failure().isEmpty())
        && events.stream()
            .filter(event -> event.event().equals(Analyst.STEADY) || own.contains(event.event()))
            .allMatch(event -> event.refused() == 0 && event.p99Millis() <= limit.toMillis());
  }

  List<String> lines() {
    List<String> lines = new ArrayList<>();
    lines.add(line("true size", "%d shards, at a share of %s", size.shards(), size.share()));
    for (Analyst.Outcome outcome : tasks) {
      lines.add(
          line(
              "  " + outcome.task().label(),
              "%,9d ms%s",
              outcome.time().toMillis(),
              outcome.failure().map(why -> "  FAILED: " + why).orElse("")));
    }
    if (diskBytesPeak > 0) {
      lines.add(SteadyStateReport.diskLine(diskBytesPeak, size.payments()));
    }
    return lines;
  }

  void putInto(ObjectNode node) {
    ArrayNode all =
        node.put("shards", size.shards())
            .put("share", size.share())
            .put("disk_peak_bytes_per_payment", diskBytesPeak / size.payments())
            .putArray("tasks");
    tasks.forEach(outcome ->
        all.addObject()
            .put("task", outcome.task().label())
            .put("ms", outcome.time().toMillis())
            .put("failure", outcome.failure().orElse(null)));
  }
}
