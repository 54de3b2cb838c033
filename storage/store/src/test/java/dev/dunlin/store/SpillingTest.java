package dev.dunlin.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Type;
import dev.dunlin.core.disk.MemoryScratch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** A container that spills must act like its twin that does not. */
class SpillingTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT, Type.BIGINT);
  private static final List<Integer> KEY = List.of(0);
  private static final int TIME = 2;

  private boolean isFull;
  private final MemoryScratch disk = new MemoryScratch(() -> isFull);
  private final List<Tier> tiers = new ArrayList<>();

  @Test
  void aTableGivesTheSameChangesThroughRevisionsExpiryAndNewColumns() {
    for (int seed = 0; seed < 12; seed++) {
      Random random = new Random(seed);
      KeyedRows table = new KeyedRows(TYPES, KEY);
      KeyedRows twin = new KeyedRows(TYPES, KEY);
      Spiller spiller = spiller(seed % 2 == 0 ? 1 : 30_000, table.tier());
      boolean ages = false;
      for (int step = 0; step < 300; step++) {
        if (random.nextInt(ages ? 100 : 20) == 0) {
          ages = !ages;
          table.ageBy(ages ? OptionalInt.of(TIME) : OptionalInt.empty());
          twin.ageBy(ages ? OptionalInt.of(TIME) : OptionalInt.empty());
        }
        isFull = random.nextInt(10) == 0;
        Batch puts = rows(random, 40, 8_000, step / (1 + seed % 3 * 20));
        assertThat(weights(table.lookup(puts).stored()))
            .isEqualTo(weights(twin.lookup(puts).stored()));
        assertThat(weights(table.apply(puts)))
            .as("seed %d", seed)
            .isEqualTo(weights(twin.apply(puts)));
        if (ages) {
          assertThat(table.earliest()).isLessThanOrEqualTo(twin.earliest());
          Age end = (random.nextInt(8) == 0 ? twin : table).ageAfter(1).atMost(step - 150);
          assertThat(weights(table.removeBefore(end)))
              .as("seed %d", seed)
              .isEqualTo(weights(twin.removeBefore(end)));
        }
        assertThat(table.size()).as("seed %d", seed).isEqualTo(twin.size());
        work(spiller, table::bytes, random.nextInt(60));
      }
      table.addColumn(Type.TEXT, seed % 2 == 0 ? null : "new");
      twin.addColumn(Type.TEXT, seed % 2 == 0 ? null : "new");
      work(spiller, table::bytes, 20);
      Arc arc = arc(random);
      assertThat(weights(out -> table.scan(arc, out)))
          .isEqualTo(weights(out -> twin.scan(arc, out)));
      assertThat(table.tier().size()).isGreaterThan(twin.size() / 2);
    }
  }

  @Test
  void aTableLoadsItsChangesInAnyOrderWithoutLookingThemUp() {
    for (int seed = 0; seed < 10; seed++) {
      Random random = new Random(seed);
      KeyedRows twin = new KeyedRows(TYPES, KEY);
      List<Batch> changes = new ArrayList<>();
      for (int step = 0; step < 100; step++) {
        changes.add(twin.apply(rows(random, 40, 2_000, step)));
      }
      Collections.shuffle(changes, random);
      KeyedRows table = new KeyedRows(TYPES, KEY);
      Spiller spiller = spiller(8_000, table.tier());
      List<Batch> misfits = new ArrayList<>();
      for (Batch some : changes) {
        misfits.add(table.addWhatFits(some));
        work(spiller, table::bytes, 30);
      }
      assertThat(table.addWhatFits(Batch.concat(misfits)).size()).isZero();
      assertThat(table.size()).isEqualTo(twin.size());
      Batch puts = rows(random, 3_000, 2_000, 0);
      assertThat(weights(table.apply(puts)))
          .as("seed %d", seed)
          .isEqualTo(weights(twin.apply(puts)));
    }
  }

  @Test
  void aMultimapAndABagAddUpWhereverTheirRowsAre() {
    for (int seed = 0; seed < 12; seed++) {
      Random random = new Random(seed);
      RowMultimap rows = new RowMultimap(TYPES, KEY);
      RowMultimap twin = new RowMultimap(TYPES, KEY);
      RowBag bag = new RowBag(TYPES);
      Spiller spiller = spiller(seed % 2 == 0 ? 1 : 30_000, rows.tier(), bag.tier());
      boolean isExact = seed % 3 == 0;
      if (isExact) {
        rows.countExactly();
      }
      for (int step = 0; step < 150; step++) {
        Batch changes = rows(random, 40, seed < 4 ? 10 : 500, 0);
        long[] presence = rows.add(changes, null);
        long[] twinPresence = twin.add(changes, null);
        bag.add(changes);
        if (isExact) {
          assertThat(presence).isEqualTo(twinPresence);
          assertThat(rows.size()).isEqualTo(twin.size());
        }
        Batch sought = rows(random, 2, 500, 0);
        assertThat(weights(withKeys(rows, sought)))
            .as("seed %d", seed)
            .isEqualTo(weights(withKeys(twin, sought)));
        switch (random.nextInt(12)) {
          case 0 -> rows.endArcs();
          case 1, 2, 3, 4 -> rows.prepareArcs();
          case 5 -> {
            Arc arc = arc(random);
            Map<List<Object>, Long> expected =
                weights(out -> twin.scan(arc, (some, _) -> out.accept(some)));
            assertThat(weights(out -> rows.scan(arc, (some, _) -> out.accept(some))))
                .as("seed %d", seed)
                .isEqualTo(expected);
            assertThat(weights(out -> bag.scan(arc, out))).isEqualTo(expected);
            assertThat(weights(out -> rows.scanKeys(arc, out)))
                .isEqualTo(weights(out -> twin.scanKeys(arc, out)));
          }
          default -> {}
        }
        work(spiller, () -> rows.bytes() + bag.bytes(), random.nextInt(60));
      }
    }
    assertThat(disk.readCount()).isPositive();
  }

  @Test
  void aColdRowTakesAFewBytesAndANewKeySeldomTakesARead() {
    KeyedRows table = new KeyedRows(TYPES, KEY);
    Spiller spiller = spiller(12 << 20, table.tier());
    Random random = new Random(1);
    for (int step = 0; step < 150; step++) {
      table.apply(rows(random, 10_000, Long.MAX_VALUE, step));
      work(spiller, table::bytes, 1_000);
    }
    assertThat(table.bytes()).isLessThan(13 << 20);
    assertThat((double) table.tier().bytes() / (double) table.tier().size()).isBetween(2.0, 2.6);
    long readsBefore = disk.readCount();
    table.lookup(rows(random, 100_000, Long.MAX_VALUE, 0));
    assertThat(disk.readCount() - readsBefore).isLessThan(1_000);
  }

  @Test
  void filtersThatCrowdTheMemoryAreHalvedAndLoseNoKey() {
    KeyedRows table = new KeyedRows(TYPES, KEY);
    Spiller spiller = spiller(1 << 20, table.tier());
    for (int step = 0; step < 300; step++) {
      table.apply(rows(new Random(step), 1_000, Long.MAX_VALUE, step));
      work(spiller, table::bytes, 1_000);
    }
    assertThat(table.tier().store().runs())
        .anyMatch(run -> run.filter != null && run.filter.isHalved);
    long size = table.size();
    for (int step = 0; step < 300; step++) {
      size -= table.lookup(rows(new Random(step), 1_000, Long.MAX_VALUE, step)).places().length;
    }
    assertThat(size).isZero();
  }

  @Test
  void aBusyContainerStaysInMemoryWhileAnotherCanGo() {
    RowMultimap busy = new RowMultimap(TYPES, KEY);
    RowBag growing = new RowBag(TYPES);
    Random random = new Random(1);
    Batch asked = rows(random, 100_000, Long.MAX_VALUE, 0);
    busy.add(asked, null);
    Spiller spiller = spiller(busy.bytes() / 15 * 16, busy.tier(), growing.tier());
    for (int step = 0; step < 15; step++) {
      growing.add(rows(random, 2_000, Long.MAX_VALUE, 0));
      busy.heads(asked.columns(KEY), asked.size());
      work(spiller, () -> busy.bytes() + growing.bytes(), 1_000);
      assertThat(busy.tier().hasRows()).isFalse();
    }
    assertThat(growing.tier().hasRows()).isTrue();
  }

  @Test
  void deletesCancelOnDiskAndADroppedContainerLeavesNoFile() {
    RowBag bag = new RowBag(TYPES);
    Spiller spiller = spiller(100_000, bag.tier());
    for (int step = 0; step < 400; step++) {
      bag.add(Batch.inserts(rows(new Random(step), 500, Long.MAX_VALUE, 0).columns(), 500));
      if (step >= 40) {
        bag.add(
            Batch.inserts(rows(new Random(step - 40), 500, Long.MAX_VALUE, 0).columns(), 500)
                .negate());
      }
      work(spiller, bag::bytes, 1_000);
      assertThat(bag.tier().size()).isLessThan(2 * 40 * 500);
    }
    assertThat(disk.totalBytes()).isPositive();
    tiers.clear();
    spiller.weighed(0);
    assertThat(disk.totalBytes()).isZero();
  }

  @Test
  void coldRowsComeUpForExpiryWithNoInput() {
    KeyedRows table = new KeyedRows(TYPES, KEY);
    Spiller spiller = spiller(1, table.tier());
    table.apply(rows(new Random(1), 1_000, Long.MAX_VALUE, 0));
    work(spiller, table::bytes, 100_000);
    table.ageBy(OptionalInt.of(TIME));
    assertThat(table.earliest()).isEqualTo(Long.MIN_VALUE);

    rest(spiller, table::bytes, 100_000);
    assertThat(table.earliest()).isGreaterThan(Long.MIN_VALUE);
  }

  @Test
  void aDamagedBlockIsNeverTakenForAnAbsentRow() {
    KeyedRows table = new KeyedRows(TYPES, KEY);
    Spiller spiller = spiller(1, table.tier());
    Random random = new Random(1);
    Batch puts = rows(random, 1_000, Long.MAX_VALUE, 0);
    table.apply(puts);
    work(spiller, table::bytes, 1_000);
    for (int flips = 0; flips < 20; flips++) {
      disk.damage(random);
    }
    assertThatThrownBy(() -> table.lookup(puts)).isInstanceOf(DamagedStateError.class);
  }

  private Spiller spiller(long budgetBytes, Tier... all) {
    tiers.clear();
    tiers.addAll(List.of(all));
    return new Spiller(new StateBudget(budgetBytes, disk), tiers::forEach);
  }

  private static void work(Spiller spiller, LongSupplier bytes, int stepsMax) {
    spiller.credit(10 << 20);
    rest(spiller, bytes, stepsMax);
  }

  private static void rest(Spiller spiller, LongSupplier bytes, int stepsMax) {
    spiller.weighed(bytes.getAsLong());
    int left = stepsMax;
    while (left > 0 && spiller.advance()) {
      left--;
    }
  }

  private static Batch withKeys(RowMultimap rows, Batch sought) {
    return rows.read(rows.chains(rows.heads(sought.columns(KEY), sought.size())));
  }

  private static Arc arc(Random random) {
    long from = random.nextLong(Arc.TURN);
    return random.nextInt(4) == 0 ? Arc.WHOLE : new Arc(from, from + random.nextLong(Arc.TURN));
  }

  /** A fifth are deletes, and some are late or have no time. */
  private static Batch rows(Random random, int count, long keyCount, long now) {
    BatchBuilder rows = new BatchBuilder(TYPES, count);
    for (int row = 0; row < count; row++) {
      int luck = random.nextInt(50);
      Long time = luck == 0 ? null : Long.valueOf(luck < 5 ? now - random.nextInt(100) : now);
      rows.add(
          random.nextInt(5) == 0 ? -1 : 1,
          random.nextLong(keyCount),
          "v" + random.nextInt(4),
          time);
    }
    return rows.build();
  }

  private static Map<List<Object>, Long> weights(Batch rows) {
    return weights(out -> out.accept(rows));
  }

  private static Map<List<Object>, Long> weights(Consumer<Consumer<Batch>> source) {
    Map<List<Object>, Long> sums = new HashMap<>();
    source.accept(rows -> {
      for (int row = 0; row < rows.size(); row++) {
        sums.merge(rows.row(row), rows.weights()[row], Long::sum);
      }
    });
    sums.values().removeIf(weight -> weight == 0);
    return sums;
  }
}
