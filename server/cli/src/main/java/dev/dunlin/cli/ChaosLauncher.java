package dev.dunlin.cli;

import dev.dunlin.chaos.fault.Launcher;
import dev.dunlin.node.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Gives a chaos run the same node processes that {@code cluster start} would. */
record ChaosLauncher(Path directory, ClusterSettings settings) implements Launcher {
  ChaosLauncher {
    settings.adoptLogin();
  }

  @Override
  public int firstPort() {
    return settings.port();
  }

  @Override
  public Path folder(int node) {
    return process(node).folder();
  }

  @Override
  public Path logFile(int node) {
    return process(node).logFile();
  }

  @Override
  public Process launch(int node, List<String> javaOptions, String advertise, List<String> join)
      throws IOException {
    return process(node)
        .launch(javaOptions, Address.parse(advertise), join.stream().map(Address::parse).toList());
  }

  @Override
  public Optional<String> command(String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int status = Main.commandLine().setOut(writer).setErr(writer).execute(arguments);
    return status == 0 ? Optional.empty() : Optional.of(output.toString());
  }

  private NodeProcess process(int node) {
    return new NodeProcess(directory, node, settings);
  }
}
