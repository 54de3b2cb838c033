package dev.dunlin.sql;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** The files of statements beside the tests. */
final class Scripts {
  private Scripts() {}

  /** A file's statements, which are one a line. */
  static List<String> lines(String file) {
    try (InputStream in = Scripts.class.getResourceAsStream(file)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.startsWith("--"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The tables of schema.sql. */
  static TestCatalog catalog() {
    return new TestCatalog(
        lines("schema.sql").stream()
            .filter(line -> line.startsWith("CREATE"))
            .collect(Collectors.joining()));
  }
}
