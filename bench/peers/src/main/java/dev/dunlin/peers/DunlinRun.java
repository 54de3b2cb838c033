package dev.dunlin.peers;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.core.Lists;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Dunlin's side of one job. {@code remark} tells of freshness and of the answers. */
record DunlinRun(double eventsPerCpuSecond, boolean isRight, String remark) {
  /** Runs {@code dunlin bench} or {@code dunlin nexmark}, and reads each line that it prints. */
  static List<DunlinRun> of(List<String> arguments) throws IOException {
    Process process =
        new ProcessBuilder(Lists.concat(List.of(System.getProperty("dunlin.launcher")), arguments))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    try (BufferedReader out = process.inputReader()) {
      List<DunlinRun> runs =
          out.lines()
              .map(JsonMapper.shared()::readTree)
              .map(line -> line.has("query") ? ofNexmark(line) : ofBench(line))
              .toList();
      if (runs.isEmpty()) {
        throw new BenchException("dunlin " + String.join(" ", arguments) + " failed");
      }
      return runs;
    }
  }

  private static DunlinRun ofBench(JsonNode report) {
    return new DunlinRun(
        report.required("events_per_cpu_second").asDouble(),
        report.required("answers_right").asBoolean(),
        "%,d events/s, revision p99 %,.0f ms, %,d rows checked. Misses: %s. Problems: %s"
            .formatted(
                report.required("rate").asLong(),
                report.at("/revision_freshness_ms/p99").asDouble(),
                report.at("/check/rows_compared").asLong(),
                report.required("misses"),
                report.at("/check/problems")));
  }

  private static DunlinRun ofNexmark(JsonNode outcome) {
    double events = outcome.required("events").asDouble();
    return new DunlinRun(
        outcome.required("eventsPerCpuSecond").asDouble(),
        outcome.required("problems").isEmpty(),
        "%,.0f events/s, %,d rows checked. Problems: %s"
            .formatted(
                events / outcome.required("seconds").asDouble(),
                outcome.required("rowsCompared").asLong(),
                outcome.required("problems")));
  }
}
