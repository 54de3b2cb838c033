package dev.dunlin.serve.session;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.rows.transaction.Fingerprint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;

/**
 * A transaction whose name is registered, and has no commit. A single statement may have used the
 * name. Or this repeats a transaction of format 5, which kept no answers, and saved each table
 * under a name of its own. Only the whole of it can tell which, so its statements run. They are
 * saved only if nothing of the first try was, and under another name.
 */
final class Format5Transaction {
  /**
   * How many rows a write has said that it wrote.
   *
   * @param isMost whether no try could write more, since it lists its rows or keys and wrote all
   */
  private record Count(RelationId table, long rows, boolean isMost) {}

  private final Session session;
  private final WriteId name;
  private final Fingerprint statements = new Fingerprint();
  private final SequencedMap<RelationId, Relation.Table> tables = new LinkedHashMap<>();

  /** One for each write that has succeeded, and is not undone. */
  private final List<Count> counts = new ArrayList<>();

  /** The tables with a write that failed or was undone. The first try may have saved that one. */
  private final Set<RelationId> withUnsaved = new HashSet<>();

  /** The tables that have had another write than an insert. Format 5 numbered them first. */
  private final Set<RelationId> changed = new HashSet<>();

  private boolean hasReturnedRows;

  /** Whether the running write has come as far as its rows. Format 5 noted nothing before that. */
  private boolean hasRows;

  /** How many rows or keys the running write lists. Empty if it reads to find them. */
  private OptionalLong listedRows = OptionalLong.empty();

  Format5Transaction(Session session, WriteId name) {
    this.session = session;
    this.name = name;
  }

  static WriteId nameOfNextTry(WriteId name) {
    return new WriteId("next try of " + name.producer(), name.sequence());
  }

  Database.Saved run(Bytes text, Relation.Table table, NamedTransaction.Write write)
      throws IOException {
    hasRows = false;
    try {
      Database.Saved answer = write.run();
      counts.add(
          new Count(
              table.id(),
              answer.rowCount(),
              hasRows && listedRows.equals(OptionalLong.of(answer.rowCount()))));
      hasReturnedRows |= !answer.returned().isEmpty();
      return answer;
    } catch (SqlException error) {
      withUnsaved.add(table.id());
      // It may have met the first try's rows.
      throw error.state().startsWith("23") ? unknown(error) : error;
    } finally {
      if (hasRows) {
        statements.add(text.array());
      }
    }
  }

  /** The running write is about to change these rows. */
  void note(Relation.Table table, Mutation mutation, boolean hasSearched) {
    listedRows =
        hasSearched || hasRows ? OptionalLong.empty() : OptionalLong.of(mutation.rows().size());
    hasRows = true;
    tables.put(table.id(), table);
    if (!(mutation instanceof Mutation.Insert)) {
      changed.add(table.id());
    }
  }

  void rollBackTo(int writeCount) {
    List<Count> undone = counts.subList(writeCount, counts.size());
    undone.forEach(count -> withUnsaved.add(count.table()));
    undone.clear();
  }

  /**
   * Whether the first try saved all of it, or none and never will. Throws for anything else, and if
   * this try's answers may not be those of the one that is saved.
   */
  boolean wasSaved() {
    if (tables.isEmpty()) {
      throw unknown(NamedWrite.usedForAnother(name));
    }
    Relation.Table table = tables.firstEntry().getValue();
    try {
      new NamedWrite(new Writes(session, new Reads(session)), name, statements, table)
          .registerSearch();
    } catch (SqlException error) {
      // A write that has failed may have come further in the first try.
      throw !withUnsaved.isEmpty() && error.state().equals(SqlState.INVALID_PARAMETER)
          ? unknown(error)
          : error;
    }
    List<RelationId> parts =
        tables.keySet().stream().sorted(Comparator.comparing(id -> !changed.contains(id))).toList();
    boolean hasOtherAnswers = hasReturnedRows;
    for (int part = 0; part < parts.size(); part++) {
      WriteId id = new WriteId("table " + part + " of " + name.producer(), name.sequence());
      try {
        Database.Saved first =
            Waiter.outcome(session.database().recall(session.principal().scoped(id), table));
        session.versions().wrote(first.version());
        session.transaction().noteWrite();
        hasOtherAnswers |= !hasFirstCounts(parts.get(part), first.rowCount());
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

  /**
   * Only the number of a table's written keys is remembered, and the first counts add up to at
   * least that. So several writes are known to have their first counts only if none could have
   * more.
   */
  private boolean hasFirstCounts(RelationId table, long keyCount) {
    List<Count> own = counts.stream().filter(count -> count.table().equals(table)).toList();
    return own.stream().mapToLong(Count::rows).sum() == keyCount
        && (withUnsaved.contains(table)
            ? own.isEmpty()
            : own.size() == 1 || own.stream().allMatch(Count::isMost));
  }

  private static SqlException unknown(SqlException cause) {
    return Violations.unknownOutcome("its write_id was used before, and " + cause.getMessage())
        .withDetail(
            "Nothing of this try was saved. Look at the tables for what the first one did.");
  }
}
