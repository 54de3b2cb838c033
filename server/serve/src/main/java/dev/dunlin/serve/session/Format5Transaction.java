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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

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

  /** For each table, how many rows each of this try's statements has said that it wrote. */
  private final Map<RelationId, List<Long>> rowCounts = new HashMap<>();

  /** The tables that have had another write than an insert. Format 5 numbered them first. */
  private final Set<RelationId> changed = new HashSet<>();

  private boolean hasReturnedRows;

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
      long insertCount = session.deferred().insertCount();
      Database.Saved answer = write.run();
      if (session.deferred().insertCount() == insertCount) {
        changed.add(table.id());
      }
      rowCounts.computeIfAbsent(table.id(), _ -> new ArrayList<>()).add(answer.rowCount());
      hasReturnedRows |= !answer.returned().isEmpty();
      return answer;
    } catch (SqlException error) {
      // It may have met the first try's rows.
      throw error.state().startsWith("23") ? unknown(error) : error;
    }
  }

  /**
   * Whether the first try saved all of it, or none and never will. Throws for anything else, and if
   * this try's answers may not be those of the one that is saved.
   */
  boolean wasSaved() {
    Relation.Table table = tables.firstEntry().getValue();
    new NamedWrite(new Writes(session, new Reads(session)), name, statements, table)
        .registerSearch();
    List<RelationId> parts =
        tables.keySet().stream().sorted(Comparator.comparing(id -> !changed.contains(id))).toList();
    boolean hasOtherAnswers = hasReturnedRows;
    for (int part = 0; part < parts.size(); part++) {
      WriteId id = new WriteId("table " + part + " of " + name.producer(), name.sequence());
      try {
        Database.Saved first =
            Waiter.outcome(session.database().recall(session.principal().scoped(id), table));
        session.versions().wrote(first.version());
        hasOtherAnswers |=
            !fit(rowCounts.getOrDefault(parts.get(part), List.of()), first.rowCount());
      } catch (SqlException error) {
        // Format 5 sent a table only once those before it were saved.
        if (part == 0 && error.state().equals(SqlState.INVALID_PARAMETER)) {
          return false;
        }
        throw unknown(error);
      }
    }
    if (hasOtherAnswers) {
      throw new SqlException(
              SqlState.OUTCOME_UNKNOWN,
              "the transaction has been saved by an earlier release, but this repeat may have been given other answers")
          .withDetail(
              "That release kept no answers. Do not send it again, and look at the tables for what it did.");
    }
    return true;
  }

  /** Only a table's sum is remembered. A statement with no row may have had another's at first. */
  private static boolean fit(List<Long> counts, long sum) {
    return counts.stream().mapToLong(Long::longValue).sum() == sum
        && (sum == 0 || !counts.contains(0L));
  }

  private static SqlException unknown(SqlException cause) {
    return Violations.unknownOutcome("its write_id was used before, and " + cause.getMessage())
        .withDetail(
            "Nothing of this try was saved. Look at the tables for what the first one did.");
  }
}
