package dev.dunlin.client;

import static java.util.Objects.requireNonNull;

import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Follows a table or view, in whole versions that only go up. If its node fails it goes on from
 * another, with no gap and no repeat. While it is not read, its node stops sending to it alone.
 */
public final class Subscriber implements AutoCloseable {
  private record Waiting(Changes changes, long bytes) {}

  /** One attempt: a subscription on one node. */
  private record Stream(
      Connection connection, long call, Request.Subscribe request, long openedAtNanos) {}

  private final Nodes nodes;
  private final RelationInfo relation;
  private final Duration patience;
  private final Batch noRows;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final List<Changes> parts = new ArrayList<>();

  /** What to ask a node for: it moves on with each whole version. */
  private Request.Subscribe resumePoint;

  private @Nullable Stream stream;
  private @Nullable Retries retries;
  private @Nullable SqlException failure;

  /** Why a reconnection with no stamp has failed, while one with a stamp is tried. */
  private @Nullable SqlException refusal;

  private long waitingBytes;
  private long partBytes;
  private int uncreditedBytes;

  Subscriber(Nodes nodes, RelationInfo relation, Request.Subscribe start, Duration patience) {
    this.nodes = nodes;
    this.relation = relation;
    this.patience = patience;
    resumePoint = start;
    noRows = Batch.empty(relation.types());
  }

  public RelationInfo relation() {
    return relation;
  }

  /**
   * Waits for the next version, which has no rows if it only reports progress.
   *
   * @throws SqlException once the subscription has ended, and all that came before has been taken
   */
  public synchronized Changes next() throws InterruptedException {
    while (waiting.isEmpty() && failure == null) {
      wait();
    }
    return take();
  }

  /** As {@link #next}, but gives nothing if no version comes in time. */
  public synchronized Optional<Changes> poll(Duration timeout) throws InterruptedException {
    long endNanos = System.nanoTime() + timeout.toNanos();
    while (waiting.isEmpty() && failure == null) {
      long leftNanos = endNanos - System.nanoTime();
      if (leftNanos <= 0) {
        return Optional.empty();
      }
      TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
    }
    return Optional.of(take());
  }

  @Override
  public synchronized void close() {
    if (stream != null) {
      stream.connection().cancel(stream.call());
    }
    waiting.clear();
    end(new SqlException(SqlState.CANCELED, "the subscription is closed"));
  }

  /** Subscribes on the next node. */
  synchronized void open() {
    if (failure != null) {
      return;
    }
    try {
      Connection connection = attempts().nextConnection();
      Stream opened = new Stream(connection, connection.newCall(), resumePoint, System.nanoTime());
      stream = opened;
      uncreditedBytes = 0;
      connection.start(
          opened.call(), resumePoint, (response, bytes) -> receive(opened, response, bytes));
    } catch (SqlException e) {
      end(e);
    }
  }

  private synchronized void receive(Stream from, Response response, int bytes) {
    if (!from.equals(stream)) {
      return;
    }
    switch (response) {
      case Response.Changed changed -> accept(withFirstColumns(changed.changes()), bytes);
      case Response.Progress progress ->
          accept(Changes.progress(progress.version(), progress.queryVersion(), noRows), bytes);
      case Response.Failed failed -> resume(from, failed.error());
      default -> throw new MalformedException("a subscription got the answer to something else");
    }
  }

  /** After a resume, the node sends the columns that the table has gained meanwhile too. */
  private Changes withFirstColumns(Changes part) {
    Batch rows = part.rows();
    return rows.width() <= noRows.width()
        ? part
        : new Changes(
            part.version(),
            part.queryVersion(),
            part.ops(),
            part.causes(),
            rows.withColumns(rows.columns().subList(0, noRows.width())),
            part.complete());
  }

  private void accept(Changes part, int bytes) {
    retries = null;
    refusal = null;
    uncreditedBytes += bytes;
    if (!part.rows().isEmpty()) {
      parts.add(part);
      partBytes += Math.max(bytes, part.rows().estimatedBytes());
    }
    if (part.complete() && (resumePoint.snapshot() || part.version() > resumePoint.version())) {
      // An unread report of progress is replaced, unless it is the first: that may be an empty
      // snapshot.
      if (waiting.size() > 1 && waiting.getLast().changes().rows().isEmpty()) {
        waiting.removeLast();
      }
      waiting.add(new Waiting(whole(part), partBytes));
      waitingBytes += partBytes;
      resumePoint = Request.Subscribe.reconnection(relation, part.version(), false);
      notifyAll();
    }
    if (part.complete()) {
      dropParts();
    }
    grantCredit();
  }

  private Changes whole(Changes last) {
    if (parts.isEmpty() || (parts.size() == 1 && !last.rows().isEmpty())) {
      return last;
    }
    List<ChangeOp> ops = parts.stream().flatMap(part -> part.ops().stream()).toList();
    List<ChangeCause> causes = parts.stream().flatMap(part -> part.causes().stream()).toList();
    Batch rows = Batch.concat(parts.stream().map(Changes::rows).toList());
    return new Changes(last.version(), last.queryVersion(), ops, causes, rows, true);
  }

  private void dropParts() {
    parts.clear();
    partBytes = 0;
  }

  /** Only whole versions hold credit back, or one larger than the window could never arrive. */
  private void grantCredit() {
    if (stream != null
        && uncreditedBytes >= Frames.WINDOW_BYTES / 2
        && waitingBytes < Frames.WINDOW_BYTES) {
      stream.connection().send(stream.call(), new Request.Credit(uncreditedBytes));
      uncreditedBytes = 0;
    }
  }

  private Changes take() {
    Waiting first = waiting.poll();
    if (first == null) {
      throw requireNonNull(failure);
    }
    waitingBytes -= first.bytes();
    grantCredit();
    return first.changes();
  }

  private void resume(Stream ended, SqlException error) {
    stream = null;
    dropParts();
    Retries attempts = attempts();
    // A ready node may hold back the first version for long, as while a large write moves.
    if (ended.connection().wasReadyAfter(ended.openedAtNanos())) {
      attempts.extendBy(System.nanoTime() - ended.openedAtNanos());
    }
    if (ended.request().isReconnection()
        && resumePoint.stamp() != relation.stamp()
        && mayBeOverOtherColumns(error)) {
      refusal = error;
      resumePoint = Request.Subscribe.reconnection(relation, resumePoint.version(), true);
      Thread.startVirtualThread(this::open);
      return;
    }
    SqlException told = refusal == null || Retries.isPassing(error) ? error : refusal;
    Thread.startVirtualThread(() -> {
      if (attempts.pauseAfter(error)) {
        open();
      } else {
        end(told);
      }
    });
  }

  /** Only the stamp can show a node that a changed column is none of this subscriber's. */
  private boolean mayBeOverOtherColumns(SqlException error) {
    return relation.isTable()
        && List.of(SqlState.DATATYPE_MISMATCH, SqlState.VERSION_TOO_OLD).contains(error.state());
  }

  /** The deadline counts from the first failure after the last sign of life. */
  private Retries attempts() {
    if (retries == null) {
      retries = new Retries(nodes, patience, nodes.nextTurn());
    }
    return retries;
  }

  private synchronized void end(SqlException error) {
    stream = null;
    dropParts();
    if (failure == null) {
      failure = error;
    }
    notifyAll();
  }
}
