package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The parts of a command that starts another JVM for nodes. */
final class NodeJvm {
  private static final String OPTIONS_FILE = "node-jvm.options";
  private static final String MAIN_JAR = "dunlin.jar";

  private NodeJvm() {}

  static String executable() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /** The options that the launcher script gives a node. */
  static List<String> options() throws IOException {
    try (InputStream in = requireNonNull(NodeJvm.class.getResourceAsStream(OPTIONS_FILE))) {
      return parseOptions(new String(in.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  /** Those of the build in this folder. */
  static List<String> options(Path jars) throws IOException {
    return parseOptions(Files.readString(jars.resolve(OPTIONS_FILE)));
  }

  /** Gives the full path of a build's folder. Throws if it is not one. */
  static Path checkBuild(Path jars) {
    if (!Files.isReadable(jars.resolve(MAIN_JAR))
        || !Files.isReadable(jars.resolve(OPTIONS_FILE))) {
      throw new IllegalArgumentException(
          "%s lacks %s or %s: name a package's lib folder, or a folder in a checkout's .build"
              .formatted(jars, MAIN_JAR, OPTIONS_FILE));
    }
    return jars.toAbsolutePath();
  }

  /** That of the build in this folder. The jar's manifest names the rest. */
  static String classPath(Path jars) {
    return jars.resolve(MAIN_JAR).toString();
  }

  static String classPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .filter(entry -> !entry.isEmpty())
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static List<String> parseOptions(String text) {
    return text.lines().filter(line -> line.startsWith("-")).toList();
  }
}
