package dev.dunlin.serve.subscription;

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

  /**
   * {@code places} has the local column for each one that is sent, and {@code enums} those that may
   * hold labels.
   */
  private record Target(TableChanges changes, List<Integer> places, List<Integer> enums) {}

  private final Connector subscription;
  private final PendingCommit commit;
  private final SchemaWatch schema;
  private final RowChecks rowChecks;
  private final ReloadChecks reloads;

  /** The tables with a partition whose file this transaction may have made. */
  private final Set<TableChanges> withNewFiles = new HashSet<>();

  /** By oid. Empty for a table that is not followed. */
  private final Map<Integer, Optional<Target>> targets = new HashMap<>();

  /** The followed table that the last message described. Its partition is described next. */
  private Optional<String> justDescribed = Optional.empty();

  private boolean isInTransaction;
  private Position.Transaction transaction;
  private long commitEnd;

  PgoutputDecoder(
      Connector subscription,
      PendingCommit commit,
      SchemaWatch schema,
      RowChecks rowChecks,
      ReloadChecks reloads,
      Position.Transaction last) {
    this.subscription = subscription;
    this.commit = commit;
    this.schema = schema;
    this.rowChecks = rowChecks;
    this.reloads = reloads;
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

  void accept(ByteBuffer message) {
    byte kind = message.get();
    Optional<String> described = justDescribed;
    if (kind != 'R' && kind != 'Y') {
      justDescribed = Optional.empty();
    }
    switch (kind) {
      case 'B' -> {
        transaction = Position.Transaction.read(message);
        schema.noteTransaction(transaction.id());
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
    targets.put(oid, table.map(name -> targetOf(name, message)));
    target(oid)
        .ifPresent(target -> {
          Relation.Table local = target.changes().table;
          schema.noteColumns(
              local.name(),
              target.places().stream().map(c -> local.fields().get(c).name()).toList());
        });
    if (table.isEmpty() && justDescribed.filter(schema::isPartitioned).isPresent()) {
      // Its changes come under its table's oid, but with its own replica identity.
      Target target = targetOf(justDescribed.get(), message);
      if (schema.mayHaveMade(transaction.id(), justDescribed.get(), Integer.toUnsignedLong(oid))) {
        withNewFiles.add(target.changes());
      }
      schema.notePartition(justDescribed.get(), Integer.toUnsignedLong(oid));
    }
    justDescribed = table;
  }

  private Target targetOf(String name, ByteBuffer message) {
    schema.noteDescription();
    TableChanges changes = commit.table(name);
    // Its schema, its name and the kind of its replica identity.
    var _ = string(message);
    var _ = string(message);
    skip(message, 1);
    List<Integer> places = new ArrayList<>();
    List<Integer> identity = new ArrayList<>();
    for (int left = message.getShort(); left > 0; left--) {
      boolean isKey = (message.get() & KEY_FLAG) != 0;
      places.add(
          PublishedTable.placeOf(
              changes.table,
              string(message),
              Integer.toUnsignedLong(message.getInt()),
              message.getInt()));
      if (isKey) {
        identity.add(places.getLast());
      }
    }
    if (!identity.containsAll(changes.table.primaryKey())) {
      throw Stalls.needsRefresh(
          subscription,
          "the replica identity of \"%s\" has lacked its primary key".formatted(name));
    }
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
    if (kind == 'D') {
      changes.delete(first);
      rowChecks.noteDelete(changes, first);
    } else {
      @Nullable Object[] row = message.hasRemaining() ? tuple(target, message) : first;
      changes.update(first, row);
      rowChecks.notePut(
          changes,
          first,
          row,
          withNewFiles.contains(changes),
          untrusted(target, row),
          transaction.id());
    }
    if (kind != 'U') {
      reloads.noteRows(changes.table.name(), transaction.id(), kind == 'I' ? 1 : -1);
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
            reloads.noteTruncate(name, transaction.id());
            rowChecks.noteTruncate(target.changes());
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
