package dev.dunlin.overlay;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Tells operators and clients which members the cluster waits for. Empty if there are none. */
public final class Awaited {
  private static final int NAMES_MAX = 8;

  private Awaited() {}

  public static Optional<String> addresses(List<Member> awaited) {
    String names =
        awaited.stream().limit(NAMES_MAX).map(Member::address).collect(Collectors.joining(", "));
    int others = awaited.size() - NAMES_MAX;
    return Optional.of(others > 0 ? names + " and " + others + " more" : names)
        .filter(_ -> !awaited.isEmpty());
  }

  public static Optional<String> explain(List<Member> awaited) {
    return addresses(awaited)
        .map(names ->
            "The cluster waits for "
                + names
                + ", which may have saved inputs that no running node has. Start each, or give up"
                + " one that is gone for good with `dunlin remove-node --force`.");
  }
}
