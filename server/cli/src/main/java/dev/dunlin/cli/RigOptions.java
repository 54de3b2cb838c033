package dev.dunlin.cli;

import dev.dunlin.bench.load.Rig;
import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.tollgate.Burst;
import dev.dunlin.node.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The benchmark's options for a large cluster. */
final class RigOptions {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration BURST_LENGTH = Duration.ofSeconds(30);
  private static final int WRITERS_MAX = 10_000;

  @Option(
      names = "--generators",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "Where each of several generators listens for the others. Run the same command on all, with --connect and its own --generator.")
  List<Address> generators = List.of();

  @Option(
      names = "--generator",
      paramLabel = "N",
      description = "This one's place in --generators, from 0. Generator 0 prints the report.")
  int place;

  @Option(
      names = "--batch",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long a generator gathers inputs for one write. Default: 10ms.")
  Duration batch = Rig.DEFAULT.batch();

  @Option(
      names = "--writers",
      paramLabel = "N",
      description =
          "Send from N writers, each with its own batches and its own node. Default: each generator is one writer, for all its nodes.")
  @Nullable Integer writers;

  /**
   * Lets new processes compile before the full load comes. With no ramp, 100 new nodes fell 10 s
   * behind at a rate that they held with one, though other settings differed too. It is off because
   * it lengthens a run. Turn it on for new processes near their highest rate. See
   * journal/large-clusters.md.
   */
  @Option(
      names = "--ramp",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Send at rising rates for this long before the warm-up. Default: 0.")
  Duration ramp = Rig.DEFAULT.ramp();

  /**
   * Gives figures for a run that falls behind, and changes no speed. It is off so that an
   * overloaded run ends early. Turn it on when nodes fail from outside the benchmark.
   * journal/figures-before-the-state-tree.md has such a run.
   */
  @Option(
      names = "--expect-faults",
      description = "Go on through any lag, and report each time that members were down.")
  boolean expectsFaults;

  @Option(
      names = "--burst-at",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description =
          "Send faster for 30 s, from this long after the warm-up begins. --trace shows the recovery.")
  @Nullable Duration burstAt;

  @Option(
      names = "--burst-factor",
      paramLabel = "X",
      description = "The rate of that burst, over --rate. Default: 2.5.")
  double burstFactor = 2.5;

  /** Throws an {@link IllegalArgumentException} if the options do not fit together. */
  Rig read(boolean connects, boolean findsRate) {
    if (place < 0 || place >= Math.max(1, generators.size())) {
      throw new IllegalArgumentException("--generator must be a place in --generators, from 0");
    }
    if (!generators.isEmpty() && !connects) {
      throw new IllegalArgumentException("--generators needs --connect");
    }
    if (expectsFaults && findsRate) {
      throw new IllegalArgumentException("--expect-faults needs a fixed --rate");
    }
    if (writers != null && (writers < Math.max(1, generators.size()) || writers > WRITERS_MAX)) {
      throw new IllegalArgumentException(
          "--writers must be from one for each generator to " + WRITERS_MAX);
    }
    if (burstAt != null && (findsRate || ramp.isPositive())) {
      throw new IllegalArgumentException("--burst-at needs a fixed --rate, and no --ramp");
    }
    return new Rig(
        Crew.ALONE,
        batch,
        ramp,
        expectsFaults || burstAt != null,
        writers == null ? 0 : writers,
        burst());
  }

  private Burst burst() {
    return burstAt == null ? Burst.NONE : new Burst(burstAt, BURST_LENGTH, burstFactor);
  }

  /** Waits for the other generators, which must have the same {@code terms}. */
  Crew gather(String terms) throws IOException, InterruptedException {
    List<InetSocketAddress> all =
        generators.stream().map(each -> new InetSocketAddress(each.host(), each.port())).toList();
    return all.isEmpty()
        ? Crew.ALONE
        : Crew.gather(
            all,
            place,
            "%s, batch %s, ramp %s, writers %s, %s".formatted(terms, batch, ramp, writers, burst()),
            PATIENCE);
  }
}
