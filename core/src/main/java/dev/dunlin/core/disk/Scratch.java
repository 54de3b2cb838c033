package dev.dunlin.core.disk;

/**
 * Files that last no longer than the process, and are never synced. Any thread may make one. Calls
 * wait for the disk.
 */
public interface Scratch {
  /** One thread writes a file, and only reads may run beside each other. */
  interface File {
    /** Returns false if the disk has no room. */
    boolean write(long offset, byte[] bytes, int from, int length);

    void read(long offset, byte[] into, int from, int length);

    void delete();
  }

  File create();
}
