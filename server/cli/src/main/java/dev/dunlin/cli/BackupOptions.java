package dev.dunlin.cli;

import dev.dunlin.backup.BackupException;
import dev.dunlin.backup.BackupManifest;
import dev.dunlin.backup.Place;
import dev.dunlin.client.Login;
import dev.dunlin.core.SqlException;
import dev.dunlin.node.Address;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** What {@code backup} and {@code restore} share, as a mixin. */
final class BackupOptions {
  static final String S3_HELP =
      "%nAn s3:// place needs AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. It also takes"
          + " AWS_SESSION_TOKEN, and AWS_ENDPOINT_URL for a store other than AWS.";

  interface Job {
    BackupManifest run(
        List<String> contacts, Optional<Login> login, Place place, Consumer<String> report)
        throws InterruptedException;
  }

  @Option(
      names = "--connect",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Any live member. Default: ${DEFAULT-VALUE}.",
      defaultValue = "127.0.0.1:" + ClusterOptions.PORT_DEFAULT)
  private List<Address> contacts = List.of();

  void run(Job job, String placeName, String done, PrintWriter out) throws InterruptedException {
    List<String> addresses = contacts.stream().map(Address::toString).toList();
    long startNanos = System.nanoTime();
    try (Place place = Place.of(placeName, System.getenv())) {
      BackupManifest manifest = job.run(addresses, Login.find(addresses), place, out::println);
      out.printf(
          "backup %s is %s: version %d, %,d rows, %,.1f MB, in %.1f s%n",
          manifest.id(),
          done,
          manifest.version(),
          manifest.rows(),
          manifest.bytes() / 1e6,
          Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 1e3);
    } catch (BackupException failure) {
      throw new CommandFailure(String.valueOf(failure.getMessage()));
    } catch (SqlException error) {
      throw new CommandFailure(
          error.getMessage() + (error.detail().isEmpty() ? "" : ". " + error.detail()));
    }
  }
}
