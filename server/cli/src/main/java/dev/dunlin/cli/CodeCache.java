package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The JDK's ahead-of-time cache for nodes. It holds their classes, linked, and tells the compiler
 * what will be hot, so a new process is fast within seconds. It suits only one JDK and one copy of
 * the jars, so it is made where it is used, by a {@link Rehearsal}. The launcher names the file.
 */
record CodeCache(Path file) {
  private static final System.Logger LOG = System.getLogger(CodeCache.class.getName());
  private static final Duration TRAINING_MAX = Duration.ofMinutes(15);
  private static final Duration LOOK_GAP = Duration.ofSeconds(30);
  private static final double BUSY_SHARE = 0.3;
  private static final String HEAP = "1g";

  /**
   * What the machine must have beside the node's heap, for the rehearsal and the node's other
   * needs.
   */
  private static final long SPARE_BYTES_MIN = 3L << 30;

  private static final Path CHRT = Path.of("/usr/bin/chrt");

  static Optional<CodeCache> ofLauncher() {
    return Optional.ofNullable(System.getProperty("dunlin.codeCache"))
        .filter(name -> !name.isEmpty())
        .map(name -> new CodeCache(Path.of(name)));
  }

  /**
   * Makes it for this node's next start, if it is missing, once the machine has time and memory to
   * spare.
   */
  void trainWhenIdle() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    if (Files.exists(file)) {
      return;
    }
    LOG.log(
        Level.INFO,
        "this process has no code cache, so it is slow until its code is compiled: `dunlin warm` makes one");
    if (system.getTotalMemorySize() - Runtime.getRuntime().maxMemory() < SPARE_BYTES_MIN) {
      return;
    }
    Thread.startVirtualThread(() -> {
      try {
        // Each reading is of the time since the one before.
        var _ = system.getCpuLoad();
        do {
          Thread.sleep(LOOK_GAP);
        } while (system.getCpuLoad() > BUSY_SHARE);
        if (!Files.exists(file) && train(lowestPriority())) {
          LOG.log(Level.INFO, "made the code cache " + file + " for the next start");
        }
      } catch (IOException | InterruptedException | CommandFailure e) {
        LOG.log(Level.INFO, "could not make a code cache. The node goes on: " + e.getMessage());
      }
    });
  }

  /**
   * Makes the cache, and returns false if another process is making it.
   *
   * @param prefix the words to put before the rehearsal's command
   */
  boolean train(List<String> prefix) throws IOException, InterruptedException {
    Files.createDirectories(requireNonNull(file.getParent()));
    try (FileChannel channel =
            FileChannel.open(
                sibling(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock lock = channel.tryLock()) {
      if (lock == null) {
        return false;
      }
      Path draft = sibling(".draft");
      Path log = sibling(".log");
      // The rehearsal ends when its input does, so it never outlives this process.
      Process rehearsal =
          new ProcessBuilder(command(prefix, draft))
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try {
        if (!rehearsal.waitFor(TRAINING_MAX.toSeconds(), TimeUnit.SECONDS)
            || rehearsal.exitValue() != 0
            || !Files.exists(draft)
            // The JVM exits with 0 even if it could not write the cache.
            || Files.size(draft) == 0) {
          throw new CommandFailure("the rehearsal failed: see " + log);
        }
      } finally {
        rehearsal.getOutputStream().close();
      }
      // A torn cache would be taken for a whole one after a power cut.
      try (FileChannel written = FileChannel.open(draft, StandardOpenOption.WRITE)) {
        written.force(true);
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      Files.delete(log);
      return true;
    }
  }

  private static List<String> lowestPriority() {
    return Files.isExecutable(CHRT)
        ? List.of(CHRT.toString(), "--idle", "0")
        : List.of("nice", "-n", "19");
  }

  private static List<String> command(List<String> prefix, Path draft) throws IOException {
    List<String> command = new ArrayList<>(prefix);
    command.add(NodeJvm.executable());
    command.addAll(NodeJvm.options());
    command.addAll(List.of("-Xms" + HEAP, "-Xmx" + HEAP, "-XX:AOTCacheOutput=" + draft));
    // With lambdas linked, the JVM's table of method types outgrows the 256 KiB that it can
    // archive.
    command.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTInvokeDynamicLinking"));
    // A cache suits only the layout of objects that it was made with.
    HotSpotDiagnosticMXBean own =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    for (String flag : List.of("UseCompressedOops", "UseCompactObjectHeaders")) {
      boolean isOn = Boolean.parseBoolean(own.getVMOption(flag).getValue());
      command.add("-XX:" + (isOn ? "+" : "-") + flag);
    }
    command.addAll(List.of("-cp", NodeJvm.classPath(), Rehearsal.class.getName()));
    return command;
  }

  private Path sibling(String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }
}
