package dev.dunlin.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Lets the benchmark make a running node's disk slow, with no special rights. A system property
 * names a file, and while that exists, each sync takes longer by the milliseconds that it holds.
 *
 * <p>It gains nothing, and is off because it looks for that file at every sync, by a cost that was
 * not measured. Turn it on only in fault tests. journal/last-comparisons-of-format-7.md has such a
 * run.
 */
final class SyncDelay {
  private static final Optional<Path> FILE =
      Optional.ofNullable(System.getProperty("dunlin.syncDelayFile")).map(Path::of);

  private SyncDelay() {}

  static void await() throws IOException, InterruptedException {
    if (FILE.isPresent() && Files.exists(FILE.get())) {
      Thread.sleep(Long.parseLong(Files.readString(FILE.get()).strip()));
    }
  }
}
