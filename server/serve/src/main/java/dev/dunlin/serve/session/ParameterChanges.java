package dev.dunlin.serve.session;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A request's fingerprint covers its parameters' types, which may be inferred from columns. So
 * after a migration, a repeat can look like another request.
 */
final class ParameterChanges {
  private ParameterChanges() {}

  /** Whether a saved transaction may have had the running statement, with other types. */
  static boolean mayDifferFrom(Transcript.Reader saved, Session session) {
    return saved
        .signatureOf(session.versions().text())
        .map(first -> !first.parameters().equals(typesIn(session)))
        .orElseGet(
            () -> (!typesIn(session).isEmpty() && saved.lacksTypes()) || mayHaveWidened(session));
  }

  /** For a first try from before format 8, which has logged no types. They may be any table's. */
  static boolean mayHaveWidened(Session session) {
    Catalog catalog = session.database().catalog();
    return !typesIn(session).isEmpty()
        && catalog.relations().stream().anyMatch(relation -> hadOtherTypes(relation, catalog));
  }

  private static boolean hadOtherTypes(Relation relation, Catalog catalog) {
    List<Field> now = relation.fields();
    return catalog.migrations().shapesOf(relation).stream()
        .anyMatch(shape ->
            IntStream.range(0, Math.min(shape.fields().size(), now.size()))
                .filter(c -> !now.get(c).isDropped())
                .anyMatch(c -> !shape.fields().get(c).type().equals(now.get(c).type())));
  }

  static SqlException inDoubt() {
    return Violations.unknownOutcome(
            "its name was used when its parameters may have had other types")
        .withDetail("Nothing of this try was saved.");
  }

  private static List<Type> typesIn(Session session) {
    return session.versions().signature().parameters();
  }
}
