package dev.dunlin.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;

/**
 * What happens to one shard's state, cut by cut, and what any run of its deltas must add up to.
 * Cuts are every tenth epoch.
 */
final class History {
  static final long STEP = 10;
  static final long TABLE = 1;
  static final long SUMS = 2;
  static final long DROPPED = 3;

  /** The first cut at which {@link #DROPPED} is dead. */
  static final long DROP_CUT = 12 * STEP;

  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT, Type.BIGINT);

  private record Row(long store, long weight, long key, String text, long amount) {}

  /** A state, made by applying rows one at a time as a shard would. */
  record State(List<Long> notices, Map<Long, String> table, Map<String, Long> sums) {
    State() {
      this(new ArrayList<>(), new TreeMap<>(), new TreeMap<>());
    }

    void apply(Chunk chunk) {
      Batch rows = chunk.rows();
      for (int row = 0; row < rows.size(); row++) {
        apply(
            new Row(
                chunk.store(),
                rows.weights()[row],
                (Long) requireNonNull(rows.column(0).cell(row)),
                (String) requireNonNull(rows.column(1).cell(row)),
                (Long) requireNonNull(rows.column(2).cell(row))));
      }
    }

    private void apply(Row row) {
      if (row.store() == Chunk.NOTICES) {
        notices.add(row.key());
      } else if (row.store() != TABLE) {
        add(row.store() + " weight of " + row.key(), row.weight());
        add(row.store() + " sum of " + row.key(), row.amount());
      } else if (row.weight() > 0) {
        table.put(row.key(), row.text());
      } else {
        table.remove(row.key());
      }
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
      public Batch keep(long store, Batch rows) {
        return Hashing.within(rows, rows.columns(List.of(0)), holds);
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

  /** The delta that ends at a cut. Each version splits it into chunks in its own way. */
  List<Chunk> delta(long through, long version) {
    RandomGenerator splits = new SplittableRandom(version);
    List<Chunk> chunks = new ArrayList<>();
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
      chunks.add(
          Chunk.of(
              store,
              store == Chunk.NOTICES ? Section.NO_FOLD : store == TABLE ? 0 : 1,
              batch.build()));
    }
    return chunks;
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
      rows.add(new Row(Chunk.NOTICES, 1, random.nextInt(5), "notice", 0));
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
