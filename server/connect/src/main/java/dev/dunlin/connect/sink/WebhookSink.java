package dev.dunlin.connect.sink;

import dev.dunlin.connect.upstream.JsonEndpoint;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.json.JsonCells;
import dev.dunlin.rows.json.JsonRow;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;

/**
 * Posts a relation's changes to a URL, each delivery in one request. A new writer starts at or
 * before the first version that has had no good answer. So whatever the order in which old and new
 * requests arrive, a receiver that skips the versions which it has seen gets each once.
 */
public final class WebhookSink {
  private static final int BODY_BYTES_WANTED = 256 << 10;
  private static final Duration ANSWER_WAIT = Duration.ofSeconds(30);
  private static final int BYTES_PER_SECOND_MIN = 100_000;
  private static final int SILENT_SECONDS_USUAL_MAX = 5;
  private static final int TOO_LARGE = 413;

  /** The JDK's client refuses a 204 that announces a body, and gives the status only so. */
  private static final String ANSWERED_204 =
      "java.io.IOException: unexpected content length header with 204 response";

  private final SinkHost host;
  private final SinkFeed feed;
  private final HttpClient client;
  private final RequestLimit limit;

  private WebhookSink(SinkHost host, SinkFeed feed, HttpClient client, RequestLimit limit) {
    this.limit = limit;
    this.host = host;
    this.feed = feed;
    this.client = client;
  }

  static void check(Connector sink, Relation relation) {
    var _ = request(sink);
    clientOf(sink).close();
    JsonCells.checkNoOpColumn(relation.fields());
    JsonCells.checkNoColumn("_cause", "the cause", relation.fields());
  }

  /** Ends by throwing, or if it is to be called again. */
  public static void run(SinkHost host, RequestLimit limit) {
    Connector sink = host.connector();
    Catalog catalog = host.database().catalog();
    Relation relation = ConnectorTables.relationOf(sink, catalog);
    check(sink, relation);
    long after = Math.max(host.reportedVersion(), SinkStatements.startVersion(sink));
    String history = WebhookHistory.name(sink, host.database());
    boolean isLost = WebhookHistory.mayBeLost(sink, host.database());
    if (isLost) {
      SinkStatements.checkMaySkip(
          sink,
          after,
          new SqlException(
              SqlState.VERSION_TOO_OLD,
              "the webhook may have had changes after version %d that this cluster lacks"
                  .formatted(after)));
    }
    String layout = SinkLayout.name(sink, relation);
    WebhookLayout saved = WebhookLayout.of(sink).orElse(null);
    if (isLost || saved == null || !saved.name().equals(layout)) {
      long since =
          isLost || saved != null || WebhookLayout.mayHaveChanged(relation, catalog)
              ? SinkStatements.newestVersion(relation, host.database(), host::await) + 1
              : 0;
      host.alter(new WebhookLayout(layout, since).asOptions(history));
      return;
    }
    HttpClient client = clientOf(sink);
    try (SinkFeed atSwitch = SinkFeed.atSwitch(after, relation, host).orElse(null)) {
      if (atSwitch != null) {
        new WebhookSink(host, atSwitch, client, limit).follow();
      } else if (limit.isToSkip(after, sink)) {
        try (SinkFeed feed = SinkFeed.snapshot(saved.since(), relation, host)) {
          new WebhookSink(host, feed, client, limit).follow();
        }
      } else if (after < saved.since()) {
        followFromSnapshot(host, relation, after, saved, client, limit);
      } else {
        try (SinkFeed feed = SinkFeed.after(after, relation, host)) {
          new WebhookSink(host, feed, client, limit).follow();
        }
      }
    } finally {
      client.shutdownNow();
    }
  }

  private static void followFromSnapshot(
      SinkHost host,
      Relation relation,
      long after,
      WebhookLayout layout,
      HttpClient client,
      RequestLimit limit) {
    try (SinkFeed feed = SinkFeed.snapshot(layout.since(), relation, host)) {
      long end = feed.nextVersion();
      UpgradeGap.check(after, end, relation, host);
      try (SinkFeed missed =
          SinkFeed.missed(after, relation, host)
              .or(() -> SinkFeed.missed(layout.since() - 1, relation, host))
              .orElse(null)) {
        if (missed != null
            && !new WebhookSink(host, missed, client, limit).deliverBefore(end, layout)) {
          return;
        }
      }
      new WebhookSink(host, feed, client, limit).follow();
    }
  }

  private void follow() {
    while (true) {
      deliver(feed.begin());
      if (WebhookHistory.mayBeLost(host.connector(), host.database())) {
        // A report could make the next writer take its snapshot for delivered.
        return;
      }
      feed.noteDelivered();
    }
  }

  /** Says false if it had to go further, so that the snapshot would be old. */
  private boolean deliverBefore(long snapshotVersion, WebhookLayout layout) {
    long delivered = 0;
    try {
      while (feed.hasChangesBefore(snapshotVersion)) {
        Changes first = feed.take();
        if (!first.rows().isEmpty()) {
          deliver(first);
          delivered = feed.version();
          // To report a later version would say that the snapshot has been delivered.
          host.reportDelivered(Math.min(delivered, layout.since() - 1));
        }
      }
    } catch (SqlException failure) {
      if (delivered >= layout.since()
          && host.database().catalog().connectors().all().contains(host.connector())) {
        host.alter(Map.of(Option.LAYOUT, new WebhookLayout(layout.name(), delivered + 1).text()));
        host.reportDelivered(delivered);
      }
      throw failure;
    }
    return feed.version() < snapshotVersion;
  }

  /** All but the end of a large body waits on the disk. */
  private void deliver(Changes first) {
    if (first.rows().isEmpty() && first.complete() && !feed.isAtSnapshot()) {
      return;
    }
    ByteArrayOutputStream end = new ByteArrayOutputStream();
    long spooledBytes = 0;
    try (Spool start = host.database().newSpool();
        JsonGenerator json = JsonRow.JSON.createGenerator(ObjectWriteContext.empty(), end)) {
      json.writeStartObject().writeStringProperty("sink", host.connector().name());
      json.writeBooleanProperty("snapshot", feed.isAtSnapshot()).writeArrayPropertyStart("changes");
      for (Optional<Changes> part = Optional.of(first);
          part.isPresent();
          part =
              feed.more(
                  spooledBytes > 0
                      || limit.isFull(end.size() + json.streamWriteOutputBuffered()))) {
        for (int row = 0; row < part.get().rows().size(); row++) {
          write(part.get(), row, json);
          if (end.size() > BODY_BYTES_WANTED) {
            spooledBytes += end.size();
            start.add(new Bytes(end.toByteArray()));
            end.reset();
          }
        }
      }
      json.writeEndArray().writeNumberProperty("version", feed.version()).writeEndObject().flush();
      post(start, end.toByteArray(), spooledBytes + end.size(), first.version());
    }
  }

  private void write(Changes changes, int row, JsonGenerator json) {
    json.writeStartObject()
        .writeNumberProperty("_version", changes.version())
        .writeNumberProperty("_query_version", changes.queryVersion())
        .writeStringProperty("_op", changes.ops().get(row).name().toLowerCase(Locale.ROOT))
        .writeStringProperty("_cause", changes.causes().get(row).text());
    List<Field> fields = feed.relation.fields();
    for (int c = 0; c < fields.size(); c++) {
      JsonCells.writeField(fields.get(c), changes.rows().column(c).cell(row), ZoneOffset.UTC, json);
    }
    json.writeEndObject();
  }

  private void post(Spool start, byte[] end, long bytes, long firstVersion) {
    Iterable<byte[]> chunks =
        () -> {
          start.seek(0);
          return Stream.generate(() -> start)
              .takeWhile(Spool::hasNext)
              .map(more -> more.nextEncoded().array())
              .iterator();
        };
    HttpRequest request =
        request(host.connector())
            .timeout(ANSWER_WAIT.plusSeconds(bytes / BYTES_PER_SECOND_MIN))
            .POST(
                BodyPublishers.fromPublisher(
                    BodyPublishers.concat(
                        BodyPublishers.ofByteArrays(chunks), BodyPublishers.ofByteArray(end)),
                    bytes))
            .build();
    // Only the status counts, so an answer whose body never ends holds nothing up.
    CompletableFuture<Integer> status = new CompletableFuture<>();
    CompletableFuture<?> exchange =
        client.sendAsync(
            request,
            head -> {
              status.complete(head.statusCode());
              return BodyHandlers.discarding().apply(head);
            });
    var _ =
        exchange.exceptionally(failure -> {
          if (String.valueOf(failure.getCause()).equals(ANSWERED_204)) {
            status.complete(204);
          } else {
            status.completeExceptionally(
                failed("did not answer: " + JsonEndpoint.withoutAnswer(failure)));
          }
          return null;
        });
    if (host.await(status.copy().completeOnTimeout(0, SILENT_SECONDS_USUAL_MAX, TimeUnit.SECONDS))
        == 0) {
      host.reportWaiting("the webhook has yet to answer %d bytes".formatted(bytes));
    }
    int code = host.await(status);
    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> exchange.cancel(true));
    if (code / 100 != 2) {
      SqlException refusal = failed("answered %d bytes with the status %d".formatted(bytes, code));
      if (code != TOO_LARGE) {
        throw refusal;
      }
      boolean isOneVersion = firstVersion == feed.version();
      limit.noteRefusal(bytes, isOneVersion ? firstVersion : 0, feed.isAtSnapshot());
      throw isOneVersion && !feed.isAtSnapshot()
          ? SinkStatements.withGapAdvice(refusal, host.connector())
          : refusal;
    }
    limit.noteDelivery(bytes, feed.version());
  }

  /** It has neither the URL nor the answer's body, which may hold secrets. */
  private static SqlException failed(String how) {
    return new SqlException(SqlState.CONNECTION_FAILURE, "the webhook " + how);
  }

  private static HttpRequest.Builder request(Connector sink) {
    String url = sink.option(Option.URL).orElse("");
    Option judged = Option.URL;
    try {
      var _ =
          JsonEndpoint.pathOf(url.replaceFirst("\\?[^#]*", ""))
              .orElseThrow(IllegalArgumentException::new);
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(url)).header("Content-Type", "application/json");
      judged = Option.AUTHORIZATION;
      sink.option(judged).ifPresent(value -> request.header("Authorization", value));
      return request;
    } catch (IllegalArgumentException _) {
      throw judged.invalid(
          judged == Option.URL
              ? "Give an http or https URL, with no login in it."
              : "It must be fit for an HTTP header.");
    }
  }

  private static HttpClient clientOf(Connector sink) {
    try {
      return JsonEndpoint.clientTrusting(sink.option(Option.SSL_CA).orElse(""));
    } catch (IOException | GeneralSecurityException _) {
      throw Option.SSL_CA.invalid("Give certificates in PEM form.");
    }
  }
}
