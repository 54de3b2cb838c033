package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.ReceiptParts;
import dev.dunlin.rows.transaction.Fingerprint;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What each write of a named transaction gave, in order. It is saved with the commit, so that a
 * repeat can be given the same.
 */
final class Transcript {
  /** What one statement gave, with the fingerprint of its text, its values and its table. */
  sealed interface Entry {
    Bytes statement();
  }

  /**
   * The answer of a write that has succeeded.
   *
   * @param columns absent if no row is returned, and before format 8
   * @param signature present if that of its text does not hold for it. It is only a hash if there
   *     was no room for it
   */
  record Done(
      Bytes statement,
      long rowCount,
      Batch returned,
      Optional<ReturnedColumns.Digest> columns,
      Optional<Bytes> signature)
      implements Entry {
    Bytes fingerprint() {
      return new Fingerprint()
          .add(WireWriter.encode(out -> BatchCodec.write(returned, out.writeLong(rowCount))))
          .finish();
    }
  }

  record Failed(Bytes statement, SqlException error) implements Entry {}

  /** A false match of so many bytes of a text's fingerprint only leaves a repeat in doubt. */
  private static final int TEXT_BYTES = 4;

  private static final int TEXT_END = Fingerprint.BYTES + TEXT_BYTES;

  private static final int SIGNATURES_MAX = 32;

  /** For the signatures of single entries together. */
  private static final int ENTRY_SIGNATURE_BYTES_MAX = 256 << 10;

  /** The key of a note that some text with parameters has no signature. */
  private static final Bytes LACKS_TYPES = new Fingerprint().add("lacks types").finish();

  /** The key of the note that every one has from format 8 on. */
  private static final Bytes KEEPS_TYPES = new Fingerprint().add("keeps types").finish();

  /** Returned rows of up to this size stay in their entry. */
  private static final int INLINE_BYTES_MAX = 256;

  /** Stands before the count of an entry whose rows are in their table's part. */
  private static final long ROWS_APART = -1;

  /** The signatures that it has of texts, by the hashes of those. */
  private final Map<Integer, Bytes> signed = new HashMap<>();

  /** It is kept encoded, which takes a small part of the memory. */
  private final WireWriter entries = new WireWriter();

  private final Map<RelationId, WireWriter> rowsByTable = new TreeMap<>();
  private int rowBytes;
  private int entrySignatureBytes;
  private boolean lacksTypes;

  /** {@code text} is the statement's fingerprint without its table. */
  void add(Entry entry, Bytes text) {
    begin(entry, text);
    switch (entry) {
      case Done done -> BatchCodec.write(done.returned(), entries.writeLong(done.rowCount()));
      case Failed failed -> failed.error().write(entries);
    }
  }

  /** The same for a write of this table. No repeat can ask for its rows once that is dropped. */
  void add(Entry entry, Bytes text, RelationId table) {
    if (entry instanceof Done done) {
      byte[] rows = WireWriter.encode(out -> BatchCodec.write(done.returned(), out));
      if (rows.length > INLINE_BYTES_MAX) {
        WireWriter part = rowsByTable.computeIfAbsent(table, _ -> new WireWriter());
        begin(entry, text);
        entries.writeLong(ROWS_APART).writeLong(done.rowCount());
        entries.writeInt(table.number()).writeInt(part.size()).writeInt(rows.length);
        part.writeRaw(rows, 0, rows.length);
        rowBytes += rows.length;
        return;
      }
    }
    add(entry, text);
  }

  private void begin(Entry entry, Bytes text) {
    WireWriter columns = new WireWriter(16);
    if (entry instanceof Done done) {
      done.columns().ifPresent(digest -> digest.write(columns));
      done.signature().ifPresent(own -> columns.writeBytes(own.array()));
    }
    byte[] key = Arrays.copyOf(entry.statement().array(), TEXT_END + columns.size());
    System.arraycopy(columns.toBytes(), 0, key, TEXT_END, columns.size());
    System.arraycopy(text.array(), 0, key, Fingerprint.BYTES, TEXT_BYTES);
    entries.writeBytes(key).writeBoolean(entry instanceof Done);
  }

  /** Keeps the first signature of each text, as the answer of a statement that nobody can send. */
  void add(FirstBinding.Text text, Supplier<WriteSignature> signature) {
    if (entries.size() == 0) {
      addNote(KEEPS_TYPES, new Bytes(new byte[0]));
    }
    if (signed.containsKey(text.sqlHash())) {
      return;
    }
    WriteSignature bound = signature.get();
    Optional<Bytes> encoded = signed.size() < SIGNATURES_MAX ? bound.encode() : Optional.empty();
    if (encoded.isPresent()) {
      signed.put(text.sqlHash(), encoded.get());
      addNote(signatureKey(text), encoded.get());
    } else if (!lacksTypes && !bound.parameters().isEmpty()) {
      lacksTypes = true;
      addNote(LACKS_TYPES, new Bytes(new byte[0]));
    }
  }

  /**
   * The answer with its own signature, if it needs one. A RETURNING holds parameters, the time and
   * settings as constants, so two statements with one text may differ in it.
   */
  Done signed(Done done, FirstBinding.Text text, Supplier<WriteSignature> signature) {
    if (done.columns().isEmpty()) {
      return done;
    }
    WriteSignature bound = signature.get();
    Optional<Bytes> encoded = bound.encode();
    Bytes ofText = signed.get(text.sqlHash());
    if (ofText == null ? !bound.computes() : encoded.equals(Optional.of(ofText))) {
      return done;
    }
    Bytes own =
        encoded
            .filter(_ -> entrySignatureBytes < ENTRY_SIGNATURE_BYTES_MAX)
            .orElseGet(bound::encodeHash);
    entrySignatureBytes += own.array().length;
    return new Done(
        done.statement(), done.rowCount(), done.returned(), done.columns(), Optional.of(own));
  }

  private void addNote(Bytes key, Bytes content) {
    Batch cell = new BatchBuilder(List.of(Type.BYTEA), 1).add(1, content).build();
    add(new Done(key, 0, cell, Optional.empty(), Optional.empty()), key);
  }

  private static Bytes signatureKey(FirstBinding.Text text) {
    return new Fingerprint().add("signature of " + text.sqlHash()).finish();
  }

  int bytes() {
    return entries.size() + rowBytes;
  }

  ReceiptParts encode() {
    Map<RelationId, Bytes> rows = new TreeMap<>();
    rowsByTable.forEach((table, part) -> rows.put(table, new Bytes(part.toBytes())));
    return new ReceiptParts(new Bytes(entries.toBytes()), rows);
  }

  /** Gives the entries of a saved one, as a repeat comes to them. */
  static final class Reader {
    private final WireReader all;
    private final Map<RelationId, Bytes> rowsByTable;
    private WireReader unread;
    private @Nullable Map<Bytes, Batch> notes;

    Reader(Bytes encoded, Map<RelationId, Bytes> rowsByTable) {
      this.rowsByTable = rowsByTable;
      all = new WireReader(encoded.array());
      unread = all;
    }

    /**
     * The next entry of this statement. A repeat may leave out those that failed or were undone.
     */
    Optional<Entry> next(Bytes statement) {
      WireReader in = unread.fork();
      Optional<Entry> entry = find(in, key -> statementOf(key).equals(statement));
      entry.ifPresent(_ -> unread = in);
      return entry;
    }

    Optional<WriteSignature> signatureOf(FirstBinding.Text text) {
      return encodedSignatureOf(text).flatMap(WriteSignature::decode);
    }

    Optional<Bytes> encodedSignatureOf(Done done, FirstBinding.Text text) {
      return done.signature().or(() -> encodedSignatureOf(text));
    }

    private Optional<Bytes> encodedSignatureOf(FirstBinding.Text text) {
      return Optional.ofNullable(notes().get(signatureKey(text)))
          .map(note -> (Bytes) note.column(0).cell(0));
    }

    /** They are read once, since each statement of a long transaction may ask for one. */
    private Map<Bytes, Batch> notes() {
      if (notes == null) {
        notes = new HashMap<>();
        for (WireReader in = all.fork(); in.remaining() > 0; ) {
          if (find(in, _ -> true).orElseThrow() instanceof Done done && done.rowCount() == 0) {
            notes.put(done.statement(), done.returned());
          }
        }
      }
      return notes;
    }

    boolean lacksTypes() {
      return has(LACKS_TYPES) || !has(KEEPS_TYPES);
    }

    boolean has(Bytes statement) {
      return find(all.fork(), key -> statementOf(key).equals(statement)).isPresent();
    }

    /** Whether an unread entry has this text, for whatever table. A saved key may lack that. */
    boolean hasText(Bytes text) {
      return find(
              unread.fork(),
              key ->
                  key.length >= TEXT_END
                      && Arrays.equals(
                          key, Fingerprint.BYTES, TEXT_END, text.array(), 0, TEXT_BYTES))
          .isPresent();
    }

    private Optional<Entry> find(WireReader in, Predicate<byte[]> isWanted) {
      while (in.remaining() > 0) {
        byte[] key = in.readBytes();
        Entry entry =
            in.readBoolean()
                ? readDone(key, in)
                : new Failed(statementOf(key), SqlException.read(in));
        if (isWanted.test(key)) {
          return Optional.of(entry);
        }
      }
      return Optional.empty();
    }

    private Entry readDone(byte[] key, WireReader in) {
      long first = in.readLong();
      if (first != ROWS_APART) {
        return done(key, first, BatchCodec.read(in));
      }
      long rowCount = in.readLong();
      Bytes part = rowsByTable.get(new RelationId(in.readInt()));
      int from = in.readInt();
      int to = from + in.readInt();
      if (part == null) {
        return new Failed(
            statementOf(key),
            new SqlException(
                SqlState.OUTCOME_UNKNOWN,
                "the transaction has been saved, but the rows that it returned were dropped with their table"));
      }
      Batch returned = BatchCodec.read(new WireReader(Arrays.copyOfRange(part.array(), from, to)));
      return done(key, rowCount, returned);
    }

    private static Done done(byte[] key, long rowCount, Batch returned) {
      WireReader in =
          new WireReader(Arrays.copyOfRange(key, Math.min(TEXT_END, key.length), key.length));
      return new Done(
          statementOf(key),
          rowCount,
          returned,
          in.remaining() == 0 ? Optional.empty() : Optional.of(ReturnedColumns.Digest.read(in)),
          in.remaining() == 0 ? Optional.empty() : Optional.of(new Bytes(in.readBytes())));
    }

    private static Bytes statementOf(byte[] key) {
      return new Bytes(Arrays.copyOf(key, Fingerprint.BYTES));
    }
  }
}
