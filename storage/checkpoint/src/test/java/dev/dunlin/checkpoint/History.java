package dev.dunlin.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireWriter;
import dev.dunlin.segment.EncodedRun;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.SegmentSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;

/**
 * What happens to one shard's state, cut by cut, and what any run of its deltas must add up to.
 * Cuts are every tenth epoch.
 */
final class History {
  static final long STEP = 10;
  static final long NOTICES = 0;
  static final long TABLE = 1;
  static final long SUMS = 2;
  static final long DROPPED = 3;

  /** The first cut at which {@link #DROPPED} is dead. */
  static final long DROP_CUT = 12 * STEP;

  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT, Type.BIGINT);

  private record Row(long store, long weight, long key, String text, long amount) {}

  /** What some rows add up to. */
  record State(Map<String, Long> sums) {
    State() {
      this(new TreeMap<>());
    }

    void apply(long store, Batch rows) {
      for (int row = 0; row < rows.size(); row++) {
        apply(
            new Row(
                store,
                rows.weights()[row],
                (Long) requireNonNull(rows.column(0).cell(row)),
                (String) requireNonNull(rows.column(1).cell(row)),
                (Long) requireNonNull(rows.column(2).cell(row))));
      }
    }

    private void apply(Row row) {
      String name = row.store() + " " + row.key() + " " + row.text();
      add("weight of " + name, row.weight());
      add("sum of " + name, row.amount());
    }

    private void add(String name, long amount) {
      sums.merge(name, amount, Long::sum);
      sums.remove(name, 0L);
    }
  }

  private final RandomGenerator random;
  private final int rowsMax;
  private final List<List<Row>> deltas = new ArrayList<>();
  private final Map<Long, String> table = new HashMap<>();

  History(long seed, int rowsMax) {
    random = new SplittableRandom(seed);
    this.rowsMax = rowsMax;
  }

  static LongPredicate liveAt(long cut) {
    return store -> store != DROPPED || cut < DROP_CUT;
  }

  /** Keeps the rows whose keys have these hashes. */
  static Sieve sieve(long cut, LongPredicate holds) {
    return new Sieve() {
      @Override
      public boolean isLive(long store) {
        return liveAt(cut).test(store);
      }

      @Override
      public boolean holds(long hash) {
        return holds.test(hash);
      }

      @Override
      public Layout layoutOf(long store) {
        return History.layoutOf(store);
      }
    };
  }

  State stateAt(long cut, LongPredicate stores) {
    State state = new State();
    for (long through = STEP; through <= cut; through += STEP) {
      rows(through).stream().filter(row -> stores.test(row.store())).forEach(state::apply);
    }
    return state;
  }

  static Layout layoutOf(long store) {
    return Layout.keyed(List.of(0)).withSums(store < SUMS ? 0 : 1);
  }

  /** The delta that ends at a cut. Each version splits it into runs in its own way. */
  List<EncodedRun> delta(long through, long version) {
    List<EncodedRun> runs = new ArrayList<>();
    split(
        through,
        version,
        (store, rows) ->
            runs.add(EncodedRun.of(store, layoutOf(store), rows, new SegmentSettings(60, 60, 60))));
    return runs;
  }

  /** The same as a file of data format 4. */
  byte[] format4File(ShardId shard, long through) {
    WireWriter contents = new WireWriter();
    WireWriter index = new WireWriter();
    split(
        through,
        0,
        (store, rows) -> {
          byte[] chunk = BatchCodec.encode(rows).array();
          contents.writeRaw(chunk, 0, chunk.length);
          index
              .writeLong(store)
              .writeInt(layoutOf(store).sumCount())
              .writeInt(chunk.length)
              .writeInt(Label.checksumOf(chunk));
        });
    byte[] bytes = contents.writeRaw(index.toBytes(), 0, index.size()).toBytes();
    Label label =
        new Label(
            shard,
            0,
            new Span(through - STEP, through, 0, true),
            bytes.length,
            Label.checksumOf(bytes),
            index.size(),
            Label.checksumOf(index.toBytes()));
    return contents
        .writeRaw(
            new Header(TestCluster.CLUSTER, shard, label, bytes.length).encode(), 0, Header.BYTES)
        .toBytes();
  }

  private void split(long through, long version, BiConsumer<Long, Batch> out) {
    RandomGenerator splits = new SplittableRandom(version);
    List<Row> rows = rows(through);
    for (int at = 0; at < rows.size(); ) {
      long store = rows.get(at).store();
      BatchBuilder batch = new BatchBuilder(TYPES, 8);
      for (int left = splits.nextInt(1, 60);
          left > 0 && at < rows.size() && rows.get(at).store() == store;
          left--) {
        Row row = rows.get(at++);
        batch.add(row.weight(), row.key(), row.text(), row.amount());
      }
      out.accept(store, batch.build());
    }
  }

  private List<Row> rows(long through) {
    while (deltas.size() < through / STEP) {
      deltas.add(invent((deltas.size() + 1) * STEP));
    }
    return deltas.get((int) (through / STEP) - 1);
  }

  private List<Row> invent(long through) {
    List<Row> rows = new ArrayList<>();
    int count =
        random.nextInt(4) == 0 ? random.nextInt(rowsMax + 1) : random.nextInt(rowsMax / 20 + 1);
    for (int i = 0; i < Math.min(count, 2); i++) {
      rows.add(new Row(NOTICES, 1, random.nextInt(5), "notice", 0));
    }
    for (int i = 0; i < count; i++) {
      long key = random.nextInt(4 * rowsMax);
      String old = table.remove(key);
      if (old != null) {
        rows.add(new Row(TABLE, -1, key, old, 0));
      }
      if (random.nextInt(4) > 0) {
        String text = "value " + random.nextInt(3 * rowsMax);
        table.put(key, text);
        rows.add(new Row(TABLE, 1, key, text, 0));
      }
    }
    for (long store = SUMS; store <= (through < DROP_CUT ? DROPPED : SUMS); store++) {
      for (int i = 0; i < count; i++) {
        rows.add(
            new Row(
                store,
                random.nextInt(-1, 2),
                random.nextInt(rowsMax),
                "group",
                random.nextInt(-9, 10)));
      }
    }
    return rows;
  }
}
