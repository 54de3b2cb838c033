package dev.dunlin.cli;

import dev.dunlin.backup.BackupException;
import dev.dunlin.backup.Mover;
import dev.dunlin.backup.Place;
import dev.dunlin.client.Login;
import dev.dunlin.core.SqlException;
import dev.dunlin.node.Address;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** What {@code backup} and {@code restore} share, as a mixin. */
final class BackupOptions {
  static final String S3_HELP =
      "%nAn s3:// place needs AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. It also takes"
          + " AWS_SESSION_TOKEN, and AWS_ENDPOINT_URL for a store other than AWS.";

  static final String PLACE_HELP = "A folder, or s3://bucket/prefix.";

  /** Gives the line that says what it has done. */
  interface Job {
    String run(List<String> contacts, Optional<Login> login, Place place)
        throws InterruptedException;
  }

  interface PlaceJob {
    void run(Place place) throws InterruptedException;
  }

  @Option(
      names = "--connect",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Any live member. Default: ${DEFAULT-VALUE}.",
      defaultValue = "127.0.0.1:" + ClusterOptions.PORT_DEFAULT)
  private List<Address> contacts = List.of();

  /**
   * The speed then grows with the cluster. It is off because the keys to S3 would go to every node
   * unasked, and a folder is seldom shared. Turn it on wherever the nodes may reach the place, and
   * once a backup takes minutes. See journal/incremental-backups.md.
   */
  @Option(
      names = "--by-nodes",
      description =
          "The nodes write or read the files themselves, all at once. They get the keys to S3, or must all share the folder.")
  private boolean isByNodes;

  Mover mover() {
    return isByNodes ? Mover.NODES : Mover.COMMAND;
  }

  void run(Job job, String placeName, PrintWriter out) throws InterruptedException {
    List<String> addresses = contacts.stream().map(Address::toString).toList();
    long startNanos = System.nanoTime();
    in(
        placeName,
        place -> {
          String done = job.run(addresses, Login.find(addresses), place);
          out.printf(
              "%s, in %.1f s%n",
              done, Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 1e3);
        });
  }

  static String megabytes(long bytes) {
    return "%,.1f MB".formatted((double) bytes / 1e6);
  }

  static void in(String placeName, PlaceJob job) throws InterruptedException {
    try (Place place = Place.of(placeName, System.getenv())) {
      job.run(place);
    } catch (BackupException failure) {
      throw new CommandFailure(String.valueOf(failure.getMessage()));
    } catch (SqlException error) {
      throw new CommandFailure(
          error.getMessage() + (error.detail().isEmpty() ? "" : ". " + error.detail()));
    }
  }
}
