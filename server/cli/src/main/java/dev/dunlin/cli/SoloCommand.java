package dev.dunlin.cli;

import dev.dunlin.bench.solo.SoloRun;
import dev.dunlin.bench.solo.Suite;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.StandingQuery;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** What the commands that run a {@link Suite} have in common. */
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
abstract class SoloCommand implements Callable<Integer> {
  static final String REPORT =
      "Prints a line of JSON for each. Exits with 0 only if the answers were right.";

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "QUERY", description = "Default: all.")
  List<String> names = new ArrayList<>();

  @Option(names = "--rate", paramLabel = "N", required = true, description = "Events a second.")
  long rate;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      defaultValue = "30s",
      description = "How long to measure each query. Default: 30s.")
  Duration length;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      defaultValue = "15s",
      description = "Load before measuring starts. Default: 15s.")
  Duration warmUp;

  @Option(names = "--seed", paramLabel = "S", description = "The seed of the data. Default: 1.")
  long seed = 1;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description =
          "Goes through the queries so often. In the first round the nodes still compile. Default: 1.")
  int rounds = 1;

  @Option(
      names = "--beside",
      paramLabel = "FILE",
      description = "CREATE MATERIALIZED VIEW statements for views that run beside each query.")
  @Nullable Path beside;

  @Mixin ClusterOptions cluster;

  abstract Suite suite();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<StandingQuery> queries = Usage.check(spec, this::readQueries);
    SoloRun solo = new SoloRun(suite(), Usage.check(spec, this::readBeside), warmUp, length);
    PrintWriter out = spec.commandLine().getOut();
    boolean isRight = true;
    try (Scratch scratch = new Scratch(cluster.directory, spec.commandLine().getErr()::println)) {
      List<String> nodes = scratch.startRoomyCluster(cluster).addresses();
      for (StandingQuery query :
          Collections.nCopies(rounds, queries).stream().flatMap(List::stream).toList()) {
        SoloRun.Outcome outcome = solo.run(query, nodes, scratch.folder());
        out.println(JsonMapper.shared().writeValueAsString(outcome));
        out.flush();
        isRight &= outcome.problems().isEmpty();
      }
    } catch (BenchException | SQLException | CompletionException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
    return isRight ? 0 : 1;
  }

  private List<StandingQuery> readBeside() throws IOException {
    return beside == null ? List.of() : QuerySet.read(beside).queries();
  }

  private List<StandingQuery> readQueries() {
    if (rate < 1 || rounds < 1) {
      throw new IllegalArgumentException("the rate must be above zero, and so must the rounds");
    }
    return suite().queries(names);
  }
}
