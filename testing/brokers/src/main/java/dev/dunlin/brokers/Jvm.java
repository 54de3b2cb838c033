package dev.dunlin.brokers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A child process on this one's JDK and class path. It ends with this one. */
public record Jvm(Process process, Path log) implements AutoCloseable {
  private static final int LOG_TAIL_CHARS = 8000;

  /** {@code arguments} are the JVM's options, the main class and its own arguments. */
  public static Jvm start(Path folder, String name, List<String> arguments) throws IOException {
    return start(folder, name, arguments, Map.of());
  }

  /** The same, with more variables in its environment. */
  public static Jvm start(
      Path folder, String name, List<String> arguments, Map<String, String> environment)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+DisplayVMOutputToStderr",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.io.tmpdir=" + folder,
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(arguments);
    Path log = folder.resolve(name + ".log");
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(log.toFile());
    builder.environment().putAll(environment);
    Jvm jvm = new Jvm(builder.start(), log);
    Runtime.getRuntime().addShutdownHook(new Thread(jvm::close));
    return jvm;
  }

  /** Of all its threads, in user and kernel mode. */
  public double cpuSeconds() throws IOException {
    if (!process.isAlive()) {
      throw failure();
    }
    return (double) process.info().totalCpuDuration().orElseThrow().toMillis() / 1000;
  }

  public IOException failure() throws IOException {
    String text = Files.readString(log);
    return new IOException(
        "a process failed. The end of %s:%n%s"
            .formatted(
                log.getFileName(), text.substring(Math.max(0, text.length() - LOG_TAIL_CHARS))));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
