package dev.dunlin.node.postgres;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Queries of the kinds that dashboards, ORMs and psql's completion send. */
final class CatalogQueries {
  private CatalogQueries() {}

  static List<String> all() throws IOException {
    try (InputStream file = CatalogQueries.class.getResourceAsStream("catalog-queries.sql")) {
      return new String(file.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
    }
  }
}
