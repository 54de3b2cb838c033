package dev.dunlin.serve.direct;

import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.ClientSubscription;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.serve.login.FailedRows;
import dev.dunlin.serve.login.Principal;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection's subscriptions. Each asks the engine for more only while its client has given it
 * credit, so a slow one holds neither memory nor the connection. Only the outbox's thread may call.
 */
final class Feeds {
  private static final int FEEDS_MAX = 10_000;

  /** A large version goes in frames of so many rows, between which other calls get their turn. */
  private static final int FRAME_ROWS_MAX = 4096;

  private final Database database;
  private final Principal principal;
  private final Outbox outbox;
  private final Map<Long, Feed> feeds = new HashMap<>();
  private final Set<Long> announced = new HashSet<>();

  Feeds(Database database, Principal principal, Outbox outbox) {
    this.database = database;
    this.principal = principal;
    this.outbox = outbox;
  }

  /** Notes a call that will {@link #start} later, unless it is canceled first. */
  void announce(long call) {
    if (feeds.containsKey(call) || !announced.add(call)) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION, "call " + call + " is already a subscription");
    }
  }

  void start(long call, Supplier<DirectSession.Described> finding, Request.Subscribe request) {
    if (!announced.remove(call)) {
      return;
    }
    DirectSession.Described found = finding.get();
    Relation relation = found.relation();
    principal.check(Privilege.SELECT, relation);
    if (feeds.size() == FEEDS_MAX) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED, "a connection may have at most " + FEEDS_MAX + " subscriptions");
    }
    if (request.version() < 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER, "a version cannot be negative");
    }
    if (!request.snapshot()) {
      principal.checkMayResume(relation, request.version());
    }
    FailedRows failedRows = new FailedRows(principal, relation, !request.snapshot());
    OptionalLong after =
        request.snapshot() ? OptionalLong.empty() : OptionalLong.of(request.version());
    Subscription subscription =
        database.subscribe(
            relation, after, request.snapshot(), request.snapshot() ? request.version() : 0);
    Feed feed =
        new Feed(
            call,
            new ClientSubscription(
                relation,
                List.of(
                    request
                        .name()
                        .orElseGet(() ->
                            request.isReconnection()
                                ? nameAt(request.version(), relation)
                                : relation.name())),
                failedRows.applyTo(subscription, database, request.snapshot()),
                after,
                request.isReconnection(),
                Optional.of(found.columns()).filter(_ -> request.isStampedReconnection()),
                database::catalog),
            principal.guard(List.of(relation)),
            failedRows);
    feeds.put(call, feed);
    feed.advance();
  }

  /** The best guess at the name that a program has used, if its client does not send that. */
  private String nameAt(long version, Relation relation) {
    Catalog catalog = database.catalog();
    return catalog
        .names()
        .formerName(relation, catalog.numbering().firstEpochFrom(version))
        .orElse(relation.name());
  }

  void credit(long call, int bytes) {
    Feed feed = feeds.get(call);
    if (feed != null) {
      feed.creditBytes = Math.min(Frames.WINDOW_BYTES, feed.creditBytes + Math.max(0, bytes));
      feed.advance();
    }
  }

  void cancel(long call) {
    announced.remove(call);
    Feed feed = feeds.remove(call);
    if (feed != null) {
      feed.closed = true;
      feed.subscription.close();
    }
  }

  void cancelAll() {
    List.copyOf(feeds.keySet()).forEach(this::cancel);
  }

  private final class Feed {
    private final long call;
    private final Subscription subscription;
    private final Runnable guard;
    private final FailedRows failedRows;
    private long creditBytes = Frames.WINDOW_BYTES;
    private boolean busy;
    private boolean closed;
    private @Nullable Changes unsent;
    private int rowsSent;

    Feed(long call, Subscription subscription, Runnable guard, FailedRows failedRows) {
      this.failedRows = failedRows;
      this.guard = guard;
      this.call = call;
      this.subscription = subscription;
    }

    void advance() {
      if (busy || creditBytes <= 0) {
        return;
      }
      busy = true;
      Changes rest = unsent;
      if (rest != null) {
        outbox.post(() -> send(rest));
        return;
      }
      var _ =
          subscription
              .next()
              .whenComplete((changes, error) ->
                  outbox.post(() -> {
                    if (error == null) {
                      send(changes);
                    } else {
                      fail(error);
                    }
                  }));
    }

    private void send(Changes changes) throws IOException {
      if (closed) {
        return;
      }
      try {
        guard.run();
        failedRows.check(changes);
      } catch (SqlException denied) {
        fail(denied);
        return;
      }
      int from = rowsSent;
      int to = Math.min(changes.rows().size(), from + FRAME_ROWS_MAX);
      boolean isLast = to == changes.rows().size();
      unsent = isLast ? null : changes;
      rowsSent = isLast ? 0 : to;
      Response frame =
          to == 0 && changes.complete()
              ? new Response.Progress(changes.version(), changes.queryVersion())
              : new Response.Changed(changes.slice(from, to));
      creditBytes -= outbox.send(call, frame);
      busy = false;
      advance();
    }

    private void fail(Throwable error) throws IOException {
      if (!closed) {
        cancel(call);
        outbox.send(call, DirectSession.failure(error, SqlState.INTERNAL_ERROR));
      }
    }
  }
}
