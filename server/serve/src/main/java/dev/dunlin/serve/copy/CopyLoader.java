package dev.dunlin.serve.copy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Projection;
import dev.dunlin.plan.Relation;
import dev.dunlin.serve.room.ClientMemory;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Turns the data of one COPY FROM into checked rows of its table. The caller's thread finds the
 * fields, and others meanwhile make cells of the chunks before.
 */
public final class CopyLoader {
  private static final int CONVERTING_MAX = 3;

  private final List<Field> columns;
  private final CopyOptions options;
  private final Relation.Table table;
  private final Cells cells;
  private final Projection toTableRow;
  private final Deque<CompletableFuture<CopyChunk.Converted>> converting = new ArrayDeque<>();
  private final List<Batch> chunks = new ArrayList<>();
  private RawRow row = new RawRow();

  public CopyLoader(Statement.CopyIn copy, ZoneId zone) {
    table = copy.table();
    columns = copy.columns().stream().map(table.fields()::get).toList();
    options = CopyOptions.of(copy.options(), columns, true);
    List<Expr> values = new ArrayList<>(table.defaults());
    for (int c = 0; c < columns.size(); c++) {
      values.set(copy.columns().get(c), new Expr.Input(c, columns.get(c).type()));
    }
    cells = new Cells(columns, options.encoding(), zone);
    toTableRow = Projection.compile(values);
  }

  public boolean isBinary() {
    return options.format() == CopyOptions.Format.BINARY;
  }

  /** Reads to the end of the data. An error says on which line, and in which column, it arose. */
  public Batch load(CopyInput input, ClientMemory.Share memory) throws IOException {
    RowReader reader =
        isBinary() ? new TupleReader(input) : new LineReader(input, options, columns.size());
    try {
      if (options.header() != CopyOptions.Header.NONE && reader.next(row)) {
        new CopyHeader(table, columns, options).check(row);
      }
      while (fillChunk(reader, memory)) {
        converting.add(
            CompletableFuture.supplyAsync(
                chunkOf(takeRows())::convert, Thread::startVirtualThread));
        collect(CONVERTING_MAX, memory);
      }
      finish(memory);
      return Batch.concat(chunks);
    } catch (SqlException error) {
      throw error.context().isEmpty()
          ? error.withContext(CopyChunk.place(table, reader.line()))
          : error;
    }
  }

  /** Says whether more may follow. */
  private boolean fillChunk(RowReader reader, ClientMemory.Share memory) throws IOException {
    try {
      while (row.keptCount() < Cells.CHUNK_ROWS && row.keptBytes() < Cells.CHUNK_BYTES) {
        if (!reader.next(row)) {
          return false;
        }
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

  private RawRow takeRows() {
    RawRow full = row;
    row = full.another();
    return full;
  }

  private void finish(ClientMemory.Share memory) {
    collect(0, memory);
    add(chunkOf(row).convert(), memory);
  }

  private void collect(int leftMax, ClientMemory.Share memory) {
    while (converting.size() > leftMax) {
      try {
        add(converting.removeFirst().join(), memory);
      } catch (CompletionException failure) {
        throw failure.getCause() instanceof SqlException error ? error : failure;
      }
    }
  }

  private void add(CopyChunk.Converted chunk, ClientMemory.Share memory) {
    chunks.add(toTableRow.apply(chunk.rows()));
    chunk.cells().pay(chunks.getLast(), memory);
  }
}
