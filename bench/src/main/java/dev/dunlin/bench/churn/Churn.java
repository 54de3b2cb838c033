package dev.dunlin.bench.churn;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * How hard the churn scenario presses.
 *
 * @param killGap zero for no kills
 * @param nodes absent if they are not this command's to kill
 */
public record Churn(Duration changeGap, Duration killGap, Optional<Nodes> nodes) {
  /** The processes of a local cluster. */
  public interface Nodes {
    List<String> addresses();

    /** With SIGKILL. */
    void kill(String address);

    /** Starts those that are not running, and returns once all take writes. */
    void restart() throws IOException, InterruptedException;
  }

  public Churn {
    if (!changeGap.isPositive()) {
      throw new IllegalArgumentException("the time between query changes must be above zero");
    }
  }

  public Churn withNodes(Nodes local) {
    return new Churn(changeGap, killGap, Optional.of(local));
  }
}
