package dev.dunlin.plan;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/**
 * The key of a table that has no primary key: two columns before its own, which no user sees. They
 * come from the name of the write that brought the row and from its place in that write, so a retry
 * makes the same ones on any node, and rows spread over the shards whatever their values.
 */
public final class RowIds {
  /** Held as a BIGINT, but unlike any type that a column can have. */
  public static final Type TYPE = new Type(Type.Kind.BIGINT, Long.SIZE, 0);

  public static final List<Type> TYPES = List.of(TYPE, TYPE);
  public static final int WIDTH = 2;

  private static final List<Field> FIELDS =
      List.of(new Field("_write", TYPE, false), new Field("_row", TYPE, false));

  private RowIds() {}

  /** The table as shards hold it, which always has a primary key. */
  public static Relation.Table stored(Relation.Table table) {
    if (table.key().isPresent()) {
      return table;
    }
    return new Relation.Table(
        table.id(),
        table.name(),
        Lists.concat(FIELDS, table.fields()),
        List.of(0, 1),
        Lists.concat(Collections.nCopies(WIDTH, new Expr.Literal(TYPE, null)), table.defaults()),
        table.options().shifted(WIDTH));
  }

  /** How many of a stored table's first columns are ids. */
  public static int widthIn(Relation.Table stored) {
    return stored.fields().getFirst().type().equals(TYPE) ? WIDTH : 0;
  }

  /** A stored table's rows as users see them. */
  public static Batch hide(Batch rows, Relation.Table stored) {
    return rows.withColumns(rows.columns().subList(widthIn(stored), rows.width()));
  }

  /**
   * A mutation of a table with no key, as one of its stored form. New rows get ids. The rows of an
   * update or a delete have been read with theirs.
   */
  public static Mutation stored(Mutation mutation, WriteId id) {
    return switch (mutation) {
      case Mutation.Put _, Mutation.Insert _, Mutation.Upsert _ -> {
        if (mutation.rows().hasDeletes()) {
          throw noDeleteByKey();
        }
        yield new Mutation.Put(withIds(mutation.rows(), id));
      }
      case Mutation.CompareAndSet _ -> mutation;
      case Mutation.Sourced sourced -> sourced.withRows(withIds(sourced));
      case Mutation.Update update ->
          new Mutation.Update(
              update.rows(),
              update.condition().shifted(WIDTH),
              Lists.concat(
                  Ops.identity(TYPES),
                  update.newRow().stream().map(value -> value.shifted(WIDTH)).toList()));
      case Mutation.Delete delete ->
          new Mutation.Delete(
              delete.rows(), delete.condition().shifted(WIDTH), delete.argumentCount());
    };
  }

  public static SqlException noDeleteByKey() {
    return new SqlException(
        SqlState.INVALID_PARAMETER, "a table with no primary key takes no delete by key");
  }

  /**
   * Whoever reads a record must send it to the same shard, so its id comes from the record alone.
   * That leaves out the leader epoch, which a format-4 reader did not send.
   */
  private static Batch withIds(Mutation.Sourced sourced) {
    long[] streams =
        Arrays.stream(sourced.partitions())
            .map(partition -> (long) sourced.source() << Integer.SIZE | (int) partition)
            .toArray();
    Batch rows = sourced.rows();
    return rows.withColumns(
        Lists.concat(
            List.of(new LongColumn(streams), new LongColumn(sourced.places())), rows.columns()));
  }

  /** 96 bits stand for the write, so two of a trillion writes meet with odds of 1 in 100,000. */
  private static Batch withIds(Batch rows, WriteId id) {
    UUID digest =
        UUID.nameUUIDFromBytes(
            (id.producer() + ":" + id.sequence()).getBytes(StandardCharsets.UTF_8));
    long[] writes = new long[rows.size()];
    // A UUID has a few fixed bits, in places that this covers with others.
    Arrays.fill(
        writes,
        digest.getMostSignificantBits() ^ (digest.getLeastSignificantBits() >>> Integer.SIZE));
    long[] places = new long[rows.size()];
    Arrays.setAll(places, row -> digest.getLeastSignificantBits() << Integer.SIZE | row);
    return rows.withColumns(
        Lists.concat(List.of(new LongColumn(writes), new LongColumn(places)), rows.columns()));
  }

  /** A scan of a table with no key that gives each row's id after its columns. */
  public static Rel.Scan scan(Relation.Table table) {
    return new Rel.Scan(table.id(), Lists.concat(table.types(), TYPES));
  }

  /** The stored key, over the rows of a scan. That of a table with no key must give the ids. */
  public static List<Expr> keyOf(Relation.Table table, Rel.Scan scan) {
    int width = scan.types().size();
    return table.key().isPresent()
        ? table.primaryKey().stream()
            .<Expr>map(c -> new Expr.Input(c, table.types().get(c)))
            .toList()
        : List.of(new Expr.Input(width - WIDTH, TYPE), new Expr.Input(width - 1, TYPE));
  }

  /** Where a column of a scan is in the stored rows. */
  public static int placeIn(Relation.Table stored, Rel.Scan scan, int column) {
    int ownWidth = scan.types().size() - (scan.types().getLast().equals(TYPE) ? WIDTH : 0);
    return column < ownWidth ? widthIn(stored) + column : column - ownWidth;
  }

  /** Stored rows with the columns of a scan, which may be older than the table's last ones. */
  public static Batch asScanned(Batch rows, Relation.Table stored, Rel.Scan scan) {
    int ids = scan.types().getLast().equals(TYPE) ? WIDTH : 0;
    return rows.withColumns(
        Lists.concat(
            hide(rows, stored).columns().subList(0, scan.types().size() - ids),
            rows.columns().subList(0, ids)));
  }
}
