package dev.dunlin.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A folder on the machine of the command. Only its owner may read the files, which hold secrets.
 */
record FolderPlace(Path folder) implements Place {
  @Override
  public boolean isEmpty() {
    try (Stream<Path> files = Files.list(folder)) {
      return files.findAny().isEmpty();
    } catch (NoSuchFileException _) {
      return true;
    } catch (IOException failure) {
      throw failed("list " + folder, failure);
    }
  }

  @Override
  public void create(String name, byte[] contents) {
    Path draft = folder.resolve(name + ".draft");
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
      // With no option, a move refuses to replace a file.
      Files.move(draft, folder.resolve(name));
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
