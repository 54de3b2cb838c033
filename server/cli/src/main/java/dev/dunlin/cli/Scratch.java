package dev.dunlin.cli;

import com.sun.management.OperatingSystemMXBean;
import dev.dunlin.core.Lists;
import dev.dunlin.node.PortReservation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A folder, and perhaps a cluster in it, that last for one command. Both go when it ends, on Ctrl-C
 * too.
 */
final class Scratch implements AutoCloseable {
  /** The rest is for the load generator, DuckDB and the page cache. */
  private static final double HEAPS_SHARE = 0.6;

  private static final long HEAP_MIB_MIN = 256;

  /** Beyond this, references take twice the room. */
  private static final long HEAP_MIB_MAX = 31 << 10;

  private static final int DELETE_TRIES = 5;

  private final Path folder;
  private final Consumer<String> log;
  private final Thread hook;
  private @Nullable LocalCluster cluster;

  /** Makes a new folder inside {@code parent}, or else among the temporary files. */
  Scratch(@Nullable Path parent, Consumer<String> log) throws IOException {
    folder = newFolder(parent);
    this.log = log;
    Thread owner = Thread.currentThread();
    hook =
        new Thread(() -> {
          owner.interrupt();
          remove();
        });
    Runtime.getRuntime().addShutdownHook(hook);
  }

  static Path newFolder(@Nullable Path parent) throws IOException {
    return parent == null
        ? Files.createTempDirectory("dunlin-")
        : Files.createTempDirectory(Files.createDirectories(parent), "dunlin-");
  }

  Path folder() {
    return folder;
  }

  /** For a long, heavy load: half of each heap is there from the start. */
  LocalCluster startRoomyCluster(ClusterOptions options) throws IOException, InterruptedException {
    sizeHeaps(options);
    startHeapsAtHalf(options);
    return startCluster(options);
  }

  /**
   * Where the options do not say, it takes free ports, the usual ones if it can, and heaps that
   * suit the machine.
   */
  synchronized LocalCluster startCluster(ClusterOptions options)
      throws IOException, InterruptedException {
    ClusterSettings usual = options.withDefaults();
    if (options.port == null && PortReservation.tryReserve(usual.addresses()).isEmpty()) {
      options.port = 0;
    }
    sizeHeaps(options);
    LocalCluster started = LocalCluster.start(clusterFolder(), options, log);
    started.settings().adoptLogin();
    cluster = started;
    return started;
  }

  /**
   * Nodes that have yet to be started, with so many ports and folders. They go with the folder too.
   * If it {@code isRoomy}, their heaps are as in {@link #startRoomyCluster}.
   */
  ChaosLauncher launcher(ClusterOptions options, int places, boolean isRoomy) throws IOException {
    options.coresPerNode = options.withDefaults().coresPerNode();
    options.nodes = places;
    sizeHeaps(options);
    if (isRoomy) {
      startHeapsAtHalf(options);
    }
    options.port = options.port == null ? 0 : options.port;
    ClusterSettings settings = options.withDefaults();
    Path directory = Files.createDirectories(clusterFolder()).toRealPath();
    settings.write(directory.resolve(LocalCluster.SETTINGS_FILE));
    return new ChaosLauncher(directory, settings);
  }

  @Override
  public void close() throws IOException {
    reportDeadNodes();
    remove();
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The process is ending, and the hook has nothing left to do.
    }
  }

  private static void startHeapsAtHalf(ClusterOptions options) {
    ClusterSettings settings = options.withDefaults();
    options.javaOptions =
        Lists.concat(List.of("-Xms" + settings.heapMib() / 2 + "m"), settings.javaOptions());
  }

  private static void sizeHeaps(ClusterOptions options) {
    if (options.memoryPerNode == null) {
      long machineMib =
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
              >> 20;
      options.memoryPerNode =
          Math.clamp(
                  (long) (HEAPS_SHARE * (double) machineMib) / options.withDefaults().nodes(),
                  HEAP_MIB_MIN,
                  HEAP_MIB_MAX)
              + "m";
    }
  }

  /** Their logs are about to be removed. */
  private synchronized void reportDeadNodes() throws IOException {
    for (NodeProcess node : cluster == null ? List.<NodeProcess>of() : cluster.nodes()) {
      if (node.process().isEmpty()) {
        log.accept("node " + node.index() + " had stopped. The end of its log:\n" + node.logTail());
      }
    }
  }

  private synchronized void remove() {
    cluster = null;
    try {
      // The folder says whether nodes were launched, even if their start was cut short.
      if (Files.exists(clusterFolder().resolve("node-0.pid"))) {
        LocalCluster launched = LocalCluster.open(clusterFolder());
        launched.nodes().forEach(NodeProcess::kill);
        launched.stop();
      }
      deleteFolder();
    } catch (IOException e) {
      log.accept("could not remove " + folder + ": " + e);
    } catch (InterruptedException e) {
      // Only the hook interrupts, and it goes on from here.
      Thread.currentThread().interrupt();
    }
  }

  /** After Ctrl-C, other threads may still be making and removing files. */
  private void deleteFolder() throws IOException {
    for (int tried = 1; Files.exists(folder); tried++) {
      try (Stream<Path> paths = Files.walk(folder)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.deleteIfExists(path);
        }
      } catch (IOException | UncheckedIOException e) {
        if (tried == DELETE_TRIES) {
          throw new IOException(e);
        }
      }
    }
  }

  /** Where the nodes' folders and logs are. */
  Path clusterFolder() {
    return folder.resolve("cluster");
  }
}
