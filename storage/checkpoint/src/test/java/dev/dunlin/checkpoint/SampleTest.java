package dev.dunlin.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SampleTest {
  private static final int CHUNKS = 100;
  private static final long STORE = 1;

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 50, 90, 100})
  void itEstimatesWhatIsLeftOnceDeletesHaveCancelled(int deletedChunks) {
    Sample sample = new Sample(History.sieve(0, _ -> true), 16);
    long liveBytes = 0;
    for (int seed = 0; seed < CHUNKS; seed++) {
      Chunk chunk = Chunk.of(STORE, 0, rows(seed));
      sample.add(chunk);
      liveBytes += seed < deletedChunks ? 0 : chunk.encodedRows().array().length;
    }
    for (int seed = 0; seed < deletedChunks; seed++) {
      sample.add(Chunk.of(STORE, 0, rows(seed).negate()));
    }

    assertThat(sample.keptBytes()).isCloseTo(liveBytes, within(liveBytes / 10));
  }

  private static Batch rows(int seed) {
    return Batch.inserts(List.of(new LongColumn(new Random(seed).longs(2000).toArray())), 2000);
  }
}
