package dev.dunlin.bench.load;

import dev.dunlin.client.Saved;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** The times of each saved write, by the wall clock, so that they can be set beside a fault's. */
public final class Trace {
  private static final long NEVER = Long.MAX_VALUE;

  /** From when a write was planned until the last subscriber had it. */
  record Wait(long plannedNanos, long shownNanos) {
    long nanos() {
      return shownNanos - plannedNanos;
    }
  }

  /** One write, in Unix milliseconds. It is shown once the last subscriber has it. */
  public record Times(
      long plannedMillis, long savedMillis, long shownMillis, int rows, long refusals) {
    public long waitMillis() {
      return shownMillis - plannedMillis;
    }
  }

  private record Write(long plannedNanos, long savedNanos, long version, int rows, long refusals) {}

  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();
  private final List<Write> writes = new ArrayList<>();
  private final Map<Long, Long> shownNanosByVersion = new HashMap<>();

  Trace() {}

  synchronized void add(long plannedNanos, long savedNanos, int rows, Saved saved) {
    writes.add(new Write(plannedNanos, savedNanos, saved.version(), rows, saved.refusals()));
  }

  /** A write is shown once the last subscriber has it. If one never had, that field is empty. */
  public synchronized void writeTo(Path file, Audience audience) throws IOException {
    try (Writer out = Files.newBufferedWriter(file)) {
      out.write("planned_ms,saved_ms,shown_ms,rows,refusals\n");
      for (Write write : writes) {
        long shownNanos = shownNanos(write, audience, NEVER);
        out.write(
            new StringJoiner(",", "", "\n")
                .add(clockTime(write.plannedNanos()))
                .add(clockTime(write.savedNanos()))
                .add(shownNanos == NEVER ? "" : clockTime(shownNanos))
                .add(Integer.toString(write.rows()))
                .add(Long.toString(write.refusals()))
                .toString());
      }
    }
  }

  /** A write that some subscriber lacks counts as shown now. */
  synchronized List<Wait> waits(Audience audience) {
    long nowNanos = System.nanoTime();
    return writes.stream()
        .map(write -> new Wait(write.plannedNanos(), shownNanos(write, audience, nowNanos)))
        .toList();
  }

  /** A write that some subscriber lacks counts as shown now. */
  public synchronized List<Times> times(Audience audience) {
    long nowNanos = System.nanoTime();
    return writes.stream()
        .map(write ->
            new Times(
                millis(write.plannedNanos()),
                millis(write.savedNanos()),
                millis(shownNanos(write, audience, nowNanos)),
                write.rows(),
                write.refusals()))
        .toList();
  }

  /** Many writes share a version, so each version is looked up once. */
  private long shownNanos(Write write, Audience audience, long ifNever) {
    Long nanos =
        shownNanosByVersion.computeIfAbsent(
            write.version(),
            version -> {
              long last =
                  audience.arrivals().stream()
                      .mapToLong(one -> one.reached(version, NEVER))
                      .max()
                      .orElse(NEVER);
              return last == NEVER ? null : last;
            });
    return nanos == null ? ifNever : nanos;
  }

  private String clockTime(long nanos) {
    return Long.toString(millis(nanos));
  }

  private long millis(long nanos) {
    return startMillis + (nanos - startNanos) / 1_000_000;
  }
}
