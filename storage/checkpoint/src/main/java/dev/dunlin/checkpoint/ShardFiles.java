package dev.dunlin.checkpoint;

import dev.dunlin.core.Lists;
import dev.dunlin.core.ShardId;
import dev.dunlin.overlay.Histories;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One shard's files, and those that it has inherited. It lets go of each when its last user does.
 */
final class ShardFiles {
  enum Kind {
    /** Short deltas, each after its header. */
    PACK,
    /** One long or merged delta, and then its header, which is written once the rest is synced. */
    DELTA,
    /** The scratch of a compaction in format 4, which is only deleted. */
    SPILL
  }

  record Name(ShardId shard, long number, Kind kind) {
    private static final Pattern FORM =
        Pattern.compile("shard-(\\d{1,9})-(\\d{1,18})\\.(pack|delta|spill)");

    static Optional<Name> parse(String file) {
      Matcher parts = FORM.matcher(file);
      return parts.matches()
          ? Optional.of(
              new Name(
                  new ShardId(Integer.parseInt(parts.group(1))),
                  Long.parseLong(parts.group(2)),
                  Kind.valueOf(parts.group(3).toUpperCase(Locale.ROOT))))
          : Optional.empty();
    }

    String file() {
      return String.format(
          Locale.ROOT,
          "shard-%05d-%012d.%s",
          shard.number(),
          number,
          kind.name().toLowerCase(Locale.ROOT));
    }
  }

  /**
   * A pack ends early at a boundary of about this many deltas, once it has this part of its size.
   */
  private static final int ALIGNED_DELTAS = 4;

  private static final int SHORT_PACK_PART = 32;

  private final Host host;
  final ShardId shard;
  private final Map<String, Integer> users = new TreeMap<>();

  /** Never a pack of an earlier process, whose end may be torn. */
  private @Nullable String pack;

  private long packSettled;
  private boolean discarded;

  ShardFiles(Host host, ShardId shard) {
    this.host = host;
    this.shard = shard;
  }

  Histories histories() {
    return host.histories;
  }

  long size(String file) {
    return host.disk.size(file);
  }

  boolean isEmpty() {
    return users.isEmpty();
  }

  /** Makes an empty file, with the caller as its user. */
  String create(Kind kind) {
    String file = new Name(shard, host.nextNumber(), kind).file();
    host.disk.append(file, new byte[0]);
    retain(file);
    return file;
  }

  void retain(String file) {
    if (users.merge(file, 1, Integer::sum) == 1) {
      host.share(file);
    }
  }

  void release(String file) {
    if (!discarded && users.merge(file, -1, Integer::sum) == 0) {
      users.remove(file);
      host.letGo(file);
    }
  }

  /** Drops what is cached of a delta. */
  void forget(Delta delta) {
    host.open.forget(delta);
  }

  /** Runs {@code done} once all that was written is synced, unless the shard is discarded first. */
  void sync(Runnable done) {
    host.disk.sync(() -> {
      if (!discarded) {
        done.run();
      }
    });
  }

  /** A killed process leaves bytes that can be read, and that a power cut would still take. */
  void syncInherited(String file, Runnable done) {
    host.disk.append(file, new byte[0]);
    sync(done);
  }

  /** Adds a delta to the open pack. {@code synced} must retain the file if it wants it kept. */
  void pack(Label label, List<byte[]> contents, Consumer<Delta> synced) {
    if (pack != null && host.disk.size(pack) >= host.settings.packBytes()) {
      closePack();
    }
    if (pack == null) {
      pack = create(Kind.PACK);
    }
    String file = pack;
    byte[] header = new Header(host.cluster(), shard, label, packSettled).encode();
    Delta delta = new Delta(label, file, host.disk.size(file) + Header.BYTES);
    host.disk.appendAll(file, Lists.concat(List.of(header), contents));
    retain(file);
    sync(() -> {
      if (file.equals(pack)) {
        packSettled = delta.offset() + label.length();
      }
      synced.accept(delta);
      release(file);
    });
    // Merges end at such boundaries. A pack across one would outlast its merged deltas.
    Span span = label.span();
    if (host.disk.size(file) >= host.settings.packBytes() / SHORT_PACK_PART
        && span.rank() >= ALIGNED_DELTAS * (span.through() - span.after())) {
      closePack();
    }
  }

  /** Ends a file that holds one delta's contents, and lets go of it after {@code synced}. */
  void seal(String file, Label label, Consumer<Delta> synced) {
    sync(() -> {
      host.disk.append(file, new Header(host.cluster(), shard, label, 0).encode());
      sync(() -> {
        synced.accept(new Delta(label, file, 0));
        release(file);
      });
    });
  }

  /** The next short delta starts a new pack, so that this one can go once its own are merged. */
  void closePack() {
    if (pack != null) {
      release(pack);
      pack = null;
      packSettled = 0;
    }
  }

  void discard() {
    discarded = true;
    users.keySet().forEach(host::letGo);
    users.clear();
  }
}
