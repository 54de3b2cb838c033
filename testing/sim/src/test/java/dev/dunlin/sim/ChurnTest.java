package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.sim.client.Workload;
import dev.dunlin.sim.model.ViewHistory;
import dev.dunlin.sim.model.ViewShape;
import dev.dunlin.sim.model.ViewSpec;
import dev.dunlin.sim.model.Wording;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restarts a twentieth of the nodes in each phase of a replace, under the usual clients and checks.
 * More runs: {@code -Dseed=100 -Dseeds=50 -Dnodes=60}.
 */
class ChurnTest {
  private static final long SECOND = 1_000_000;
  private static final long PATIENCE_MICROS = 120 * SECOND;
  private static final long GLANCE_MICROS = 500;
  private static final int NODES = Integer.getInteger("nodes", 40);
  private static final int ROUNDS_MAX = 5;
  private static final ViewSpec SPEND = new ViewSpec(ViewShape.SPEND, 0, ViewSpec.LASTING);
  private static final ViewSpec PEAKS = new ViewSpec(ViewShape.PEAKS, 0, ViewSpec.LASTING);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void nodesRestartInEachPhaseOfAReplace(int nodesPerShard) {
    long first = Long.getLong("seed", 0);
    LongStream.range(first, first + Long.getLong("seeds", 2))
        .parallel()
        .forEach(seed -> {
          try {
            new Play(seed, nodesPerShard).run();
          } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
          }
        });
  }

  private static final class Play {
    private final SplittableRandom random;
    private final Stage stage;

    Play(long seed, int nodesPerShard) {
      random = new SplittableRandom(seed);
      Layout layout = Layout.draw(NODES, random).withBuilds(BuildSettings.slow(8));
      stage =
          new Stage(
              nodesPerShard == 1 ? layout : layout.withNodesPerShard(nodesPerShard),
              Workload.Mix.LIGHT,
              random.split(),
              Optional.empty());
    }

    void run() {
      stage.awaitHealth();
      stage.workload.create(PEAKS);
      await("the views", stage.workload::hasDefined);
      stage.workload.follow(SPEND);
      stage.workload.follow(PEAKS);
      stage.scheduler.runFor(SECOND);
      // There is nothing to build if another view happens to have the new query's state.
      for (int round = 1; !replace(new Wording(round % ViewSpec.VARIANTS, false)); round++) {
        assertThat(round).as("replaces with no build").isLessThan(ROUNDS_MAX);
      }
      stage.finish();
      assertThat(stage.checker.tallies())
          .containsKeys("results of a later query version", "views replaced with dependents");
    }

    /** Says whether nodes restarted in all four phases. */
    private boolean replace(Wording wording) {
      int last =
          stage.cluster.processes().stream()
              .filter(NodeProcess::isReady)
              .mapToInt(process -> live(process).number())
              .max()
              .orElseThrow();
      Map<Machine, Integer> logged = stage.checker.replacesLogged(SPEND.name());
      stage.workload.replace(SPEND, wording);

      await("logged", () -> !stage.checker.replacesLogged(SPEND.name()).equals(logged));
      Map<Machine, Integer> now = stage.checker.replacesLogged(SPEND.name());
      restart(machine -> !Objects.equals(now.get(machine), logged.get(machine)));

      Predicate<NodeProcess> hasSwitched = process -> live(process).number() > last;
      await("building", () -> anyReady(hasSwitched.or(Play::isHalfBuilt)));
      boolean wasBuilding = !anyReady(hasSwitched);
      restart(_ -> true);

      await("switching", () -> anyReady(hasSwitched));
      restart(machine ->
          machine.process().filter(NodeProcess::isReady).filter(hasSwitched).isPresent());

      await(
          "just after",
          () ->
              anyReady(
                  hasSwitched.and(process ->
                      process.database().status().version() >= live(process).firstVersion())));
      restart(_ -> true);

      await("the answer", stage.workload::hasDefined);
      stage.awaitHealth();
      return wasBuilding;
    }

    /**
     * Those that are {@code involved} come first. Each is down for up to 5 s, so the phases'
     * restarts overlap.
     */
    private void restart(Predicate<Machine> involved) {
      List<Machine> up =
          new ArrayList<>(stage.cluster.processes().stream().map(NodeProcess::machine).toList());
      Collections.shuffle(up, random);
      up.sort(Comparator.comparing(machine -> !involved.test(machine)));
      for (Machine machine : up.subList(0, Math.ceilDiv(NODES, 20))) {
        stage.faults.crash(machine, random.nextLong(5 * SECOND));
      }
    }

    private void await(String phase, BooleanSupplier done) {
      long deadline = stage.scheduler.nowMicros() + PATIENCE_MICROS;
      while (!done.getAsBoolean()) {
        assertThat(stage.scheduler.nowMicros()).as(phase).isLessThan(deadline);
        stage.scheduler.runFor(GLANCE_MICROS);
      }
    }

    private boolean anyReady(Predicate<NodeProcess> test) {
      return stage.cluster.processes().stream().filter(NodeProcess::isReady).anyMatch(test);
    }

    private static boolean isHalfBuilt(NodeProcess process) {
      return process.database().viewStates().stream()
          .anyMatch(state ->
              state instanceof ViewState.Building building
                  && building.view().name().equals(SPEND.name())
                  && building.progress() > 0.3);
    }

    private static QueryVersions.Entry live(NodeProcess process) {
      Catalog catalog = process.database().catalog();
      return ViewHistory.saidBy(catalog, catalog.find(SPEND.name()).orElseThrow()).live();
    }
  }
}
