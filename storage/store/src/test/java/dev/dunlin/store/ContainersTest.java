package dev.dunlin.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each container against a plain map. */
class ContainersTest {
  @Test
  void textIsHeldOnceAndFreedWithItsLastRow() {
    RowStore rows = new RowStore(List.of(Type.TEXT), 0);
    int[] unique = addTexts(rows, 20_000);
    assertThat(rows.bytes()).isGreaterThan(200 * 20_000);
    int[] repeated = addTexts(rows, 5);
    Arrays.stream(unique).forEach(rows::remove);
    assertThat(rows.bytes()).isLessThan(40 * 20_000);
    Arrays.stream(repeated).forEach(rows::remove);
    assertThat(rows.bytes()).isLessThan(1000);
  }

  @Test
  void anIndexTellsMarksApartAndFindsRowsAsTheyComeAndGo() {
    byte error = Marks.error(SqlState.DIVISION_BY_ZERO);
    RowStore rows = new RowStore(List.of(Type.BIGINT), 0);
    RowIndex index = new RowIndex(rows, 1);
    Map<List<Object>, Integer> expected = new HashMap<>();
    Random random = new Random(1);
    for (int step = 0; step < 50_000; step++) {
      byte mark = random.nextInt(50) > 0 ? Marks.VALUE : random.nextBoolean() ? Marks.NULL : error;
      long value = mark == Marks.VALUE ? random.nextLong(5_000) : 0;
      Column[] cells = {new LongColumn(new long[] {value}, new byte[] {mark})};
      long hash = Hashing.hash(List.of(cells), 1)[0];
      Integer known = expected.remove(List.of(value, mark));
      assertThat(index.find(cells, 0, hash)).isEqualTo(known == null ? RowStore.NONE : known);
      if (known == null) {
        int id = rows.add(cells, 0);
        index.add(hash, id);
        expected.put(List.of(value, mark), id);
      } else {
        assertThat(rows.mark(known, 0)).isEqualTo(mark);
        index.remove(hash, known);
        rows.remove(known);
      }
    }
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

  private static int[] addTexts(RowStore rows, int distinctCount) {
    Object[] texts =
        IntStream.range(0, 20_000).mapToObj(row -> "x".repeat(200) + row % distinctCount).toArray();
    Column[] cells = {new ObjectColumn(texts, null)};
    return IntStream.range(0, texts.length).map(row -> rows.add(cells, row)).toArray();
  }
}
