package dev.dunlin.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each container against a plain map. */
class ContainersTest {
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.TEXT, Type.NUMERIC, Type.INTEGER);

  @Test
  void keyedRowsTurnPutsIntoChanges() {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      KeyedRows table = new KeyedRows(TYPES, List.of(1, 0));
      Map<List<Object>, List<Object>> expected = new HashMap<>();
      for (int step = 0; step < 40; step++) {
        Batch puts = randomRows(random, seed, step);
        KeyedRows.Found found = table.lookup(puts);
        int[] places =
            IntStream.range(0, puts.size())
                .filter(row -> expected.containsKey(key(puts, row)))
                .toArray();
        assertThat(found.places()).as("seed %d", seed).isEqualTo(places);
        assertThat(rows(found.stored()))
            .as("seed %d", seed)
            .isEqualTo(
                Arrays.stream(places).mapToObj(row -> expected.get(key(puts, row))).toList());

        BatchBuilder changes = new BatchBuilder(TYPES, 0);
        for (int row = 0; row < puts.size(); row++) {
          List<Object> put = puts.weights()[row] > 0 ? puts.row(row) : null;
          List<Object> old =
              put == null ? expected.remove(key(puts, row)) : expected.put(key(puts, row), put);
          if (old != null && !old.equals(put)) {
            changes.add(-1, old.toArray());
          }
          if (put != null && !put.equals(old)) {
            changes.add(1, put.toArray());
          }
        }
        assertThat(table.apply(puts)).as("seed %d", seed).hasToString(changes.build().toString());
        assertThat(table.size()).isEqualTo(expected.size());
      }
      assertThat(weights(out -> around(random, arc -> table.scan(arc, out))).keySet())
          .as("seed %d", seed)
          .isEqualTo(new HashSet<>(expected.values()));
    }
  }

  @Test
  void textIsHeldOnceAndFreedWithItsLastRow() {
    KeyedRows table = new KeyedRows(List.of(Type.INTEGER, Type.TEXT), List.of(0));
    BatchBuilder unique = new BatchBuilder(List.of(Type.INTEGER, Type.TEXT), 0);
    BatchBuilder repeated = new BatchBuilder(List.of(Type.INTEGER, Type.TEXT), 0);
    for (long id = 0; id < 20_000; id++) {
      unique.add(1, id, "x".repeat(200) + id);
      repeated.add(1, id, "x".repeat(200) + id % 5);
    }
    table.apply(unique.build());
    assertThat(table.bytes()).isGreaterThan(200 * 20_000);
    table.apply(repeated.build());
    assertThat(table.bytes()).isLessThan(40 * 20_000);
    table.apply(repeated.build().negate());
    assertThat(table.bytes()).isLessThan(1000);
  }

  @Test
  void aBagAndAMultimapAddUpWeights() {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      RowBag bag = new RowBag(TYPES);
      RowMultimap multimap = new RowMultimap(TYPES, List.of(0));
      Map<List<Object>, Long> expected = new HashMap<>();
      for (int step = 0; step < 30; step++) {
        Batch changes = randomRows(random, seed, step);
        long[] presence = new long[changes.size()];
        for (int row = 0; row < changes.size(); row++) {
          int sizeBefore = expected.size();
          add(expected, changes.row(row), changes.weights()[row]);
          presence[row] = (long) expected.size() - sizeBefore;
        }
        bag.add(changes);
        assertThat(multimap.add(changes, null)).as("seed %d", seed).isEqualTo(presence);
        assertThat(
                Arrays.stream(multimap.find(changes))
                    .mapToObj(id -> id == RowStore.NONE ? null : multimap.weight(id))
                    .toList())
            .as("seed %d", seed)
            .isEqualTo(rows(changes).stream().map(expected::get).toList());
        assertThat(weights(out -> around(random, arc -> bag.scan(arc, out))))
            .as("seed %d", seed)
            .isEqualTo(expected);
        assertThat(weights(out -> around(random, arc -> scanChecked(multimap, arc, out))))
            .as("seed %d", seed)
            .isEqualTo(expected);
        if (random.nextInt(4) == 0) {
          multimap.endArcs();
          multimap.prepareArcs();
        }
        assertThat(weights(out -> walkChains(multimap, expected, out)))
            .as("seed %d", seed)
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void marksAreKeptForEachCell() {
    byte error = Marks.error(SqlState.DIVISION_BY_ZERO);
    byte[] marks = {Marks.VALUE, Marks.NULL, error, Marks.NULL};
    RowBag bag = new RowBag(List.of(Type.BIGINT));
    bag.add(Batch.inserts(List.of(new LongColumn(new long[4], marks)), 4));
    List<Batch> stored = new ArrayList<>();
    bag.scan(Arc.WHOLE, stored::add);
    assertThat(stored.getFirst().column(0).marks()).containsExactly(Marks.VALUE, Marks.NULL, error);
    assertThat(stored.getFirst().weights()).containsExactly(1, 2, 1);
  }

  @Test
  void sortedRowsKeepEachOwnersSetInOrder() {
    for (int seed = 0; seed < 10; seed++) {
      Random random = new Random(seed);
      RowStore owners = new RowStore(List.of(), SortedRows.OWNER_NUMBERS);
      SortedRows sorted = new SortedRows(List.of(Type.BIGINT), 0, new Ascending(), owners, 0);
      List<TreeSet<Long>> expected = List.of(new TreeSet<>(), new TreeSet<>(), new TreeSet<>());
      expected.forEach(_ -> owners.add(new Column[0], 0));
      for (int step = 0; step < 20_000; step++) {
        int owner = random.nextInt(3);
        TreeSet<Long> set = expected.get(owner);
        long value = random.nextLong(1L << (1 + 6 * owner));
        long change = set.remove(value) ? -1 : 1;
        if (change > 0) {
          set.add(value);
        }
        Batch row = new BatchBuilder(List.of(Type.BIGINT), 1).add(change, value).build();
        assertThat(sorted.add(new int[] {owner}, row)).containsExactly(change);
        if (step % 97 == 0) {
          List<Long> walked = new ArrayList<>();
          for (int id = sorted.startWalk(owner); id != RowStore.NONE; id = sorted.walkOn(id)) {
            walked.add(sorted.rows().longCell(id, 0));
          }
          assertThat(walked).as("seed %d", seed).isEqualTo(List.copyOf(set));
        }
        if (!set.isEmpty()) {
          assertThat(sorted.rows().longCell(sorted.first(owner), 0)).isEqualTo(set.first());
          assertThat(sorted.rows().longCell(sorted.last(owner), 0)).isEqualTo(set.last());
        }
      }
    }
  }

  /** Its prefix is coarse, so that rows must often be compared. */
  private static final class Ascending implements SortedRows.Order {
    @Override
    public int compare(Cells rows, int first, int second) {
      return Long.compare(rows.longCell(first, 0), rows.longCell(second, 0));
    }

    @Override
    public long prefix(Cells rows, int row) {
      return rows.longCell(row, 0) / 8;
    }
  }

  /** Arcs that go once around the circle, from anywhere. */
  private static void around(Random random, Consumer<Arc> arcs) {
    long start = random.nextLong(3 * Arc.TURN);
    for (long from = start; from < start + Arc.TURN; ) {
      long to = Math.min(start + Arc.TURN, from + random.nextLong(Arc.TURN));
      arcs.accept(new Arc(from, to));
      from = to;
    }
  }

  private static void scanChecked(RowMultimap multimap, Arc arc, Consumer<Batch> out) {
    multimap.scan(
        arc,
        (rows, _) -> {
          assertThat(Arrays.stream(Hashing.hash(rows.columns(), rows.size())).allMatch(arc::holds))
              .isTrue();
          out.accept(rows);
        });
  }

  @Test
  void arcsCutAHotKeyEvenlyWhileItsRowsComeAndGo() {
    List<Type> types = List.of(Type.BIGINT, Type.BIGINT);
    RowMultimap multimap = new RowMultimap(types, List.of(0));
    Map<List<Object>, Long> expected = new HashMap<>();
    Random random = new Random(1);
    for (int step = 0; step < 12; step++) {
      BatchBuilder changes = new BatchBuilder(types, 0);
      for (int row = 0; row < 10_000; row++) {
        long value = random.nextLong(100_000);
        List<Object> cells = List.of(value % 2 == 0 ? 0 : value / 6, value);
        long weight = expected.containsKey(cells) ? -1 : 1;
        changes.add(weight, cells.toArray());
        add(expected, cells, weight);
      }
      multimap.add(changes.build(), null);
      if (step > 5) {
        multimap.prepareArcs();
      }
    }
    assertThat(weights(out -> around(random, arc -> scanChecked(multimap, arc, out))))
        .isEqualTo(expected);
    assertThat(weights(out -> scanChecked(multimap, new Arc(0, Arc.TURN / 10), out)).size())
        .isBetween(expected.size() / 11, expected.size() / 9);
  }

  private static void walkChains(
      RowMultimap multimap, Map<List<Object>, Long> expected, Consumer<Batch> out) {
    ColumnBuilder keys = new ColumnBuilder(Type.BIGINT, 0);
    expected.keySet().stream().map(List::getFirst).distinct().forEach(keys::add);
    for (int head : multimap.heads(List.of(keys.build()), keys.size())) {
      out.accept(
          multimap.read(
              IntStream.iterate(head, id -> id != RowStore.NONE, multimap::next).toArray()));
    }
  }

  /** Higher seeds have more keys. Runs of steps mostly insert, and then mostly delete. */
  private static Batch randomRows(Random random, int seed, int step) {
    BatchBuilder rows = new BatchBuilder(TYPES, 0);
    for (int row = random.nextInt(random.nextBoolean() ? 4 : 600); row > 0; row--) {
      rows.add(
          random.nextInt(10) < (step / 8 % 2 == 0 ? 8 : 2) ? 1 : -1,
          random.nextInt(20) == 0 ? null : random.nextLong(1L + (long) seed * seed) << seed,
          // "Aa" and "BB" have the same hash.
          Arrays.asList("Aa", "BB", null).get(random.nextInt(3)),
          BigDecimal.valueOf(1, random.nextInt(2)),
          random.nextBoolean() ? null : 0L);
    }
    return rows.build();
  }

  private static List<Object> key(Batch rows, int row) {
    return rows.row(row).subList(0, 2);
  }

  private static List<List<Object>> rows(Batch batch) {
    return IntStream.range(0, batch.size()).mapToObj(batch::row).toList();
  }

  private static Map<List<Object>, Long> weights(Consumer<Consumer<Batch>> scan) {
    Map<List<Object>, Long> weights = new HashMap<>();
    scan.accept(batch ->
        IntStream.range(0, batch.size())
            .forEach(row -> add(weights, batch.row(row), batch.weights()[row])));
    return weights;
  }

  private static void add(Map<List<Object>, Long> weights, List<Object> row, long weight) {
    weights.merge(row, weight, (a, b) -> a + b == 0 ? null : a + b);
  }
}
