package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.access.Schema;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.sql.query.SearchPath;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the setting {@code search_path}: names with commas between them, quoted as in SQL. */
final class SearchPathSetting {
  static final String INITIAL = "\"$user\", public";

  private static final Pattern ENTRY =
      Pattern.compile("\\s*+(?:\"((?:[^\"]|\"\")*+)\"|([^\\s\",]++))\\s*+(?:,|$)");
  private static final int CHARACTERS_MAX = 4096;

  private SearchPathSetting() {}

  /** Empty if the text is no such list. */
  static Optional<List<String>> parse(String text) {
    List<String> schemas = new ArrayList<>();
    Matcher entry = ENTRY.matcher(text.strip());
    while (entry.regionStart() < entry.regionEnd()) {
      if (text.length() > CHARACTERS_MAX || !entry.lookingAt()) {
        return Optional.empty();
      }
      schemas.add(
          entry.group(1) == null
              ? Texts.lower(entry.group(2))
              : entry.group(1).replace("\"\"", "\""));
      entry.region(entry.end(), entry.regionEnd());
    }
    return Optional.of(schemas);
  }

  /** As {@link #written}, without the schemas that the user may not use. */
  static List<String> of(Session session, Supplier<Optional<Catalog>> catalog) {
    List<String> written = written(session);
    if (written.equals(SearchPath.DEFAULT)) {
      return written;
    }
    Map<String, Schema> schemas =
        catalog
            .get()
            .map(known -> known.access().schemas().byName())
            .orElse(Collections.emptySortedMap());
    return written.stream()
        .filter(name ->
            Stream.ofNullable(schemas.get(name))
                .allMatch(schema -> schema.letsUse(session.principal().user())))
        .toList();
  }

  /** Without {@code pg_catalog}, which is always searched first. */
  static List<String> written(Session session) {
    String text = session.settings().get(Setting.SEARCH_PATH);
    return text.equals(Schemas.PUBLIC) || (text.equals(INITIAL) && !mayHaveOwnSchema(session))
        ? SearchPath.DEFAULT
        : whole(session);
  }

  /** The same, with the user's own schema even if there is none. */
  static List<String> whole(Session session) {
    String user = session.login().user();
    return parse(session.settings().get(Setting.SEARCH_PATH)).orElseThrow().stream()
        .filter(name -> !name.isEmpty() && !name.equals(Names.CATALOG_SCHEMA))
        .map(name -> name.equals("$user") ? user : name)
        .distinct()
        .toList();
  }

  /**
   * A name that is found past the first schema costs a confirmation of the catalog. Most users have
   * no schema, and are spared that.
   */
  private static boolean mayHaveOwnSchema(Session session) {
    try {
      Catalog catalog = session.deferred().visible(session.database().catalog());
      Schema own = catalog.access().schemas().byName().get(session.login().user());
      return own != null && own.letsUse(session.principal().user());
    } catch (SqlException _) {
      // There is no catalog to ask. A statement that needs one will wait for it, or fail.
      return true;
    }
  }
}
