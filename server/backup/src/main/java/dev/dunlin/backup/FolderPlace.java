package dev.dunlin.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** A folder. Only its owner may read the files, which hold secrets. */
record FolderPlace(Path folder) implements Place {
  @Override
  public boolean isEmpty() {
    return list("").isEmpty();
  }

  @Override
  public List<String> list(String start) {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith(start))
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException failure) {
      throw failed("list " + folder, failure);
    }
  }

  /** Only one writer can have the draft, and with no option a move refuses to replace a file. */
  @Override
  public void create(String name, byte[] contents) {
    write(name, folder.resolve(name + ".draft"), contents);
  }

  /** A node that was killed may have left its draft. */
  @Override
  public void put(String name, byte[] contents) {
    write(
        name,
        folder.resolve(name + "." + UUID.randomUUID() + ".draft"),
        contents,
        StandardCopyOption.ATOMIC_MOVE);
  }

  private void write(String name, Path draft, byte[] contents, CopyOption... move) {
    try {
      createFolder(folder);
      try (FileChannel file =
          FileChannel.open(
              draft,
              Set.of(CREATE_NEW, WRITE),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
        for (ByteBuffer rest = ByteBuffer.wrap(contents); rest.hasRemaining(); ) {
          file.write(rest);
        }
        file.force(true);
      }
      try {
        Files.move(draft, folder.resolve(name), move);
      } catch (FileAlreadyExistsException taken) {
        Files.delete(draft);
        throw taken;
      }
      sync(folder);
    } catch (IOException failure) {
      throw failed("write " + folder.resolve(name), failure);
    }
  }

  @Override
  public Optional<byte[]> read(String name) {
    try {
      return Optional.of(Files.readAllBytes(folder.resolve(name)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException failure) {
      throw failed("read " + folder.resolve(name), failure);
    }
  }

  @Override
  public Optional<byte[]> read(String name, long offset, int length) {
    try (InputStream in = Files.newInputStream(folder.resolve(name))) {
      var _ = in.skip(offset);
      return Optional.of(in.readNBytes(length));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException failure) {
      throw failed("read " + folder.resolve(name), failure);
    }
  }

  @Override
  public OptionalLong length(String name) {
    try {
      return OptionalLong.of(Files.size(folder.resolve(name)));
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    } catch (IOException failure) {
      throw failed("read " + folder.resolve(name), failure);
    }
  }

  @Override
  public void delete(String name) {
    try {
      Files.deleteIfExists(folder.resolve(name));
    } catch (IOException failure) {
      throw failed("delete " + folder.resolve(name), failure);
    }
  }

  @Override
  public Map<String, String> settings() {
    return Map.of();
  }

  @Override
  public void close() {}

  @Override
  public String toString() {
    return folder.toString();
  }

  /** A new folder survives a power cut only once its parent is synced. */
  private static void createFolder(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      Path parent = requireNonNull(path.getParent());
      createFolder(parent);
      Files.createDirectories(path);
      sync(parent);
    }
  }

  private static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  private static BackupException failed(String what, IOException failure) {
    return new BackupException("could not %s: %s".formatted(what, failure));
  }
}
