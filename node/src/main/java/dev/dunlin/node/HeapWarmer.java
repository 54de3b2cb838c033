package dev.dunlin.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.System.Logger.Level;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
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
 * Has Linux back the memory that the heap has just grown by. Otherwise the collector is the first
 * to touch it, within a pause, and on a virtual machine those faults are most of the pause. It
 * changes no byte, and does nothing on other systems.
 */
final class HeapWarmer implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(HeapWarmer.class.getName());
  private static final Path MAPS = Path.of("/proc/self/maps");

  /** A writable mapping of no file. */
  private static final Pattern ANONYMOUS =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p \\S+ \\S+ 0\\s*");

  /** From Linux 5.14 on. An older kernel refuses it. */
  private static final int MADV_POPULATE_WRITE = 23;

  /** The process can map nothing while a step runs. */
  private static final long STEP_BYTES = 2 << 20;

  /** A smaller heap has short pauses anyway, and may not be the largest mapping. */
  private static final long HEAP_BYTES_MIN = 256 << 20;

  private static final Duration PAUSE = Duration.ofMillis(50);

  record Range(long start, long end) {}

  private final Thread thread =
      Thread.ofPlatform().daemon().name("heap-warmer").start(HeapWarmer::watch);

  @Override
  public void close() {
    thread.interrupt();
  }

  /** Finds the heap among the lines of a process's map, as its largest anonymous mapping. */
  static Optional<Range> heapIn(List<String> maps) {
    return maps.stream()
        .map(ANONYMOUS::matcher)
        .filter(Matcher::matches)
        .map(
            line -> new Range(Long.parseLong(line.group(1), 16), Long.parseLong(line.group(2), 16)))
        .max(Comparator.comparingLong(range -> range.end() - range.start()));
  }

  private static void watch() {
    try {
      long lastBytes = 0;
      while (Files.isReadable(MAPS)) {
        long heapBytes = Runtime.getRuntime().totalMemory();
        if (heapBytes > Math.max(lastBytes, HEAP_BYTES_MIN)) {
          warm(lastBytes > HEAP_BYTES_MIN ? lastBytes : 0);
        }
        lastBytes = heapBytes;
        Thread.sleep(PAUSE);
      }
    } catch (InterruptedException _) {
      // The node has stopped.
    } catch (Throwable failure) {
      LOG.log(
          Level.WARNING, "cannot prepare the heap's pages, so pauses may be longer: " + failure);
    }
  }

  @SuppressWarnings("restricted")
  private static void warm(long warmBytes) throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    Range heap = heapIn(Files.readAllLines(MAPS, StandardCharsets.ISO_8859_1)).orElseThrow();
    int status = 0;
    long start = heap.start() + warmBytes;
    // From the top, where G1 puts new objects. It also fails if the heap has shrunk meanwhile.
    for (long end = heap.end(); status == 0 && end > start; end -= STEP_BYTES) {
      long length = Math.min(STEP_BYTES, end - start);
      status = (int) madvise.invokeExact(end - length, length, MADV_POPULATE_WRITE);
    }
  }
}
