package dev.dunlin.core;

import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Divides the rows of several batches among some outputs, and encodes each output's share as {@link
 * BatchCodec} does. It works a column at a time in buffers that it uses again, so it makes no batch
 * for the whole or for a share, and a column that is constant costs one pass.
 */
public final class Scatter implements AutoCloseable {
  private static final long KEPT_BYTES_MAX =
      Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 512);

  /** Those that are not lent. There are as many as were ever in use at once. */
  private static final Deque<Scatter> IDLE = new ConcurrentLinkedDeque<>();

  private WireWriter[] outputs = {};

  /** One column of the parts end to end, and the same in the order of the outputs. */
  private long[] joined = {};

  private long[] ordered = {};
  private int[] bucketOfRow = {};

  private Scatter() {}

  /** Lends one with so many empty outputs, until it is closed. */
  public static Scatter borrow(int outputCount) {
    Scatter scatter = Objects.requireNonNullElseGet(IDLE.pollFirst(), Scatter::new);
    int had = scatter.outputs.length;
    if (had < outputCount) {
      scatter.outputs = Arrays.copyOf(scatter.outputs, outputCount);
      for (int output = had; output < outputCount; output++) {
        scatter.outputs[output] = new WireWriter();
      }
    }
    return scatter;
  }

  @Override
  public void close() {
    long bytes = (2L * Long.BYTES + Integer.BYTES) * joined.length;
    for (WireWriter output : outputs) {
      output.clear();
      bytes += output.heldBytes();
    }
    if (bytes <= KEPT_BYTES_MAX) {
      IDLE.addFirst(this);
    }
  }

  public WireWriter output(int number) {
    return outputs[number];
  }

  /** Chooses the buckets of some rows. */
  public interface Partitioner {
    void assign(long[] hashes, int count, int[] buckets);
  }

  /** Sorts the parts' rows, numbered end to end, by the {@link Hashing hash} of some columns. */
  public Buckets sort(Batch[] parts, List<Integer> key, int bucketCount, Partitioner partitioner) {
    int size = makeRoom(parts);
    Arrays.fill(joined, 0, size, 0);
    for (int column : key) {
      int at = 0;
      for (Batch part : parts) {
        Hashing.extend(joined, at, part.column(column), part.size());
        at += part.size();
      }
    }
    partitioner.assign(joined, size, bucketOfRow);
    return new Buckets(bucketOfRow, size, bucketCount);
  }

  /**
   * Writes a batch to each output that has rows. Output {@code n} has the {@code bucketsEach}
   * buckets from {@code n * bucketsEach} on.
   *
   * @return the share of the output {@code kept}, which is not written, or null if that is empty
   */
  public @Nullable LazyBatch write(Batch[] parts, Buckets buckets, int bucketsEach, int kept) {
    int size = makeRoom(parts);
    int width = parts[0].width();
    int[] starts = new int[buckets.count() / bucketsEach + 1];
    for (int output = 0; output < starts.length; output++) {
      starts[output] = buckets.start(output * bucketsEach);
    }
    Shares shares = new Shares(buckets.order(), starts, kept);
    for (int output = shares.next(-1); output >= 0; output = shares.next(output)) {
      BatchCodec.writeShape(shares.size(output), width, outputs[output]);
    }
    LazyBatch.Cells[] own = new LazyBatch.Cells[width + 1];
    int at = 0;
    for (Batch part : parts) {
      System.arraycopy(part.weights(), 0, joined, at, part.size());
      at += part.size();
    }
    own[width] = writeJoined(size, shares, null);
    Column[] columns = new Column[parts.length];
    for (int c = 0; c < width; c++) {
      for (int part = 0; part < parts.length; part++) {
        columns[part] = parts[part].column(c);
      }
      own[c] =
          columns[0] instanceof LongColumn
              ? writeLongs(columns, size, shares)
              : writeObjects(columns.length == 1 ? columns[0] : Column.concat(columns), shares);
    }
    return shares.size(kept) == 0 ? null : new LazyBatch(shares.size(kept), own);
  }

  /** Output {@code n} has the rows from {@code order[starts[n]]} up to the next one's. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the arrays.
  private record Shares(int[] order, int[] starts, int kept) {
    int size(int output) {
      return starts[output + 1] - starts[output];
    }

    /** The next output that gets a batch, or -1. */
    int next(int after) {
      for (int output = after + 1; output < starts.length - 1; output++) {
        if (output != kept && size(output) > 0) {
          return output;
        }
      }
      return -1;
    }

    Column gather(Column whole, int output) {
      return whole.gather(order, starts[output], starts[output + 1]);
    }

    byte @Nullable [] gather(byte @Nullable [] marks, int output) {
      return Marks.gather(marks, order, starts[output], starts[output + 1]);
    }
  }

  private LazyBatch.Cells writeObjects(Column whole, Shares shares) {
    for (int output = shares.next(-1); output >= 0; output = shares.next(output)) {
      BatchCodec.writeColumn(shares.gather(whole, output), outputs[output]);
    }
    return LazyBatch.Cells.of(shares.gather(whole, shares.kept()));
  }

  private LazyBatch.Cells writeLongs(Column[] parts, int size, Shares shares) {
    byte[] marks = null;
    int at = 0;
    for (Column part : parts) {
      System.arraycopy(((LongColumn) part).values(), 0, joined, at, part.size());
      byte[] own = part.marks();
      if (own != null) {
        marks = marks == null ? new byte[size] : marks;
        System.arraycopy(own, 0, marks, at, own.length);
      }
      at += part.size();
    }
    for (int output = shares.next(-1); output >= 0; output = shares.next(output)) {
      BatchCodec.writeMarks(false, shares.gather(marks, output), outputs[output]);
    }
    return writeJoined(size, shares, shares.gather(marks, shares.kept()));
  }

  private LazyBatch.Cells writeJoined(int size, Shares shares, byte @Nullable [] keptMarks) {
    Packing packing = Packing.of(joined, 0, size);
    if (packing.width() > 0) {
      gather(joined, shares.order(), ordered);
    }
    for (int output = shares.next(-1); output >= 0; output = shares.next(output)) {
      outputs[output].writePacked(ordered, shares.starts()[output], shares.size(output), packing);
    }
    if (packing.width() == 0) {
      return new LazyBatch.Cells(null, PackedLongs.constant(packing.least()), keptMarks);
    }
    int from = shares.starts()[shares.kept()];
    long[] own = Arrays.copyOfRange(ordered, from, from + shares.size(shares.kept()));
    return LazyBatch.Cells.of(new LongColumn(own, keptMarks));
  }

  private static void gather(long[] values, int[] rows, long[] into) {
    for (int i = 0; i < rows.length; i++) {
      into[i] = values[rows[i]];
    }
  }

  /** Returns how many rows the parts have. */
  private int makeRoom(Batch[] parts) {
    int size = 0;
    for (Batch part : parts) {
      size += part.size();
    }
    if (joined.length < size) {
      joined = new long[size + size / 4];
      ordered = new long[joined.length];
      bucketOfRow = new int[joined.length];
    }
    return size;
  }
}
