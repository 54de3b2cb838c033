package dev.dunlin.node;

import static dev.dunlin.core.MalformedException.require;

import dev.dunlin.core.Lists;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.io.Closeable;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * A node's folder, locked for as long as it runs: its identity, and a folder for each of its disks.
 */
public final class DataFolder implements Closeable {
  private static final System.Logger LOG = System.getLogger(DataFolder.class.getName());

  /** Its identity is the same, and its other files are converted as they are used. */
  private static final int OLDEST_FORMAT_VERSION = 4;

  private static final String MAGIC = "dunlin node";
  private static final String IDENTITY = "identity";
  private static final String IDENTITY_COPY = "identity.copy";
  private static final String LOCK = "lock";
  private static final String INPUTS = "inputs";
  private static final String ROSTER = "roster";
  private static final String CHECKPOINTS = "checkpoints";
  private static final List<String> DISKS = List.of(INPUTS, ROSTER, CHECKPOINTS);
  private static final String COLD = "cold";
  private static final String LEFT = "left";

  /** A node that was killed a moment ago holds its lock until the system has freed its memory. */
  private static final int LOCK_TRIES = 60;

  private static final Duration LOCK_PAUSE = Duration.ofMillis(50);

  private record Stored(int version, Identity identity) {}

  private final Path path;
  private final FileChannel lock;

  /** The highest level whose data it may hold. An earlier release refuses the folder. */
  private int format = Release.LEVELS.oldest();

  private DataFolder(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  /** Whether a folder belongs to a node of some cluster. */
  public static boolean isFounded(Path path) {
    return Files.exists(path.resolve(IDENTITY));
  }

  /** Whether the folder's node has learned that it was drained or removed. */
  public static boolean hasLeft(Path path) {
    return Files.exists(path.resolve(LEFT));
  }

  static DataFolder open(Path path) throws IOException, InterruptedException {
    for (String name : Lists.concat(DISKS, List.of(COLD))) {
      Path disk = path.resolve(name);
      if (!Files.isDirectory(disk)) {
        DurableFiles.createDirectories(disk);
        Files.setPosixFilePermissions(disk, PosixFilePermissions.fromString("rwx------"));
      }
    }
    FileChannel channel =
        FileChannel.open(path.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    boolean locked = false;
    try {
      for (int tries = 0; tries < LOCK_TRIES && !locked; tries++) {
        locked = channel.tryLock() != null;
        Thread.sleep(locked ? Duration.ZERO : LOCK_PAUSE);
      }
    } catch (OverlappingFileLockException _) {
      // A node in this very process has it.
    } finally {
      if (!locked) {
        channel.close();
      }
    }
    if (!locked) {
      throw new NodeException(
          "another node is using " + path + ": stop it, or give this one its own --dir");
    }
    Ballast.dropIfFull(path, freeBytes(path));
    return new DataFolder(path, channel);
  }

  Path inputs() {
    return path.resolve(INPUTS);
  }

  Path roster() {
    return path.resolve(ROSTER);
  }

  Path checkpoints() {
    return path.resolve(CHECKPOINTS);
  }

  Path cold() {
    return path.resolve(COLD);
  }

  void markLeft() throws IOException {
    DurableFiles.replace(path.resolve(LEFT), new byte[0]);
  }

  /** The identity, unless the folder is new. If one of its two files is intact, both then are. */
  Optional<Identity> readIdentity() throws IOException {
    Path file = path.resolve(IDENTITY);
    if (!Files.exists(file) && !hasData()) {
      return Optional.empty();
    }
    Stored stored;
    try {
      stored = read(file);
    } catch (IOException | MalformedException damage) {
      try {
        stored = read(path.resolve(IDENTITY_COPY));
      } catch (IOException | MalformedException _) {
        throw new NodeException(
            "%s is damaged (%s), and has no intact copy: move %s aside and start the node again with --join, and it will copy its inputs from its group-mates"
                .formatted(file, why(damage), path),
            damage);
      }
      LOG.log(
          Level.WARNING,
          "%s is damaged (%s), and is written again from its copy. Check the disk"
              .formatted(file, why(damage)));
    }
    if (stored.version() <= 5) {
      Format5Check.run(path, stored.version(), roster(), checkpoints());
    }
    if (stored.version() == 4) {
      Format4Check.run(path, checkpoints(), freeBytes(path));
    }
    // This raises the format before any other file changes, so no older release opens a mixed
    // folder.
    format = Math.max(format, stored.version());
    writeIdentity(stored.identity());
    return Optional.of(stored.identity());
  }

  /** Comes before anything of that level is stored. */
  void raiseFormat(int level) throws IOException {
    if (level > format) {
      format = level;
      writeIdentity(read(path.resolve(IDENTITY)).identity());
    }
  }

  /** It leaves a file alone that is right already, since the disk may be full. */
  void writeIdentity(Identity identity) throws IOException {
    WireWriter fields = new WireWriter();
    identity.write(fields);
    byte[] body = fields.toBytes();
    WireWriter out = new WireWriter().writeString(MAGIC).writeInt(format);
    byte[] content = out.writeBytes(body).writeLong(checksum(format, body)).toBytes();
    for (String name : List.of(IDENTITY, IDENTITY_COPY)) {
      if (!holds(path.resolve(name), content)) {
        DurableFiles.replace(path.resolve(name), content);
      }
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private boolean hasData() throws IOException {
    for (String name : DISKS) {
      try (Stream<Path> files = Files.list(path.resolve(name))) {
        if (files.findAny().isPresent()) {
          return true;
        }
      }
    }
    return false;
  }

  private Stored read(Path file) throws IOException {
    WireReader in = new WireReader(Files.readAllBytes(file));
    require(in.readString().equals(MAGIC), "it is not a node's identity");
    int version = in.readInt();
    byte[] body = in.readBytes();
    // First, so that a damaged version is not taken for another release's.
    require(in.readLong() == checksum(version, body), "its checksum is wrong");
    if (version < OLDEST_FORMAT_VERSION || version > Release.LEVELS.newest()) {
      throw new NodeException(
          "%s has format %d, but this version of Dunlin reads formats %d to %d: run the version that wrote it"
              .formatted(path, version, OLDEST_FORMAT_VERSION, Release.LEVELS.newest()));
    }
    return new Stored(version, Identity.read(new WireReader(body)));
  }

  private static long freeBytes(Path path) throws IOException {
    return Files.getFileStore(path).getUsableSpace();
  }

  private static boolean holds(Path file, byte[] content) {
    try {
      return Arrays.equals(Files.readAllBytes(file), content);
    } catch (IOException _) {
      return false;
    }
  }

  private static String why(Exception damage) {
    return damage instanceof NoSuchFileException
        ? "it is missing, but the folder has data"
        : String.valueOf(damage.getMessage());
  }

  private static long checksum(int version, byte[] bytes) {
    CRC32C sum = new CRC32C();
    sum.update(new WireWriter().writeInt(version).toBytes());
    sum.update(bytes);
    return sum.getValue();
  }
}
