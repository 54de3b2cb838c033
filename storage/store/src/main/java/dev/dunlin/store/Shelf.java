package dev.dunlin.store;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.disk.Scratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * One shard's room on disk: byte strings in the pages of a few files. The lowest free page is used
 * first, so the last files drain, and are deleted. What the disk has no room for stays in memory.
 */
final class Shelf {
  private static final int FILE_PAGES = 4096;

  /** Bytes that were put on the shelf. */
  final class Extent {
    private int[] pages = {};
    private byte @Nullable [] held;

    /** Other threads may call, while the shard's own waits for them. */
    byte[] read(int offset, int length) {
      if (held != null) {
        return Arrays.copyOfRange(held, offset, offset + length);
      }
      byte[] bytes = new byte[length];
      for (int done = 0; done < length; ) {
        int at = offset + done;
        int size = stretch(at, length - done);
        fileAt(at).read(offsetInFile(at), bytes, done, size);
        done += size;
      }
      return bytes;
    }

    void free() {
      if (held != null) {
        heldBytes -= held.length;
        unwritten.remove(this);
        held = null;
      }
      freePages();
    }

    private boolean write(byte[] bytes) {
      pages = new int[bytes.length / grain.pageBytes()];
      Arrays.setAll(pages, _ -> takePage());
      for (int at = 0; at < bytes.length; ) {
        int size = stretch(at, bytes.length - at);
        if (!fileAt(at).write(offsetInFile(at), bytes, at, size)) {
          freePages();
          return false;
        }
        at += size;
      }
      return true;
    }

    /** How many of the bytes from an offset on lie side by side in one file. */
    private int stretch(int offset, int lengthMax) {
      int end = offset / grain.pageBytes() + 1;
      while (end < pages.length
          && pages[end] == pages[end - 1] + 1
          && pages[end] % FILE_PAGES > 0) {
        end++;
      }
      return Math.min(lengthMax, end * grain.pageBytes() - offset);
    }

    private Scratch.File fileAt(int offset) {
      return requireNonNull(files.get(pages[offset / grain.pageBytes()] / FILE_PAGES));
    }

    private long offsetInFile(int offset) {
      long page = pages[offset / grain.pageBytes()] % FILE_PAGES;
      return page * grain.pageBytes() + offset % grain.pageBytes();
    }

    private void freePages() {
      for (int page : pages) {
        freePage(page);
      }
      pages = new int[0];
    }
  }

  final Grain grain;
  final Scratch disk;
  private final List<Scratch.@Nullable File> files = new ArrayList<>();
  private final BitSet taken = new BitSet();
  private final SequencedSet<Extent> unwritten = new LinkedHashSet<>();
  private int firstFree;
  private long takenCount;
  private long heldBytes;

  Shelf(Scratch disk, Grain grain) {
    this.disk = disk;
    this.grain = grain;
  }

  Extent put(byte[] contents) {
    // A write of part of a page would make the system read the rest first.
    byte[] bytes =
        Arrays.copyOf(
            contents, Math.ceilDiv(contents.length, grain.pageBytes()) * grain.pageBytes());
    Extent extent = new Extent();
    if (!extent.write(bytes)) {
      extent.held = bytes;
      heldBytes += bytes.length;
      unwritten.add(extent);
    }
    return extent;
  }

  /** Tries again to write something that the disk had no room for, and says whether it did. */
  boolean retry() {
    Extent extent = unwritten.isEmpty() ? null : unwritten.getFirst();
    if (extent == null || !extent.write(requireNonNull(extent.held))) {
      return false;
    }
    heldBytes -= requireNonNull(extent.held).length;
    extent.held = null;
    unwritten.removeFirst();
    return true;
  }

  long heldBytes() {
    return heldBytes;
  }

  long diskBytes() {
    return takenCount * grain.pageBytes();
  }

  /** Deletes all its files. */
  void close() {
    for (Scratch.File file : files) {
      if (file != null) {
        file.delete();
      }
    }
    files.clear();
  }

  private int takePage() {
    int page = taken.nextClearBit(firstFree);
    taken.set(page);
    takenCount++;
    firstFree = page + 1;
    if (page / FILE_PAGES == files.size()) {
      files.add(null);
    }
    if (files.get(page / FILE_PAGES) == null) {
      files.set(page / FILE_PAGES, disk.create());
    }
    return page;
  }

  private void freePage(int page) {
    taken.clear(page);
    takenCount--;
    firstFree = Math.min(firstFree, page);
    int file = page / FILE_PAGES;
    int next = taken.nextSetBit(file * FILE_PAGES);
    if (next < 0 || next / FILE_PAGES > file) {
      requireNonNull(files.set(file, null)).delete();
    }
  }
}
