package dev.dunlin.serve.system;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Type;
import dev.dunlin.sql.inspect.Sort;
import dev.dunlin.sql.inspect.SystemCatalog;
import dev.dunlin.sql.inspect.SystemCatalog.Column;
import dev.dunlin.sql.syntax.Names;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The columns of each relation in {@code pg_catalog} and {@code information_schema}. */
final class Layouts {
  private static final Map<String, Layout> BY_NAME = read();

  /** {@code blank} is a row in which nothing has been set. */
  record Layout(List<Column> columns, Map<String, Integer> places, List<@Nullable Object> blank) {}

  private Layouts() {}

  static Optional<Layout> find(String qualifiedName) {
    return Optional.ofNullable(BY_NAME.get(qualifiedName));
  }

  static long oid(String qualifiedName) {
    return oid(qualifiedName, List.copyOf(BY_NAME.keySet()));
  }

  /** pg_dump has some of them built in. */
  private static long oid(String qualifiedName, List<String> all) {
    return switch (qualifiedName) {
      case "pg_catalog.pg_type" -> 1247;
      case "pg_catalog.pg_proc" -> 1255;
      case "pg_catalog.pg_class" -> 1259;
      case "pg_catalog.pg_namespace" -> 2615;
      default -> 12_000L + all.indexOf(qualifiedName);
    };
  }

  private static Map<String, Layout> read() {
    try (InputStream file = requireNonNull(Layouts.class.getResourceAsStream("relations.txt"))) {
      Map<String, Layout> layouts = new LinkedHashMap<>();
      new String(file.readAllBytes(), StandardCharsets.UTF_8)
          .replace("\n  ", " ")
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> List.of(line.split(" ", -1)))
          .forEach(words ->
              layouts.put(
                  words.getFirst(),
                  layout(
                      words.subList(1, words.size()),
                      words.getFirst().startsWith(Names.CATALOG_SCHEMA))));
      List<String> names = List.copyOf(layouts.keySet());
      layouts.forEach((name, layout) -> {
        if (layout.places().containsKey("oid")) {
          layout.columns().add(SystemCatalog.TABLE_OID);
          layout.blank().add(oid(name, names));
        }
      });
      return layouts;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Where {@code information_schema} has NULL for no number, {@code pg_catalog} has 0. */
  private static Layout layout(List<String> words, boolean zeros) {
    Layout layout = new Layout(new ArrayList<>(), new HashMap<>(), new ArrayList<>());
    for (String word : words) {
      String[] parts = word.split(":", 2);
      String mark = parts.length == 1 ? "t" : parts[1];
      layout.places().put(parts[0], layout.columns().size());
      layout
          .columns()
          .add(new Column(parts[0], mark.endsWith("[]") ? sort(mark).array() : sort(mark)));
      layout
          .blank()
          .add(
              switch (mark) {
                case "b" -> false;
                case "c" -> "";
                case "i", "o" -> zeros ? 0L : null;
                default -> null;
              });
    }
    return layout;
  }

  private static Sort sort(String mark) {
    if (mark.equals("v")) {
      return new Sort(Type.INTEGER, Sort.Form.VECTOR, Sort.Alias.NONE);
    }
    if (mark.equals("n")) {
      return Sort.NAME;
    }
    if (mark.charAt(0) == 'o') {
      return Sort.OID;
    }
    return Sort.of(
        switch (mark.charAt(0)) {
          case 'b' -> Type.BOOLEAN;
          case 'f' -> Type.REAL;
          case 'i' -> Type.INTEGER;
          case 'l' -> Type.BIGINT;
          case 'z' -> Type.TIMESTAMPTZ;
          default -> Type.TEXT;
        });
  }
}
