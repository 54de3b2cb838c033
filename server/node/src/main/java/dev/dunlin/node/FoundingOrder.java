package dev.dunlin.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The operator's word that a cluster is new. Founders that have all lost their folders look just
 * like new ones, so nothing is founded without it. It is a file in one founder's folder, which goes
 * once that node has a cluster: an option would stay in a service's command line.
 */
public final class FoundingOrder {
  private static final String NAME = "found";

  private FoundingOrder() {}

  /** The folder need not exist, and its node may be waiting already. */
  public static void give(Path folder) throws IOException {
    if (DataFolder.isFounded(folder)) {
      throw new NodeException(
          folder + " belongs to a cluster already. A new one needs empty folders");
    }
    DurableFiles.createDirectories(folder);
    DurableFiles.replace(folder.resolve(NAME), new byte[0]);
  }

  public static boolean isGiven(Path folder) {
    return Files.exists(folder.resolve(NAME));
  }

  static void useUp(Path folder) throws IOException {
    if (Files.deleteIfExists(folder.resolve(NAME))) {
      DurableFiles.sync(folder);
    }
  }
}
