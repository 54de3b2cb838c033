package dev.dunlin.cli;

import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.ParseResult;

/** Refuses the benchmarks at once in the package for nodes, which lacks their checker, DuckDB. */
final class FullPackage extends CommandLine.RunLast {
  private static final String DUCKDB = "org/duckdb/DuckDBDriver.class";
  private static final Set<String> BENCHMARKS =
      Set.of("demo", "bench", "nexmark", "operators", "overload", "interfaces", "chaos");

  @Override
  public int execute(ParseResult parsed) {
    if (parsed.hasSubcommand()) {
      CommandLine command = parsed.subcommand().commandSpec().commandLine();
      if (BENCHMARKS.contains(command.getCommandName())
          && ClassLoader.getSystemResource(DUCKDB) == null) {
        command
            .getErr()
            .printf(
                "dunlin: %s needs the full package, and this is the one for nodes%n",
                command.getCommandName());
        return 1;
      }
    }
    return super.execute(parsed);
  }
}
