package dev.dunlin.cli;

import dev.dunlin.node.Address;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * SeaweedFS on loopback, with one bucket. {@code ./dunlin test} puts its {@code weed} on the PATH.
 */
final class S3Server implements AutoCloseable {
  static final String BUCKET = "backups";

  private static final String KEY = "test";
  private static final String SECRET = "test-secret";
  private static final Duration START_WAIT = Duration.ofSeconds(90);
  private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

  /** For a test's own looks and damage. */
  final S3Client client;

  final int port;

  private final String endpoint;
  private final Process process;

  S3Server(Path folder) throws IOException, InterruptedException {
    Files.createDirectories(folder);
    Path identities =
        Files.writeString(
            folder.resolve("identities.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}\
            """
                .formatted(KEY, SECRET));
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-dir=" + folder,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=30",
                "-s3",
                "-s3.config=" + identities,
                "-s3.port.iceberg=0"));
    port = Address.freeLoopbackRange(2 * SERVICES.size()).getFirst().port();
    endpoint = "http://127.0.0.1:" + port;
    int next = port;
    for (String service : SERVICES) {
      command.add("-%s.port=%d".formatted(service, next++));
      command.add("-%s.port.grpc=%d".formatted(service, next++));
    }
    client =
        S3Client.builder()
            .endpointOverride(URI.create(endpoint))
            .region(Region.US_EAST_1)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY, SECRET)))
            .defaultsMode(DefaultsMode.LEGACY)
            .forcePathStyle(true)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .build();
    Path log = folder.resolve("log");
    process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    awaitBucket(log);
  }

  /** The variables of a command that uses this server. */
  Map<String, String> environment() {
    return environmentOf(endpoint);
  }

  static Map<String, String> environmentOf(String endpoint) {
    return Map.of(
        "AWS_ENDPOINT_URL", endpoint,
        "AWS_REGION", "us-east-1",
        "AWS_ACCESS_KEY_ID", KEY,
        "AWS_SECRET_ACCESS_KEY", SECRET);
  }

  void put(String key, byte[] contents) {
    client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(contents));
  }

  @Override
  public void close() {
    client.close();
    process.destroyForcibly().onExit().join();
  }

  private void awaitBucket(Path log) throws IOException, InterruptedException {
    for (long startNanos = System.nanoTime(); ; Thread.sleep(200)) {
      try {
        if (client.listBuckets().buckets().isEmpty()) {
          client.createBucket(request -> request.bucket(BUCKET));
        }
        put("ready", new byte[1]);
        return;
      } catch (SdkException failure) {
        if (!process.isAlive() || System.nanoTime() - startNanos > START_WAIT.toNanos()) {
          close();
          throw new AssertionError(Files.readString(log), failure);
        }
      }
    }
  }
}
