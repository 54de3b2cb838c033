package dev.dunlin.backup;

import java.util.List;

/**
 * The list of a backup's files, which is written last. This is a stored format: see
 * docs/internals/formats.md.
 *
 * @param id random, and the same in a restore's messages
 * @param cluster the id of the cluster that was saved
 * @param version the one that every table is saved at
 * @param startedAt by the clock of the command's machine
 */
public record BackupManifest(
    String id, String cluster, long version, String startedAt, Entry catalog, List<Entry> data) {

  /** One file. {@code rows} counts only the rows of users' tables. */
  public record Entry(String name, long bytes, String sha256, long rows) {}

  public long rows() {
    return data.stream().mapToLong(Entry::rows).sum();
  }

  public long bytes() {
    return catalog.bytes() + data.stream().mapToLong(Entry::bytes).sum();
  }
}
