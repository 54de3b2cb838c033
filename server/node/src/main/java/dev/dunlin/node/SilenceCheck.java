package dev.dunlin.node;

import io.netty.channel.Channel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Closes a connection whose peer leaves packets unacknowledged. Keep-alives cannot, since Linux
 * sends none while it has data for the peer. TCP_USER_TIMEOUT would also end a live client that is
 * just not reading. It runs on the channel's loop.
 */
final class SilenceCheck {
  private static final long RECHECK_MILLIS = 1000;

  /** {@code isAwaited} says that a retransmission or a probe is unanswered. */
  record Peer(long silentMillis, boolean isAwaited) {}

  private final Channel channel;
  private final long limitMillis;
  private final Supplier<Peer> peer;
  private @Nullable Future<?> next;
  private boolean wasOverdue;

  private SilenceCheck(Channel channel, long limitMillis, Supplier<Peer> peer) {
    this.channel = channel;
    this.limitMillis = limitMillis;
    this.peer = peer;
  }

  static void start(Channel channel, long limitMillis, Supplier<Peer> peer) {
    SilenceCheck check = new SilenceCheck(channel, limitMillis, peer);
    check.runAfter(limitMillis - RECHECK_MILLIS);
    var _ = channel.closeFuture().addListener(_ -> check.stop());
  }

  /** It takes two looks, since the first may come just after a probe has left. */
  private void run() {
    Peer now = peer.get();
    long leftMillis = limitMillis - RECHECK_MILLIS - now.silentMillis();
    boolean isOverdue = leftMillis <= 0 && now.isAwaited();
    if (isOverdue && wasOverdue) {
      // Past the pipeline, where TLS would first wait to send its farewell.
      channel.unsafe().close(channel.voidPromise());
    } else {
      wasOverdue = isOverdue;
      runAfter(leftMillis > 0 ? leftMillis : RECHECK_MILLIS);
    }
  }

  private void runAfter(long millis) {
    next = channel.eventLoop().schedule(this::run, millis, TimeUnit.MILLISECONDS);
  }

  private void stop() {
    if (next != null) {
      next.cancel(false);
    }
  }
}
