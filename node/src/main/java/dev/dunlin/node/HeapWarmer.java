package dev.dunlin.node;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Has Linux back the heap before objects get there. On a virtual machine whose host gives memory on
 * demand, the first touch of a megabyte can take milliseconds, in a worker or within a pause.
 */
final class HeapWarmer implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(HeapWarmer.class.getName());
  private static final Path MAPS = Path.of("/proc/self/maps");

  /** A writable mapping of no file. */
  private static final Pattern ANONYMOUS =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p \\S+ \\S+ 0\\s*");

  /** The process can map nothing while a step runs. */
  private static final long STEP_BYTES = 2 << 20;

  /** A node that uses less is nearly idle, and its heap may not be the largest mapping. */
  private static final long USED_BYTES_MIN = 256 << 20;

  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofDays(1);

  record Range(long start, long end) {}

  private final Watcher watcher;
  private long warmBytes;

  HeapWarmer(Guard guard) {
    watcher = new Watcher("heap-warmer", guard, this::look);
  }

  @Override
  public void close() {
    watcher.close();
  }

  /** Finds the heap among the lines of a process's map, as its largest anonymous mapping. */
  static Optional<Range> heapIn(List<String> maps) {
    return maps.stream()
        .map(ANONYMOUS::matcher)
        .filter(Matcher::matches)
        .map(line ->
            new Range(
                Long.parseUnsignedLong(line.group(1), 16),
                Long.parseUnsignedLong(line.group(2), 16)))
        .max(Comparator.comparingLong(range -> range.end() - range.start()));
  }

  private Duration look() {
    long heapBytes = Runtime.getRuntime().totalMemory();
    long usedBytes = heapBytes - Runtime.getRuntime().freeMemory();
    warmBytes = Math.min(warmBytes, heapBytes);
    if (Linux.IS_KNOWN && heapBytes > warmBytes && usedBytes > USED_BYTES_MIN) {
      try {
        heapIn(Files.readAllLines(MAPS, StandardCharsets.ISO_8859_1)).ifPresent(this::warm);
      } catch (IOException e) {
        LOG.log(Level.WARNING, "cannot prepare the heap's pages, so pauses may be longer: " + e);
        return PAUSE_AFTER_FAILURE;
      }
      warmBytes = heapBytes;
    }
    return PAUSE;
  }

  /** From the top, where G1 puts new objects. A step fails if the heap has shrunk meanwhile. */
  private void warm(Range heap) {
    long end = heap.end();
    while (end - STEP_BYTES >= heap.start() + warmBytes
        && Linux.populate(end - STEP_BYTES, STEP_BYTES)) {
      end -= STEP_BYTES;
    }
  }
}
