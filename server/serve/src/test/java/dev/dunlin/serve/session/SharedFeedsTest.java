package dev.dunlin.serve.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.serve.fanout.Selection;
import dev.dunlin.serve.fanout.SharedFeeds;
import dev.dunlin.serve.fanout.SharingSubscription;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Subscribers of a scripted table, whose rows are an id, which is the key, and a region. */
@Timeout(60)
class SharedFeedsTest {
  private static final int ID = 0;
  private static final int REGION = 1;
  private static final Relation.Table ORDERS =
      new Relation.Table(
          Relation.UNASSIGNED,
          "orders",
          List.of(new Field("id", Type.BIGINT, false), new Field("region", Type.BIGINT, false)),
          List.of(ID),
          List.of(literal(0), literal(0)));

  /** Each version's regions by id. */
  private final List<Map<Long, Long>> states = new ArrayList<>(List.of(Map.of()));

  private final List<Integer> queryVersions = new ArrayList<>(List.of(1));
  private final List<Source> sources = new ArrayList<>();
  private final LongAdder counted = new LongAdder();
  private final AtomicLong nanos = new AtomicLong();
  private final AtomicLong rowsRead = new AtomicLong();
  private Memory memory;
  private SharedFeeds feeds;

  /** The small heaps keep few versions, and make taps overflow. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100_000, 400_000, 1_000_000, 100_000_000})
  void everyCopyIsExactAtEveryVersionThatItIsGiven(int heapBytes) {
    startWith(heapBytes);
    long spareBytes = memory.of(MemoryUse.ALL).spareBytes();
    Random random = new Random(heapBytes);
    List<Client> clients = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      Map<Long, Long> next = new HashMap<>(states.getLast());
      for (int count = random.nextInt(20) == 0 ? 200 : random.nextInt(8); count > 0; count--) {
        next.compute(
            random.nextLong(500), (_, _) -> random.nextInt(4) == 0 ? null : random.nextLong(6));
      }
      publish(next, queryVersions.getLast() + (random.nextInt(50) == 0 ? 1 : 0));
      nanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(random.nextInt(500)));
      if (random.nextInt(4) == 0) {
        int column = random.nextInt(2);
        long value = random.nextLong(column == ID ? 500 : 6);
        clients.add(new Client(column, value, Math.max(0, newest() - random.nextInt(200))));
      } else if (random.nextInt(8) == 0 && !clients.isEmpty()) {
        clients.remove(random.nextInt(clients.size())).subscription.close();
      }
      clients.stream()
          .filter(client -> random.nextInt(1 + client.stepsBetweenReads()) == 0)
          .forEach(Client::poll);
    }
    long last = newest();
    tickUntil(() -> {
      clients.forEach(Client::poll);
      return clients.stream().allMatch(client -> client.version >= last) && openSources() == 1;
    });
    assertThat(counted.sum()).isEqualTo(clients.size());

    clients.forEach(client -> client.subscription.close());
    assertThat(openSources()).isZero();
    assertThat(counted.sum()).isZero();
    assertThat(memory.of(MemoryUse.ALL).spareBytes()).isEqualTo(spareBytes);
  }

  @Test
  void aCrowdThatResumesReadsEachChangeOnceAndTheIdleAreNotWoken() {
    startWith(100_000_000);
    Client busy = new Client(REGION, 0, 0);
    for (long id = 0; id < 100; id++) {
      publish(Map.of(id, 0L), 1);
    }
    busy.readThrough(newest());
    List<Client> idle =
        LongStream.range(0, 1_000).mapToObj(n -> new Client(ID, 1_000 + n, n % 100)).toList();
    idle.forEach(client -> client.readThrough(100));

    for (long id = 100; id < 200; id++) {
      publish(Map.of(id, 0L), 1);
    }
    busy.readThrough(newest());
    assertThat(idle).noneMatch(client -> client.coming.isDone());
    assertThat(rowsRead.get()).isEqualTo(2L * 200 - 1);

    nanos.addAndGet(TimeUnit.SECONDS.toNanos(2));
    publish(states.getLast(), 1);
    idle.forEach(client -> client.readThrough(newest()));
  }

  @Test
  void aDifferenceOverSeveralSwitchesIsNotForWhoHasAVersionBetweenThem() {
    startWith(100_000_000);
    publish(Map.of(1L, 0L), 1);
    Client early = new Client(REGION, 0, 0);
    early.readThrough(1);
    sources.getFirst().leapsTo(3);
    publish(Map.of(2L, 0L), 2);
    Client between = new Client(REGION, 0, 2);
    publish(Map.of(3L, 0L), 3);

    early.readThrough(3);
    between.readThrough(3);
    new Client(REGION, 0, 2).readThrough(3);
  }

  @Test
  void aFeedsErrorEndsOnlyThoseWhoseVersionItHadReached() {
    startWith(100_000_000);
    Client old = new Client(REGION, 0, 0);
    sources.getFirst().leapsTo(Long.MAX_VALUE);
    publish(Map.of(1L, 0L), 1);
    Client recent = new Client(REGION, 0, 1);
    sources.getFirst().fail();
    publish(Map.of(2L, 0L), 1);

    recent.readThrough(2);
    assertThat(old.coming.join().complete()).isFalse();
    assertThat(old.subscription.next().exceptionNow()).hasMessage("not kept");
  }

  private void startWith(long heapBytes) {
    memory = new Memory(heapBytes, () -> false);
    feeds = new SharedFeeds(memory, counted, nanos::get);
  }

  private void tickUntil(BooleanSupplier isDone) {
    while (!isDone.getAsBoolean() && !Thread.interrupted()) {
      nanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
      publish(states.getLast(), queryVersions.getLast());
      LockSupport.parkNanos(1_000_000);
    }
  }

  private synchronized long newest() {
    return states.size() - 1L;
  }

  private synchronized long openSources() {
    return sources.stream().filter(source -> !source.isClosed).count();
  }

  private synchronized void publish(Map<Long, Long> state, int queryVersion) {
    states.add(state);
    queryVersions.add(queryVersion);
    sources.forEach(Source::serve);
  }

  private synchronized Map<Long, Long> stateAt(long version) {
    return states.get((int) version);
  }

  private static Expr literal(long value) {
    return new Expr.Literal(Type.BIGINT, value);
  }

  /** Stands for the engine's subscription. It gives a version in parts of 50 rows. */
  private final class Source implements Subscription {
    private final List<Changes> parts = new ArrayList<>();
    private CompletableFuture<Changes> reader;
    private long given;
    private long nextMin;
    private boolean isClosed;

    Source(long after) {
      given = after;
      counted.increment();
      synchronized (SharedFeedsTest.this) {
        sources.add(this);
      }
    }

    @Override
    public CompletableFuture<Changes> next() {
      synchronized (SharedFeedsTest.this) {
        CompletableFuture<Changes> next = new CompletableFuture<>();
        reader = next;
        serve();
        return next;
      }
    }

    @Override
    public void hideFailedRows() {}

    @Override
    public void close() {
      counted.decrement();
      fail();
    }

    void leapsTo(long version) {
      synchronized (SharedFeedsTest.this) {
        nextMin = version;
      }
    }

    void fail() {
      synchronized (SharedFeedsTest.this) {
        isClosed = true;
        serve();
      }
    }

    void serve() {
      if (reader == null || reader.isDone()) {
        return;
      }
      long version = Math.max(given + 1, nextMin);
      if (isClosed) {
        reader.completeExceptionally(new SqlException(SqlState.VERSION_TOO_OLD, "not kept"));
      } else if (!parts.isEmpty() || version <= newest()) {
        if (parts.isEmpty()) {
          Changes all = difference(version);
          for (int from = 0; from == 0 || from < all.rows().size(); from += 50) {
            parts.add(all.slice(from, Math.min(from + 50, all.rows().size())));
          }
          given = version;
        }
        rowsRead.addAndGet(parts.getFirst().rows().size());
        reader.complete(parts.removeFirst());
      }
    }

    private Changes difference(long version) {
      Map<Long, Long> before = stateAt(given);
      Map<Long, Long> after = stateAt(version);
      BatchBuilder rows = new BatchBuilder(ORDERS.types(), 1);
      List<ChangeOp> ops = new ArrayList<>();
      before.forEach((id, region) -> {
        if (!after.containsKey(id)) {
          rows.add(1, id, region);
          ops.add(ChangeOp.DELETE);
        }
      });
      after.forEach((id, region) -> {
        if (!region.equals(before.get(id))) {
          rows.add(1, id, region);
          ops.add(before.containsKey(id) ? ChangeOp.REPLACE : ChangeOp.INSERT);
        }
      });
      return new Changes(
          version, queryVersions.get((int) version), ops, ChangeCause.WRITE, rows.build(), true);
    }
  }

  /** Follows the rows with one value, and checks its copy at each whole version. */
  private final class Client implements SharingSubscription.Host {
    final SharingSubscription subscription;
    private final int column;
    private final long value;
    private final ChangeFilter filter;
    private final Map<Long, Long> copy = new HashMap<>();
    CompletableFuture<Changes> coming;
    long version;

    Client(int column, long value, long after) {
      this.column = column;
      this.value = value;
      version = after;
      Expr where =
          Functions.call(Ops.EQUAL, List.of(new Expr.Input(column, Type.BIGINT), literal(value)));
      filter = new ChangeFilter(ORDERS, where, new ClientMemory(1 << 30).filters());
      BatchBuilder rows = new BatchBuilder(ORDERS.types(), 1);
      stateAt(after).forEach((id, region) -> rows.add(1, id, region));
      List<ChangeOp> inserts = Collections.nCopies(rows.size(), ChangeOp.INSERT);
      apply(new Changes(after, 1, inserts, ChangeCause.SNAPSHOT, rows.build(), true));
      subscription =
          new SharingSubscription(
              feeds,
              SharedFeeds.Kind.of(ORDERS, false),
              Selection.of(ORDERS, where).orElseThrow(),
              this);
      subscription.begin(OptionalLong.of(after));
      coming = subscription.next();
    }

    /** Some read at once, and some seldom. */
    int stepsBetweenReads() {
      return value % 3 == 0 ? 40 : 0;
    }

    void poll() {
      while (coming.isDone()) {
        take();
      }
    }

    void readThrough(long wanted) {
      while (version < wanted) {
        take();
      }
    }

    private void take() {
      Changes changes = coming.join();
      if (changes.complete() || !changes.rows().isEmpty()) {
        assertThat(changes.version()).isGreaterThan(version);
        apply(changes);
      }
      coming = subscription.next();
    }

    private void apply(Changes all) {
      Changes own = filter.apply(all);
      Batch rows = own.rows();
      for (int row = 0; row < rows.size(); row++) {
        ChangeOp op = own.ops().get(row);
        Long id = (Long) rows.column(ID).cell(row);
        Long had =
            op == ChangeOp.DELETE
                ? copy.remove(id)
                : copy.put(id, (Long) rows.column(REGION).cell(row));
        assertThat(had == null).as("%s of %d", op, id).isEqualTo(op == ChangeOp.INSERT);
      }
      if (own.complete()) {
        version = own.version();
        Map<Long, Long> expected = new HashMap<>(stateAt(version));
        expected
            .entrySet()
            .removeIf(row -> (column == ID ? row.getKey() : row.getValue()) != value);
        assertThat(copy).as("version %d", version).isEqualTo(expected);
      }
    }

    @Override
    public Subscription open() {
      return resume(version);
    }

    @Override
    public Subscription resume(long after) {
      return new Source(after);
    }

    /** A quarter of the clients name a version that their node does not know yet. */
    @Override
    public boolean hasPassed(long claimed) {
      return value % 4 != 3 || value >= 1_000;
    }

    @Override
    public int queryVersionAt(long wanted) {
      return queryVersions.get((int) wanted);
    }

    @Override
    public Collection<List<Object>> shownKeys() {
      return filter.shownKeys();
    }
  }
}
