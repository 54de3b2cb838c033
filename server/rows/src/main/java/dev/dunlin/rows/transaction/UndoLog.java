package dev.dunlin.rows.transaction;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.disk.Scratch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What it takes to go back to a savepoint. All but its first megabyte goes to disk. */
final class UndoLog {
  private static final long HELD_BYTES_MAX = 1 << 20;
  private static final long RECORD_BYTES = 64;

  /** If {@code held} is null, the changes are in the file. */
  private record Undo(
      Draft draft, Draft.Given given, @Nullable Bytes held, long offset, int length) {}

  private final Scratch disk;
  private final List<Undo> undos = new ArrayList<>();
  private Scratch.@Nullable File file;
  private long fileBytes;
  private long heldBytes;

  UndoLog(Scratch disk) {
    this.disk = disk;
  }

  int size() {
    return undos.size();
  }

  long bytes() {
    return heldBytes + RECORD_BYTES * undos.size();
  }

  void add(Draft draft, Batch changes) {
    Bytes encoded = BatchCodec.encode(changes);
    int length = encoded.array().length;
    if (heldBytes + length > HELD_BYTES_MAX
        && file().write(fileBytes, encoded.array(), 0, length)) {
      undos.add(new Undo(draft, draft.given(), null, fileBytes, length));
      fileBytes += length;
    } else {
      undos.add(new Undo(draft, draft.given(), encoded, fileBytes, length));
      heldBytes += length;
    }
  }

  void undoLast() {
    Undo undo = undos.removeLast();
    byte[] encoded;
    if (undo.held() == null) {
      encoded = new byte[undo.length()];
      file().read(undo.offset(), encoded, 0, encoded.length);
    } else {
      encoded = undo.held().array();
      heldBytes -= encoded.length;
    }
    fileBytes = undo.offset();
    undo.draft().undo(BatchCodec.read(new WireReader(encoded)), undo.given());
  }

  void clear() {
    if (file != null) {
      file.delete();
      file = null;
    }
    undos.clear();
    fileBytes = 0;
    heldBytes = 0;
  }

  private Scratch.File file() {
    if (file == null) {
      file = disk.create();
    }
    return file;
  }
}
