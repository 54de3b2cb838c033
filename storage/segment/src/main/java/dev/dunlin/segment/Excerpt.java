package dev.dunlin.segment;

import static dev.dunlin.core.Invariants.check;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Some stores' runs of a segment, as the bytes of a segment of their own. Nothing is decoded, but
 * every byte is held against its checksum, so a copy has no damage. Any thread may read it while
 * the segment is open.
 */
public final class Excerpt {
  private final Segment segment;
  private final int[] places;
  private final long runBytes;
  private final byte[] directory;

  public Excerpt(Segment segment, LongPredicate stores) {
    this.segment = segment;
    Directory all = segment.directory();
    places = IntStream.range(0, all.size()).filter(at -> stores.test(all.store(at))).toArray();
    List<RunInfo> runs = IntStream.of(places).mapToObj(all::run).toList();
    runBytes = runs.stream().mapToLong(RunInfo::length).sum();
    directory = Directory.encode(runs);
  }

  public boolean isEmpty() {
    return places.length == 0;
  }

  public long length() {
    return runBytes + directory.length;
  }

  public int directoryLength() {
    return directory.length;
  }

  public boolean isMixed() {
    return segment.isMixed();
  }

  public byte[] read(long offset, int length) {
    check(offset >= 0 && offset + length <= length(), "a read is outside its excerpt");
    byte[] out = new byte[length];
    long runStart = 0;
    for (int place : places) {
      long runLength = segment.directory().length(place);
      if (runLength > 0 && runStart < offset + length && runStart + runLength > offset) {
        copyRun(place, out, runStart - offset);
      }
      runStart += runLength;
    }
    copy(directory, out, runBytes - offset);
    return out;
  }

  /** The run starts at {@code at} in {@code out}, which may be before its start. */
  private void copyRun(int place, byte[] out, long at) {
    Run run =
        new Run(segment, place, segment.directory().run(place), _ -> true, PageCache.forScanOf(1));
    long pageStart = at;
    for (int page = 0; page < run.pageCount() && pageStart < out.length; page++) {
      long pageEnd = at + run.endOfPage(page);
      if (pageEnd > 0) {
        copy(run.readPage(page), out, pageStart);
      }
      pageStart = pageEnd;
    }
  }

  private static void copy(byte[] part, byte[] out, long at) {
    long from = Math.max(0, at);
    long to = Math.min(out.length, at + part.length);
    if (from < to) {
      System.arraycopy(part, (int) (from - at), out, (int) from, (int) (to - from));
    }
  }
}
