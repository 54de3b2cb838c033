package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.node.Address;
import dev.dunlin.node.Salvage;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code dunlin salvage}. */
@Command(
    name = "salvage",
    description = {
      "Give up all members but the survivors, when a majority is gone for good.",
      "Stop every survivor, and run this on one of them. If the others still run as a cluster, there will be two.",
      SalvageCommand.RISK
    })
final class SalvageCommand implements Callable<Integer> {
  static final String RISK =
      "Saved inputs that no survivor has are lost: those saved while the survivors were down, or after their folders were copied.";

  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--dir", required = true, paramLabel = "D", description = "A survivor's folder.")
  private @Nullable Path directory;

  @Option(
      names = "--survivors",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every member whose folder is intact, this one among them.")
  private List<Address> survivors = new ArrayList<>();

  /**
   * Gives a cluster that starts, where a shard has no complete survivor. It is off because that
   * cluster may lack any of its saved inputs. Turn it on only if no other folder can be recovered.
   * There is no gain to measure. See journal/bugs/salvage-gives-an-empty-cluster.md.
   */
  @Option(
      names = "--force",
      description =
          "Even if a shard's surviving replicas were still copying. Whatever they lack is lost, which may be all.")
  private boolean force;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Roster roster = Salvage.run(requireNonNull(directory), survivors, force);
    int missing = Founding.GROUP_SIZE - roster.members().size();
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .printf(
            "Roster %d has only these members: %s.%n%s%nStart this node, and then any other survivors.%s%n",
            roster.number(),
            roster.members().stream().map(Member::address).collect(Collectors.joining(", ")),
            RISK,
            missing > 0
                ? " Writes resume once " + missing + " more have joined, with empty folders."
                : "");
    return 0;
  }
}
