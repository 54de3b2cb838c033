package dev.dunlin.backup;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Where the files of backups are. Any thread may call. A failure is a {@link BackupException}, and
 * {@code toString} names the place for messages.
 */
public interface Place extends AutoCloseable {
  /** A folder or {@code s3://bucket/prefix}. The settings for S3 are AWS's usual variables. */
  static Place of(String text, Map<String, String> environment) {
    if (text.startsWith(S3Place.SCHEME)) {
      return new S3Place(text, environment);
    }
    if (text.isEmpty() || Pattern.compile("^\\w+://").matcher(text).find()) {
      throw new BackupException("'%s' is neither a folder nor s3://bucket/prefix".formatted(text));
    }
    return new FolderPlace(Path.of(text).toAbsolutePath());
  }

  /** Whether it has no file, or does not exist yet. */
  boolean isEmpty();

  /** Adds a file for good. It appears whole or not at all, and never takes another's place. */
  void create(String name, byte[] contents);

  /** Empty if there is no such file. */
  Optional<byte[]> read(String name);

  /** The same for a part of it. A file that ends early gives fewer bytes. */
  Optional<byte[]> read(String name, long offset, int length);

  OptionalLong length(String name);

  /** As {@link #create}, for a file whose name stands for its contents. It may be there already. */
  void put(String name, byte[] contents);

  /** The names that start so, in no order. */
  List<String> list(String start);

  /** It need not be there. */
  void delete(String name);

  /** What another machine needs beside its name, to open it with {@link #of}. */
  Map<String, String> settings();

  @Override
  void close();
}
