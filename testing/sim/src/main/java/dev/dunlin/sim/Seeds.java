package dev.dunlin.sim;

import dev.dunlin.sim.client.Workload;
import dev.dunlin.sim.fault.Fault;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a range of seeds on all cores. */
public final class Seeds {
  private static final String USAGE =
      "usage: Seeds FIRST [COUNT] [--faults=KIND,...] [--expiring | --banking | --staging | --streaming | --timed | --windows | --migrating] [--guests] [--trace]\nkinds: "
          + List.of(Fault.values());
  private static final String FAULTS = "--faults=";
  private static final int LINE_CHARS_MAX = 400;
  private static final int PROGRESS_SEEDS = 100;
  private static final int SEEDS_SHOWN_MAX = 8;

  private final NavigableMap<Long, AssertionError> failures = new ConcurrentSkipListMap<>();
  private final Map<String, Long> tallies = new ConcurrentSkipListMap<>();
  private final AtomicLong fingerprint = new AtomicLong();

  private Seeds() {}

  public static void main(String[] arguments) {
    List<Long> numbers = new ArrayList<>();
    Optional<List<Fault>> kinds = Optional.empty();
    Optional<Consumer<String>> trace = Optional.empty();
    Optional<Workload.Mix> clients = Optional.empty();
    boolean hasGuests = false;
    try {
      for (String argument : arguments) {
        if (argument.equals("--trace")) {
          trace = Optional.of(System.out::println);
        } else if (argument.equals("--guests")) {
          hasGuests = true;
        } else if (argument.equals("--expiring")) {
          clients = Optional.of(Workload.Mix.EXPIRING);
        } else if (argument.equals("--banking")) {
          clients = Optional.of(Workload.Mix.BANKING);
        } else if (argument.equals("--staging")) {
          clients = Optional.of(Workload.Mix.STAGING);
        } else if (argument.equals("--streaming")) {
          clients = Optional.of(Workload.Mix.STREAMING);
        } else if (argument.equals("--windows")) {
          clients = Optional.of(Workload.Mix.WINDOWS);
        } else if (argument.equals("--migrating")) {
          clients = Optional.of(Workload.Mix.MIGRATING);
        } else if (argument.equals("--timed")) {
          clients = Optional.of(Workload.Mix.TIMED);
        } else if (argument.startsWith(FAULTS)) {
          kinds = Optional.of(parseKinds(argument.substring(FAULTS.length())));
        } else {
          numbers.add(Long.parseUnsignedLong(argument));
        }
      }
      if (numbers.isEmpty() || numbers.size() > (trace.isPresent() ? 1 : 2)) {
        throw new IllegalArgumentException("give one seed, or without --trace a seed and a count");
      }
    } catch (IllegalArgumentException mistake) {
      System.err.println(mistake.getMessage() + "\n" + USAGE);
      System.exit(2);
    }
    long count = numbers.size() == 2 ? numbers.getLast() : 1;
    Seeds seeds =
        run(
            numbers.getFirst(),
            count,
            new Simulation.Options(kinds, trace, clients, hasGuests),
            System.out);
    seeds.report(count, System.out);
    System.exit(seeds.failures.isEmpty() ? 0 : 1);
  }

  /** Prints each failure to {@code out} as it comes. */
  static Seeds run(long first, long count, Simulation.Options options, PrintStream out) {
    Seeds seeds = new Seeds();
    AtomicLong next = new AtomicLong(first);
    AtomicLong done = new AtomicLong();
    // Runs differ widely in length, so each core takes the next seed when it is free.
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(_ -> {
          for (long seed = next.getAndIncrement();
              seed - first < count;
              seed = next.getAndIncrement()) {
            seeds.run(seed, options, out);
            long doneCount = done.incrementAndGet();
            if (doneCount % PROGRESS_SEEDS == 0 && doneCount < count) {
              out.println(doneCount + " of " + count + " seeds have run");
            }
          }
        });
    return seeds;
  }

  Collection<AssertionError> failures() {
    return failures.values();
  }

  Map<String, Long> tallies() {
    return tallies;
  }

  /** Of all the runs that passed. */
  long fingerprint() {
    return fingerprint.get();
  }

  private static List<Fault> parseKinds(String names) {
    return Stream.of(names.toUpperCase(Locale.ROOT).split(",", -1))
        .filter(name -> !name.isEmpty())
        .map(Fault::valueOf)
        .toList();
  }

  private void run(long seed, Simulation.Options options, PrintStream out) {
    try {
      Simulation.Report report = Simulation.run(seed, options);
      fingerprint.addAndGet(report.fingerprint());
      report.tallies().forEach((what, times) -> tallies.merge(what, times, Long::sum));
    } catch (AssertionError failure) {
      failures.put(seed, failure);
      String line = String.valueOf(failure.getMessage());
      out.println(line.substring(0, Math.min(line.length(), LINE_CHARS_MAX)));
    }
  }

  private void report(long count, PrintStream out) {
    tallies.forEach((what, times) -> out.println(times + " " + what));
    if (count == 1) {
      failures().forEach(failure -> rootOf(failure).printStackTrace(out));
    }
    Map<String, List<Long>> byKind = new TreeMap<>();
    failures.forEach((seed, failure) ->
        byKind.computeIfAbsent(kindOf(failure), _ -> new ArrayList<>()).add(seed));
    byKind.forEach((kind, seeds) ->
        out.printf(
            "FAILED %s times: %s, as in %s%n",
            seeds.size(), kind, seeds.subList(0, Math.min(seeds.size(), SEEDS_SHOWN_MAX))));
    out.println("fingerprint " + Long.toHexString(fingerprint()));
    out.println(failures.size() + " of " + count + " seeds failed");
  }

  /** The invariant or the exception, and the line that raised it. */
  private static String kindOf(AssertionError failure) {
    Throwable root = rootOf(failure);
    String start = String.valueOf(root.getMessage()).split(":", 2)[0];
    String place =
        Stream.of(root.getStackTrace())
            .filter(frame -> frame.getClassName().startsWith("dev.dunlin"))
            .filter(frame -> !frame.getClassName().contains("Invariant"))
            .filter(frame -> !frame.getMethodName().equals("await"))
            .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
            .findFirst()
            .orElse("an unknown place");
    return (start.matches("[A-Z_]+") ? start : root.getClass().getSimpleName()) + " at " + place;
  }

  private static Throwable rootOf(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause == null ? failure : rootOf(cause);
  }
}
