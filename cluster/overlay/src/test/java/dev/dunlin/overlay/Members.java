package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Made-up members for tests. */
final class Members {
  private Members() {}

  /** Each on its own machine. Ids are not places, so that a test notices if they are confused. */
  static List<Member> apart(int count) {
    return of(count, index -> "m" + index, _ -> "");
  }

  static List<Member> of(int count, IntFunction<String> machine, IntFunction<String> zone) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Member(new NodeId(3 * i + 7), "n:" + i, machine.apply(i), zone.apply(i)))
        .toList();
  }
}
