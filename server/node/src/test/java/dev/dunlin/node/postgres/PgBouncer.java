package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** A PgBouncer process in transaction mode, in front of one node. */
record PgBouncer(Process process, int port, Path folder) implements AutoCloseable {
  private static final Path DEBIAN_PROGRAM = Path.of("/usr/sbin/pgbouncer");

  static PgBouncer before(int nodePort) throws IOException {
    int port = Address.freeLoopbackRange(1).getFirst().port();
    Path folder = Files.createTempDirectory("pgbouncer");
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    Path users = Files.writeString(folder.resolve("users"), "\"admin\" \"\"\n");
    Path settings =
        Files.writeString(
            folder.resolve("pgbouncer.ini"),
            """
            [databases]
            dunlin = host=127.0.0.1 port=%d
            [pgbouncer]
            listen_addr = 127.0.0.1
            listen_port = %d
            unix_socket_dir =
            auth_type = trust
            auth_file = %s
            pool_mode = transaction
            ignore_startup_parameters = extra_float_digits
            log_connections = 0
            log_disconnections = 0
            %s
            """
                // It refuses to run as root.
                .formatted(
                    nodePort,
                    port,
                    users,
                    System.getProperty("user.name").equals("root") ? "user = nobody" : ""));
    String program = Files.exists(DEBIAN_PROGRAM) ? DEBIAN_PROGRAM.toString() : "pgbouncer";
    Process process =
        new ProcessBuilder(program, settings.toString()).redirectErrorStream(true).start();
    BufferedReader log = process.inputReader();
    assertThat(log.lines().anyMatch(line -> line.contains("process up"))).as("started").isTrue();
    return new PgBouncer(process, port, folder);
  }

  /** A statement that is prepared by name would stay on one of the pooler's connections. */
  Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/dunlin?user=admin&prepareThreshold=0");
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    org.assertj.core.util.Files.delete(folder.toFile());
  }
}
