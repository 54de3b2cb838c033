package dev.dunlin.engine.replica.resident;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.dataflow.legacy.Format4Stages;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes every change of the {@link CatalogHistory}, the long ones on another thread. Planning
 * thousands of views takes seconds, in which the event loop has to follow logs and answer lookups.
 * Until a change is whole, the history stays as it was, just as if its barrier or its checkpoint
 * were still on the way. Used on the event loop.
 */
public final class Planning {
  /** One change, which the first thread to come to it makes. */
  private final class Job {
    final CatalogHistory draft = history.draft();
    final boolean canBeDropped = history.isBlank();
    final AtomicBoolean isTaken = new AtomicBoolean();
    final CompletableFuture<Void> made = new CompletableFuture<>();
    final Consumer<CatalogHistory> change;
    final Runnable done;

    Job(Consumer<CatalogHistory> change, Runnable done) {
      this.change = change;
      this.done = done;
    }

    void make() {
      if (!isTaken.getAndSet(true)) {
        var _ =
            made.completeAsync(
                () -> {
                  apply(change, draft);
                  return null;
                },
                Runnable::run);
      }
    }
  }

  private final CatalogHistory history;
  private final Executor eventLoop;
  private final Supplier<Executor> idleThread;
  private final List<Runnable> waiting = new ArrayList<>();
  private @Nullable Job job;
  private volatile boolean cameFromFormat4;
  private volatile boolean holdsEventLoop;

  Planning(CatalogHistory history, Executor eventLoop, Supplier<Executor> idleThread) {
    this.history = history;
    this.eventLoop = eventLoop;
    this.idleThread = idleThread;
  }

  /**
   * Closes the current epoch, and then runs {@code closed}. Gives false if that is yet to be, or if
   * another change is under way. {@code retry} then runs once the history has moved.
   */
  public boolean tryClose(List<Bytes> notices, Runnable closed, Runnable retry) {
    if (job == null && history.closesQuickly(notices)) {
      onEventLoop(() -> apply(own -> own.close(notices), history));
      closed.run();
      return true;
    }
    if (job == null) {
      start(new Job(draft -> draft.close(notices), closed));
    }
    if (!waiting.contains(retry)) {
      waiting.add(retry);
    }
    return false;
  }

  /**
   * See {@link CatalogHistory#catchUp}. {@code retry} runs once the history has moved, perhaps only
   * by another change that was under way.
   */
  public void catchUp(SortedMap<Long, List<Batch>> stores, long cut, Runnable retry) {
    if (job == null) {
      start(new Job(draft -> draft.catchUp(stores, cut), () -> {}));
    }
    waiting.add(retry);
  }

  boolean isBusy() {
    return job != null;
  }

  /** Whether the event loop is planning or waits for that. Any thread may ask. */
  public boolean holdsEventLoop() {
    return holdsEventLoop;
  }

  void setCameFromFormat4(boolean came) {
    cameFromFormat4 = came;
  }

  /**
   * Inputs have been given up, so the caller has to know how far the history goes. A change cannot
   * be taken back, unless it was the first.
   */
  void settle() {
    Job last = job;
    if (last != null && last.canBeDropped) {
      end();
    } else if (last != null) {
      onEventLoop(() -> {
        last.make();
        finish(last);
      });
    }
  }

  private void start(Job next) {
    job = next;
    idleThread
        .get()
        .execute(() -> {
          next.make();
          eventLoop.execute(() -> finish(next));
        });
  }

  private void finish(Job finished) {
    if (finished.equals(job)) {
      finished.made.join();
      end();
      history.takeOver(finished.draft);
      finished.done.run();
    }
  }

  private void end() {
    job = null;
    waiting.forEach(eventLoop::execute);
    waiting.clear();
  }

  private void apply(Consumer<CatalogHistory> change, CatalogHistory to) {
    Format4Stages.keepIf(cameFromFormat4, () -> change.accept(to));
  }

  private void onEventLoop(Runnable work) {
    holdsEventLoop = true;
    try {
      work.run();
    } finally {
      holdsEventLoop = false;
    }
  }
}
