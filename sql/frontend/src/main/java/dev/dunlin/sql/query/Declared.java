package dev.dunlin.sql.query;

import dev.dunlin.core.Type;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * What PostgreSQL knows of a value from its text, and a plan does not hold.
 *
 * @param type present if a table's column or a cast gave it a precision or a length. Most
 *     precisions in a plan are inferred from constants and operators, and no time has one there
 */
public record Declared(Optional<Type> type, Collation collation) {
  static final Declared NOTHING = new Declared(Optional.empty(), Collation.DEFAULT);

  /**
   * Under {@code COLLATE "C"} only ASCII has letters. All collations order texts alike. Where two
   * meet, the later one here wins.
   */
  public enum Collation {
    DEFAULT,
    C,
    WRITTEN_DEFAULT,
    WRITTEN_C
  }

  static Declared as(Type type) {
    return NOTHING.withType(type);
  }

  /** Of a value that is any one of these. */
  static Declared common(List<Declared> all) {
    return all.isEmpty()
        ? NOTHING
        : new Declared(
            all.getFirst()
                .type
                .filter(_ -> all.stream().map(Declared::type).distinct().count() == 1),
            Collections.max(all.stream().map(Declared::collation).toList()));
  }

  public boolean isInC() {
    return collation == Collation.C || collation == Collation.WRITTEN_C;
  }

  Declared withType(Type other) {
    return new Declared(
        Optional.of(other).filter(_ -> !other.equals(other.unconstrained())), collation);
  }

  Declared withoutType() {
    return new Declared(Optional.empty(), collation);
  }

  /** Outside its query, a COLLATE no longer counts as written. */
  Declared asColumn() {
    return new Declared(type, isInC() ? Collation.C : Collation.DEFAULT);
  }
}
