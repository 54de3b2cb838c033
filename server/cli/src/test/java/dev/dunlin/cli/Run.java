package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** One run of the command, in this JVM. */
record Run(int status, String out, String errors) {
  static Run dunlin(Object... arguments) {
    StringWriter out = new StringWriter();
    StringWriter errors = new StringWriter();
    int status =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(errors, true))
            .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
    return new Run(status, out.toString(), errors.toString());
  }

  /** Starts a cluster of small node processes on free ports. */
  static LocalCluster cluster(Path directory, int nodes, String... options) throws IOException {
    Stream<String> small =
        Stream.of(
            "--nodes=" + nodes,
            "--port=0",
            "--cores-per-node=1",
            "--memory-per-node=256m",
            "--grid-width=3",
            "--checkpoint-millis=300");
    start(directory, Stream.concat(small, Stream.of(options)).toArray(String[]::new))
        .assertSuccess();
    return LocalCluster.open(directory);
  }

  static Run start(Path folder, String... options) {
    return dunlin(
        Stream.concat(Stream.of("cluster", "start", "--dir=" + folder), Stream.of(options))
            .toArray());
  }

  /** Returns the output. */
  String assertSuccess() {
    assertThat(status).as(errors).isZero();
    return out;
  }

  void assertFailure(String reason) {
    assertThat(errors).contains(reason).doesNotContain("\tat ");
    assertThat(status).isNotZero();
  }

  static void signal(String name, NodeProcess node) throws Exception {
    long pid = node.process().orElseThrow().pid();
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor())
        .isZero();
  }
}
