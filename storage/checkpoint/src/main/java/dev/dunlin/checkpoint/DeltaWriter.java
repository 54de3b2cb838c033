package dev.dunlin.checkpoint;

import dev.dunlin.segment.Directory;
import dev.dunlin.segment.RunInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes one delta, from runs or from another node's bytes. A short one is gathered in memory and
 * added to a pack in one piece. A long one goes to a file of its own as it comes.
 */
final class DeltaWriter {
  private final Host host;
  private final ShardFiles files;
  private final CRC32C checksum = new CRC32C();

  private final List<byte[]> gathered = new ArrayList<>();
  private int gatheredBytes;
  private long length;
  private @Nullable String file;

  DeltaWriter(Host host, ShardFiles files) {
    this.host = host;
    this.files = files;
  }

  long length() {
    return length;
  }

  /** Without what it still gathers in memory. */
  long writtenBytes() {
    return length - gatheredBytes;
  }

  /** Ends a delta whose runs have been appended. */
  Label end(int history, Span span, List<RunInfo> runs) {
    byte[] directory = Directory.encode(runs);
    append(directory);
    return new Label(
        files.shard, history, span, length, (int) checksum.getValue(), directory.length, 0);
  }

  void append(byte[] bytes) {
    checksum.update(bytes);
    length += bytes.length;
    if (file == null && length > host.settings.packedBytesMax()) {
      file = files.create(ShardFiles.Kind.DELTA);
    }
    gathered.add(bytes);
    gatheredBytes += bytes.length;
    if (file != null && gatheredBytes >= host.settings.pieceBytes()) {
      writeGathered(file);
    }
  }

  /** Runs {@code next} once the disk has caught up, which bounds what waits in its queue. */
  void whenDrained(Runnable next) {
    if (file == null) {
      next.run();
    } else {
      files.sync(next);
    }
  }

  boolean matches(Label label) {
    return length == label.length() && (int) checksum.getValue() == label.checksum();
  }

  void finish(Label label, Consumer<Delta> synced) {
    // A merged delta lives long, and would keep a whole pack from being deleted.
    if (file == null && label.span().isMerged()) {
      file = files.create(ShardFiles.Kind.DELTA);
    }
    if (file == null) {
      files.pack(label, gathered, synced);
    } else {
      writeGathered(file);
      files.seal(file, label, synced);
    }
  }

  void abandon() {
    if (file != null) {
      files.release(file);
    }
  }

  private void writeGathered(String target) {
    if (gatheredBytes > 0) {
      host.disk.appendAll(target, gathered);
    }
    gathered.clear();
    gatheredBytes = 0;
  }
}
