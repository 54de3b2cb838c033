package dev.dunlin.backup;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.serve.direct.BackupCall;
import dev.dunlin.serve.direct.BackupCall.PartReport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Tells the operator how the sources and sinks of a restored cluster stand. */
final class RestoredConnectors {
  /** Long enough for a source to find that its brokers do not answer. */
  private static final Duration REPORT_WAIT = Duration.ofSeconds(45);

  /** A source reports as it starts, and may only then find that records are gone. */
  private static final Duration SETTLING = Duration.ofSeconds(2);

  private static final Duration POLL = Duration.ofMillis(200);

  private final Members members;
  private final Connectors connectors;

  /** Those that came with the backup. */
  private final Set<PartReport> oldReports;

  /** To be made once all rows are loaded, and before the sources start. */
  RestoredConnectors(Members members, Connectors connectors) throws InterruptedException {
    this.members = members;
    this.connectors = connectors;
    oldReports = Set.copyOf(members.call(BackupCall.connectorReports()));
  }

  void describe(Consumer<String> report) throws InterruptedException {
    List<PartReport> reports = awaitSources();
    for (Connector connector : connectors.all()) {
      report.accept(connector + " " + stateOf(connector, reports));
    }
  }

  private List<PartReport> awaitSources() throws InterruptedException {
    List<Connector> sources =
        connectors.all().stream().filter(each -> each.kind() == Connector.Kind.SOURCE).toList();
    if (sources.isEmpty()) {
      return List.of();
    }
    for (long startNanos = System.nanoTime();
        System.nanoTime() - startNanos < REPORT_WAIT.toNanos();
        Thread.sleep(POLL)) {
      List<PartReport> reports = newReports();
      if (sources.stream().allMatch(source -> hasReported(source, reports))) {
        break;
      }
    }
    Thread.sleep(SETTLING);
    return newReports();
  }

  private List<PartReport> newReports() throws InterruptedException {
    return members.call(BackupCall.connectorReports()).stream()
        .filter(report -> !oldReports.contains(report))
        .toList();
  }

  private static boolean hasReported(Connector source, List<PartReport> reports) {
    return reports.stream().filter(one -> one.connector() == source.id()).count() >= source.parts();
  }

  private static String stateOf(Connector connector, List<PartReport> reports) {
    if (connector.kind() == Connector.Kind.SUBSCRIPTION) {
      return "is disabled. If the cluster that was backed up still runs, first give it a slot of its own with REFRESH PUBLICATION. Then run: ALTER SUBSCRIPTION \"%s\" ENABLE"
          .formatted(connector.name().replace("\"", "\"\""));
    }
    if (connector.option(Option.INTO).isPresent() && !connector.isPaused()) {
      return "records a gap in its history, and goes on";
    }
    if (connector.kind() == Connector.Kind.SINK) {
      return "is paused. Once no other cluster writes to its destination, run: ALTER SINK \"%s\" SET (paused = 'false')"
          .formatted(connector.name().replace("\"", "\"\""));
    }
    return reports.stream()
        .filter(report -> report.connector() == connector.id())
        .flatMap(report -> report.stall().stream())
        .findFirst()
        .map(why -> "cannot go on from its saved position: " + why)
        .orElse(
            hasReported(connector, reports)
                ? "reads on from its saved position"
                : "has not reported yet: see dunlin.sources");
  }
}
