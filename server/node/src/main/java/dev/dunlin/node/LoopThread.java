package dev.dunlin.node;

import dev.dunlin.core.Loop;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** A thread that runs guarded tasks, and can carry sockets. */
final class LoopThread implements Loop, AutoCloseable {
  private final SingleThreadIoEventLoop loop;
  private final Guard guard;
  private final Executor guarded;
  private final long startNanos = System.nanoTime();

  LoopThread(String name, Guard guard) {
    this.guard = guard;
    loop = Transport.newLoop(name);
    guarded = guard.over(loop);
  }

  EventLoop loop() {
    return loop;
  }

  Guard guard() {
    return guard;
  }

  @Override
  public void execute(Runnable task) {
    guarded.execute(task);
  }

  @Override
  public long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The guard reports failures.
  public void schedule(long delayMillis, Runnable task) {
    try {
      loop.schedule(() -> guard.run(task), delayMillis, TimeUnit.MILLISECONDS);
    } catch (RejectedExecutionException rejected) {
      guard.fail(rejected);
    }
  }

  /** Runs a task after the others of this turn, before the loop waits for its sockets again. */
  void atEndOfTurn(Runnable task) {
    loop.executeAfterEventLoopIteration(() -> guard.run(task));
  }

  @Override
  public void close() {
    Transport.stop(loop);
  }
}
