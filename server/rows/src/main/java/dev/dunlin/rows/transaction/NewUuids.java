package dev.dunlin.rows.transaction;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Column;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Relation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Gives each new row its own {@code gen_random_uuid()}. A statement is bound with a stand-in, which
 * is replaced just before the rows are sent. In the key of a named write the values follow from a
 * secret that is logged with its name, since a retry must bring the same keys to the same shards.
 */
public final class NewUuids {

  /** It is never stored, and no user can learn it. */
  public static final UUID STAND_IN = UUID.randomUUID();

  private static final int SECRET_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private NewUuids() {}

  private interface Maker {
    UUID of(int column, int row);
  }

  /**
   * New rows of a table, with a UUID of its own wherever the stand-in was. Given a name, keys
   * follow from that alone, as in format 5.
   */
  public static Batch fill(Batch rows, Relation.Table table, Optional<WriteId> id) {
    return fill(
        rows,
        table,
        (column, row) -> id.isPresent() ? derived(id.get(), column, row) : UUID.randomUUID());
  }

  /** The same, with keys that follow from a secret. */
  public static Batch fill(Batch rows, Relation.Table table, Bytes secret) {
    return fill(rows, table, (column, row) -> derived(secret, column, row));
  }

  public static Bytes newSecret() {
    byte[] secret = new byte[SECRET_BYTES];
    RANDOM.nextBytes(secret);
    return new Bytes(secret);
  }

  private static Batch fill(Batch rows, Relation.Table table, Maker keys) {
    List<Column> columns = new ArrayList<>(rows.columns());
    for (int c = 0; c < table.fields().size(); c++) {
      Type type = table.fields().get(c).type();
      if (type.kind() == Type.Kind.UUID
          || table.defaults().get(c).equals(new Expr.Literal(type, STAND_IN.toString()))) {
        Object standIn = standIn(type);
        boolean isKey = table.primaryKey().contains(c);
        @Nullable Object[] cells = ((ObjectColumn) rows.column(c)).values().clone();
        for (int row = 0; row < cells.length; row++) {
          if (standIn.equals(cells[row])) {
            UUID made = isKey ? keys.of(c, row) : UUID.randomUUID();
            cells[row] = type.kind() == Type.Kind.UUID ? made : made.toString();
          }
        }
        columns.set(c, new ObjectColumn(cells, rows.column(c).marks()));
      }
    }
    return rows.withColumns(columns);
  }

  private static Object standIn(Type type) {
    return type.kind() == Type.Kind.UUID ? STAND_IN : STAND_IN.toString();
  }

  /** It has the version and the variant of a random one. */
  private static UUID derived(Bytes secret, int column, int row) {
    ByteBuffer hash =
        ByteBuffer.wrap(
            new Fingerprint().add(secret.array()).add(column + ":" + row).finish().array());
    return new UUID((hash.getLong() & ~0xF000L) | 0x4000L, (hash.getLong() >>> 2) | Long.MIN_VALUE);
  }

  private static UUID derived(WriteId id, int column, int row) {
    String name = id.producer() + ":" + id.sequence() + ":" + column + ":" + row;
    return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
  }
}
