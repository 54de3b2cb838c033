package dev.dunlin.log;

import dev.dunlin.core.disk.Disk;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a node's segments once, from first to last, and tells damage from a torn tail.
 *
 * <p>Bad bytes are damage if they are known to have been synced: a seal or another segment comes
 * after them. Otherwise a crash may have torn them, or they are stale bytes of a recycled file, and
 * the log ends there.
 */
final class SegmentScan {
  /** Is told what the scan finds, in order. */
  interface Visitor {
    void record(LogRecord record, Place place);

    /** A record's payload is damaged. */
    void damaged(Header header, Place place);

    /** Bytes are damaged or missing that may have held any records, or were deleted as unused. */
    void damaged(Place place);
  }

  private final Disk disk;
  private final int pieceBytes;
  private final Place start;
  private final String file;
  private final long size;
  private long syncedSize;
  private byte[] piece = new byte[0];
  private long pieceOffset;

  private SegmentScan(Disk disk, int pieceBytes, Place start, boolean isLast) {
    this.disk = disk;
    this.pieceBytes = pieceBytes;
    this.start = start;
    file = start.file();
    size = disk.size(file);
    syncedSize = isLast ? 0 : size;
  }

  /** Returns the place where the log ends. */
  static Place run(Disk disk, int pieceBytes, Visitor visitor) {
    List<Place> starts = Place.segmentsOn(disk);
    Place end = Place.FIRST;
    int expected = end.segment();
    for (Place start : starts) {
      if (start.segment() != expected) {
        visitor.damaged(new Place(expected, 0));
      }
      end = new SegmentScan(disk, pieceBytes, start, start.equals(starts.getLast())).scan(visitor);
      expected = start.segment() + 1;
    }
    return end;
  }

  private Place scan(Visitor visitor) {
    long offset = 0;
    while (offset < size) {
      Place place = start.plus(offset);
      Header header = headerAt(offset);
      long next = header == null ? Long.MAX_VALUE : offset + Header.BYTES + header.length();
      if (header == null || next > size) {
        if (!wasSynced(offset)) {
          return place;
        }
        visitor.damaged(place);
        offset = nextHeader(offset + 1);
        continue;
      }
      LogRecord record = new LogRecord(header, bytesAt(offset + Header.BYTES, header.length()));
      if (record.isWhole()) {
        visitor.record(record, place);
      } else if (wasSynced(offset)) {
        visitor.damaged(header, place);
      } else {
        return place;
      }
      offset = next;
    }
    return start.plus(size);
  }

  private boolean wasSynced(long offset) {
    long next = offset;
    while (offset >= syncedSize && next < size) {
      next = nextHeader(next + 1);
      Header header = headerAt(next);
      if (header != null && header.kind() == Kind.SEAL) {
        syncedSize = next;
      }
    }
    return offset < syncedSize;
  }

  /** The first offset from {@code from} on that has a header, or else the file's size. */
  private long nextHeader(long from) {
    byte firstByte = (byte) (Header.magicAt(start) >>> (Integer.SIZE - Byte.SIZE));
    for (long offset = from; offset + Header.BYTES <= size; offset++) {
      int at = load(offset, Header.BYTES);
      if (piece[at] == firstByte && headerAt(offset) != null) {
        return offset;
      }
    }
    return size;
  }

  private @Nullable Header headerAt(long offset) {
    if (offset + Header.BYTES > size) {
      return null;
    }
    int from = load(offset, Header.BYTES);
    return Header.decode(piece, from, start.plus(offset));
  }

  private byte[] bytesAt(long offset, int length) {
    if (length > pieceBytes) {
      return disk.read(file, offset, length);
    }
    int from = load(offset, length);
    return Arrays.copyOfRange(piece, from, from + length);
  }

  /** Makes the piece hold these bytes, and returns where they start in it. */
  private int load(long offset, int length) {
    if (offset < pieceOffset || offset + length > pieceOffset + piece.length) {
      piece = disk.read(file, offset, (int) Math.min(Math.max(length, pieceBytes), size - offset));
      pieceOffset = offset;
    }
    return (int) (offset - pieceOffset);
  }
}
