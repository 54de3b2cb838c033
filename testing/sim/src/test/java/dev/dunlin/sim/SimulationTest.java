package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.sim.client.Workload;
import dev.dunlin.sim.fault.Fault;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulationTest {
  /** A seed takes a core about a second. */
  private static final int SEEDS_MAX = 400;

  private static final int SEEDS =
      Math.clamp(40L * Runtime.getRuntime().availableProcessors(), 100, SEEDS_MAX);

  @Test
  void everySeedKeepsThePromises() {
    Seeds seeds = Seeds.run(0, SEEDS, Simulation.Options.DEFAULT, System.out);
    assertThat(seeds.failures()).isEmpty();
    // A workload that had stopped reaching these would pass for nothing.
    assertThat(seeds.tallies())
        .containsKeys(
            "results compared",
            "writes sent to a minority",
            "repeats answered",
            "writes refused for good",
            "subscriptions resumed",
            "views replaced with dependents",
            "results of a later query version",
            "subscriptions ended by new columns",
            "calls failed with " + SqlState.OUTDATED_PLAN,
            "calls failed with " + SqlState.CONNECTION_FAILURE,
            "calls failed with " + SqlState.UNAVAILABLE,
            "calls failed with " + SqlState.OUTCOME_UNKNOWN,
            "calls failed with " + SqlState.UNDEFINED_TABLE,
            "calls failed with " + SqlState.UNIQUE_VIOLATION);
    for (Fault fault : Fault.of(0)) {
      assertThat(seeds.tallies()).containsKey("faults of kind " + fault);
    }
  }

  @Test
  void theKindsThatOnlyLaterSeedsDrawKeepThePromises() {
    List<Fault> kinds = new ArrayList<>(Fault.of(Fault.FIRST_SEED_OF_ALL_KINDS));
    kinds.removeAll(Fault.of(0));
    // They have tests of their own.
    kinds.removeAll(List.of(Fault.LOSE_QUORUM, Fault.UPGRADE));
    Simulation.Options options =
        new Simulation.Options(Optional.of(kinds), Optional.empty(), Optional.empty());
    Seeds seeds = Seeds.run(0, 16, options, System.out);

    assertThat(seeds.failures()).isEmpty();
    kinds.forEach(kind -> assertThat(seeds.tallies()).containsKey("faults of kind " + kind));
  }

  @Test
  void upgradesWithNoStopKeepThePromises() {
    List<Fault> kinds =
        List.of(Fault.UPGRADE, Fault.CRASH_SEVERAL, Fault.PARTITION, Fault.ROLL_BACK);
    Simulation.Options options =
        new Simulation.Options(Optional.of(kinds), Optional.empty(), Optional.empty());
    Seeds seeds = Seeds.run(0, 16, options, System.out);
    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.tallies()).containsEntry("raises of the level", 16L);
  }

  @Test
  void allKindsTogetherKeepThePromises() {
    Seeds seeds =
        Seeds.run(
            Fault.FIRST_SEED_OF_ALL_KINDS, SEEDS / 10, Simulation.Options.DEFAULT, System.out);
    assertThat(seeds.failures()).isEmpty();
  }

  @Test
  void writesOnTheRouteKeepThePromises() {
    Simulation.Options options =
        new Simulation.Options(
            Optional.empty(), Optional.empty(), Optional.of(Workload.Mix.STREAMING));
    Seeds seeds = Seeds.run(Fault.FIRST_SEED_OF_ALL_KINDS, SEEDS_MAX / 10, options, System.out);
    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.tallies())
        .containsKeys(
            "writes saved by the route",
            "repeats answered",
            "writes sent to a minority",
            "calls failed with " + SqlState.UNDEFINED_TABLE);
  }

  @Test
  void nodesThatOwnNoShardKeepThePromises() {
    Simulation.Options options =
        new Simulation.Options(
            Optional.empty(),
            Optional.empty(),
            Optional.of(Workload.Mix.STREAMING),
            /* hasGuests= */ true);
    Seeds seeds = Seeds.run(Fault.FIRST_SEED_OF_ALL_KINDS, SEEDS_MAX / 10, options, System.out);
    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.tallies())
        .containsKeys(
            "writes saved by the route",
            "results compared",
            "subscriptions resumed",
            "checks of three runners' stores");
  }

  @Test
  void wideLogsKeepWhatOnlyAQuorumHad() {
    Simulation.Options options =
        new Simulation.Options(
            Optional.of(List.of(Fault.LOSE_QUORUM)),
            Optional.empty(),
            Optional.of(Workload.Mix.LIGHT),
            /* hasGuests= */ true);
    Seeds seeds = Seeds.run(Fault.FIRST_SEED_OF_ALL_KINDS, SEEDS_MAX / 25, options, System.out);
    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.tallies())
        .containsKeys(
            "faults of kind LOSE_QUORUM", "rows saved before all keepers of a wide log had them");
  }

  @ParameterizedTest
  @EnumSource(names = {"STREAMING", "BANKING"})
  void takeoversKeepThePromises(Workload.Mix mix) {
    Simulation.Options options =
        new Simulation.Options(
            Optional.of(List.of(Fault.STALL_LEADERS, Fault.STALL_LEADERS, Fault.LOSE_QUORUM)),
            Optional.empty(),
            Optional.of(mix),
            /* hasGuests= */ true);
    Seeds seeds = Seeds.run(Fault.FIRST_SEED_OF_ALL_KINDS, SEEDS_MAX / 40, options, System.out);

    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.tallies()).containsKey("runs with takeovers");
  }

  @ParameterizedTest
  @EnumSource(names = {"STREAMING", "BANKING"})
  void heirsThatLagOrRestKeepThePromises(Workload.Mix mix) {
    Simulation.Options options =
        new Simulation.Options(
            Optional.of(List.of(Fault.LOSE_RUNNERS)),
            Optional.empty(),
            Optional.of(mix),
            /* hasGuests= */ true);
    Seeds seeds = Seeds.run(Fault.FIRST_SEED_OF_ALL_KINDS, SEEDS_MAX / 40, options, System.out);

    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.tallies()).containsKey("faults of kind LOSE_RUNNERS");
  }

  @ParameterizedTest
  @EnumSource(names = {"STALL_LEADERS", "LOSE_RUNNERS", "LOSE_QUORUM"})
  void fewerRunnersKeepThePromises(Fault fault) {
    Simulation.Options options =
        new Simulation.Options(
            Optional.of(List.of(fault)),
            Optional.empty(),
            Optional.of(Workload.Mix.STREAMING),
            /* hasGuests= */ true);
    Seeds seeds = Seeds.run(Simulation.FIRST_SEED_WITH_RESERVES, 2, options, System.out);

    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.tallies()).containsKey("faults of kind " + fault);
  }

  @Test
  void viewsThatReadTheTimeKeepThePromises() {
    Simulation.Options options =
        new Simulation.Options(Optional.empty(), Optional.empty(), Optional.of(Workload.Mix.TIMED));
    Seeds seeds = Seeds.run(0, SEEDS / 5, options, System.out);

    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.tallies()).containsKeys("results compared", "versions that time has changed");
  }

  @Test
  void migrationsKeepThePromises() {
    Simulation.Options options =
        new Simulation.Options(
            Optional.empty(), Optional.empty(), Optional.of(Workload.Mix.MIGRATING));
    Seeds seeds = Seeds.run(0, SEEDS / 10, options, System.out);

    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.tallies()).containsKeys("results compared", "migrations that rebuilt views");
  }

  @Test
  void windowsThatExpireKeepThePromises() {
    Simulation.Options options =
        new Simulation.Options(
            Optional.empty(), Optional.empty(), Optional.of(Workload.Mix.WINDOWS));
    Seeds seeds = Seeds.run(0, SEEDS / 5, options, System.out);

    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.tallies()).containsKeys("results compared", "rows expired");
  }

  @Test
  void revisionsAndRetentionKeepThePromises() {
    Simulation.Options options =
        new Simulation.Options(
            Optional.empty(), Optional.empty(), Optional.of(Workload.Mix.EXPIRING));
    Seeds seeds = Seeds.run(0, SEEDS / 5, options, System.out);

    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.tallies())
        .containsKeys(
            "results compared",
            "rows expired",
            "tables altered",
            "calls failed with " + SqlState.CHECK_VIOLATION);
  }

  @Test
  void commitsAcrossTablesAreWholeAndCountOnce() {
    Simulation.Options options =
        new Simulation.Options(
            Optional.empty(), Optional.empty(), Optional.of(Workload.Mix.BANKING));
    Seeds seeds = Seeds.run(0, SEEDS / 4, options, System.out);

    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.tallies())
        .containsKeys(
            "transfers by a commit",
            "transfers by one statement",
            "receipts found",
            "totals of the bank",
            "calls failed with 40001",
            "calls failed with " + SqlState.OUTCOME_UNKNOWN);
  }

  @Test
  void stagedWritesAreWholeAndCountOnce() {
    Simulation.Options options =
        new Simulation.Options(
            Optional.empty(), Optional.empty(), Optional.of(Workload.Mix.STAGING));
    // Few seeds have an unknown outcome, so a small machine runs as many as a large one.
    Seeds seeds = Seeds.run(0, SEEDS_MAX / 5, options, System.out);

    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.tallies())
        .containsKeys(
            "writes staged",
            "staged writes that were repeats",
            "calls failed with 40001",
            "calls failed with " + SqlState.OUTCOME_UNKNOWN);
  }

  @Test
  void aSeedGivesTheSameRunInAnotherJvm() throws IOException, InterruptedException {
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Seeds.class.getName(),
                "0",
                "3")
            .redirectErrorStream(true)
            .start();
    long fingerprint = Seeds.run(0, 3, Simulation.Options.DEFAULT, System.out).fingerprint();
    String output = new String(other.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(other.waitFor()).as(output).isZero();
    assertThat(output).contains("fingerprint " + Long.toHexString(fingerprint));
  }
}
