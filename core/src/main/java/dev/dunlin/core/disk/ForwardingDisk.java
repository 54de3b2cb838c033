package dev.dunlin.core.disk;

import java.io.Reader;
import java.util.List;

/** Passes every call on to another disk, for those that watch only some of them. */
public abstract class ForwardingDisk implements Disk {
  private final Disk disk;

  protected ForwardingDisk(Disk disk) {
    this.disk = disk;
  }

  @Override
  public List<String> list() {
    return disk.list();
  }

  @Override
  public long size(String file) {
    return disk.size(file);
  }

  @Override
  public byte[] read(String file, long offset, int length) {
    return disk.read(file, offset, length);
  }

  @Override
  public Reader open(String file) {
    return disk.open(file);
  }

  @Override
  public void append(String file, byte[] bytes) {
    disk.append(file, bytes);
  }

  @Override
  public void truncate(String file, long size) {
    disk.truncate(file, size);
  }

  @Override
  public void delete(String file) {
    disk.delete(file);
  }

  @Override
  public void recycle(String file, String newFile) {
    disk.recycle(file, newFile);
  }

  @Override
  public void sync(Runnable done) {
    disk.sync(done);
  }
}
