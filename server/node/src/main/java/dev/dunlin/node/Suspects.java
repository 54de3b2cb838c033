package dev.dunlin.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The operators that were at work when this node lately stopped by itself. A replay would stop it
 * again, so one that is named twice is barred, and its views are suspended.
 *
 * <p>The JVM ends at once when its heap runs out. So an operator that is about to cause that is
 * written down beforehand, and struck out if the node survives it.
 */
final class Suspects {
  private static final int STOPS_TO_BAR = 2;

  /** A node that has run for this long is not stopped by a replay. */
  private static final Duration MEMORY = Duration.ofMinutes(10);

  private final NumbersFile file;
  private final long startNanos = System.nanoTime();
  private final Set<Integer> barred;
  private List<Integer> earlier;
  private boolean isFinal;

  Suspects(Path path) {
    file = new NumbersFile(path);
    earlier = file.read();
    barred =
        earlier.stream()
            .filter(operator -> Collections.frequency(earlier, operator) >= STOPS_TO_BAR)
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Any thread may ask. */
  boolean isBarred(int operator) {
    return !barred.isEmpty() && barred.contains(operator);
  }

  boolean barsAny() {
    return !barred.isEmpty();
  }

  /** Names the operators that would be to blame if the node ended now. */
  synchronized void suspect(Set<Integer> operators) {
    if (System.nanoTime() - startNanos > MEMORY.toNanos()) {
      earlier = List.of();
    }
    List<Integer> all = new ArrayList<>(earlier);
    all.addAll(operators);
    if (!isFinal) {
      file.write(all);
    }
  }

  /** The node is stopping on a failure in this operator. */
  synchronized void blame(int operator) {
    suspect(Set.of(operator));
    isFinal = true;
  }
}
