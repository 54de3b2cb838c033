package dev.dunlin.bench;

import static dev.dunlin.bench.Report.line;

import dev.dunlin.bench.load.SteadyState;
import dev.dunlin.bench.load.SteadyState.Span;
import dev.dunlin.bench.tollgate.Model;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The hour-six scenario's part of a {@link Report}.
 *
 * @param diskBytesPeak the most that all nodes' folders held together, or 0 if it is not known
 */
record SteadyStateReport(Model model, SteadyState state, long diskBytesPeak) {
  List<String> lines() {
    List<String> lines = new ArrayList<>();
    lines.add(line("over time", "%9s %9s %9s %9s", "p50 ms", "p99 ms", "max ms", "CPU us"));
    state.minutes().forEach(minute -> lines.add(describe("  " + times(minute), minute)));
    state.second().ifPresent(span -> lines.add(describe("second minute", span)));
    state.lastThree().ifPresent(span -> lines.add(describe("last three minutes", span)));
    state.worst().ifPresent(span -> lines.add(describe("worst minute", span) + "  " + times(span)));
    if (state.cpuGrowth() > 0) {
      lines.add(
          line("CPU for an event", "%.2f times that of the second minute", state.cpuGrowth()));
    }
    if (diskBytesPeak > 0) {
      lines.add(diskLine(diskBytesPeak, model.payments()));
    }
    return lines;
  }

  static String diskLine(long bytes, long payments) {
    return line(
        "peak of disk",
        "%,d MiB, or %,d B for each of %,d kept payments",
        bytes >> 20,
        bytes / payments,
        payments);
  }

  void putInto(ObjectNode node) {
    node.put("kept_payments", model.payments())
        .put("disk_peak_bytes", diskBytesPeak)
        .put("disk_peak_bytes_per_payment", diskBytesPeak / model.payments())
        .put("cpu_growth", state.cpuGrowth());
    state.second().ifPresent(span -> put(node.putObject("second_minute"), span));
    state.lastThree().ifPresent(span -> put(node.putObject("last_three_minutes"), span));
    state.worst().ifPresent(span -> put(node.putObject("worst_minute"), span));
    ArrayNode minutes = node.putArray("minutes");
    state.minutes().forEach(minute -> put(minutes.addObject(), minute));
  }

  private static void put(ObjectNode node, Span span) {
    node.put("from_s", span.from().toSeconds())
        .put("until_s", span.until().toSeconds())
        .put("cpu_us_per_event", span.cpuMicros())
        .put("p99_ms", span.p99());
    Report.putWaits(node.putObject("revision_freshness_ms"), span.revisions());
  }

  private static String describe(String label, Span span) {
    return line(
        label,
        "%,9.0f %,9.0f %,9.0f %9s",
        span.revisions().p50(),
        span.p99(),
        Math.max(span.revisions().max(), span.newEvents().max()),
        span.cpuMicros() > 0 ? String.format(Locale.ROOT, "%.1f", span.cpuMicros()) : "unknown");
  }

  private static String times(Span span) {
    return "%d to %d s".formatted(span.from().toSeconds(), span.until().toSeconds());
  }
}
