package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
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
  static boolean mayDifferFrom(Transcript.Reader saved, Session session, Relation.Table table) {
    return saved
        .signatureOf(session.versions().text())
        .map(first -> !first.parameters().equals(typesIn(session)))
        .orElseGet(() -> mayHaveWidened(session, table));
  }

  /** For a first try that has logged no types. */
  static boolean mayHaveWidened(Session session, Relation.Table table) {
    return !typesIn(session).isEmpty()
        && session.database().catalog().migrations().shapesOf(table).stream()
            .anyMatch(shape ->
                IntStream.range(0, Math.min(shape.fields().size(), table.fields().size()))
                    .filter(c -> !table.fields().get(c).isDropped())
                    .anyMatch(
                        c -> !shape.fields().get(c).type().equals(table.fields().get(c).type())));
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
