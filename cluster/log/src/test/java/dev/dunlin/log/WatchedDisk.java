package dev.dunlin.log;

import dev.dunlin.core.disk.ForwardingDisk;
import dev.dunlin.core.disk.MemoryDisk;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** One process's view of a disk. It counts reads, and sees which tags have been synced. */
final class WatchedDisk extends ForwardingDisk {
  private static final String OPENER = "<<<";
  private static final String CLOSER = ">>>";

  int reads;

  private final MemoryDisk disk;
  private final Set<String> everSynced;
  private List<String> unsynced = new ArrayList<>();

  WatchedDisk(MemoryDisk disk, Set<String> everSynced) {
    super(disk);
    this.disk = disk;
    this.everSynced = everSynced;
    disk.backUp().values().forEach(bytes -> unsynced.addAll(tagsIn(bytes)));
  }

  /** Text that can be found among the bytes of a file. */
  static String tag(int number) {
    return OPENER + number + CLOSER;
  }

  static List<String> tagsIn(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    List<String> tags = new ArrayList<>();
    for (int end = text.indexOf(CLOSER); end >= 0; end = text.indexOf(CLOSER, end + 1)) {
      tags.add(text.substring(Math.max(0, text.lastIndexOf(OPENER, end)), end + CLOSER.length()));
    }
    return tags;
  }

  @Override
  public byte[] read(String file, long offset, int length) {
    reads++;
    return disk.read(file, offset, length);
  }

  @Override
  public void append(String file, byte[] bytes) {
    unsynced.addAll(tagsIn(bytes));
    disk.append(file, bytes);
  }

  @Override
  public void sync(Runnable done) {
    List<String> covered = unsynced;
    unsynced = new ArrayList<>();
    disk.sync(() -> {
      everSynced.addAll(covered);
      done.run();
    });
  }
}
