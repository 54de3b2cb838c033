package dev.dunlin.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Tells a copy of a node's folder from the original. To the members, a majority of old copies looks
 * just like a power cut, so they would serve an old cluster. Only the file system knows better.
 *
 * <p>The file {@code original} holds its own inode number and birth time, which no copy has. The
 * file {@code running} is there from a node's start until its orderly stop. The file {@code
 * accepted} is there from the acceptance of a copy until the cluster has logged it. It is empty
 * unless expiry is to be paused then.
 */
public final class FolderCopies {
  private static final String ORIGINAL = "original";
  private static final String RUNNING = "running";
  private static final String ACCEPTED = "accepted";

  private FolderCopies() {}

  /** False for a folder of format 6 or earlier, which has no mark. */
  public static boolean isCopy(Path folder) throws IOException {
    Path mark = folder.resolve(ORIGINAL);
    try {
      return !Arrays.equals(Files.readAllBytes(mark), fingerprint(mark));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /**
   * Takes the operator's word that a stopped node's folder is the one to go on from.
   *
   * @param force even if its node was running when it was copied, or had crashed
   */
  public static void accept(Path folder, boolean force, boolean pausesExpiry)
      throws IOException, InterruptedException {
    try (DataFolder _ = DataFolder.open(folder)) {
      check(folder, force);
      DurableFiles.replace(
          folder.resolve(ACCEPTED), (pausesExpiry ? "pause expiry\n" : "").getBytes(UTF_8));
      markOriginal(folder);
    }
  }

  /** Throws if {@link #accept} would refuse what the folder holds. */
  public static void check(Path folder, boolean force) throws IOException {
    if (!force && isCopy(folder) && Files.exists(folder.resolve(RUNNING))) {
      throw new NodeException(
          "%s was copied while its node ran, or after a crash. Copies of running nodes are not of one moment: they may lack a saved write and have a later one. Use copies of stopped nodes, or `dunlin restore`. If the nodes were all down, or there is nothing better, use --force"
              .formatted(folder));
    }
  }

  /** Call before the node changes any of its data. Says whether the folder is a copy. */
  static boolean noteStart(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(ORIGINAL))) {
      markOriginal(folder);
    }
    if (isCopy(folder)) {
      return true;
    }
    markRunning(folder);
    return false;
  }

  /** A copy keeps the state in which it was made until it counts as an original. */
  static void noteStop(Path folder) throws IOException {
    if (!isCopy(folder) && Files.deleteIfExists(folder.resolve(RUNNING))) {
      DurableFiles.sync(folder);
    }
  }

  /** The cluster has brought a running node's copy up to date. */
  static void noteCaughtUp(Path folder) throws IOException {
    if (isCopy(folder)) {
      markRunning(folder);
      markOriginal(folder);
    }
  }

  static boolean isNewlyAccepted(Path folder) {
    return Files.exists(folder.resolve(ACCEPTED));
  }

  static boolean isToPauseExpiry(Path folder) throws IOException {
    return isNewlyAccepted(folder) && Files.size(folder.resolve(ACCEPTED)) > 0;
  }

  static void noteAcceptanceLogged(Path folder) throws IOException {
    Files.delete(folder.resolve(ACCEPTED));
    DurableFiles.sync(folder);
  }

  private static void markRunning(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(RUNNING))) {
      DurableFiles.replace(folder.resolve(RUNNING), new byte[0]);
    }
  }

  static void markOriginal(Path folder) throws IOException {
    DurableFiles.replace(folder.resolve(ORIGINAL), FolderCopies::fingerprint);
  }

  /** It leaves the device out, whose number may change at a reboot. */
  private static byte[] fingerprint(Path file) throws IOException {
    return "%s %s\n"
        .formatted(Files.getAttribute(file, "unix:ino"), Files.getAttribute(file, "creationTime"))
        .getBytes(UTF_8);
  }
}
