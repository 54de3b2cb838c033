package dev.dunlin.bench.support;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Adds up the sizes of the files under a folder every second, and keeps the peak. */
public final class DiskWatch implements AutoCloseable {
  private static final Duration GAP = Duration.ofSeconds(1);

  private final AtomicLong peakBytes = new AtomicLong();
  private final Thread thread;

  public DiskWatch(Path folder) {
    thread = Thread.ofPlatform().name("disk watch").daemon().start(() -> watch(folder.toFile()));
  }

  public long peakBytes() {
    return peakBytes.get();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void watch(File folder) {
    try {
      while (true) {
        peakBytes.accumulateAndGet(bytes(folder), Math::max);
        Thread.sleep(GAP);
      }
    } catch (InterruptedException _) {
      // It is closed.
    }
  }

  /** Files come and go meanwhile. {@link File} takes a missing one for empty, and never throws. */
  private static long bytes(File file) {
    File[] children = file.listFiles();
    return children == null ? file.length() : Stream.of(children).mapToLong(DiskWatch::bytes).sum();
  }
}
