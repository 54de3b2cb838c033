package dev.dunlin.serve.subscription;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns the messages of pgoutput, in version 1 of its protocol, into pending changes. */
final class PgoutputDecoder {
  private static final int KEY_FLAG = 1;

  /** {@code places} has the local column for each one that is sent. */
  private record Target(TableChanges changes, List<Integer> places) {}

  private final Connector subscription;
  private final PendingCommit commit;
  private final SchemaWatch schema;

  /** By oid. Empty for a table that is not followed. */
  private final Map<Integer, Optional<Target>> targets = new HashMap<>();

  /** The followed table that the last message described. Its partition is described next. */
  private Optional<String> justDescribed = Optional.empty();

  private boolean isInTransaction;
  private int transaction;
  private long commitEnd;

  PgoutputDecoder(Connector subscription, PendingCommit commit, SchemaWatch schema) {
    this.subscription = subscription;
    this.commit = commit;
    this.schema = schema;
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
    if (kind != 'R' && kind != 'Y') {
      justDescribed = Optional.empty();
    }
    switch (kind) {
      case 'B' -> {
        transaction = skip(message, 2 * Long.BYTES).getInt();
        isInTransaction = true;
      }
      case 'C' -> {
        commitEnd = skip(message, 1 + Long.BYTES).getLong();
        isInTransaction = false;
      }
      case 'R' -> describe(message);
      case 'I', 'U', 'D' ->
          target(message.getInt()).ifPresent(target -> change(kind, target, message));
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
      var _ = targetOf(justDescribed.get(), message);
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
    return new Target(changes, places);
  }

  private void change(byte kind, Target target, ByteBuffer message) {
    int textBytes = message.remaining();
    TableChanges changes = target.changes();
    @Nullable Object[] first = tuple(target, message);
    switch (kind) {
      case 'I' -> changes.update(first, first);
      case 'D' -> changes.delete(first);
      default -> changes.update(first, message.hasRemaining() ? tuple(target, message) : first);
    }
    commit.count(changes, textBytes);
  }

  private void truncate(ByteBuffer message) {
    int count = message.getInt();
    skip(message, 1);
    for (int left = count; left > 0; left--) {
      target(message.getInt())
          .ifPresent(target -> {
            commit.truncate(target.changes());
            schema.noteTruncate(target.changes().table.name(), transaction);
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
