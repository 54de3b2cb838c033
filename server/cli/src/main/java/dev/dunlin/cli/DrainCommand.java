package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.client.DunlinClient;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code dunlin drain}. */
@Command(
    name = "drain",
    description = "Move a node's shards to the others, and wait until it has left the cluster.")
final class DrainCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private Departure departure = new Departure();

  @Override
  public Integer call() throws InterruptedException {
    departure.run(
        (address, node) -> DunlinClient.drain(address, node, Departure.TIMEOUT),
        member ->
            Optional.of(
                    "is draining: it still owns %d shards, and keeps %d"
                        .formatted(member.owned(), member.kept()))
                .filter(_ -> member.draining()),
        requireNonNull(spec).commandLine().getOut());
    return 0;
  }
}
