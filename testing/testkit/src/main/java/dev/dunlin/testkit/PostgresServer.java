package dev.dunlin.testkit;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipalNotFoundException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A real PostgreSQL for tests to compare with. There is one for each JVM. It starts on first use,
 * listens on loopback only, and is stopped and deleted when the JVM exits.
 */
public final class PostgresServer {
  private static final String USER = "dunlin";
  private static final int START_ATTEMPTS = 3;
  private static final List<String> INSTALL_FOLDERS =
      List.of("/usr/lib/postgresql", "/opt/homebrew/opt", "/usr/local/opt");

  private static @Nullable PostgresServer shared;

  private final Path programs;
  private final Path folder;
  private final Optional<String> account;
  private final String password = UUID.randomUUID().toString();
  private final AtomicLong databases = new AtomicLong();
  private int port;

  private PostgresServer() throws IOException {
    programs = findPrograms();
    folder = Files.createTempDirectory("dunlin-postgres");
    // PostgreSQL refuses to run as root.
    account =
        System.getProperty("user.name").equals("root")
            ? Optional.of(handOver(folder))
            : Optional.empty();
  }

  /** Fails, and never skips, if PostgreSQL is not installed. */
  public static synchronized PostgresServer shared() {
    if (shared == null) {
      shared = separate();
    }
    return shared;
  }

  /** One more server, for tests that crash it or change its settings. */
  public static PostgresServer separate() {
    try {
      PostgresServer server = new PostgresServer();
      Runtime.getRuntime().addShutdownHook(new Thread(server::stop));
      server.start();
      return server;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends it with no checkpoint, and starts it on the same port. */
  public void crash() throws IOException {
    if (!run("pg_ctl", "restart", "-D", "data", "-l", "log", "--wait", "--mode=immediate")) {
      throw failure("PostgreSQL did not start again", "log");
    }
  }

  /** Starts it again as a standby, and promotes that, which begins a new timeline. */
  public void failOver() throws IOException {
    Files.createFile(folder.resolve("data/standby.signal"));
    crash();
    if (!run("pg_ctl", "promote", "-D", "data", "--wait")) {
      throw failure("PostgreSQL was not promoted", "log");
    }
  }

  /** Starts it again, and from then on it takes only connections with TLS. */
  public void requireTls(String certificatePem, String keyPem) throws IOException {
    Path data = folder.resolve("data");
    Files.writeString(data.resolve("server.crt"), certificatePem);
    Path key = Files.writeString(data.resolve("server.key"), keyPem);
    Files.setOwner(key, Files.getOwner(data));
    Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-------"));
    Files.writeString(data.resolve("postgresql.auto.conf"), "ssl = on\n");
    Files.writeString(data.resolve("pg_hba.conf"), "hostssl all all 127.0.0.1/32 scram-sha-256\n");
    crash();
  }

  /** Copies its files while it is stopped, as a snapshot of its volume would. */
  public void copyFiles() throws IOException {
    copyWhileStopped("data", "copy");
  }

  /** Puts back what {@link #copyFiles} has kept. The timeline stays the same. */
  public void restoreFiles() throws IOException {
    copyWhileStopped("copy", "data");
  }

  private void copyWhileStopped(String from, String to) throws IOException {
    if (!run("pg_ctl", "stop", "-D", "data", "--wait", "--mode=immediate")) {
      throw failure("PostgreSQL did not stop", "log");
    }
    Path source = folder.resolve(from);
    Path target = folder.resolve(to);
    delete(Files.createDirectories(target));
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    crash();
  }

  private static void delete(Path tree) throws IOException {
    try (Stream<Path> paths = Files.walk(tree)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  /** A connection to a new, empty database, in the C collation and in UTC. */
  public Connection connect() throws SQLException {
    return connect("");
  }

  /**
   * As {@link #connect()}, with options of the JDBC driver, such as {@code prepareThreshold=-1}.
   */
  public Connection connect(String options) throws SQLException {
    String database = "test_" + databases.incrementAndGet();
    try (Connection admin = open("postgres");
        Statement statement = admin.createStatement()) {
      statement.execute("CREATE DATABASE " + database);
    }
    Connection connection = open(database + "?" + options);
    // The driver starts each session in the JVM's own zone.
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TIME ZONE 'UTC'");
    }
    return connection;
  }

  /** The variables with which another program reaches a connection's database. */
  public Map<String, String> environment(Connection connection) throws SQLException {
    return Map.of(
        "PGHOST",
        "127.0.0.1",
        "PGPORT",
        Integer.toString(port),
        "PGDATABASE",
        connection.getCatalog(),
        "PGUSER",
        USER,
        "PGPASSWORD",
        password);
  }

  /** A connection to a database that exists. */
  public Connection open(String database) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/" + database, USER, password);
  }

  private void start() throws IOException {
    Files.writeString(folder.resolve("password"), password);
    if (!run(
        "initdb",
        "-D",
        "data",
        "-U",
        USER,
        "--pwfile=password",
        "--auth=scram-sha-256",
        "--locale=C",
        "--lc-ctype=C.UTF-8",
        "--encoding=UTF8",
        "--no-sync")) {
      throw failure("initdb failed", "output");
    }
    // Another process may take the port between our finding it free and the server's binding it.
    for (int attempt = 0; attempt < START_ATTEMPTS; attempt++) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        port = socket.getLocalPort();
      }
      String settings =
          "-p "
              + port
              + " -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c timezone=UTC"
              + " -c wal_level=logical -c wal_writer_delay=10ms"
              + " -c fsync=off -c synchronous_commit=off -c full_page_writes=off -c jit=off -c log_min_messages=fatal";
      if (run(
          "pg_ctl",
          "start",
          "-D",
          "data",
          "-l",
          "log",
          "--wait",
          "--timeout=120",
          "-o",
          settings)) {
        return;
      }
    }
    throw failure("PostgreSQL did not start", "log");
  }

  private void stop() {
    try {
      run("pg_ctl", "stop", "-D", "data", "--wait", "--mode=immediate");
      delete(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs one of PostgreSQL's programs in the server's folder, and says whether it succeeded. */
  private boolean run(String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    account.ifPresent(name ->
        command.addAll(List.of("setpriv", "--reuid=" + name, "--regid=65534", "--clear-groups")));
    command.add(programs.resolve(program).toString());
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("output").toFile());
    builder.environment().put("LC_ALL", "C");
    return builder.start().onExit().join().exitValue() == 0;
  }

  private IllegalStateException failure(String what, String logName) throws IOException {
    return new IllegalStateException(what + ":\n" + Files.readString(folder.resolve(logName)));
  }

  /** Gives a folder to an unprivileged account, and returns that account's name. */
  private static String handOver(Path folder) throws IOException {
    try {
      return handOver(folder, "postgres");
    } catch (UserPrincipalNotFoundException _) {
      return handOver(folder, "nobody");
    }
  }

  private static String handOver(Path folder, String account) throws IOException {
    Files.setOwner(
        folder,
        folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(account));
    return account;
  }

  private static Path findPrograms() throws IOException {
    List<Path> candidates = new ArrayList<>();
    Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .map(Path::of)
        .forEach(candidates::add);
    for (String parent : INSTALL_FOLDERS) {
      if (Files.isDirectory(Path.of(parent))) {
        try (Stream<Path> installs = Files.list(Path.of(parent))) {
          installs.sorted().forEach(install -> candidates.add(install.resolve("bin")));
        }
      }
    }
    // Packages of the client alone may have initdb with no server beside it.
    return candidates.stream()
        .filter(bin ->
            Stream.of("initdb", "pg_ctl", "postgres")
                .allMatch(name -> Files.isExecutable(bin.resolve(name))))
        .map(Path::toAbsolutePath)
        .findFirst()
        .orElseThrow(() ->
            new IllegalStateException(
                "The tests compare answers with PostgreSQL, but its initdb is not on PATH or under "
                    + INSTALL_FOLDERS
                    + ". Install it with `apt-get install postgresql` or `brew install postgresql@15`."));
  }
}
