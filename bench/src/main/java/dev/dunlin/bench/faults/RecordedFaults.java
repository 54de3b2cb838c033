package dev.dunlin.bench.faults;

import dev.dunlin.bench.support.BenchException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/**
 * Faults that come from outside. Their author writes a line for each: Unix milliseconds, and a
 * name.
 */
public record RecordedFaults(Path file) implements FaultSource {
  @Override
  public List<Mark> finish() throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> !line.isBlank())
        .map(this::parse)
        .sorted(Comparator.comparingLong(Mark::atMillis))
        .toList();
  }

  private Mark parse(String line) {
    String[] parts = line.strip().split("\\s+", 2);
    if (parts.length < 2 || !parts[0].matches("[0-9]{13}")) {
      throw new BenchException(
          "%s has a line that is not Unix milliseconds and a name: %s".formatted(file, line));
    }
    return new Mark(Long.parseLong(parts[0]), parts[1]);
  }
}
