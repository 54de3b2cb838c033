package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.cli.shell.CopyData;
import dev.dunlin.cli.shell.Script;
import dev.dunlin.cli.shell.Shell;
import dev.dunlin.node.Address;
import java.io.ByteArrayInputStream;
import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code dunlin sql}. */
@Command(
    name = "sql",
    description = {
      "Run SQL from -c and -f in their order, or else from a prompt or the standard input.",
      "Except at a prompt, the first error ends the command, which then exits with 1."
    })
final class SqlCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--connect",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The nodes to try. Default: 127.0.0.1:6432.")
  private @Nullable List<Address> nodes;

  @ArgGroup(multiplicity = "0..*")
  private List<Source> sources = new ArrayList<>();

  /** Exactly one of the two is given. */
  static final class Source {
    @Option(names = "-c", paramLabel = "SQL", description = "Run these statements.")
    private @Nullable String sql;

    @Option(names = "-f", paramLabel = "FILE", description = "Run the statements in this file.")
    private @Nullable Path file;
  }

  @Override
  public Integer call() throws IOException, SQLException {
    for (Source source : sources) {
      // The JVM puts this character in place of bytes that the locale cannot read.
      if (source.sql != null && source.sql.contains("\uFFFD")) {
        throw new CommandFailure(
            "the text of -c is not in the locale's encoding: set LC_ALL=C.UTF-8, or use -f");
      }
      if (source.file != null
          && (!Files.isReadable(source.file) || Files.isDirectory(source.file))) {
        throw new CommandFailure("cannot read the file " + source.file);
      }
    }
    try (Shell shell = connect()) {
      return run(shell) ? 0 : 1;
    }
  }

  private Shell connect() {
    String addresses =
        Objects.requireNonNullElse(nodes, List.of(Address.loopback(ClusterOptions.PORT_DEFAULT)))
            .stream()
            .map(Address::toString)
            .collect(Collectors.joining(","));
    CommandLine command = requireNonNull(spec).commandLine();
    try {
      return Shell.connect(addresses, command.getOut(), command.getErr());
    } catch (SQLException e) {
      if (String.valueOf(e.getSQLState()).startsWith("28")) {
        throw new CommandFailure("cannot log in to " + addresses + ": " + e.getMessage(), e);
      }
      throw new CommandFailure(
          "cannot connect to %s (%s): start a cluster with `dunlin cluster start`, or name a node with --connect"
              .formatted(addresses, Objects.requireNonNullElse(e.getCause(), e).getMessage()),
          e);
    }
  }

  private boolean run(Shell shell) throws IOException, SQLException {

    if (sources.isEmpty()) {
      if (Optional.ofNullable(System.console()).filter(Console::isTerminal).isEmpty()) {
        return run(shell, System.in, "stdin", isInputAFile());
      }
      try (Terminal terminal = TerminalBuilder.builder().system(true).dumb(true).build()) {
        return shell.interact(terminal);
      }
    }
    for (Source source : sources) {
      if (!run(shell, source)) {
        return false;
      }
    }
    return true;
  }

  private static boolean run(Shell shell, Source source) throws IOException {
    if (source.file == null) {
      byte[] sql = requireNonNull(source.sql).getBytes(StandardCharsets.UTF_8);
      return shell.run(
          Script.of(new ByteArrayInputStream(sql)),
          "",
          () -> isInputAFile() ? CopyData.of(System.in) : CopyData.ofPipe(System.in),
          true);
    }
    try (InputStream bytes = Files.newInputStream(source.file)) {
      return run(shell, bytes, source.file.toString(), Files.isRegularFile(source.file));
    }
  }

  private static boolean isInputAFile() {
    return Files.isRegularFile(Path.of("/dev/stdin"));
  }

  private static boolean run(Shell shell, InputStream bytes, String name, boolean isFile)
      throws IOException {
    Script script = isFile ? Script.of(bytes) : Script.ofPipe(bytes);
    return shell.run(script, name, () -> CopyData.following(script), isFile);
  }
}
