package dev.dunlin.chaos.check;

import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Recorder;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** For each promise, how much was checked and what broke it. */
public final class Verdicts {
  private final Map<Promise, Long> checked = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> breaches = new EnumMap<>(Promise.class);

  public long checked(Promise promise) {
    return checked.getOrDefault(promise, 0L);
  }

  public List<String> breaches(Promise promise) {
    return breaches.getOrDefault(promise, List.of());
  }

  public Set<Promise> broken() {
    return breaches.keySet();
  }

  void count(Promise promise, long more) {
    checked.merge(promise, more, Long::sum);
  }

  /** Counts one check, and notes a breach unless it holds. */
  void expect(Promise promise, boolean holds, long at, Supplier<String> otherwise) {
    count(promise, 1);
    if (!holds) {
      breach(promise, at, otherwise.get());
    }
  }

  void breach(Promise promise, long at, String what) {
    breaches
        .computeIfAbsent(promise, _ -> new ArrayList<>())
        .add("at " + Recorder.seconds(at) + " s, " + what);
  }
}
