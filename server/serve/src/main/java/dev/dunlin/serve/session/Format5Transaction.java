package dev.dunlin.serve.session;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * A transaction whose name is registered, and has no commit. A single statement may have used the
 * name. Or this repeats a transaction of format 5, which kept no answers, and saved each table
 * under a name of its own. Only the whole of it can tell which, so its statements run. They are
 * saved only if nothing of the first try was, and under another name.
 */
final class Format5Transaction {
  private final Session session;
  private final WriteId name;
  private final Fingerprint statements = new Fingerprint();
  private final SequencedMap<RelationId, Relation.Table> tables = new LinkedHashMap<>();

  Format5Transaction(Session session, WriteId name) {
    this.session = session;
    this.name = name;
  }

  static WriteId nameOfNextTry(WriteId name) {
    return new WriteId("next try of " + name.producer(), name.sequence());
  }

  Database.Saved run(Bytes text, Relation.Table table, NamedTransaction.Write write)
      throws IOException {
    statements.add(text.array());
    tables.put(table.id(), table);
    try {
      return write.run();
    } catch (SqlException error) {
      // It may have met the first try's rows.
      throw error.state().startsWith("23") ? unknown(error) : error;
    }
  }

  /** Whether the first try saved all of it, or none and never will. Throws for anything else. */
  boolean wasSaved() {
    Relation.Table table = tables.firstEntry().getValue();
    new NamedWrite(new Writes(session, new Reads(session)), name, statements, table)
        .registerSearch();
    for (int part = 0; part < tables.size(); part++) {
      WriteId id = new WriteId("table " + part + " of " + name.producer(), name.sequence());
      try {
        session
            .versions()
            .wrote(
                Waiter.outcome(session.database().recall(session.principal().scoped(id), table))
                    .version());
      } catch (SqlException error) {
        // Format 5 sent a table only once those before it were saved.
        if (part == 0 && error.state().equals(SqlState.INVALID_PARAMETER)) {
          return false;
        }
        throw unknown(error);
      }
    }
    return true;
  }

  private static SqlException unknown(SqlException cause) {
    return Violations.unknownOutcome("its write_id was used before, and " + cause.getMessage())
        .withDetail(
            "Nothing of this try was saved. Look at the tables for what the first one did.");
  }
}
