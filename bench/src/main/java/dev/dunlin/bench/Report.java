package dev.dunlin.bench;

import dev.dunlin.bench.analyst.Analyst;
import dev.dunlin.bench.check.CheckResult;
import dev.dunlin.bench.churn.ChurnFigures;
import dev.dunlin.bench.churn.Phase;
import dev.dunlin.bench.faults.FaultFigures;
import dev.dunlin.bench.load.Figures;
import dev.dunlin.bench.load.Outages;
import dev.dunlin.bench.load.Waits;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.Scale;
import dev.dunlin.bench.tollgate.Scenario;
import dev.dunlin.bench.tollgate.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A run's figures and verdict, for people and for scripts. */
public record Report(
    Workload workload,
    Duration limit,
    int writers,
    int nodes,
    int cores,
    Figures figures,
    Map<String, Waits> statements,
    Optional<ChurnFigures> churn,
    List<Outages.Outage> outages,
    List<FaultFigures> faults,
    List<Analyst.Outcome> tasks,
    long diskBytesPeak,
    CheckResult check) {
  /** A rate counts as sustained only over so long. */
  private static final int FULL_SECONDS = 120;

  public boolean passed() {
    return (figures.isSustained() || workload.scenario() == Scenario.FAULTS || !faults.isEmpty())
        && tasksPassed()
        && check.isRight()
        && churn.stream().allMatch(changes -> changes.problems().isEmpty());
  }

  public String text() {
    List<String> lines = new ArrayList<>();
    QuerySet set = workload.queries();
    lines.add(
        line(
            "workload",
            "%s set (%,d views, %,d subscribers), %s, seed %d",
            set.name(),
            set.queries().size(),
            set.subscribed().size(),
            workload.scenario().label(),
            workload.seed()));
    lines.add(
        line(
            "data",
            "%,d cards, %,d payments of history",
            workload.scale().cards(),
            workload.scale().history()));
    lines.add(
        line(
            "cluster",
            "%d nodes, %d cores, %,d MiB of heap in use",
            nodes,
            cores,
            figures.heapUsedBytes() >> 20));
    lines.add(
        line(
            "load",
            "%,d events in %.1f s%s",
            figures.events(),
            figures.seconds(),
            writers == 0 ? "" : ", from " + writers + " writers"));
    lines.add(line("waits, in ms", "%9s %9s %9s %9s", "p50", "p99", "p99.9", "max"));
    lines.add(waits("  revision to result", figures.revisions()));
    lines.add(waits("  new event to result", figures.newEvents()));
    figures.byStorms().forEach((kind, waits) -> lines.add(waits("  " + kind, waits)));
    lines.add(waits("  acknowledgment", figures.acknowledgments()));
    statements.forEach((kind, waits) -> lines.add(waits("  " + kind, waits)));
    churn.ifPresent(changes -> lines.addAll(describe(changes)));
    outages.forEach(outage -> lines.add(describe(outage)));
    steadyState().ifPresent(part -> lines.addAll(part.lines()));
    trueSize().ifPresent(part -> lines.addAll(part.lines()));
    lines.addAll(faultTable());
    lines.add(line("refused", "%.4f%%", 100 * figures.refusedShare()));
    lines.add(
        line(
            "growth of the lag",
            "%+,.1f ms from the first quarter to the last",
            figures.lagGrowthMillis()));
    lines.add(
        figures.cpuSeconds() > 0
            ? line(
                "efficiency",
                "%,.0f events per CPU-second, %,.0f events/s per core",
                figures.eventsPerCpuSecond(),
                eventsPerCore())
            : line(
                "efficiency",
                "%,.0f events/s per core. CPU time is unknown, as nodes came or went",
                eventsPerCore()));
    if (figures.busiestOverMedian() > 0) {
      lines.add(line("busiest node", "%.2f times the median CPU", figures.busiestOverMedian()));
    }
    String label = "answers";
    for (String detail : check.describe()) {
      lines.add(line(label, "%s", detail));
      label = "";
    }
    caveats().forEach(caveat -> lines.add(line("note", "%s", caveat)));
    lines.add(
        figures.isSustained()
            ? line(
                "result",
                "sustained %,d events/s, with p99 within %,d ms%s",
                figures.rate(),
                limit.toMillis(),
                reservation())
            : line(
                "result",
                "NOT SUSTAINED at %,d events/s: %s",
                figures.rate(),
                String.join("; ", figures.misses())));
    return String.join("\n", lines);
  }

  private String reservation() {
    if (!check.isRight()) {
      return ", but it does not count without right answers";
    }
    return tasksPassed() ? "" : ", but a task FAILED, or held up the load";
  }

  private boolean tasksPassed() {
    return trueSize().stream().allMatch(part -> part.passed(faults, limit));
  }

  /** One line. */
  public String json() {
    JsonMapper mapper = JsonMapper.shared();
    ObjectNode root =
        mapper
            .createObjectNode()
            .put("sustained", figures.isSustained())
            .put("answers_right", check.isRight())
            .put("rate", figures.rate())
            .put("set", workload.queries().name())
            .put("views", workload.queries().queries().size())
            .put("subscribers", workload.queries().subscribed().size())
            .put("scenario", workload.scenario().label())
            .put("seed", workload.seed())
            .put("cards", workload.scale().cards())
            .put("history", workload.scale().history())
            .put("nodes", nodes)
            .put("cores", cores)
            .put("writers", writers)
            .put("seconds", figures.seconds())
            .put("events", figures.events())
            .put("p99_limit_ms", limit.toMillis())
            .put("refused_share", figures.refusedShare())
            .put("lag_growth_ms", figures.lagGrowthMillis())
            .put("cpu_seconds", figures.cpuSeconds())
            .put("events_per_cpu_second", figures.eventsPerCpuSecond())
            .put("events_per_second_per_core", eventsPerCore())
            .put("busiest_over_median_cpu", figures.busiestOverMedian())
            .put("heap_used_bytes", figures.heapUsedBytes());
    putWaits(root.putObject("revision_freshness_ms"), figures.revisions());
    putWaits(root.putObject("new_event_freshness_ms"), figures.newEvents());
    putWaits(root.putObject("acknowledgment_ms"), figures.acknowledgments());
    for (Map<String, Waits> named : List.of(figures.byStorms(), statements)) {
      named.forEach(
          (kind, waits) -> putWaits(root.putObject(kind.replace(' ', '_') + "_ms"), waits));
    }
    churn.ifPresent(changes -> putChurn(root.putObject("churn"), changes));
    steadyState().ifPresent(part -> part.putInto(root.putObject("hour_six")));
    trueSize().ifPresent(part -> part.putInto(root.putObject("true_size")));
    ArrayNode spells = root.putArray("outages");
    outages.forEach(outage -> putOutage(spells.addObject(), outage));
    ArrayNode events = root.putArray("faults");
    faults.forEach(fault -> putFault(events.addObject(), fault));
    ObjectNode checked =
        root.putObject("check")
            .put("views", check.views())
            .put("views_with_rows", check.viewsWithRows())
            .put("subscribed_views", check.subscribedViews())
            .put("sampled_views", check.sampledViews())
            .put("inexact_views", check.inexactViews())
            .put("switches", check.switches())
            .put("rows_compared", check.rowsCompared());
    check.positions().forEach(checked.putArray("positions")::add);
    check.problems().forEach(checked.putArray("problems")::add);
    figures.misses().forEach(root.putArray("misses")::add);
    caveats().forEach(root.putArray("notes")::add);
    return mapper.writeValueAsString(root);
  }

  private Optional<SteadyStateReport> steadyState() {
    return workload
        .scale()
        .model()
        .flatMap(model ->
            figures.steadyState().map(state -> new SteadyStateReport(model, state, diskBytesPeak)));
  }

  private Optional<TrueSizeReport> trueSize() {
    return workload.scale().trueSize().map(size -> new TrueSizeReport(size, tasks, diskBytesPeak));
  }

  /** Nothing holds a node to its cores, so if it took more, those count. */
  private double eventsPerCore() {
    double coreSeconds = Math.max(figures.seconds() * cores, figures.cpuSeconds());
    return coreSeconds == 0 ? 0 : (double) figures.events() / coreSeconds;
  }

  private List<String> caveats() {
    List<String> caveats = new ArrayList<>();
    if (figures.seconds() < FULL_SECONDS) {
      caveats.add("shorter than the " + FULL_SECONDS + " s that a recorded figure needs");
    }
    if (workload.scenario() == Scenario.CHURN
        && churn.filter(changes -> changes.kills().isEmpty() && outages.isEmpty()).isPresent()) {
      caveats.add("no node was killed, as the churn scenario would have it");
    }
    if (!workload.scale().isFull() && workload.scale().model().isPresent()) {
      caveats.add("a shorter retention than the model's 3 minutes, so its minutes are shorter too");
    } else if (!workload.scale().isFull() && workload.scale().trueSize().isPresent()) {
      caveats.add("only a share of the true size, whose files may fit in memory");
    } else if (!workload.scale().isFull()) {
      caveats.add(
          String.format(
              Locale.ROOT,
              "smaller than the full scale of %,d cards and %,d payments of history",
              Scale.FULL.cards(),
              Scale.FULL.history()));
    }
    if (figures.isSustained() && figures.cpuSeconds() > figures.seconds() * cores) {
      caveats.add(
          String.format(
              Locale.ROOT,
              "the nodes used %.1f cores, more than they were given, and the figure per core counts those",
              figures.cpuSeconds() / figures.seconds()));
    }
    return caveats;
  }

  private static List<String> describe(ChurnFigures churn) {
    List<String> lines = new ArrayList<>();
    lines.add(waits("  create to live", churn.creates()));
    lines.add(waits("  replace to live", churn.replaces()));
    lines.add(
        line(
            "query changes",
            "%,d added, %,d replaced, %,d dropped, %,d skipped as too many were under way",
            churn.creates().count(),
            churn.replaces().count(),
            churn.drops(),
            churn.skipped()));
    if (!churn.kills().isEmpty()) {
      lines.add(
          line(
              "kills",
              "%d of the nodes each, in a replace's phases %s",
              churn.nodesKilled(),
              churn.kills().stream().map(Phase::label).toList()));
    }
    churn.problems().forEach(problem -> lines.add(line("FAILED", "%s", problem)));
    return lines;
  }

  private String describe(Outages.Outage outage) {
    return line(
        "outage",
        "%d nodes down at %,d ms for %,d ms, during %d replaces; results up to %,d ms late; %s",
        outage.nodes(),
        outage.start().toMillis(),
        outage.length().toMillis(),
        outage.replaces(),
        outage.staleMax().toMillis(),
        outage
            .recovery()
            .map(time ->
                String.format(
                    Locale.ROOT,
                    "within %,d ms again %,d ms after their return",
                    limit.toMillis(),
                    time.toMillis()))
            .orElse("they did not return"));
  }

  private List<String> faultTable() {
    String format = "%9s %9s %9s %9s %9s %9s";
    List<String> lines = new ArrayList<>();
    if (!faults.isEmpty()) {
      lines.add(
          line(
              trueSize().isPresent() ? "meanwhile, in ms" : "worst faults, in ms",
              format,
              "acked",
              "fresh",
              "p99",
              "refused",
              "saved/s",
              "times"));
    }
    for (FaultFigures fault : faults) {
      lines.add(
          line(
              "  " + fault.event(),
              format.replace("9s", ",9d"),
              fault.acknowledgedMillis(),
              fault.freshMillis(),
              fault.p99Millis(),
              fault.refused(),
              fault.drainRate(),
              fault.times()));
    }
    for (FaultFigures fault : faults) {
      if (fault.busiestOverMean() > 0) {
        lines.add(
            line(
                "  " + fault.event(),
                "the busiest used %.2f times the mean CPU",
                fault.busiestOverMean()));
      }
    }
    return lines;
  }

  private static void putFault(ObjectNode node, FaultFigures fault) {
    node.put("event", fault.event())
        .put("times", fault.times())
        .put("acknowledged_ms", fault.acknowledgedMillis())
        .put("fresh_ms", fault.freshMillis())
        .put("p99_ms", fault.p99Millis())
        .put("refused", fault.refused())
        .put("saved_per_second", fault.drainRate());
    if (fault.busiestOverMean() > 0) {
      node.put("busiest_over_mean_cpu", fault.busiestOverMean());
    }
  }

  private static void putOutage(ObjectNode node, Outages.Outage outage) {
    node.put("nodes", outage.nodes())
        .put("start_ms", outage.start().toMillis())
        .put("length_ms", outage.length().toMillis())
        .put("replaces", outage.replaces())
        .put("stale_max_ms", outage.staleMax().toMillis())
        .put("recovery_ms", outage.recovery().map(Duration::toMillis).orElse(null));
  }

  private static void putChurn(ObjectNode node, ChurnFigures churn) {
    node.put("added", churn.creates().count())
        .put("replaced", churn.replaces().count())
        .put("dropped", churn.drops())
        .put("skipped", churn.skipped())
        .put("nodes_killed", churn.nodesKilled());
    putWaits(node.putObject("create_to_live_ms"), churn.creates());
    putWaits(node.putObject("replace_to_live_ms"), churn.replaces());
    churn.kills().stream().map(Phase::label).forEach(node.putArray("kills")::add);
    churn.problems().forEach(node.putArray("problems")::add);
  }

  static void putWaits(ObjectNode node, Waits waits) {
    node.put("p50", waits.p50())
        .put("p99", waits.p99())
        .put("p99_9", waits.p999())
        .put("max", waits.max());
  }

  private static String waits(String label, Waits waits) {
    return waits.count() == 0
        ? line(label, "%9s", "none")
        : line(
            label,
            "%,9.1f %,9.1f %,9.1f %,9.1f",
            waits.p50(),
            waits.p99(),
            waits.p999(),
            waits.max());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  static String line(String label, String format, Object... values) {
    return "%-22s".formatted(label) + String.format(Locale.ROOT, format, values);
  }
}
