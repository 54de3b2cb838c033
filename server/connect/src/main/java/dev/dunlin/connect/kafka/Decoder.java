package dev.dunlin.connect.kafka;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.connect.Connector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Says what one record does to a table, by its source's format. A bad record throws its reason. */
final class Decoder {
  /**
   * Both rows have all the table's columns. A row that is deleted goes first.
   *
   * @param stall why the source may not pass the record
   * @param reject why the record is listed as bad, though its delete holds
   */
  @SuppressWarnings("ArrayRecordComponent") // They are handed on, and never compared.
  record Effect(
      @Nullable Object @Nullable [] deleted,
      @Nullable Object @Nullable [] stored,
      Needs needs,
      @Nullable SqlException stall,
      @Nullable SqlException reject) {
    static final Effect NONE = new Effect(null, null, Needs.NONE);
    static final Effect TRUNCATE = new Effect(null, null, Needs.NONE);
    static final Effect NEW_SNAPSHOT = new Effect(null, null, Needs.NONE);

    Effect(
        @Nullable Object @Nullable [] deleted, @Nullable Object @Nullable [] stored, Needs needs) {
      this(deleted, stored, needs, null, null);
    }

    static Effect stalling(SqlException cause) {
      return new Effect(null, null, Needs.NONE, cause, null);
    }

    /** For a record that ends the old row, and has no new one that the table can hold. */
    static Effect leaving(@Nullable Object[] key, SqlException why) {
      return new Effect(key, null, Needs.NONE, null, why);
    }

    @SuppressWarnings("ReferenceEquality") // It has the components of NONE.
    boolean truncates() {
      return this == TRUNCATE;
    }

    /** Whether the reader must first save all that came before the record. */
    @SuppressWarnings("ReferenceEquality")
    boolean stops() {
      return this == TRUNCATE || this == NEW_SNAPSHOT || stall != null;
    }

    boolean needsStoredRow() {
      return !needs.unsent().isEmpty()
          || !needs.omitted().isEmpty()
          || needs.movesTo() != null
          || needs.expected() != null
          || needs.isRevisionInDoubt();
    }
  }

  /**
   * What an effect asks of {@link StoredRows}.
   *
   * @param unsent the columns that keep their stored values
   * @param omitted the columns that have their defaults only because the record leaves them out
   * @param movesTo the key that the deleted row is about to get
   * @param revision how far a delete's revision can be trusted
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Needs(
      List<Integer> unsent,
      List<Integer> omitted,
      @Nullable Object @Nullable [] movesTo,
      @Nullable Expected expected,
      OldRevisions.Verdict revision) {
    static final Needs NONE = new Needs(List.of(), List.of(), null, null);

    Needs(
        List<Integer> unsent,
        List<Integer> omitted,
        @Nullable Object @Nullable [] movesTo,
        @Nullable Expected expected) {
      this(unsent, omitted, movesTo, expected, OldRevisions.Verdict.SENT);
    }

    Needs withRevision(OldRevisions.Verdict verdict) {
      return new Needs(unsent, omitted, movesTo, expected, verdict);
    }

    boolean isRevisionInDoubt() {
      return revision == OldRevisions.Verdict.IN_DOUBT
          || revision == OldRevisions.Verdict.MUST_MATCH;
    }
  }

  /**
   * Cells that the deleted row must have, by column, if its key may be a {@linkplain
   * ReplicaIdentity filler}. Otherwise the delete is rejected. A stored NULL fits any, since the
   * database may have filled that column with no event.
   */
  record Expected(Map<Integer, Object> cells) {
    boolean fits(@Nullable Object @Nullable [] row) {
      return row != null
          && cells.entrySet().stream()
              .allMatch(
                  cell -> row[cell.getKey()] == null || cell.getValue().equals(row[cell.getKey()]));
    }
  }

  /** Decodes one format's records, which it gets in each partition's order. */
  interface Format {
    Effect decode(ConsumerRecord<byte[], byte[]> record);

    /** What a record says of its database's transaction. Decoding it next parses nothing again. */
    default Optional<TransactionMark> markOf(ConsumerRecord<byte[], byte[]> record) {
      return Optional.empty();
    }

    /** A partition is read again from an earlier place, which {@link #recall} may say more of. */
    void restart(int partition, boolean followsRecords);

    /** Reading goes on after this record, which has been taken. */
    void recall(ConsumerRecord<byte[], byte[]> record);

    /** The ways to read a key from the record that has just failed. Each may fail too. */
    List<Supplier<@Nullable Object[]>> targetsOf(ConsumerRecord<byte[], byte[]> record);

    /** Lets go of the last record, which nothing counts. */
    default void forgetLast() {}
  }

  final RowMaker rows;
  final Format format;
  final EventDoubts doubts;

  private final Relation.Table table;
  private final TableOptions.@Nullable Retention retention;

  Decoder(Connector source, Relation.Table table) {
    this.table = table;
    retention = table.options().retention().orElse(null);
    rows = new RowMaker(source, table);
    doubts = new EventDoubts(source, table);
    format =
        source.format().equals("debezium")
            ? new DebeziumDecoder(source, table, rows, doubts)
            : BinaryRecords.around(new RowDecoder(source, table, rows), source);
  }

  static byte[] requireKey(ConsumerRecord<byte[], byte[]> record) {
    if (record.key() == null) {
      throw new SqlException(
          SqlState.NOT_NULL_VIOLATION, "the record deletes a row, but has no key");
    }
    return record.key();
  }

  Effect decode(ConsumerRecord<byte[], byte[]> record, long clockMicros) {
    Effect effect;
    try {
      effect = format.decode(record);
    } catch (SqlException error) {
      if (RenamedFields.isStall(error)) {
        return Effect.stalling(error);
      }
      throw error;
    }
    rows.pass(record);
    @Nullable Object[] row = effect.stored();
    if (retention == null || row == null || !retention.isTooOld(row, clockMicros)) {
      return effect;
    }
    SqlException why =
        Violations.tooOld(
            table, new BatchBuilder(table.types(), 1).add(1, row).build(), 0, clockMicros);
    if (table.key().isEmpty()) {
      throw why;
    }
    // Had the row been stored, it would have replaced the old one and then expired.
    return Effect.leaving(effect.deleted() != null ? effect.deleted() : rows.keyOf(row), why);
  }

  /**
   * The rows that a record which has just failed was for, as far as it can be read. Each has its
   * key, and its revision if that is known. If no key can be read, there is one row of NULLs.
   */
  List<@Nullable Object[]> targetsOf(ConsumerRecord<byte[], byte[]> record) {
    List<@Nullable Object[]> targets = new ArrayList<>();
    for (Supplier<@Nullable Object[]> target : format.targetsOf(record)) {
      try {
        targets.add(target.get());
      } catch (SqlException _) {
        // Another way may tell the key.
      }
    }
    targets.removeIf(target -> StoredRows.keyOf(table, target).contains(null));
    if (targets.isEmpty()) {
      targets.add(new Object[table.fields().size()]);
    }
    return targets;
  }
}
