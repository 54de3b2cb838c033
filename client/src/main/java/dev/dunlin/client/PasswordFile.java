package dev.dunlin.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads PostgreSQL's password file, whose lines are host:port:database:user:password. */
final class PasswordFile {
  private static final String FIELD = "((?:\\\\.|[^:\\\\])*+)";
  private static final Pattern LINE = Pattern.compile((FIELD + ":").repeat(4) + FIELD + ".*");
  private static final int BYTES_MAX = 1 << 20;

  private PasswordFile() {}

  /** The password on the first line that fits the user and any of the nodes. */
  static Optional<String> find(Path file, List<String> addresses, String user) {
    List<InetSocketAddress> nodes = addresses.stream().map(Nodes::parse).toList();
    return read(file)
        .lines()
        .map(LINE::matcher)
        .filter(Matcher::matches)
        .filter(line -> fits(line.group(3), "dunlin") && fits(line.group(4), user))
        .filter(line ->
            nodes.stream()
                .anyMatch(node ->
                    fits(line.group(1), node.getHostString().replaceAll("[\\[\\]]", ""))
                        && fits(line.group(2), Integer.toString(node.getPort()))))
        .map(line -> unescape(line.group(5)))
        .findFirst();
  }

  private static String read(Path file) {
    if (!Files.exists(file)) {
      return "";
    }
    try (InputStream in = Files.newInputStream(file)) {
      SecretFiles.checkPrivate(file);
      byte[] bytes = in.readNBytes(BYTES_MAX + 1);
      String text = new String(bytes, UTF_8);
      if (bytes.length > BYTES_MAX || text.contains("\0") || text.contains("\uFFFD")) {
        throw Login.refusal(file + " must be UTF-8 text of at most 1 MiB");
      }
      return text.replaceFirst("^\uFEFF", "");
    } catch (IOException e) {
      throw Login.refusal("cannot read " + file + ": " + e);
    }
  }

  private static boolean fits(String field, String value) {
    return field.equals("*") || unescape(field).equals(value);
  }

  private static String unescape(String field) {
    return field.replaceAll("\\\\(.)", "$1");
  }
}
