package dev.dunlin.core;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The binary form of batches and cells: packed longs, and a dictionary for each object column. */
public final class BatchCodec {
  private static final int OBJECTS = 1;
  private static final int MARKED = 2;

  static final byte NULL = 0;
  private static final byte LONG = 1;
  static final byte TEXT = 2;
  private static final byte DECIMAL = 3;
  private static final byte UUID_CELL = 4;
  private static final byte INTERVAL = 5;
  private static final byte BYTES = 6;
  private static final byte SHORT_DECIMAL = 7;

  private BatchCodec() {}

  public static Bytes encode(Batch batch) {
    return new Bytes(WireWriter.encode(out -> write(batch, out)));
  }

  public static void write(Batch batch, WireWriter out) {
    writeShape(batch.size(), batch.width(), out);
    out.writePacked(batch.weights());
    for (int c = 0; c < batch.width(); c++) {
      writeColumn(batch.column(c), out);
    }
  }

  /** The packed weights follow, and then the columns. */
  static void writeShape(int size, int width, WireWriter out) {
    out.writeInt(size).writeInt(width);
  }

  static void writeColumn(Column column, WireWriter out) {
    writeMarks(column instanceof ObjectColumn, column.marks(), out);
    if (column instanceof LongColumn longs) {
      out.writePacked(longs.values());
    } else {
      ObjectCodec.write((ObjectColumn) column, out);
    }
  }

  /** Starts a column. */
  static void writeMarks(boolean hasObjects, byte @Nullable [] marks, WireWriter out) {
    out.writeByte((hasObjects ? OBJECTS : 0) | (marks == null ? 0 : MARKED));
    if (marks != null) {
      out.writeRaw(marks, 0, marks.length);
    }
  }

  /** Reads a batch that a node wrote. */
  public static Batch read(WireReader in) {
    return read(in, Integer.MAX_VALUE);
  }

  /** Reads a batch, but refuses one of more than {@code cellsMax} cells before allocating it. */
  public static Batch read(WireReader in, long cellsMax) {
    return readLazily(in, cellsMax).toBatch();
  }

  /** Reads a batch that a node wrote, but leaves its numbers in the reader's bytes. */
  public static LazyBatch readLazily(WireReader in) {
    return readLazily(in, Integer.MAX_VALUE);
  }

  private static LazyBatch readLazily(WireReader in, long cellsMax) {
    int size = in.readInt();
    int width = in.readCount();
    if (size < 0 || size * (width + 1L) > cellsMax) {
      throw new MalformedException(
          "a batch of " + size + " rows and " + width + " columns is too large");
    }
    LazyBatch.Cells[] columns = new LazyBatch.Cells[width + 1];
    columns[width] = new LazyBatch.Cells(null, in.viewPacked(size), null);
    for (int c = 0; c < width; c++) {
      byte flags = in.readByte();
      byte[] marks = (flags & MARKED) == 0 ? null : readMarks(in, size);
      columns[c] =
          (flags & OBJECTS) == 0
              ? new LazyBatch.Cells(null, in.viewPacked(size), marks)
              : LazyBatch.Cells.of(ObjectCodec.read(in, size, marks));
    }
    return new LazyBatch(size, columns);
  }

  /** How many cells and weights a batch has, from its first few bytes. */
  public static long cellCount(WireReader in) {
    return in.readInt() * (in.readCount() + 1L);
  }

  public static void writeCell(@Nullable Object cell, WireWriter out) {
    // Most are texts, which need no switch over the classes of cells.
    if (cell instanceof String text) {
      out.writeByte(TEXT).writeString(text);
      return;
    }
    switch (cell) {
      case null -> out.writeByte(NULL);

      case Long number -> out.writeByte(LONG).writeLong(number);
      case BigDecimal number when Decimals.isShort(number) ->
          out.writeByte(SHORT_DECIMAL).writeLong(Decimals.lowBits(number)).writeInt(number.scale());
      case BigDecimal number ->
          out.writeByte(DECIMAL)
              .writeBytes(number.unscaledValue().toByteArray())
              .writeInt(number.scale());
      case UUID id ->
          out.writeByte(UUID_CELL)
              .writeLong(id.getMostSignificantBits())
              .writeLong(id.getLeastSignificantBits());
      case Interval span ->
          out.writeByte(INTERVAL)
              .writeInt(span.months())
              .writeInt(span.days())
              .writeLong(span.micros());
      case Bytes bytes -> out.writeByte(BYTES).writeBytes(bytes.array());
      default -> throw new IllegalArgumentException("not a cell: " + cell.getClass());
    }
  }

  public static @Nullable Object readCell(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case NULL -> null;
      case TEXT -> in.readString();
      case LONG -> in.readLong();
      case SHORT_DECIMAL -> BigDecimal.valueOf(in.readLong(), in.readInt());
      case DECIMAL -> readDecimal(in);
      case UUID_CELL -> new UUID(in.readLong(), in.readLong());
      case INTERVAL -> new Interval(in.readInt(), in.readInt(), in.readLong());
      case BYTES -> new Bytes(in.readBytes());
      default -> throw new MalformedException("unknown kind of cell " + tag);
    };
  }

  private static BigDecimal readDecimal(WireReader in) {
    byte[] digits = in.readBytes();
    if (digits.length == 0) {
      throw new MalformedException("a decimal has no digits");
    }
    BigInteger unscaled = new BigInteger(digits);
    int scale = in.readInt();
    // valueOf gives the compact form, which holds no BigInteger.
    return digits.length <= Long.BYTES
        ? BigDecimal.valueOf(unscaled.longValue(), scale)
        : new BigDecimal(unscaled, scale);
  }

  private static byte[] readMarks(WireReader in, int size) {
    byte[] marks = in.readRaw(size);
    for (byte mark : marks) {
      if (!Marks.isKnown(mark)) {
        throw new MalformedException("unknown mark " + mark);
      }
    }
    return marks;
  }
}
