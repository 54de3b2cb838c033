package dev.dunlin.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.ShardId;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.segment.ByteSource;
import dev.dunlin.segment.DamagedSegmentError;
import dev.dunlin.segment.Directory;
import dev.dunlin.segment.Increment;
import dev.dunlin.segment.Segment;
import dev.dunlin.segment.SegmentManifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The deltas that manifests name, as segments that any thread can read. An open file stays readable
 * after it is deleted, so nothing that happens to a chain can take it from under a reader.
 */
final class OpenDeltas {
  private static final ByteSource NOT_OPEN =
      (_, _) -> {
        throw new IllegalStateException("the rows of an outline were read");
      };

  /** The halves of a shard read one delta, but only for them is it mixed. */
  private record Key(Delta delta, boolean isMixed) {
    static Key of(Delta delta, ShardId reader) {
      return new Key(delta, !delta.label().maker().equals(reader));
    }
  }

  private static final class Shared<T> {
    final T value;
    int users;

    Shared(T value) {
      this.value = value;
    }
  }

  private final Host host;
  private final Map<String, Shared<Disk.Reader>> files = new HashMap<>();
  private final Map<Key, Shared<Segment>> segments = new HashMap<>();

  /** Kept while a chain has the delta, since its merges are weighed at every checkpoint. */
  private final Map<Delta, Directory> directories = new HashMap<>();

  OpenDeltas(Host host) {
    this.host = host;
  }

  /** Reads the directories that are new to it, and so may throw {@link DamagedSegmentError}. */
  SegmentManifest open(ShardId shard, long cut, List<Delta> tiling) {
    List<Key> keys = new ArrayList<>();
    List<Segment> opened = new ArrayList<>();
    List<Increment> increments = new ArrayList<>();
    try {
      for (Delta delta : tiling) {
        Key key = Key.of(delta, shard);
        Segment segment = retain(key);
        keys.add(key);
        opened.add(segment);
        increments.add(new Increment(delta.span().after(), delta.span().through(), segment));
        if (delta.span().isMerged()) {
          increments.clear();
        }
      }
    } catch (DamagedSegmentError damage) {
      keys.forEach(this::release);
      throw damage;
    }
    return new SegmentManifest(
        cut, opened, increments, () -> host.loop.execute(() -> keys.forEach(this::release)));
  }

  /** The same with no open file. Only its directories can be read, and it needs no release. */
  SegmentManifest outline(ShardId shard, long cut, List<Delta> tiling) {
    List<Segment> outlines = new ArrayList<>(tiling.size());
    for (Delta delta : tiling) {
      Key key = Key.of(delta, shard);
      Directory directory = directories.get(delta);
      if (directory == null) {
        directory = retain(key).directory();
        release(key);
      }
      outlines.add(new Segment(NOT_OPEN, directory, key.isMixed()));
    }
    return new SegmentManifest(cut, outlines, () -> {});
  }

  /** A chain no longer has it. */
  void forget(Delta delta) {
    directories.remove(delta);
  }

  private Segment retain(Key key) {
    Shared<Segment> segment = segments.computeIfAbsent(key, _ -> new Shared<>(read(key)));
    segment.users++;
    directories.put(key.delta(), segment.value.directory());
    return segment.value;
  }

  private Segment read(Key key) {
    Delta delta = key.delta();
    Shared<Disk.Reader> file =
        files.computeIfAbsent(delta.file(), name -> new Shared<>(host.disk.open(name)));
    file.users++;
    ByteSource bytes = new Contents(delta, file.value);
    try {
      Directory known = directories.get(delta);
      return new Segment(
          bytes,
          known != null
              ? known
              : Directory.read(bytes, delta.label().length(), delta.label().indexLength()),
          key.isMixed());
    } catch (DamagedSegmentError damage) {
      releaseFile(delta.file());
      throw damage;
    }
  }

  private void release(Key key) {
    if (--requireNonNull(segments.get(key)).users == 0) {
      segments.remove(key);
      releaseFile(key.delta().file());
    }
  }

  private void releaseFile(String name) {
    Shared<Disk.Reader> file = requireNonNull(files.get(name));
    if (--file.users == 0) {
      files.remove(name);
      file.value.close();
    }
  }

  private final class Contents implements ByteSource {
    private final Delta delta;
    private final Disk.Reader file;

    Contents(Delta delta, Disk.Reader file) {
      this.delta = delta;
      this.file = file;
    }

    @Override
    public byte[] read(long offset, int length) {
      return file.read(delta.offset() + offset, length);
    }

    @Override
    public boolean isCold() {
      return file.isCold();
    }

    @Override
    public void prefetch(long offset, int length) {
      file.prefetch(delta.offset() + offset, length);
    }

    @Override
    public void reportDamage() {
      host.loop.execute(() -> host.damaged.accept(delta));
    }

    @Override
    public String toString() {
      return "the checkpoint file " + delta.file();
    }
  }
}
