package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.node.Credentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code dunlin rotate}. */
@Command(
    name = "rotate",
    description =
        "Take the next of the three steps that replace a cluster's authority while it runs.")
final class RotateCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private CredentialsOptions options = new CredentialsOptions();

  @Option(names = "--password", description = "Replace only the password of admin, in one step.")
  private boolean password;

  @Override
  public Integer call() throws IOException {
    Credentials credentials = new Credentials(options.folder());
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    String spread = "Copy the files to every node, and restart the nodes one at a time.";
    if (password) {
      // Refuses a folder that holds no credentials.
      credentials.end();
      credentials.newPassword();
      out.println(
          "admin has a new password. A node takes the old one until it restarts. " + spread);
      return 0;
    }
    out.println(
        switch (credentials.rotate(Instant.now(), options.validity())) {
          case TRUSTED ->
              "Step 1 of 3: a new authority is trusted. "
                  + spread
                  + " Give every client the new ca.crt. Then run this again.";
          case SWITCHED ->
              "Step 2 of 3: the new authority signs. " + spread + " Then run this again.";
          case FINISHED ->
              "Step 3 of 3: the old authority is no longer trusted. "
                  + spread
                  + " Give every client the new ca.crt.";
        });
    return 0;
  }
}
