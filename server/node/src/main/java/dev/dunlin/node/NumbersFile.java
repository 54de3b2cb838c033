package dev.dunlin.node;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** A few numbers that a node leaves for its next start. It can do without them. */
final class NumbersFile {
  private static final System.Logger LOG = System.getLogger(NumbersFile.class.getName());

  private final Path file;
  private List<Integer> written = List.of();

  NumbersFile(Path file) {
    this.file = file;
  }

  List<Integer> read() {
    try {
      if (Files.exists(file)) {
        written = Files.readAllLines(file).stream().map(Integer::valueOf).toList();
      }
    } catch (IOException | NumberFormatException e) {
      LOG.log(Level.WARNING, "ignoring " + file + ", which cannot be read: " + e);
    }
    return written;
  }

  /** Does nothing if it holds these already. */
  void write(List<Integer> numbers) {
    if (numbers.equals(written)) {
      return;
    }
    written = numbers;
    try {
      Path draft = file.resolveSibling(file.getFileName() + ".new");
      Files.write(draft, numbers.stream().map(String::valueOf).toList());
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "could not write " + file + ": " + e);
    }
  }
}
