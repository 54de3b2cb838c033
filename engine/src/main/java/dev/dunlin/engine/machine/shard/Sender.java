package dev.dunlin.engine.machine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends a shard's rows over its {@link Connection}, and again over each later one. */
final class Sender {
  private static final int RESEND_TURN_ROWS = 32_768;

  /** What an exchange message costs before its first row, counted in rows. */
  private static final int PARCEL_COST_ROWS = 64;

  /** Its bytes are those that the shard's {@link ChangeHistory} holds anyway. */
  private record Feed(int route, long epoch, List<Section> sections) {}

  private final ShardId shard;
  private final Sent sent;
  private final Turns turns;
  private final List<Feed> feeds = new ArrayList<>();
  private @Nullable Connection connection;
  private boolean isFlushQueued;

  /** The newest connection, as the event loop knows it. The worker's may lag. */
  private volatile @Nullable Connection newest;

  Sender(ShardId shard, Sent sent, Turns turns) {
    this.shard = shard;
    this.sent = sent;
    this.turns = turns;
  }

  /** Earlier connections get nothing more. Call on the event loop, ahead of {@link #connect}. */
  void announce(Connection next) {
    newest = next;
  }

  /** Whether it has taken up the newest connection. */
  boolean isUpToDate() {
    return Objects.equals(connection, newest);
  }

  /** Takes up a connection. */
  void connect(Connection next) {
    connection = next;
  }

  /** Sends again what some shard lacks, over the connection that it has just taken up. */
  void resend(Connection next) {
    feeds.forEach(feed -> send(next, feed));
    resend(next, sent.after(next.needs.noneNeedThrough()).iterator());
  }

  /** Sends all that it keeps of later epochs once more, over the same connection. */
  void repeatAfter(long epoch) {
    Connection to = requireNonNull(connection);
    feeds.forEach(feed -> send(to, feed));
    resend(to, sent.after(Math.max(epoch, sent.forgottenThrough())).iterator());
  }

  /** Sends to the other shards, and keeps it for those that may replay. */
  void exchange(int route, long epoch, List<Section> sections) {
    sent.add(route, epoch, sections);
    if (connection != null) {
      send(connection, route, epoch, connection.needs.of(epoch, sections));
    }
  }

  /** Sends to subscribers' nodes, and keeps it in case the term ends before it arrives. */
  void feed(int route, long epoch, List<Section> sections) {
    Feed feed = new Feed(route, epoch, sections);
    feeds.add(feed);
    if (connection != null) {
      send(connection, feed);
    }
  }

  /** No shard can need what was sent up to this cut. */
  void forgetThrough(long cut) {
    sent.forgetThrough(cut);
    feeds.removeIf(feed -> feed.epoch() <= cut);
  }

  private void send(Connection to, Feed feed) {
    if (feed.epoch() >= to.firstFeedEpoch) {
      send(to, feed.route(), feed.epoch(), feed.sections());
    }
  }

  private void resend(Connection to, Iterator<Sent.ExchangeMessage> exchangeMessages) {
    long workRows = 0;
    while (workRows < RESEND_TURN_ROWS && exchangeMessages.hasNext()) {
      Sent.ExchangeMessage exchangeMessage = exchangeMessages.next();
      List<Section> sections = exchangeMessage.sections();
      send(
          to,
          exchangeMessage.route,
          exchangeMessage.epoch,
          to.needs.of(exchangeMessage.epoch, sections));
      workRows += PARCEL_COST_ROWS + sections.stream().mapToLong(each -> each.rows().size()).sum();
    }
    if (exchangeMessages.hasNext() && to.equals(newest)) {
      turns.tellEventLoop(() ->
          to.exchangeSender.whenClear(() -> turns.submit(() -> resend(to, exchangeMessages))));
    }
  }

  private void send(Connection to, int route, long epoch, List<Section> sections) {
    turns.tellEventLoop(() -> {
      if (to.equals(newest)) {
        to.exchangeSender.send(shard, route, epoch, sections);
      }
    });
    if (!isFlushQueued && to.exchangeSender.needsFlush()) {
      isFlushQueued = true;
      turns.atPause(() -> {
        isFlushQueued = false;
        turns.tellEventLoop(() -> to.exchangeSender.flush(shard));
      });
    }
  }
}
