package dev.dunlin.cli;

import dev.dunlin.bench.operators.Trips;
import dev.dunlin.bench.solo.Suite;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "operators",
    description = {
      "Runs a query for each operator, one by one on a new local cluster, and checks the answers against DuckDB.",
      SoloCommand.REPORT
    })
final class OperatorsCommand extends SoloCommand {
  @Option(
      names = "--keys",
      paramLabel = "N",
      description = "The keys that rows are grouped and joined by. Default: 100000.")
  long keys = 100_000;

  @Override
  Suite suite() {
    return new Trips(seed, rate, keys);
  }
}
