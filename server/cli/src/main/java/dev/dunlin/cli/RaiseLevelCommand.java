package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.core.SqlException;
import dev.dunlin.node.Address;
import dev.dunlin.plan.Level;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code dunlin raise-level}. */
@Command(
    name = "raise-level",
    description = "End an upgrade: turn on this release's formats and rules. There is no way back.")
final class RaiseLevelCommand implements Callable<Integer> {
  private static final Duration WAIT = Duration.ofSeconds(30);

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--connect",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Any live members. Default: 127.0.0.1:6432.")
  private List<Address> contacts = List.of(Address.loopback(ClusterOptions.PORT_DEFAULT));

  /** Asks again and again, since the node that was asked may die before the vote. */
  @Override
  public Integer call() throws InterruptedException {
    int level = Level.NEWEST.number();
    long startNanos = System.nanoTime();
    String obstacle = "";
    for (int turn = 0; System.nanoTime() - startNanos < WAIT.toNanos(); turn++) {
      String address = contacts.get(turn % contacts.size()).toString();
      try {
        int governing = DunlinClient.raiseLevel(address, level, Departure.TIMEOUT);
        if (governing >= level) {
          requireNonNull(spec)
              .commandLine()
              .getOut()
              .println("The cluster is at level " + governing + ".");
          return 0;
        }
        obstacle = "it is still at level " + governing;
      } catch (SqlException e) {
        if (!Departure.PASSING_STATES.contains(e.state())) {
          throw e;
        }
        obstacle = String.valueOf(e.getMessage());
      }
      Thread.sleep(Departure.POLL);
    }
    throw new CommandFailure(
        "the cluster has not confirmed level %d after %d s: %s. It may yet reach it, so keep the new release on every node, and run this again"
            .formatted(level, WAIT.toSeconds(), obstacle));
  }
}
