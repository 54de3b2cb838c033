package dev.dunlin.backup;

import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A prefix in a bucket of S3, or of a store with the same API.
 *
 * <p>The client is given its endpoint, region, credentials and defaults, and no profile. Without
 * any one of those, the SDK would look for it at the cloud's metadata address.
 */
final class S3Place implements Place {
  static final String SCHEME = "s3://";

  /** The pauses between so many attempts add up to 70 s, for each request by itself. */
  private static final int ATTEMPTS_MAX = 23;

  /** The SDK's own pauses are random, and could all be short. */
  private static final BackoffStrategy PAUSES =
      BackoffStrategy.exponentialDelayWithoutJitter(Duration.ofMillis(100), Duration.ofSeconds(4));

  private static final List<String> VARIABLES =
      List.of(
          "AWS_REGION",
          "AWS_ENDPOINT_URL",
          "AWS_ACCESS_KEY_ID",
          "AWS_SECRET_ACCESS_KEY",
          "AWS_SESSION_TOKEN");

  private final String bucket;

  /** Empty, or ends with a slash. */
  private final String prefix;

  private final Map<String, String> settings = new TreeMap<>();
  private final S3Client client;

  S3Place(String text, Map<String, String> environment) {
    String[] parts = text.substring(SCHEME.length()).split("/", 2);
    bucket = parts[0];
    String path = parts.length == 1 ? "" : parts[1];
    prefix = path.isEmpty() || path.endsWith("/") ? path : path + "/";
    if (bucket.isEmpty()) {
      throw new BackupException("'%s' names no bucket".formatted(text));
    }
    for (String variable : VARIABLES) {
      find(environment, variable).ifPresent(value -> settings.put(variable, value));
    }
    String region = require(environment, "AWS_REGION");
    client =
        S3Client.builder()
            .credentialsProvider(StaticCredentialsProvider.create(credentials(environment)))
            .region(Region.of(region))
            .endpointOverride(
                endpoint(
                    find(environment, "AWS_ENDPOINT_URL")
                        .orElse("https://s3.%s.amazonaws.com".formatted(region))))
            .forcePathStyle(true)
            .defaultsMode(DefaultsMode.LEGACY)
            .overrideConfiguration(overrides ->
                overrides
                    .defaultProfileFile(ProfileFile.aggregator().build())
                    .addExecutionInterceptor(new WholeAnswers())
                    .retryStrategy(retries()))
            // Many stores refuse the SDK's trailing checksums, and the manifest has our own.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .build();
  }

  @Override
  public boolean isEmpty() {
    try {
      return client
          .listObjectsV2(request -> request.bucket(bucket).prefix(prefix).maxKeys(2))
          .contents()
          .stream()
          // Consoles show a folder by an object with the folder's own name.
          .allMatch(object -> object.key().equals(prefix));
    } catch (SdkException failure) {
      throw failed("list", "", failure);
    }
  }

  @Override
  public void create(String name, byte[] contents) {
    try {
      client.putObject(
          request -> request.bucket(bucket).key(prefix + name).ifNoneMatch("*"),
          RequestBody.fromBytes(contents));
    } catch (SdkException failure) {
      // A try whose answer was lost may have saved it.
      boolean isOwn =
          failure instanceof S3Exception refusal
              && refusal.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED
              && read(name).filter(found -> Arrays.equals(found, contents)).isPresent();
      if (!isOwn) {
        throw failed("write", name, failure);
      }
    }
  }

  @Override
  public void put(String name, byte[] contents) {
    try {
      client.putObject(
          request -> request.bucket(bucket).key(prefix + name), RequestBody.fromBytes(contents));
    } catch (SdkException failure) {
      throw failed("write", name, failure);
    }
  }

  @Override
  public Optional<byte[]> read(String name) {
    return get(name, null);
  }

  @Override
  public Optional<byte[]> read(String name, long offset, int length) {
    return get(name, "bytes=" + offset + "-" + (offset + length - 1));
  }

  @Override
  public OptionalLong length(String name) {
    try {
      return OptionalLong.of(
          client.headObject(request -> request.bucket(bucket).key(prefix + name)).contentLength());
    } catch (NoSuchKeyException _) {
      return OptionalLong.empty();
    } catch (SdkException failure) {
      throw failed("read", name, failure);
    }
  }

  @Override
  public List<String> list(String start) {
    try {
      return client
          .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix + start))
          .contents()
          .stream()
          .map(object -> object.key().substring(prefix.length()))
          .toList();
    } catch (SdkException failure) {
      throw failed("list", "", failure);
    }
  }

  @Override
  public void delete(String name) {
    try {
      client.deleteObject(request -> request.bucket(bucket).key(prefix + name));
    } catch (SdkException failure) {
      throw failed("delete", name, failure);
    }
  }

  @Override
  public Map<String, String> settings() {
    return settings;
  }

  private Optional<byte[]> get(String name, @Nullable String range) {
    try {
      return Optional.of(
          client
              .getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name).range(range))
              .asByteArrayUnsafe());
    } catch (NoSuchKeyException _) {
      return Optional.empty();
    } catch (SdkException failure) {
      throw failed("read", name, failure);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  @Override
  public String toString() {
    return SCHEME + bucket + "/" + prefix;
  }

  /** The SDK's circuit breaker is one budget for all workers, which many of them empty at once. */
  private static RetryStrategy retries() {
    return AwsRetryStrategy.standardRetryStrategy().toBuilder()
        .circuitBreakerEnabled(false)
        .maxAttempts(ATTEMPTS_MAX)
        .backoffStrategy(PAUSES)
        .throttlingBackoffStrategy(PAUSES)
        .retryOnException(S3Place::isRace)
        .build();
  }

  /**
   * S3 asks for another try of a conditional write that has met another, and the SDK makes none.
   */
  private static boolean isRace(Throwable failure) {
    return failure instanceof S3Exception refusal
        && refusal.awsErrorDetails() != null
        && "ConditionalRequestConflict".equals(refusal.awsErrorDetails().errorCode());
  }

  private BackupException failed(String verb, String name, SdkException failure) {
    return new BackupException(
        "could not %s %s%s: %s".formatted(verb, this, name, failure.getMessage()));
  }

  private static AwsCredentials credentials(Map<String, String> environment) {
    String key = require(environment, "AWS_ACCESS_KEY_ID");
    String secret = require(environment, "AWS_SECRET_ACCESS_KEY");
    return find(environment, "AWS_SESSION_TOKEN")
        .<AwsCredentials>map(token -> AwsSessionCredentials.create(key, secret, token))
        .orElseGet(() -> AwsBasicCredentials.create(key, secret));
  }

  private static URI endpoint(String text) {
    try {
      URI endpoint = new URI(text);
      if (endpoint.getHost() != null
          && List.of("http", "https").contains(String.valueOf(endpoint.getScheme()))) {
        return endpoint;
      }
    } catch (URISyntaxException _) {
      // It gets the same message.
    }
    throw new BackupException(
        "'%s' is no endpoint, such as https://host:9000: check AWS_ENDPOINT_URL and AWS_REGION"
            .formatted(text));
  }

  private static Optional<String> find(Map<String, String> environment, String variable) {
    return Optional.ofNullable(environment.get(variable)).filter(value -> !value.isEmpty());
  }

  private static String require(Map<String, String> environment, String variable) {
    return find(environment, variable)
        .orElseThrow(() ->
            new BackupException(
                "an s3:// place needs the variable %s. Nothing else is searched for it"
                    .formatted(variable)));
  }
}
