package dev.dunlin.plan;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.expr.Expr;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * A change to one table, as a client asks for it. The owner of each key turns it into weighted
 * rows. {@code rows} always has all the table's columns. Where only a key is needed, the others are
 * NULL.
 */
public sealed interface Mutation {
  Batch rows();

  /**
   * In order: a row of weight +1 is inserted or replaces its key's row, and -1 deletes its key.
   *
   * <p>In a <em>partial</em> one, rows may leave columns out. Those cells hold their defaults,
   * which a new key gets. After the table's columns, each row then has its <em>shape</em>: a text
   * with {@link #GIVEN} or {@link #OMITTED} for each column, or NULL if the row is whole. A column
   * past the end of that text is omitted.
   */
  record Put(Batch rows, Omissions omissions) implements Mutation {
    public static final char GIVEN = '+';
    public static final char OMITTED = '-';

    /** Marks a column of the key whose value was generated. No other row may have that key. */
    public static final char GENERATED = '#';

    /** What becomes of a stored value in a column that a row leaves out. */
    public enum Omissions {
      /** Every row is whole. */
      NONE,
      /** It is an error that the value differs from the default. */
      CHECKED,
      /** The value stays. */
      MERGED
    }

    public Put(Batch rows) {
      this(rows, Omissions.NONE);
    }

    /** Merges rows that have only the first columns of their table. */
    public static Put ofFirstColumns(Batch rows) {
      Object[] shapes = new Object[rows.size()];
      Arrays.fill(shapes, String.valueOf(GIVEN).repeat(rows.width()));
      return new Put(
          rows.withColumns(Lists.concat(rows.columns(), List.of(new ObjectColumn(shapes, null)))),
          Omissions.MERGED);
    }

    public boolean isPartial() {
      return omissions != Omissions.NONE;
    }

    @Override
    public boolean hasGeneratedKey(int row) {
      return isPartial()
          && rows.column(width()).cell(row) instanceof String shape
          && shape.indexOf(GENERATED) >= 0;
    }

    public boolean omits(int row, int column) {
      return isPartial()
          && rows.column(width()).cell(row) instanceof String shape
          && (column >= shape.length() || shape.charAt(column) == OMITTED);
    }

    @Override
    public int width() {
      return rows.width() - (isPartial() ? 1 : 0);
    }
  }

  /**
   * Inserts rows. A key that is there is an error, or with {@code skipConflicts} is left alone. In
   * a table with a revision column, the higher revision wins instead.
   *
   * @param generated the numbers that such a table's key has been given for these rows. A row with
   *     one of them is no correction, so it must be new
   */
  record Insert(Batch rows, boolean skipConflicts, List<Numbers> generated) implements Mutation {
    public record Numbers(int column, long first, long last, long increment) {
      boolean include(long number) {
        return Math.min(first, last) <= number
            && number <= Math.max(first, last)
            && (number - first) % increment == 0;
      }
    }

    public Insert(Batch rows, boolean skipConflicts) {
      this(rows, skipConflicts, List.of());
    }

    @Override
    public boolean hasGeneratedKey(int row) {
      return generated.stream()
          .anyMatch(run -> run.include(((LongColumn) rows.column(run.column())).values()[row]));
    }
  }

  /**
   * Inserts rows. For a key that is there, if {@code condition} is true, the row becomes {@code
   * newRow}. Both are over the stored row's columns followed by the proposed row's.
   */
  record Upsert(Batch rows, Expr condition, List<Expr> newRow) implements Mutation {}

  /**
   * Each stored row with one of these keys for which {@code condition} is true becomes {@code
   * newRow}. After the table's columns, {@code rows} may have values that were read from elsewhere
   * for each key. Both are over the stored row's columns followed by those.
   */
  record Update(Batch rows, Expr condition, List<Expr> newRow) implements Mutation {}

  /**
   * Deletes each stored row with one of these keys for which {@code condition} is true. As in an
   * {@link Update}, that is over the stored row and then the values that follow in {@code rows}.
   */
  record Delete(Batch rows, Expr condition, int argumentCount) implements Mutation {
    public Delete(Batch rows, Expr condition) {
      this(rows, condition, 0);
    }

    @Override
    public int width() {
      return rows.width() - argumentCount;
    }
  }

  /**
   * A {@link Put} of each row whose key still has the row that was read, and an error for any
   * other. After the table's columns, each row has what it expects, as a BIGINT, and then the
   * columns of the row that was read. No key comes twice, and rows are in their {@link
   * RowIds#stored stored} form.
   */
  record CompareAndSet(Batch rows) implements Mutation {
    public static final long NO_ROW = 0;
    public static final long THE_ROW_READ = 1;

    public static CompareAndSet of(Batch puts, Column expectations, Batch read) {
      return new CompareAndSet(
          puts.withColumns(
              Lists.concat(puts.columns(), Lists.concat(List.of(expectations), read.columns()))));
    }

    @Override
    public int width() {
      return rows.width() / 2;
    }

    public Batch puts() {
      return rows.withColumns(rows.columns().subList(0, width()));
    }

    public LongColumn expectations() {
      return (LongColumn) rows.column(width());
    }

    public Batch read() {
      return rows.withColumns(rows.columns().subList(width() + 1, rows.width()));
    }
  }

  /**
   * A {@link Put} of a source's records. After the table's columns, each row has its partition and
   * its <em>place</em> there, which rises from row to row. A shard skips each row whose place it
   * has passed. So a row may be sent any number of times and by any node, but only along with, or
   * after the saving of, all the partition's rows before it.
   *
   * @param passes whether the shards have then passed these places. If not, more rows may follow
   *     with the same place
   * @param winsTies whether a row beats a tombstone of its own revision, because the revisions are
   *     timestamps too coarse to tell which came first
   * @param isGuarded whether some rows were made from stored ones. After its place, each row then
   *     has NULL or its <em>guard</em>: a text with a mark for each of its first columns. All rows
   *     are saved only if every guard holds, and otherwise no place is passed
   * @param settledVersion present if the rows have <em>stamps</em>, which order a key's records
   *     across partitions. Every record that Kafka had when this version was finished is saved. A
   *     stamp comes before the guard: the record's timestamp, and a version that was finished
   *     before Kafka had the record. That is negated if Kafka only seems not to have had it
   * @param beatsTombstones whether each partition's rows are in the order in which their keys were
   *     written, so that one beats a tombstone of any revision
   */
  record Sourced(
      Batch rows,
      int source,
      boolean passes,
      boolean winsTies,
      boolean isGuarded,
      OptionalLong settledVersion,
      boolean beatsTombstones)
      implements Mutation {
    /** So many of the lowest bits of a row's partition are Kafka's number for it. */
    public static final int PARTITION_BITS = 20;

    /**
     * In the magnitude of a stamp's version, this bit makes a delete the <em>mark</em> of a bad
     * record whose key had no row. It is ordered as a delete is, but deletes nothing.
     */
    public static final long BAD_RECORD = 1L << 60;

    /** The row may replace any value in this column. */
    public static final char FREE = '+';

    /** If its key has a row, that must have the same value. */
    public static final char SAME_IF_ANY = '-';

    /** Its key must have a row with the same value. */
    public static final char SAME = '=';

    public Sourced(Batch rows, int source, boolean passes, boolean winsTies) {
      this(rows, source, passes, winsTies, false);
    }

    public Sourced(Batch rows, int source, boolean passes, boolean winsTies, boolean isGuarded) {
      this(rows, source, passes, winsTies, isGuarded, OptionalLong.empty());
    }

    public Sourced(
        Batch rows,
        int source,
        boolean passes,
        boolean winsTies,
        boolean isGuarded,
        OptionalLong settledVersion) {
      this(rows, source, passes, winsTies, isGuarded, settledVersion, false);
    }

    public Column guards() {
      return rows.columns().getLast();
    }

    public Sourced unguarded() {
      return isGuarded
          ? new Sourced(
              rows.withColumns(0, rows.width() - 1),
              source,
              passes,
              winsTies,
              false,
              settledVersion,
              beatsTombstones)
          : this;
    }

    public long[] partitions() {
      return ((LongColumn) rows.column(width())).values();
    }

    public long[] places() {
      return ((LongColumn) rows.column(width() + 1)).values();
    }

    /**
     * Whether a delete has the place of a stored row, which is odd. It stands for a row that left
     * as soon as it came, and so may come again with the same revision.
     */
    public boolean isLapse(int row) {
      return rows.weights()[row] < 0 && places()[row] % 2 == 1;
    }

    public long[] timestamps() {
      return ((LongColumn) rows.column(width() + 2)).values();
    }

    public long[] appendedAfterVersions() {
      return ((LongColumn) rows.column(width() + 3)).values();
    }

    @Override
    public int width() {
      return rows.width() - (isGuarded ? 3 : 2) - (settledVersion.isPresent() ? 2 : 0);
    }
  }

  /** Those that the keys' owners compute. */
  default List<Expr> expressions() {
    return switch (this) {
      case Put _, Insert _, CompareAndSet _, Sourced _ -> List.of();
      case Upsert upsert -> Lists.concat(List.of(upsert.condition()), upsert.newRow());
      case Update update -> Lists.concat(List.of(update.condition()), update.newRow());
      case Delete delete -> List.of(delete.condition());
    };
  }

  default boolean hasGeneratedKey(int row) {
    return false;
  }

  default boolean onlyDeletes() {
    return this instanceof Delete
        || ((this instanceof Put || this instanceof Sourced || this instanceof CompareAndSet)
            && Arrays.stream(rows().weights()).allMatch(weight -> weight < 0));
  }

  /** How many columns its table had when it was made. */
  default int width() {
    return this instanceof Update update ? update.newRow().size() : rows().width();
  }

  /**
   * The values that each row of an {@link Update}, a {@link Delete}, a partial {@link Put} or a
   * {@link Sourced} brings.
   */
  default List<Column> arguments() {
    return rows().columns().subList(width(), rows().width());
  }

  default Mutation withRows(Batch others) {
    return switch (this) {
      case Put put -> new Put(others, put.omissions());
      case CompareAndSet _ -> new CompareAndSet(others);
      case Sourced sourced ->
          new Sourced(
              others,
              sourced.source(),
              sourced.passes(),
              sourced.winsTies(),
              sourced.isGuarded(),
              sourced.settledVersion(),
              sourced.beatsTombstones());
      case Insert insert -> new Insert(others, insert.skipConflicts(), insert.generated());
      case Upsert upsert -> new Upsert(others, upsert.condition(), upsert.newRow());
      case Update update -> new Update(others, update.condition(), update.newRow());
      case Delete delete -> new Delete(others, delete.condition(), delete.argumentCount());
    };
  }
}
