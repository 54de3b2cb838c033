package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.client.DunlinClient;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code dunlin remove-node}. */
@Command(name = "remove-node", description = "Give up, for good, a node that is down.")
final class RemoveNodeCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private Departure departure = new Departure();

  /**
   * Lets a cluster go on that waits for this member. It is off because the member may have the only
   * copy of saved inputs. Turn it on only once its folder is gone for good. There is no gain to
   * measure. See journal/bugs/remove-node-acts-as-if-forced.md.
   */
  @Option(
      names = "--force",
      description =
          "Even if a shard waits for it. Saved inputs that only this node has are then lost.")
  private boolean force;

  @Override
  public Integer call() throws InterruptedException {
    departure.run(
        (address, node) -> DunlinClient.remove(address, node, force, Departure.TIMEOUT),
        _ -> Optional.empty(),
        requireNonNull(spec).commandLine().getOut());
    return 0;
  }
}
