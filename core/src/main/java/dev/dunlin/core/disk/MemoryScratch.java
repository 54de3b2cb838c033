package dev.dunlin.core.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Scratch files in memory, for tests and the simulator. They can fill up. */
public final class MemoryScratch implements Scratch {
  private final class MemoryFile implements File {
    byte[] contents = {};

    @Override
    public boolean write(long offset, byte[] bytes, int from, int length) {
      if (offset + length > contents.length) {
        if (isFull.getAsBoolean()) {
          return false;
        }
        contents = Arrays.copyOf(contents, Math.toIntExact(offset + length));
      }
      System.arraycopy(bytes, from, contents, (int) offset, length);
      return true;
    }

    @Override
    public void read(long offset, byte[] into, int from, int length) {

      System.arraycopy(contents, (int) offset, into, from, length);
    }

    @Override
    public void delete() {
      files.remove(this);
    }
  }

  private final List<MemoryFile> files = new ArrayList<>();
  private final BooleanSupplier isFull;

  public MemoryScratch(BooleanSupplier isFull) {
    this.isFull = isFull;
  }

  @Override
  public File create() {
    files.add(new MemoryFile());
    return files.getLast();
  }

  public long totalBytes() {
    return files.stream().mapToLong(file -> file.contents.length).sum();
  }
}
