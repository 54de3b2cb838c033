package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KnownRowsTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT, Type.BIGINT);

  @Test
  void putsTurnIntoChangesAsInAPlainMap() {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      KnownRows known = new KnownRows(List.of(1, 0), Batch.empty(TYPES));
      Map<List<Object>, List<Object>> expected = new HashMap<>();
      for (int step = 0; step < 40; step++) {
        Batch puts = randomPuts(random, 1 + seed * seed);
        KnownRows.Found found = known.lookup(puts);
        int[] places =
            IntStream.range(0, puts.size())
                .filter(row -> expected.containsKey(key(puts, row)))
                .toArray();
        assertThat(found.places()).as("seed %d", seed).isEqualTo(places);
        for (int i = 0; i < places.length; i++) {
          assertThat(found.stored().row(i)).isEqualTo(expected.get(key(puts, places[i])));
        }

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
        assertThat(known.changesOf(puts))
            .as("seed %d", seed)
            .hasToString(changes.build().toString());
        known = known.after(puts);
      }
    }
  }

  private static List<Object> key(Batch rows, int row) {
    return rows.row(row).subList(0, 2);
  }

  /** "Aa" and "BB" have the same hash. */
  private static Batch randomPuts(Random random, int keyCount) {
    BatchBuilder rows = new BatchBuilder(TYPES, 0);
    for (int left = random.nextInt(30); left > 0; left--) {
      rows.add(
          random.nextInt(5) == 0 ? -1 : 1,
          random.nextLong(keyCount),
          random.nextBoolean() ? "Aa" : "BB",
          random.nextBoolean() ? null : random.nextLong(3));
    }
    return rows.build();
  }
}
