package dev.dunlin.chaos;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.chaos.check.Checker;
import dev.dunlin.chaos.check.Timeline;
import dev.dunlin.chaos.check.Verdicts;
import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.History;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The verdict on each promise, and the times that the cluster took to recover. */
public final class Report {
  private static final int BREACHES_SHOWN = 3;

  private final Verdicts verdicts;
  private final Timeline timeline;
  private final Map<String, Long> writes;
  private final Map<String, Long> appends;

  /** Checks a history file. */
  public Report(Path file) throws IOException {
    History history = History.read(file);
    try {
      verdicts = Checker.check(history);
    } catch (SQLException e) {
      throw new BenchException("DuckDB could not recompute the results", e);
    }
    timeline = new Timeline(history);
    writes = count(history.all(Event.Write.class).stream().map(write -> write.outcome().name()));
    appends =
        count(
            history.all(Event.Append.class).stream()
                .map(append -> append.way() + " " + append.outcome()));
  }

  /** Times are reported, and have no part in this. */
  public boolean passed() {
    return verdicts.broken().isEmpty();
  }

  public String text() {
    List<String> lines = new ArrayList<>();
    String columns = "%9s  %-44s %12s %12s %12s";
    lines.add(columns.formatted("at", "fault", "acknowledged", "fresh", "longest gap"));
    for (Timeline.Recovery one : timeline.recoveries()) {
      lines.add(
          columns.formatted(
              time(one.at()),
              one.after(),
              one.acknowledgedMicros() == 0 ? "no stall" : time(one.acknowledgedMicros()),
              one.freshMicros() == 0 ? "no lag" : time(one.freshMicros()),
              time(one.longestGapMicros())));
    }
    lines.add("writes: " + writes);
    lines.add("appends: " + appends);
    timeline
        .calmFreshnessMicros()
        .ifPresent(micros -> lines.add("p99 freshness between faults: " + time(micros)));
    for (Promise promise : Promise.values()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%s %-28s %-9s %,d %s",
              promise.label(),
              promise,
              verdict(promise),
              verdicts.checked(promise),
              promise.unit()));
      List<String> breaches = verdicts.breaches(promise);
      breaches.stream()
          .limit(BREACHES_SHOWN)
          .forEach(breach -> lines.add(breach.indent(5).stripTrailing()));
      if (breaches.size() > BREACHES_SHOWN) {
        lines.add("     and " + (breaches.size() - BREACHES_SHOWN) + " more");
      }
    }
    lines.add(passed() ? "passed" : "FAILED");
    return String.join("\n", lines);
  }

  public String json() {
    ObjectNode root = JsonMapper.shared().createObjectNode().put("passed", passed());
    writes.forEach(root.putObject("writes")::put);
    appends.forEach(root.putObject("appends")::put);
    timeline
        .calmFreshnessMicros()
        .ifPresent(micros -> root.put("calmFreshnessP99Seconds", seconds(micros)));
    ArrayNode promises = root.putArray("promises");
    for (Promise promise : Promise.values()) {
      List<String> breaches = verdicts.breaches(promise);
      ArrayNode examples =
          promises
              .addObject()
              .put("promise", promise.name())
              .put("label", promise.label())
              .put("verdict", verdict(promise))
              .put("checked", verdicts.checked(promise))
              .put("breaches", breaches.size())
              .putArray("examples");
      breaches.stream().limit(BREACHES_SHOWN).forEach(examples::add);
    }
    ArrayNode recoveries = root.putArray("recoveries");
    for (Timeline.Recovery one : timeline.recoveries()) {
      recoveries
          .addObject()
          .put("after", one.after().strip())
          .put("atSeconds", seconds(one.at()))
          .put("acknowledgedSeconds", seconds(one.acknowledgedMicros()))
          .put("freshSeconds", seconds(one.freshMicros()))
          .put("longestGapSeconds", seconds(one.longestGapMicros()));
    }
    return root.toString();
  }

  private static Map<String, Long> count(Stream<String> kinds) {
    return kinds.collect(
        Collectors.groupingBy(
            kind -> kind.toLowerCase(Locale.ROOT), TreeMap::new, Collectors.counting()));
  }

  private String verdict(Promise promise) {
    if (!verdicts.breaches(promise).isEmpty()) {
      return "BROKEN";
    }
    return verdicts.checked(promise) == 0 ? "untested" : "held";
  }

  private static @Nullable Double seconds(long micros) {
    return micros == Timeline.NEVER ? null : Recorder.seconds(micros);
  }

  private static String time(long micros) {
    return micros == Timeline.NEVER
        ? "never"
        : String.format(Locale.ROOT, "%.2f s", Recorder.seconds(micros));
  }
}
