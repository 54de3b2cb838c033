package dev.dunlin.client;

import dev.dunlin.client.protocol.CellCheck;
import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Column;
import dev.dunlin.core.Field;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sends a client's writes under one producer name, which it dates anew as the cluster goes on. Each
 * unanswered write is a virtual thread.
 */
final class Producer {
  static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

  /** Room in a frame for all but the rows, and what a write costs the client beside them. */
  private static final int OVERHEAD_BYTES = 1024;

  private final String name = "java-" + UUID.randomUUID();
  private final Nodes nodes;
  private final ClientOptions options;
  private final WriteOrder order = new WriteOrder();
  private final Map<Long, CompletableFuture<?>> unfinished = new ConcurrentHashMap<>();
  private final AtomicLong lastWrite = new AtomicLong();
  private final AtomicLong lastVersion = new AtomicLong();
  private final AtomicInteger writesHeldBack = new AtomicInteger();
  private final LongAdder saved = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final LongAdder rowsHeldBack = new LongAdder();
  private final LongAdder refusals = new LongAdder();
  private final LongAdder doubts = new LongAdder();
  private long bytesInFlight;

  Producer(Nodes nodes, ClientOptions options) {
    this.nodes = nodes;
    this.options = options;
  }

  /**
   * Blocks while too much is in flight. The write is sent until it has been saved {@code times}
   * times.
   */
  CompletableFuture<Saved> write(RelationInfo table, Batch rows, int times) {
    checkIsTable(table);
    CellCheck.checkWrite(table.fields(), rows);
    if (rows.hasDeletes()) {
      requireKey(table);
    }
    checkNotNull(table, rows);
    Bytes encoded = encode(rows);
    long[] keyHashes = table.key().isPresent() ? hashKeys(table, rows) : new long[0];
    int bytes = encoded.array().length + OVERHEAD_BYTES;
    awaitRoom(bytes);
    WriteOrder.Entry entry = order.enter(keyHashes);
    rowsHeldBack.add(entry.heldRows().cardinality());
    int held = entry.heldRows().isEmpty() ? 0 : 1;
    writesHeldBack.addAndGet(held);
    CompletableFuture<Saved> outcome =
        entry.turns().size() == 1
            ? start(table, entry.turns().getFirst(), () -> encoded, times)
            : startInTwo(table, entry, rows, times);
    CompletableFuture<Saved> result = new CompletableFuture<>();
    long number = lastWrite.incrementAndGet();
    unfinished.put(number, result);
    // The user's callbacks may write again, so they run after the room is given back.
    var _ =
        outcome.whenCompleteAsync(
            (done, error) -> {
              giveRoom(bytes);
              writesHeldBack.addAndGet(-held);
              if (error == null) {
                saved.increment();
                lastVersion.accumulateAndGet(done.version(), Math::max);
                result.complete(done);
              } else {
                failed.increment();
                result.completeExceptionally(error);
              }
              unfinished.remove(number);
            },
            VIRTUAL_THREADS);
    return result;
  }

  static SqlException notNullViolation(RelationInfo table, Field field) {
    return new SqlException(
        SqlState.NOT_NULL_VIOLATION,
        "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
            .formatted(field.name(), table.name()));
  }

  static List<Integer> requireKey(RelationInfo table) {
    return table
        .key()
        .orElseThrow(() ->
            new SqlException(
                SqlState.INVALID_PARAMETER,
                "\"" + table.name() + "\" has no primary key to delete by"));
  }

  static void checkIsTable(RelationInfo relation) {
    if (!relation.isTable()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "cannot change materialized view \"" + relation.name() + "\"");
    }
  }

  /** Has {@link #awaitAll} wait for a future that follows from a write's, and that a user holds. */
  void alsoAwait(CompletableFuture<?> follower) {
    long number = lastWrite.incrementAndGet();
    unfinished.put(number, follower);
    var _ = follower.whenComplete((_, _) -> unfinished.remove(number));
  }

  /** Waits until each write so far is saved or has failed. */
  void awaitAll() {
    for (CompletableFuture<?> write : List.copyOf(unfinished.values())) {
      write.handle((_, _) -> true).join();
    }
  }

  /** The unanswered writes that have had to wait for an earlier one. */
  int writesHeldBack() {
    return writesHeldBack.get();
  }

  long lastVersion() {
    return lastVersion.get();
  }

  WriteCounts counts() {
    return new WriteCounts(
        saved.sum(), failed.sum(), rowsHeldBack.sum(), refusals.sum(), doubts.sum());
  }

  private CompletableFuture<Saved> start(
      RelationInfo table, WriteOrder.Turn turn, Supplier<Bytes> rows, int times) {
    Delivery delivery =
        new Delivery(
            order,
            turn,
            new Retries(nodes, options.deadline()),
            this::countAttempt,
            bytes -> giveRoom(-bytes));
    return CompletableFuture.supplyAsync(
        () ->
            delivery.run(
                sequence ->
                    new Request.Write(
                        new WriteId(WriteId.dated(name, nodes.version()), sequence),
                        table.id(),
                        rows.get()),
                times),
        VIRTUAL_THREADS);
  }

  /**
   * Of thousands of rows, usually one or two must wait. The others go ahead, as a write of their
   * own.
   */
  private CompletableFuture<Saved> startInTwo(
      RelationInfo table, WriteOrder.Entry entry, Batch rows, int times) {
    int[] partOfRow = new int[rows.size()];
    entry.heldRows().stream().forEach(row -> partOfRow[row] = 1);
    Buckets parts = new Buckets(partOfRow, 2);
    CompletableFuture<Saved> free =
        start(table, entry.turns().get(0), () -> encode(parts.take(rows, 0)), times);
    CompletableFuture<Saved> held =
        start(table, entry.turns().get(1), () -> encode(parts.take(rows, 1)), times);
    return CompletableFuture.allOf(free, held).handle((_, _) -> join(free, held, partOfRow));
  }

  private static Saved join(
      CompletableFuture<Saved> free, CompletableFuture<Saved> held, int[] partOfRow) {
    List<SqlException> errors =
        Stream.of(free, held)
            .filter(CompletableFuture::isCompletedExceptionally)
            .map(part -> (SqlException) part.exceptionNow())
            .toList();
    if (errors.size() == 2 && errors.stream().noneMatch(Retries::leavesDoubt)) {
      throw errors.getFirst();
    }
    if (!errors.isEmpty()) {
      throw new SqlException(
          SqlState.OUTCOME_UNKNOWN,
          "the write may be saved in part: " + errors.getFirst().getMessage());
    }
    Saved[] parts = {free.join(), held.join()};
    int[] taken = new int[parts.length];
    long[] positions = new long[partOfRow.length];
    for (int row = 0; row < positions.length; row++) {
      positions[row] = parts[partOfRow[row]].positions().values()[taken[partOfRow[row]]++];
    }
    return new Saved(
        Math.max(parts[0].version(), parts[1].version()),
        new LongColumn(positions),
        parts[0].refusals() + parts[1].refusals());
  }

  /** The cluster checks this too, but a write that goes in two parts must be refused whole. */
  private static void checkNotNull(RelationInfo table, Batch rows) {
    for (int c = 0; c < rows.width(); c++) {
      Field field = table.fields().get(c);
      byte[] marks = rows.column(c).marks();
      if (marks == null || field.nullable()) {
        continue;
      }
      boolean isKey = table.key().orElse(List.of()).contains(c);
      for (int row = 0; row < marks.length; row++) {
        if (marks[row] == Marks.NULL && (isKey || rows.weights()[row] > 0)) {
          throw notNullViolation(table, field);
        }
      }
    }
  }

  private static Bytes encode(Batch rows) {
    WireWriter out = new WireWriter((int) (rows.estimatedBytes() / 2));
    BatchCodec.write(rows, out);
    if (out.size() > Frames.REQUEST_BYTES_MAX - OVERHEAD_BYTES) {
      throw CellCheck.tooLarge((Frames.REQUEST_BYTES_MAX >> 20) + " MiB");
    }
    return new Bytes(out.toBytes());
  }

  /**
   * Columns where unlike cells can be one key (1.0 and 1.00) are left out, which only makes more
   * writes wait.
   */
  private static long[] hashKeys(RelationInfo table, Batch rows) {
    List<Column> key = new ArrayList<>();
    for (int place : table.key().orElseThrow()) {
      Type type = table.fields().get(place).type();
      boolean hasOneForm =
          switch (type.kind()) {
            case REAL, DOUBLE, INTERVAL, JSONB -> false;
            case NUMERIC -> type.scale() != Type.ANY;
            default -> true;
          };
      if (hasOneForm) {
        key.add(rows.column(place));
      }
    }
    long[] hashes = Hashing.hash(key, rows.size());
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = Hashing.combine(hashes[row], table.id().number());
    }
    return hashes;
  }

  private synchronized void awaitRoom(int bytes) {
    try {
      while (bytesInFlight >= options.bytesInFlightMax()) {
        wait();
      }
    } catch (InterruptedException e) {
      throw Retries.interrupted();
    }
    bytesInFlight += bytes;
  }

  private synchronized void giveRoom(int bytes) {
    bytesInFlight -= bytes;
    notifyAll();
  }

  private void countAttempt(SqlException error) {
    if (Retries.leavesDoubt(error)) {
      doubts.increment();
    } else if (Retries.isRefusal(error)) {
      refusals.increment();
    }
  }
}
