package dev.dunlin.backup;

import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.machine.protocol.HashRange;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The list of a backup's files, which is written last. This is a stored format: see
 * docs/internals/formats.md.
 *
 * @param id random, and the same in a restore's messages
 * @param cluster the id of the cluster that was saved
 * @param version the one that every table is saved at
 * @param startedAt by the clock of the command's machine
 * @param data the files of blocks, in format 1
 * @param shards what format 2 has in their place
 */
public record BackupManifest(
    String id,
    String cluster,
    long version,
    String startedAt,
    Entry catalog,
    List<Entry> data,
    List<SavedShard> shards) {
  public BackupManifest {
    shards = Objects.requireNonNullElse(shards, List.of());
  }

  /** One file. */
  public record Entry(String name, long bytes, String sha256) {}

  /**
   * One replica's segments of a shard.
   *
   * @param replica the node's address. The next backup asks it first, since its segments are these
   */
  public record SavedShard(
      int id,
      long firstHash,
      long lastHash,
      long cut,
      String replica,
      List<SavedSegment> segments) {
    static SavedShard of(Backups.HeldShard held, String replica, List<SavedSegment> segments) {
      HashRange range = held.range();
      return new SavedShard(
          held.id().number(), range.first(), range.last(), held.cut(), replica, segments);
    }

    HashRange range() {
      return new HashRange(firstHash, lastHash);
    }

    Backups.HeldShard asHeld() {
      return new Backups.HeldShard(
          new ShardId(id),
          range(),
          cut,
          segments.stream()
              .map(each ->
                  new Backups.HeldSegment(each.bytes(), each.directoryBytes(), each.mixed()))
              .toList());
    }

    List<Entry> files() {
      return segments.stream().flatMap(segment -> segment.files().stream()).toList();
    }

    long bytes() {
      return segments.stream().mapToLong(SavedSegment::bytes).sum();
    }
  }

  /** A segment's bytes are those of its files, one after another. */
  public record SavedSegment(int directoryBytes, boolean mixed, List<Entry> files) {
    long bytes() {
      return files.stream().mapToLong(Entry::bytes).sum();
    }
  }

  /** All that a restore reads, of which earlier backups may have written most. */
  public List<Entry> files() {
    return Stream.of(
            Stream.of(catalog),
            data.stream(),
            shards.stream().flatMap(shard -> shard.files().stream()))
        .flatMap(Function.identity())
        .toList();
  }

  public long bytes() {
    return files().stream().mapToLong(Entry::bytes).sum();
  }
}
