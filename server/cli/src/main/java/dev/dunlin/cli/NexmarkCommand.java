package dev.dunlin.cli;

import dev.dunlin.bench.nexmark.Auctions;
import dev.dunlin.bench.solo.Suite;
import picocli.CommandLine.Command;

@Command(
    name = "nexmark",
    description = {
      "Runs Nexmark's q0 to q8 one by one on a new local cluster, and checks the answers against DuckDB.",
      SoloCommand.REPORT
    })
final class NexmarkCommand extends SoloCommand {
  @Override
  Suite suite() {
    return new Auctions(seed, rate);
  }
}
