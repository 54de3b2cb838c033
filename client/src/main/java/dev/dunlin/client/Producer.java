package dev.dunlin.client;

import dev.dunlin.client.protocol.CellCheck;
import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Sends a client's writes under one producer name, which it dates anew as the cluster goes on. Each
 * unanswered write is a virtual thread.
 */
final class Producer {
  static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

  /** Room in a frame for all but the rows, and what a write costs the client beside them. */
  private static final int OVERHEAD_BYTES = 1024;

  /** Some rows of a write, by their numbers, which have a turn of their own. */
  @SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
  private record Part(WriteOrder.Turn turn, int[] rows, Bytes encoded) {}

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
  private volatile Consumer<SqlException> refusalListener = _ -> {};
  private long bytesInFlight;

  Producer(Nodes nodes, ClientOptions options) {
    this.nodes = nodes;
    this.options = options;
  }

  /**
   * Blocks while too much is in flight. The write is sent until it has been saved {@code times}
   * times.
   */
  CompletableFuture<Saved> write(RelationInfo table, Batch rows, boolean isWhole, int times) {
    return submit(
        table,
        rows,
        isWhole ? order::enterWhole : order::enter,
        parts -> {
          List<CompletableFuture<Saved>> each =
              parts.stream()
                  .map(part ->
                      CompletableFuture.supplyAsync(
                          () -> delivery(table, part, isWhole).run(part.encoded(), times),
                          VIRTUAL_THREADS))
                  .toList();
          return each.size() == 1
              ? each.getFirst()
              : CompletableFuture.allOf(each.getFirst(), each.getLast())
                  .handle((_, _) -> join(each, parts));
        },
        done -> count(done.version(), false));
  }

  /** The same, but each row is saved or refused for itself. Nobody may change the rows. */
  CompletableFuture<RowOutcomes> writeEach(RelationInfo table, Batch rows) {
    RowOutcomes outcomes = new RowOutcomes(rows.size());
    return submit(
        table,
        rows,
        order::enter,
        parts ->
            CompletableFuture.allOf(
                    parts.stream()
                        .map(part ->
                            CompletableFuture.runAsync(
                                () ->
                                    delivery(table, part, false)
                                        .runEach(
                                            part.rows(),
                                            rows.weights(),
                                            part.encoded(),
                                            some -> encode(rows, some),
                                            outcomes),
                                VIRTUAL_THREADS))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> outcomes),
        done -> count(done.lastVersion(), done.hasFailures()));
  }

  private <T> CompletableFuture<T> submit(
      RelationInfo table,
      Batch rows,
      Function<long[], WriteOrder.Entry> enter,
      Function<List<Part>, CompletableFuture<T>> start,
      Consumer<T> count) {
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
    WriteOrder.Entry entry = enter.apply(keyHashes);
    rowsHeldBack.add(entry.heldRows().cardinality());
    int held = entry.heldRows().isEmpty() ? 0 : 1;
    writesHeldBack.addAndGet(held);
    CompletableFuture<T> outcome = start.apply(parts(entry, rows, encoded));
    CompletableFuture<T> result = new CompletableFuture<>();
    // The user may end the result early, as by a time-out, while the write goes on.
    CompletableFuture<Boolean> counted = new CompletableFuture<>();
    alsoAwait(counted);
    alsoAwait(result);
    // The user's callbacks may write again, so they run after the room is given back.
    var _ =
        outcome.whenCompleteAsync(
            (done, error) -> {
              giveRoom(bytes);
              writesHeldBack.addAndGet(-held);
              if (error == null) {
                count.accept(done);
                counted.complete(true);
                result.complete(done);
              } else {
                failed.increment();
                counted.complete(true);
                result.completeExceptionally(error);
              }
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

  /** Has {@link #awaitAll} wait for a future that follows from a write's. */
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

  void onRefusal(Consumer<SqlException> listener) {
    refusalListener = listener;
  }

  WriteCounts counts() {
    return new WriteCounts(
        saved.sum(), failed.sum(), rowsHeldBack.sum(), refusals.sum(), doubts.sum());
  }

  private void count(long version, boolean hasFailed) {
    (hasFailed ? failed : saved).increment();
    lastVersion.accumulateAndGet(version, Math::max);
  }

  private Delivery delivery(RelationInfo table, Part part, boolean isWhole) {
    return new Delivery(
        order,
        part.turn(),
        new Retries(nodes, options.deadline()),
        (sequence, rows) ->
            new Request.Write(
                new WriteId(WriteId.dated(name, nodes.version()), sequence),
                table.id(),
                rows,
                table.stamp(),
                isWhole),
        this::countAttempt,
        bytes -> giveRoom(-bytes));
  }

  /**
   * Of thousands of rows, usually one or two must wait. The others go ahead, as a write of their
   * own. Both are encoded now, since the caller may use its arrays again.
   */
  private static List<Part> parts(WriteOrder.Entry entry, Batch rows, Bytes encoded) {
    IntStream all = IntStream.range(0, rows.size());
    if (entry.turns().size() == 1) {
      return List.of(new Part(entry.turns().getFirst(), all.toArray(), encoded));
    }
    int[] free = all.filter(row -> !entry.heldRows().get(row)).toArray();
    int[] held = entry.heldRows().stream().toArray();
    return List.of(
        new Part(entry.turns().getFirst(), free, encode(rows, free)),
        new Part(entry.turns().getLast(), held, encode(rows, held)));
  }

  private static Saved join(List<CompletableFuture<Saved>> each, List<Part> parts) {
    List<SqlException> errors =
        each.stream()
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
    long[] positions = new long[parts.getFirst().rows().length + parts.getLast().rows().length];
    for (int part = 0; part < parts.size(); part++) {
      int[] rows = parts.get(part).rows();
      long[] own = each.get(part).join().positions().values();
      for (int place = 0; place < rows.length; place++) {
        positions[rows[place]] = own[place];
      }
    }
    Saved free = each.getFirst().join();
    Saved held = each.getLast().join();
    return new Saved(
        Math.max(free.version(), held.version()),
        new LongColumn(positions),
        free.refusals() + held.refusals());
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

  private static Bytes encode(Batch rows, int[] some) {
    return encode(rows.gather(some, 0, some.length));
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
            case REAL, DOUBLE, INTERVAL -> false;
            case NUMERIC -> type.scale() != Type.ANY;
            default -> !type.isSentAsText();
          };
      if (hasOneForm) {
        key.add(rows.column(place));
      } else if (type.equals(Type.INET) || type.equals(Type.CIDR)) {
        key.add(AddressKeys.of(rows.column(place), rows.size()));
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
      refusalListener.accept(error);
    }
  }
}
