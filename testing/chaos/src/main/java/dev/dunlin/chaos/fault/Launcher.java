package dev.dunlin.chaos.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Starts the node processes of one cluster, and runs the operator's commands on it. */
public interface Launcher {
  /** Node i listens on loopback at this port + i. */
  int firstPort();

  Path folder(int node);

  Path logFile(int node);

  /** Starts a node, and does not wait for it. */
  Process launch(int node, List<String> javaOptions, String advertise, List<String> join)
      throws IOException;

  /** Runs a dunlin command, and gives what it printed if it failed. */
  Optional<String> command(String... arguments);
}
