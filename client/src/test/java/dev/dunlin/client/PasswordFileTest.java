package dev.dunlin.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where a login comes from, and password files as people save them. */
class PasswordFileTest {
  private static final List<String> NODES = List.of("db1:6432", "[::1]:6433");

  @TempDir Path folder;

  @Test
  void theFirstLineThatFitsAnyNodeCounts() throws IOException {
    String text =
        "# a comment\n\ndb1:5432:*:ann:port\ndb1:*:other:ann:database\n*:*:*:bob:bob's\n\\:\\:1:6433:dunlin:ann:a\\:b\\\\é\n*:*:*:*:any";
    for (String saved : List.of(text, text.replace("\n", "\r\n") + "\r\n")) {
      Path file = write(saved.getBytes(UTF_8));
      assertThat(PasswordFile.find(file, NODES, "ann")).contains("a:b\\é");
      assertThat(PasswordFile.find(file, NODES, "eve")).contains("any");
    }
    assertThat(PasswordFile.find(write("\uFEFF*:*:*:ann:x".getBytes(UTF_8)), NODES, "ann"))
        .contains("x");
    assertThat(PasswordFile.find(folder.resolve("missing"), NODES, "ann")).isEmpty();
  }

  @Test
  void aFileThatWillNotDoIsNamedAndNotQuoted() throws IOException {
    for (Charset charset : List.of(StandardCharsets.UTF_16, StandardCharsets.ISO_8859_1)) {
      Path file = write("*:*:*:ann:sésame".getBytes(charset));
      assertThatThrownBy(() -> PasswordFile.find(file, NODES, "ann"))
          .hasMessageContaining("must be UTF-8")
          .hasMessageNotContaining("same");
    }
    Path file = write("*:*:*:ann:x".getBytes(UTF_8));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    assertThatThrownBy(() -> PasswordFile.find(file, NODES, "ann"))
        .hasMessageContaining("chmod 600");
  }

  @Test
  void aPasswordIsNotUsedWithoutACertificateToCheckTheNodeBy() {
    assertThat(Login.find(NODES, Map.of("PGUSER", "ann", "PGPASSWORD", "for another database")))
        .isEmpty();
    assertThatThrownBy(() ->
            Login.find(
                NODES,
                Map.of(
                    "PGUSER", "ann", "PGSSLROOTCERT", "ca.crt", "PGPASSFILE", folder + "/missing")))
        .hasMessageContaining("found no password of ann");
  }

  private Path write(byte[] bytes) throws IOException {
    return Files.write(Files.createTempFile(folder, "pgpass", ""), bytes);
  }
}
