package dev.dunlin.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** The rule for a file that holds a key or a password. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Throws a {@link SqlException} if anybody but the file's owner may use it. */
  public static void checkPrivate(Path file) throws IOException {
    if (file.getFileSystem().supportedFileAttributeViews().contains("posix")
        && !PosixFilePermissions.toString(Files.getPosixFilePermissions(file)).endsWith("------")) {
      throw Login.refusal(
          "others than its owner may use %s: run chmod 600 %s".formatted(file, file));
    }
  }
}
