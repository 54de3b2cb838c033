package dev.dunlin.dist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** The package, unpacked in a folder of its own. */
record Unpacked(Path home) {
  static final String VERSION = System.getProperty("dunlin.version");
  static final Path JDK = Path.of(System.getProperty("java.home"));

  static Unpacked in(Path parent) throws Exception {
    return in(parent, "dunlin");
  }

  static Unpacked in(Path parent, String name) throws Exception {
    Path folder = Files.createDirectory(parent.resolve("a folder's name"));
    Path archive = Path.of("target", name + "-" + VERSION + ".tar.gz").toAbsolutePath();
    new Unpacked(folder).run("tar", "-xzf", archive);
    return new Unpacked(folder.resolve("dunlin-" + VERSION));
  }

  /** Gives the address of its first node. */
  Address startCluster() throws Exception {
    run("bin/dunlin", "cluster", "start", "--dir=c", "--nodes=3", "--port=0");
    String status = run("bin/dunlin", "cluster", "status", "--dir=c", "--json");
    return Address.parse(JsonMapper.shared().readTree(status).at("/nodes/0/address").asString());
  }

  void stopCluster() throws Exception {
    run("bin/dunlin", "cluster", "stop", "--dir=c");
  }

  String sql(Address node, String option, String value) throws Exception {
    return run("bin/dunlin", "sql", "--connect=" + node, option, value);
  }

  /** A command with no environment but the system's own programs and the JDK. */
  ProcessBuilder command(Object... words) {
    ProcessBuilder command =
        new ProcessBuilder(Arrays.stream(words).map(String::valueOf).toList())
            .directory(home.toFile())
            .redirectErrorStream(true);
    command.environment().clear();
    command.environment().putAll(Map.of("PATH", "/usr/bin:/bin", "JAVA_HOME", JDK.toString()));
    return command;
  }

  /** Returns the output of a command that must succeed. */
  String run(Object... words) throws IOException, InterruptedException {
    Process process = command(words).start();
    try (var reader = process.inputReader()) {
      String output = reader.readAllAsString();
      assertThat(process.waitFor()).as(output).isZero();
      return output;
    } finally {
      process.destroy();
    }
  }
}
