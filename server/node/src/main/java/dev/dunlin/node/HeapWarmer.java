package dev.dunlin.node;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Has Linux back a busy node's heap before objects get there. On a virtual machine whose host gives
 * memory on demand, the first touch of a megabyte can take milliseconds, in a worker or within a
 * pause.
 */
final class HeapWarmer implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(HeapWarmer.class.getName());
  private static final Path MAPS = Path.of("/proc/self/maps");

  /** A writable mapping of no file. */
  private static final Pattern ANONYMOUS =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p \\S+ \\S+ 0\\s*");

  /** The process can map nothing while a step runs. */
  private static final long STEP_BYTES = 2 << 20;

  /** A smaller heap may not be the largest mapping. */
  private static final long HEAP_BYTES_MIN = 256 << 20;

  /** A node that allocates less between looks, or not for long, meets few new pages at a time. */
  private static final long BUSY_BYTES_MIN = 16 << 20;

  private static final int BUSY_LOOKS_MIN = 6;

  /** New objects take one part in so many at most: see G1MaxNewSizePercent in node-jvm.options. */
  private static final int YOUNG_PARTS = 4;

  /** One part in so many is kept ready above the old objects. */
  private static final int LEAD_PARTS = 16;

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofDays(1);

  record Range(long start, long end) {
    long size() {
      return end - start;
    }
  }

  private final Watcher watcher;
  private final BitSet warmSteps = new BitSet();
  private Optional<Range> heap = Optional.empty();
  private long mappedBytes;
  private long allocatedBytes;
  private int busyLooks;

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
        .max(Comparator.comparingLong(Range::size));
  }

  /** What to warm of a heap: where G1 puts new objects, and then where it will put old ones. */
  static List<Range> wanted(Range heap, boolean canGrow, long oldBytes) {
    if (canGrow) {
      // Growth moves the new objects, so any part may be next.
      return List.of(heap);
    }
    long young = heap.end() - heap.size() / YOUNG_PARTS;
    long old = heap.start() + oldBytes + heap.size() / LEAD_PARTS;
    return List.of(new Range(young, heap.end()), new Range(heap.start(), Math.min(old, young)));
  }

  private Duration look() {
    long before = allocatedBytes;
    allocatedBytes = THREADS.getTotalThreadAllocatedBytes();
    busyLooks = allocatedBytes - before >= BUSY_BYTES_MIN ? busyLooks + 1 : 0;
    Runtime runtime = Runtime.getRuntime();
    if (!Linux.IS_KNOWN || busyLooks < BUSY_LOOKS_MIN || runtime.totalMemory() < HEAP_BYTES_MIN) {
      return PAUSE;
    }
    try {
      long heapBytes = runtime.totalMemory();
      if (heap.isEmpty() || heapBytes != mappedBytes) {
        heap = heapIn(Files.readAllLines(MAPS, StandardCharsets.ISO_8859_1));
        mappedBytes = heapBytes;
        warmSteps.clear();
      }
      heap.ifPresent(whole ->
          wanted(whole, heapBytes < runtime.maxMemory(), oldBytes())
              .forEach(part -> warm(whole, part)));
      return PAUSE;
    } catch (IOException e) {
      LOG.log(Level.WARNING, "cannot prepare the heap's pages, so pauses may be longer: " + e);
      return PAUSE_AFTER_FAILURE;
    }
  }

  private static long oldBytes() {
    return HeapWatch.OLD_POOLS.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
  }

  /** From the top, as G1 takes regions for new objects. A step fails if the heap has shrunk. */
  private void warm(Range whole, Range part) {
    int first = (int) ((part.start() - whole.start()) / STEP_BYTES);
    for (int step = (int) ((part.end() - whole.start()) / STEP_BYTES) - 1; step >= first; step--) {
      if (!warmSteps.get(step) && !Linux.populate(whole.start() + step * STEP_BYTES, STEP_BYTES)) {
        return;
      }
      warmSteps.set(step);
    }
  }
}
