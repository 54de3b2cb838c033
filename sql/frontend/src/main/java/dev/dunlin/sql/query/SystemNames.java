package dev.dunlin.sql.query;

import dev.dunlin.sql.inspect.Inspection;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Set;

/**
 * The names that no user's object may answer to. They include those of PostgreSQL's {@code
 * pg_catalog} that are missing here, since a statement that has one means PostgreSQL's.
 */
public final class SystemNames {
  private static final Set<String> FUNCTIONS = read("postgres-functions.txt");
  private static final Set<String> RELATIONS = read("postgres-relations.txt");

  private SystemNames() {}

  public static boolean isFunction(String name) {
    return FUNCTIONS.contains(name) || Calls.isBuiltIn(name);
  }

  /** Whether it is one with which tools read the catalog or steer the server. */
  static boolean isCatalogFunction(String name) {
    return FUNCTIONS.contains(name) && Inspection.isOfCatalog(name);
  }

  public static boolean isRelation(String name) {
    return RELATIONS.contains(name);
  }

  private static Set<String> read(String file) {
    try (InputStream in = Objects.requireNonNull(SystemNames.class.getResourceAsStream(file))) {
      String text = new String(in.readAllBytes(), StandardCharsets.UTF_8);
      return Set.of(text.replaceAll("#.*", "").strip().split("\\s+", -1));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
