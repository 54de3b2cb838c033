package dev.dunlin.serve.copy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Projection;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Turns the data of one COPY FROM into checked rows of its table. The caller's thread finds the
 * fields, and others meanwhile make cells of the chunks before.
 */
public final class CopyLoader {
  private static final int CONVERTING_MAX = 3;
  private static final int OVERFLOW_STEP_BYTES = 8 << 20;

  /** {@code rawBytes} have been paid for its fields. */
  private record Converting(CompletableFuture<CopyChunk.Converted> result, long rawBytes) {}

  private record Paid(Batch rows, long bytes) {}

  private final List<Integer> places;
  private final ZoneId zone;
  private final CopyOptions options;
  private final Relation.Table table;
  private final Deque<Converting> converting = new ArrayDeque<>();
  private final Deque<Paid> chunks = new ArrayDeque<>();
  private final Overflow overflow;
  private final LoadWarnings warnings = new LoadWarnings();
  private List<Field> columns;
  private TextCells cells;
  private Projection toTableRow;
  private BooleanSupplier mayBeRepeat = () -> false;
  private boolean hasRow;
  private RawRow row = new RawRow();
  private boolean isOverflowing;

  /** Takes the rows of a COPY that is too large to hold. */
  public interface Overflow {
    /** Whether it wants the rows so far, which take this much memory. */
    default boolean wants(long heldBytes) {
      return false;
    }

    void take(Batch rows);
  }

  public CopyLoader(Statement.CopyIn copy, ZoneId zone, Overflow overflow) {
    this.overflow = overflow;
    table = copy.table();
    this.zone = zone;
    places = copy.columns();
    columns = places.stream().map(table.fields()::get).toList();
    options = CopyOptions.of(copy.options(), columns, true);
    cells = new TextCells(table, columns, options, zone);
    toTableRow = withDefaults();
  }

  /**
   * The table may have gained columns since an earlier try of this COPY. So if the first row is
   * short, and it may repeat one, all rows fill only so many columns. The caller must refuse them
   * if it is another request.
   */
  public void takeFewerColumnsIf(BooleanSupplier isNameUsed) {
    mayBeRepeat = isNameUsed;
  }

  private void fitToFirstRow() {
    if (!hasRow
        && row.count() < columns.size()
        && places.equals(IntStream.range(0, table.fields().size()).boxed().toList())
        && mayBeRepeat.getAsBoolean()) {
      columns = columns.subList(0, row.count());
      cells = new TextCells(table, columns, options, zone);
      toTableRow = withDefaults();
    }
    hasRow = true;
  }

  private Projection withDefaults() {
    List<Expr> values = new ArrayList<>(table.defaults());
    for (int c = 0; c < columns.size(); c++) {
      values.set(places.get(c), new Expr.Input(c, columns.get(c).type()));
    }
    return Projection.compile(values);
  }

  public List<SqlException> warnings() {
    return warnings.all();
  }

  public boolean isBinary() {
    return options.format() == CopyOptions.Format.BINARY;
  }

  /**
   * Reads to the end of the data, and gives the rows that have not overflowed. An error says on
   * which line, and in which column, it arose.
   */
  public Batch load(CopyInput input, ClientMemory.Share memory) throws IOException {
    RowReader reader =
        isBinary() ? new TupleReader(input) : new LineReader(input, options, columns.size());
    try {
      row.chargeTo(memory, RawRow.WITH_TEXT);
      if (options.header() != CopyOptions.Header.NONE && reader.next(row)) {
        if (options.header() == CopyOptions.Header.MATCH) {
          fitToFirstRow();
        }
        new CopyHeader(table, columns, options).check(row);
      }
      while (fillChunk(reader, memory)) {
        RawRow full = row;
        converting.add(
            new Converting(
                CompletableFuture.supplyAsync(chunkOf(full)::convert, Thread::startVirtualThread),
                full.paidBytes()));
        row = full.another();
        // Several wide rows at once would take more than one COPY may.
        collect(full.keptBytes() > 2 * TextCells.CHUNK_BYTES ? 0 : CONVERTING_MAX, memory);
        row.chargeTo(memory, RawRow.WITH_TEXT);
      }
      finish(memory);
      return Batch.concat(chunks.stream().map(Paid::rows).toList());
    } catch (SqlException error) {
      // A row that its table rejects is not from the line that was read last.
      throw error.context().isEmpty() && !isOverflowing
          ? error.withContext(CopyChunk.place(table, reader.line()))
          : error;
    }
  }

  /** In steps, each of which gives its memory back for the one who takes it. */
  private void passOn(ClientMemory.Share memory) {
    isOverflowing = true;
    while (!chunks.isEmpty()) {
      List<Batch> step = new ArrayList<>();
      long bytes = 0;
      while (!chunks.isEmpty() && bytes < OVERFLOW_STEP_BYTES) {
        Paid next = chunks.removeFirst();
        step.add(next.rows());
        bytes += next.bytes();
      }
      memory.shrink(bytes);
      overflow.take(Batch.concat(step));
    }
    isOverflowing = false;
  }

  /** Says whether more may follow. */
  private boolean fillChunk(RowReader reader, ClientMemory.Share memory) throws IOException {
    try {
      int rowsMax = TextCells.chunkRows(table.fields().size());
      while (row.keptCount() < rowsMax && row.keptBytes() < TextCells.CHUNK_BYTES) {
        if (!reader.next(row)) {
          return false;
        }
        fitToFirstRow();
        row.keep(reader.line());
      }
      return true;
    } catch (SqlException later) {
      // An error in an earlier row comes first.
      finish(memory);
      throw later;
    }
  }

  private CopyChunk chunkOf(RawRow rows) {
    return new CopyChunk(table, columns, options, cells.another(), rows);
  }

  private void finish(ClientMemory.Share memory) {
    collect(0, memory);
    add(chunkOf(row).convert(), row.paidBytes(), memory);
  }

  private void collect(int leftMax, ClientMemory.Share memory) {
    while (converting.size() > leftMax) {
      Converting next = converting.removeFirst();
      try {
        add(next.result().join(), next.rawBytes(), memory);
      } catch (CompletionException failure) {
        throw failure.getCause() instanceof SqlException error ? error : failure;
      }
      if (overflow.wants(memory.heldBytes())) {
        passOn(memory);
      }
    }
  }

  private void add(CopyChunk.Converted chunk, long rawBytes, ClientMemory.Share memory) {
    memory.shrink(rawBytes);
    warnings.addLater(chunk.cells().warnings);
    Batch rows = toTableRow.apply(chunk.rows());
    chunks.add(new Paid(rows, chunk.cells().pay(rows, memory)));
  }
}
