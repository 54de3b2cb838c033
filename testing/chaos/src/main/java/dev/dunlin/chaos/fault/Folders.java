package dev.dunlin.chaos.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What can happen to the folder of a node that is not running. */
public final class Folders {
  private Folders() {}

  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      for (Path path : list(folder).reversed()) {
        Files.delete(path);
      }
    }
  }

  /** Puts a copy of one folder in the place of another. */
  static void copy(Path from, Path to) throws IOException {
    delete(to);
    for (Path path : list(from)) {
      Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  /**
   * Makes a copy look like a volume's snapshot, which a node cannot tell from its own folder. A
   * node knows a copy by this mark alone.
   */
  static void passForOriginal(Path folder) throws IOException {
    Files.delete(folder.resolve("original"));
  }

  /**
   * Flips one bit in one file, and says where. Each folder is as likely as any other, however many
   * files it has.
   */
  static String flipBit(Path folder, Random random) throws IOException {
    Collection<List<Path>> byFolder =
        list(folder).stream()
            .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
            .collect(
                Collectors.groupingBy(
                    path -> folder.relativize(path).getName(0), TreeMap::new, Collectors.toList()))
            .values();
    Path path = any(any(List.copyOf(byFolder), random), random);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      long offset = (long) (random.nextDouble() * (double) file.length());
      file.seek(offset);
      int flipped = file.read() ^ (1 << random.nextInt(Byte.SIZE));
      file.seek(offset);
      file.write(flipped);
      return folder.relativize(path) + " at " + offset;
    }
  }

  /** One draw whatever the size, so that a seed's later faults do not depend on the files. */
  private static <T> T any(List<T> items, Random random) {
    return items.get((int) (random.nextDouble() * items.size()));
  }

  /** Each folder comes before what it holds. */
  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.sorted().toList();
    }
  }
}
