package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Violations;
import java.util.List;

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
        .orElseGet(() -> arePresentIn(session) && saved.lacksTypes());
  }

  /**
   * A first try that has logged no types may have had any. The catalog cannot rule that out, since
   * it forgets the types of dropped relations, of replaced views and from before a restore.
   */
  static boolean arePresentIn(Session session) {
    return !typesIn(session).isEmpty();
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
