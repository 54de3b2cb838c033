package dev.dunlin.node;

import dev.dunlin.membership.Tenure;
import io.netty.channel.EventLoop;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Tells in which tenure a connection was made. The kernel completes connections while the process
 * is paused, so one that is accepted now may be old. A new tenure therefore counts only once the
 * kernel's queue has been emptied since it began. It lives on the port's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The tasks end with the loop.
final class AcceptQueue {
  private static final long LOOK_MILLIS = 25;

  /** A node that has been voted out waits longer than this before it asks to return. */
  private static final long SETTLED_LOOK_MILLIS = 400;

  private Tenure emptiedIn = Tenure.FIRST;

  /** Makes each turn of the loop accept all that waits. */
  static RecvByteBufAllocator acceptingAll() {
    return new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(Integer.MAX_VALUE);
  }

  void follow(Supplier<Tenure> present, EventLoop loop) {
    loop.execute(() -> look(present, loop));
  }

  private void look(Supplier<Tenure> present, EventLoop loop) {
    Tenure seen = present.get();
    boolean isNew = !seen.equals(emptiedIn);
    if (isNew) {
      // The loop turns to its sockets before it runs a task that is scheduled now.
      loop.schedule(() -> emptiedIn = seen, 1, TimeUnit.MILLISECONDS);
    }
    long restMillis = isNew || seen.equals(Tenure.OUT) ? LOOK_MILLIS : SETTLED_LOOK_MILLIS;
    loop.schedule(() -> look(present, loop), restMillis, TimeUnit.MILLISECONDS);
  }

  /** For a connection that is being accepted. */
  Tenure tenure() {
    return emptiedIn;
  }
}
