package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.client.Login;
import dev.dunlin.node.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code dunlin init}. */
@Command(name = "init", description = "Make a cluster's credentials.")
final class InitCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private CredentialsOptions options = new CredentialsOptions();

  @Override
  public Integer call() throws IOException {
    Credentials credentials = new Credentials(options.folder());
    credentials.create(Instant.now(), options.validity());
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .printf(
            "Made credentials in %s, valid until %s.%n"
                + "Give each node ca.crt, ca.key and admin.scram in a folder, as --credentials. Clients need only ca.crt.%n%s",
            options.folder(), credentials.end(), howToLogIn(options.folder()));
    return 0;
  }

  static String howToLogIn(Path folder) {
    return """
    To log in as %s, with psql or with dunlin's commands:
      export PGUSER=%1$s PGPASSFILE=%s PGSSLROOTCERT=%s PGSSLMODE=verify-full
    """
        .formatted(
            Login.ADMIN,
            quoted(folder.resolve(Login.PASSWORD_FILE)),
            quoted(folder.resolve(Login.ROOT_FILE)));
  }

  private static String quoted(Path file) {
    return "'" + file.toString().replace("'", "'\\''") + "'";
  }
}
