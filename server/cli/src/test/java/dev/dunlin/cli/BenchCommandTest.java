package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.bench.Testbed;
import dev.dunlin.bench.interfaces.Way;
import dev.dunlin.bench.load.Rig;
import dev.dunlin.bench.load.Trial;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.bench.tollgate.Model;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.Scale;
import dev.dunlin.bench.tollgate.Scenario;
import dev.dunlin.bench.tollgate.Workload;
import dev.dunlin.node.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Short runs on real node processes. They must be right, and need not be fast. */
@Timeout(600)
class BenchCommandTest {
  private static final String SMALL_CLUSTER =
      " --port 0 --nodes 3 --cores-per-node 1 --memory-per-node 768m";
  private static final String SMALL_RUN =
      " --cards 500 --history 10000 --rate 500 --warm-up 0s --p99 60s --json";

  private record Outcome(int exit, String out, String errors) {}

  @TempDir Path directory;

  @Test
  void theDemoShowsARevisionAndLeavesNothingBehind() throws IOException {
    Outcome demo = run("demo --for 2s --dir " + directory + SMALL_CLUSTER);
    assertThat(demo.exit()).as(demo.toString()).isZero();
    assertThat(demo.out())
        .contains("psql -h 127.0.0.1 -p ", "http://127.0.0.1:", "The answers were right.")
        .containsPattern("A chargeback arrives.*\n +sent +version.*\n +revised +version");
    assertNothingIsLeft();
  }

  @Test
  void allKindsOfQueryAreRightUnderAStorm() throws IOException {
    Outcome bench =
        run(
            "bench --count 100 --scenario storm --probe --for 6s --dir "
                + directory
                + SMALL_CLUSTER
                + SMALL_RUN);
    JsonNode report = assertRight(bench);
    assertThat(report.at("/check/views").asInt()).isGreaterThanOrEqualTo(50);
    assertThat(report.at("/check/positions").size()).isEqualTo(3);
    assertThat(Stream.of("insert", "table_lookup", "view_lookup"))
        .allMatch(kind -> report.at("/" + kind + "_ms/max").asDouble() > 0);
    assertThat(report.get("notes").toString()).contains("shorter than", "smaller than");
    assertNothingIsLeft();
  }

  @Test
  void queriesChangeAndANodeRestartsInAReplace() throws IOException {
    Outcome bench =
        run(
            "bench --count 30 --scenario churn --change-every 100ms --kill-every 6s --for 5s --dir "
                + directory
                + SMALL_CLUSTER
                + SMALL_RUN);
    // Three nodes cannot serve while one is down, so the rate need not have been sustained.
    JsonNode report = JsonMapper.shared().readTree(bench.out());
    assertThat(report.get("answers_right").asBoolean()).as(bench.toString()).isTrue();
    assertThat(report.at("/churn/problems")).isEmpty();
    assertThat(report.at("/churn/kills")).hasSize(1);
    assertThat(report.at("/churn/added").asInt()).isPositive();
    assertThat(report.at("/check/switches").asInt()).isPositive();
    assertNothingIsLeft();
  }

  @Test
  void faultsGetALineEach() throws IOException {
    Outcome bench =
        run(
            "bench --scenario faults --faults kill,link --repeats 1 --down-for 1s --dir "
                + directory
                + SMALL_CLUSTER
                + SMALL_RUN);

    assertThat(bench.exit()).as(bench.toString()).isZero();
    JsonNode faults = JsonMapper.shared().readTree(bench.out()).get("faults");
    assertThat(faults.valueStream().map(fault -> fault.get("event").asString()))
        .containsExactly("no fault", "kill", "return from kill", "broken link");
    // Three nodes save nothing while one is down.
    assertThat(faults.at("/1/acknowledged_ms").asLong()).isGreaterThan(900);
    assertNothingIsLeft();
  }

  @Test
  void theSixthHourIsRightThroughAKillAndQueryChanges() throws IOException {
    Outcome bench =
        run(
            "bench --scenario hour-six --retention 6s --count 60 --rate 2000 --writers 6 --faults kill --repeats 1 --down-for 3s --change-every 1s --p99 60s --json --dir "
                + directory
                + SMALL_CLUSTER);

    assertThat(bench.exit()).as(bench.toString()).isZero();
    JsonNode report = JsonMapper.shared().readTree(bench.out());
    assertThat(report.get("answers_right").asBoolean()).isTrue();
    assertThat(report.at("/check/rows_compared").asLong()).isPositive();
    assertThat(report.at("/churn/replaced").asInt()).isPositive();
    assertThat(report.at("/faults/1/event").asString()).isEqualTo("kill");
    // Three nodes save nothing while one is down, so the oldest corrections had to be mended.
    assertThat(report.at("/faults/1/refused").asLong()).isPositive();
    assertThat(report.at("/hour_six/minutes").size()).isGreaterThanOrEqualTo(7);
    assertThat(report.at("/hour_six/second_minute/cpu_us_per_event").asDouble()).isPositive();
    assertThat(report.at("/hour_six/last_three_minutes/p99_ms").asDouble()).isPositive();
    assertThat(report.at("/hour_six/disk_peak_bytes_per_payment").asLong()).isPositive();
    assertNothingIsLeft();
  }

  @Test
  void theTrueSizeIsRightThroughTheAnalystsTasks() throws IOException {
    Outcome bench =
        run(
            "bench --scenario true-size --shards 1 --share 0.0005 --rate 200 --count 30 --warm-up 1s --for 1s --tasks recent,where,now,shorten,limit,whole,cold --late-retention --epoch-millis 20 --p99 60s --json --port 0 --dir "
                + directory);

    assertThat(bench.exit()).as(bench.toString()).isZero();
    JsonNode report = JsonMapper.shared().readTree(bench.out());
    assertThat(report.get("answers_right").asBoolean()).isTrue();
    assertThat(report.at("/true_size/tasks").size()).isEqualTo(7);
    assertThat(report.at("/faults/4/event").asString()).isEqualTo("shorten");
    assertNothingIsLeft();
  }

  @Test
  void aRunningClusterKeepsItsOwnTablesAndAPlantedRowIsCaught() throws Exception {
    Path folder = directory.resolve("cluster");
    assertThat(run("cluster start --dir " + folder + SMALL_CLUSTER).exit()).isZero();
    LocalCluster cluster = LocalCluster.open(folder);
    String address = cluster.addresses().getFirst();
    try {
      String bench = "bench --scenario hot-root --for 1s --connect " + address + SMALL_RUN;
      sql(address, "CREATE TABLE payments (id INT PRIMARY KEY)");
      assertThat(run(bench).errors()).contains("that no benchmark made");
      sql(address, "DROP TABLE payments");
      assertRight(run(bench));
      assertThreeGeneratorsGiveOneReport(address);

      Workload workload =
          new Workload(QuerySet.named("core"), Scenario.STEADY, new Scale(500, 2000), 2);
      try (Testbed testbed =
          new Testbed(List.of(address), workload, Rig.DEFAULT, directory, _ -> {})) {
        testbed.prepare();
        sql(
            address,
            "INSERT INTO payments VALUES (-1, 5, 30, NULL, 0.01, 'USD', 'US', 'pos', 'sale', 'approved', '2020-01-01')");
        testbed.run(
            new Trial(500, Duration.ZERO, Duration.ofSeconds(1), Duration.ofSeconds(60), false));
        assertThat(testbed.check().problems())
            .anyMatch(problem ->
                problem.startsWith("spend_per_minute, by SELECT") && problem.contains("2020-01-01"))
            .anyMatch(problem -> problem.startsWith("refund_ratio, as subscribed"))
            .noneMatch(problem -> problem.startsWith("card_device_mismatch"));
      }
      assertALostPaymentIsCaughtInTheSixthHour(address);
    } finally {
      cluster.stop();
    }
  }

  private void assertALostPaymentIsCaughtInTheSixthHour(String address) throws Exception {
    Model model = new Model(Duration.ofMinutes(3), 90_000);
    Workload workload =
        new Workload(
            QuerySet.named("core").shortenedFor(model),
            Scenario.HOUR_SIX,
            Scale.of(model, model.cards()),
            3);
    Path scratch = Files.createDirectory(directory.resolve("hour-six"));
    try (Testbed testbed = new Testbed(List.of(address), workload, Rig.DEFAULT, scratch, _ -> {})) {
      testbed.prepare();
      testbed.run(
          new Trial(500, Duration.ZERO, Duration.ofSeconds(1), Duration.ofSeconds(60), false));
      sql(
          address,
          "DELETE FROM payments WHERE payment_id IN (SELECT payment_id FROM payments ORDER BY event_time DESC LIMIT 1)");
      assertThat(testbed.check().problems())
          .anyMatch(problem -> problem.startsWith("refund_ratio, by SELECT"))
          .anyMatch(problem -> problem.startsWith("refund_ratio, as subscribed"));
    }
  }

  private static void assertThreeGeneratorsGiveOneReport(String address) {
    String command =
        "bench --count 60 --scenario churn --change-every 200ms --for 2s --batch 40ms --ramp 400ms --writers 7 --expect-faults --connect %s --generators %s%s --generator "
            .formatted(
                address,
                Address.freeLoopbackRange(3).stream()
                    .map(Address::toString)
                    .collect(Collectors.joining(",")),
                SMALL_RUN);
    List<CompletableFuture<Outcome>> generators =
        Stream.of(0, 1, 2)
            .map(place ->
                CompletableFuture.supplyAsync(
                    () -> run(command + place), task -> new Thread(task).start()))
            .toList();
    JsonNode report = assertRight(generators.getFirst().join());
    assertThat(report.get("events").asLong()).isEqualTo(2 * 500);
    assertThat(report.at("/check/subscribed_views").asInt()).isEqualTo(8);
    assertThat(report.at("/check/views").asInt()).isGreaterThanOrEqualTo(60);
    assertThat(generators.subList(1, 3))
        .allMatch(other -> other.join().exit() == 0 && other.join().out().isEmpty());
  }

  @Test
  void nexmarkGivesDuckDbsAnswers() throws IOException {
    Outcome nexmark =
        run("nexmark --rate 10000 --warm-up 0s --for 500ms --dir " + directory + SMALL_CLUSTER);
    assertThat(nexmark.exit()).as(nexmark.toString()).isZero();
    assertThat(nexmark.out().lines().map(JsonMapper.shared()::readTree))
        .hasSize(9)
        .allMatch(query -> query.get("problems").isEmpty())
        .allMatch(query -> query.get("rowsCompared").asLong() > 0);
    assertNothingIsLeft();
  }

  @Test
  void everyOperatorGivesDuckDbsAnswers() throws IOException {
    Outcome operators =
        run(
            "operators --rate 30000 --keys 500 --warm-up 0s --for 100ms --dir "
                + directory
                + SMALL_CLUSTER);
    assertThat(operators.exit()).as(operators.toString()).isZero();
    assertThat(operators.out().lines().map(JsonMapper.shared()::readTree))
        .hasSize(26)
        .allMatch(query -> query.get("rowsCompared").asLong() > 0);
    assertNothingIsLeft();
  }

  @Test
  void everyWayMovesTheRowsThatWereSent() throws IOException {
    Outcome ways =
        run(
            "interfaces --shape parcels --rows 60 --calls 2 --rounds 1 --dir "
                + directory
                + SMALL_CLUSTER);
    assertThat(ways.exit()).as(ways.toString()).isZero();
    assertThat(ways.out().lines()).hasSize(1 + Way.values().length);
    assertNothingIsLeft();
  }

  @Test
  void badOptionsAreRefusedBeforeAnythingStarts() {
    Map.of(
            "bench --rate 10 --scenario calm",
            "there is no scenario",
            "bench --rate 10 --change-every 0",
            "must be above zero",
            "bench --rate 10 --set most",
            "choose core or full",
            "bench --rate 10 --count 3001",
            "from 1 to 3000",
            "bench --rate 10 --for soon",
            "not a span of time",
            "bench --rate 10 --cards 5",
            "more than 20 cards",
            "bench --rate 10 --scenario hour-six --history 5",
            "fills an empty table",
            "bench --rate 0",
            "the rate must be",
            "nexmark --rate 10 q9",
            "the queries are q0, q1",
            "bench",
            "give a --rate")
        .forEach((command, message) -> {
          Outcome outcome = run(command);
          assertThat(outcome.exit()).as(command).isEqualTo(2);
          assertThat(outcome.errors()).contains(message);
        });
  }

  private static JsonNode assertRight(Outcome bench) {
    assertThat(bench.out()).as(bench.errors()).startsWith("{");
    JsonNode report = JsonMapper.shared().readTree(bench.out());
    assertThat(report.get("answers_right").asBoolean()).as(bench.toString()).isTrue();
    assertThat(report.at("/check/rows_compared").asLong()).isGreaterThan(1000);
    assertThat(bench.exit()).isEqualTo(report.get("sustained").asBoolean() ? 0 : 1);
    return report;
  }

  private void assertNothingIsLeft() throws IOException {
    assertThat(directory).isEmptyDirectory();
    String folder = directory.toRealPath().toString();
    assertThat(ProcessHandle.current().descendants())
        .noneMatch(process -> process.info().commandLine().orElse("").contains(folder));
  }

  private static void sql(String address, String statement) throws SQLException {
    try (Connection connection = Jdbc.connect(address)) {
      Jdbc.execute(connection, statement);
    }
  }

  private static Outcome run(String command) {
    StringWriter out = new StringWriter();
    StringWriter errors = new StringWriter();
    int exit =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(errors, true))
            .execute(command.split(" ", -1));
    return new Outcome(exit, out.toString(), errors.toString());
  }
}
