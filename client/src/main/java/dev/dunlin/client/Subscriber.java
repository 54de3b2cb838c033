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
  private static final class Stream {
    final Connection connection;
    final long call;
    final Request.Subscribe request;
    final long openedAtNanos = System.nanoTime();
    final List<Changes> parts = new ArrayList<>();
    long partBytes;
    int uncreditedBytes;

    /** The last whole version that it has brought, or began after. */
    long version;

    Stream(Connection connection, Request.Subscribe request) {
      this.connection = connection;
      this.request = request;
      call = connection.newCall();
      version = request.version();
    }

    void cancel() {
      connection.cancel(call);
    }
  }

  /** A second stream that has failed is not tried again at each version. */
  private static final long SECOND_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Nodes nodes;
  private final RelationInfo relation;
  private final Duration patience;
  private final Batch noRows;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final boolean followsOnTwo;

  /** What to ask a node for: it moves on with each whole version. */
  private Request.Subscribe resumePoint;

  private @Nullable Stream stream;

  /** On another node. Its failures count for nothing while the first stream lasts. */
  private @Nullable Stream second;

  private long secondDueAtNanos = System.nanoTime();

  /** The last version that was taken with rows. */
  private long changedVersion;

  private @Nullable Retries retries;
  private @Nullable SqlException failure;

  /** Why a reconnection with no stamp has failed, while one with a stamp is tried. */
  private @Nullable SqlException refusal;

  private long waitingBytes;

  Subscriber(Nodes nodes, RelationInfo relation, Request.Subscribe start, ClientOptions options) {
    this.nodes = nodes;
    this.relation = relation;
    patience = options.deadline();
    followsOnTwo = options.followsOnTwo();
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
    waiting.clear();
    end(new SqlException(SqlState.CANCELED, "the subscription is closed"));
  }

  /** Subscribes on the next node. */
  synchronized void open() {
    if (failure != null) {
      return;
    }
    try {
      stream = new Stream(attempts().nextConnection(), resumePoint);
      start(stream);
    } catch (SqlException e) {
      end(e);
    }
  }

  private void start(Stream opened) {
    opened.connection.start(
        opened.call, opened.request, (response, bytes) -> receive(opened, response, bytes));
  }

  /** It begins only after a whole version, so that both streams go on from the same rows. */
  private void openSecondIfDue(Stream first) {
    if (followsOnTwo && second == null && System.nanoTime() - secondDueAtNanos >= 0) {
      secondDueAtNanos = System.nanoTime() + SECOND_PAUSE_NANOS;
      Optional<Connection> beside =
          nodes.hasSpares()
              ? nodes.pickBeside(first.connection, nodes.anyTurn())
              : Optional.empty();
      beside.ifPresent(connection -> {
        second = new Stream(connection, resumePoint);
        start(second);
      });
    }
  }

  private synchronized void receive(Stream from, Response response, int bytes) {
    if (!from.equals(stream) && !from.equals(second)) {
      return;
    }
    switch (response) {
      case Response.Changed changed -> accept(from, withFirstColumns(changed.changes()), bytes);
      case Response.Progress progress ->
          accept(
              from, Changes.progress(progress.version(), progress.queryVersion(), noRows), bytes);
      case Response.Failed _ when second != null -> goOnWithout(from);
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

  private void accept(Stream from, Changes part, int bytes) {
    retries = null;
    refusal = null;
    from.uncreditedBytes += bytes;
    if (!part.rows().isEmpty()) {
      from.parts.add(part);
      from.partBytes += Math.max(bytes, part.rows().estimatedBytes());
    }
    if (part.complete() && (resumePoint.snapshot() || part.version() > resumePoint.version())) {
      if (from.version < changedVersion) {
        // It has summed versions, of which the other stream has brought some already.
        replace(from);
        return;
      }
      publish(new Waiting(whole(from.parts, part), from.partBytes));
      openSecondIfDue(from);
    }
    if (part.complete()) {
      from.version = Math.max(from.version, part.version());
      from.parts.clear();
      from.partBytes = 0;
    }
    grantCredit(from);
  }

  private void publish(Waiting next) {
    // An unread report of progress is replaced, unless it is the first: that may be an empty
    // snapshot.
    if (waiting.size() > 1 && waiting.getLast().changes().rows().isEmpty()) {
      waiting.removeLast();
    }
    waiting.add(next);
    waitingBytes += next.bytes();
    long version = next.changes().version();
    changedVersion = next.changes().rows().isEmpty() ? changedVersion : version;
    resumePoint = Request.Subscribe.reconnection(relation, version, false);
    notifyAll();
  }

  /** If the other fails too, that one tells why. */
  private void goOnWithout(Stream ended) {
    stream = ended.equals(second) ? stream : second;
    second = null;
  }

  private void replace(Stream useless) {
    useless.cancel();
    if (second == null) {
      open();
    } else {
      goOnWithout(useless);
    }
  }

  private static Changes whole(List<Changes> parts, Changes last) {
    if (parts.isEmpty() || (parts.size() == 1 && !last.rows().isEmpty())) {
      return last;
    }
    List<ChangeOp> ops = parts.stream().flatMap(part -> part.ops().stream()).toList();
    List<ChangeCause> causes = parts.stream().flatMap(part -> part.causes().stream()).toList();
    Batch rows = Batch.concat(parts.stream().map(Changes::rows).toList());
    return new Changes(last.version(), last.queryVersion(), ops, causes, rows, true);
  }

  /** Only whole versions hold credit back, or one larger than the window could never arrive. */
  private void grantCredit(@Nullable Stream to) {
    if (to != null
        && to.uncreditedBytes >= Frames.WINDOW_BYTES / 2
        && waitingBytes < Frames.WINDOW_BYTES) {
      to.connection.send(to.call, new Request.Credit(to.uncreditedBytes));
      to.uncreditedBytes = 0;
    }
  }

  private Changes take() {
    Waiting first = waiting.poll();
    if (first == null) {
      throw requireNonNull(failure);
    }
    waitingBytes -= first.bytes();
    grantCredit(stream);
    grantCredit(second);
    return first.changes();
  }

  private void resume(Stream ended, SqlException error) {
    stream = null;
    Retries attempts = attempts();
    // A ready node may hold back the first version for long, as while a large write moves.
    if (ended.connection.wasReadyAfter(ended.openedAtNanos)) {
      attempts.extendBy(System.nanoTime() - ended.openedAtNanos);
    }
    if (ended.request.isReconnection()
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
    if (stream != null) {
      stream.cancel();
    }
    if (second != null) {
      second.cancel();
    }
    stream = null;
    second = null;
    if (failure == null) {
      failure = error;
    }
    notifyAll();
  }
}
