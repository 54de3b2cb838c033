package dev.dunlin.connect.subscription;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the messages of pgoutput, in version 1 of its protocol, into pending changes. */
final class PgoutputDecoder {
  private static final int KEY_FLAG = 1;

  // Two of the replica identities.
  private static final byte PRIMARY_KEY = 'd';
  private static final byte ALL_COLUMNS = 'f';

  private record Column(boolean isKey, String name, long typeOid, int typeModifier) {}

  private record Description(byte identity, List<Column> columns) {
    static Description read(ByteBuffer message) {
      // Its schema and its name.
      var _ = string(message);
      var _ = string(message);
      byte identity = message.get();
      List<Column> columns = new ArrayList<>();
      for (int left = message.getShort(); left > 0; left--) {
        columns.add(
            new Column(
                (message.get() & KEY_FLAG) != 0,
                string(message),
                Integer.toUnsignedLong(message.getInt()),
                message.getInt()));
      }
      return new Description(identity, columns);
    }
  }

  /**
   * {@code places} has the local column for each one that is sent, and {@code enums} those that may
   * hold labels.
   */
  private record Target(TableChanges changes, List<Integer> places, List<Integer> enums) {}

  private final Connector subscription;
  private final PendingCommit commit;
  private final SchemaWatch schema;
  private final RowChecks rowChecks;
  private final TableComparisons comparisons;

  /** The tables with a partition whose file this transaction may have made. */
  private final Set<TableChanges> withNewFiles = new HashSet<>();

  /** By oid. Empty for a table that is not followed. */
  private final Map<Integer, Optional<Target>> targets = new HashMap<>();

  /** The followed table that the last message described. Its partition is described next. */
  private Optional<String> justDescribed = Optional.empty();

  /**
   * Takes the table that was described after a partitioned one for its partition. It is one only if
   * the change of a row follows, since a truncate describes all its tables first.
   */
  private @Nullable Runnable takePartition;

  private boolean isInTransaction;
  private Position.Transaction transaction;
  private long commitEnd;

  PgoutputDecoder(
      Connector subscription,
      PendingCommit commit,
      SchemaWatch schema,
      RowChecks rowChecks,
      TableComparisons comparisons,
      Position.Transaction last) {
    this.subscription = subscription;
    this.commit = commit;
    this.schema = schema;
    this.rowChecks = rowChecks;
    this.comparisons = comparisons;
    transaction = last;
  }

  /** The one that is being read, or else the last. */
  Position.Transaction transaction() {
    return transaction;
  }

  boolean isInTransaction() {
    return isInTransaction;
  }

  /** The position after the last transaction, or 0. Those of single changes are in no order. */
  long commitEnd() {
    return commitEnd;
  }

  /** Where the transaction that a message begins is committed, or 0 for any other message. */
  static long commitPosition(ByteBuffer message) {
    return message.get(message.position()) == 'B' ? message.getLong(message.position() + 1) : 0;
  }

  void accept(ByteBuffer message) {
    long commitPosition = commitPosition(message);
    byte kind = message.get();
    Optional<String> described = justDescribed;
    if (kind != 'R' && kind != 'Y') {
      if (takePartition != null && kind != 'T') {
        takePartition.run();
      }
      takePartition = null;
      justDescribed = Optional.empty();
    }
    switch (kind) {
      case 'B' -> {
        transaction = Position.Transaction.read(message);
        schema.noteTransaction(transaction.id());
        comparisons.noteTransaction(transaction.id(), commitPosition);
        withNewFiles.clear();
        isInTransaction = true;
      }
      case 'C' -> {
        commitEnd = skip(message, 1 + Long.BYTES).getLong();
        isInTransaction = false;
      }
      case 'R' -> describe(message);
      case 'I', 'U', 'D' -> {
        Optional<Target> target = target(message.getInt());
        if (target.isEmpty() && described.isPresent()) {
          // A table is described just before a change of its own rows.
          throw Stalls.needsRefresh(
              subscription,
              "\"%s\" was written as a partition of another table".formatted(described.get()));
        }
        target.ifPresent(found -> change(kind, found, message));
      }
      case 'T' -> truncate(message);
      // The name of a type, and the origin of a transaction.
      case 'Y', 'O' -> {}
      default -> throw malformed("a message of kind " + (char) kind);
    }
  }

  private void describe(ByteBuffer message) {
    int oid = message.getInt();
    Optional<String> table = schema.tableWith(Integer.toUnsignedLong(oid));
    Description description = Description.read(message);
    targets.put(oid, table.map(name -> targetOf(name, description)));
    target(oid)
        .ifPresent(target -> {
          Relation.Table local = target.changes().table;
          schema.noteColumns(
              local.name(),
              target.places().stream().map(c -> local.fields().get(c).name()).toList());
        });
    if (table.isEmpty() && justDescribed.filter(schema::isPartitioned).isPresent()) {
      String whole = justDescribed.get();
      takePartition = () -> notePartition(whole, Integer.toUnsignedLong(oid), description);
    }
    justDescribed = table;
  }

  /**
   * Its changes come under its table's oid and columns, but with its own replica identity. Under a
   * column list, PostgreSQL describes it with whichever columns have the listed ones' numbers.
   */
  private void notePartition(String name, long oid, Description partition) {
    schema.noteDescription();
    if (partition.identity() != PRIMARY_KEY && partition.identity() != ALL_COLUMNS) {
      checkIdentity(name, partition);
    }
    if (schema.mayHaveMade(transaction.id(), name, oid)) {
      withNewFiles.add(commit.table(name));
    }
    schema.notePartition(name, oid);
  }

  private void checkIdentity(String name, Description description) {
    Relation.Table local = commit.table(name).table;
    List<String> identity =
        description.columns().stream().filter(Column::isKey).map(Column::name).toList();
    if (!local.primaryKey().stream()
        .allMatch(c -> identity.contains(local.fields().get(c).name()))) {
      throw Stalls.needsRefresh(
          subscription,
          "the replica identity of \"%s\" has lacked its primary key".formatted(name));
    }
  }

  private Target targetOf(String name, Description description) {
    schema.noteDescription();
    TableChanges changes = commit.table(name);
    List<Integer> places =
        description.columns().stream()
            .map(each ->
                PublishedTable.placeOf(
                    changes.table, each.name(), each.typeOid(), each.typeModifier()))
            .toList();
    checkIdentity(name, description);
    List<Integer> enums =
        places.stream()
            .filter(c -> schema.mayBeEnum(name, changes.table.fields().get(c).name()))
            .toList();
    return new Target(changes, places, enums);
  }

  private void change(byte kind, Target target, ByteBuffer message) {
    int textBytes = message.remaining();
    TableChanges changes = target.changes();
    @Nullable Object[] first = tuple(target, message);
    comparisons.beforeChange(changes.table.name(), first, transaction.id());
    if (kind == 'D') {
      changes.delete(first);
      rowChecks.noteDelete(changes, first);
    } else {
      @Nullable Object[] row = message.hasRemaining() ? tuple(target, message) : first;
      changes.completeKey(first, row);
      comparisons.beforeChange(changes.table.name(), row, transaction.id());
      changes.update(first, row);
      rowChecks.notePut(
          changes,
          first,
          row,
          withNewFiles.contains(changes),
          untrusted(target, row),
          transaction.id());
    }
    commit.count(changes, textBytes);
  }

  /** The columns of a new row whose labels may have been renamed since. */
  private List<Integer> untrusted(Target target, @Nullable Object[] row) {
    Relation.Table table = target.changes().table;
    return target.enums().isEmpty()
        ? List.of()
        : target.enums().stream()
            .filter(c ->
                row[c] instanceof String value
                    && schema.mayBeRenamed(
                        table.name(), table.fields().get(c).name(), value, transaction.id()))
            .toList();
  }

  private void truncate(ByteBuffer message) {
    int count = message.getInt();
    skip(message, 1);
    for (int left = count; left > 0; left--) {
      target(message.getInt())
          .ifPresent(target -> {
            commit.truncate(target.changes());
            String name = target.changes().table.name();
            schema.noteTruncate(name, transaction.id());
            rowChecks.forget(target.changes());
            if (schema.isPartitioned(name)) {
              withNewFiles.add(target.changes());
            }
          });
    }
  }

  /** Of an old row only the key is read: a partition may send less than its table would. */
  private static @Nullable Object[] tuple(Target target, ByteBuffer message) {
    boolean isNew = message.get() == 'N';
    if (message.getShort() != target.places().size()) {
      throw malformed("a row of the wrong width");
    }
    Relation.Table table = target.changes().table;
    @Nullable Object[] row = target.changes().newRow();
    for (int place : target.places()) {
      byte form = message.get();
      row[place] =
          switch (form) {
            case 'n' -> null;
            case 'u' -> TableChanges.UNCHANGED;
            case 't' -> {
              int length = message.getInt();
              int from = message.arrayOffset() + message.position();
              skip(message, length);
              yield isNew || table.primaryKey().contains(place)
                  ? ColumnTypes.parse(table, place, message.array(), from, from + length)
                  : null;
            }
            default -> throw malformed("a value of kind " + (char) form);
          };
    }
    return row;
  }

  private Optional<Target> target(int oid) {
    if (!targets.containsKey(oid)) {
      throw malformed("a change of a table that it has not described");
    }
    return Objects.requireNonNull(targets.get(oid));
  }

  private static String string(ByteBuffer message) {
    int from = message.position();
    int length = 0;
    while (message.get() != 0) {
      length++;
    }
    return new String(
        message.array(), message.arrayOffset() + from, length, StandardCharsets.UTF_8);
  }

  private static ByteBuffer skip(ByteBuffer message, int bytes) {
    return message.position(message.position() + bytes);
  }

  private static SqlException malformed(String what) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, "the database has sent " + what);
  }
}
