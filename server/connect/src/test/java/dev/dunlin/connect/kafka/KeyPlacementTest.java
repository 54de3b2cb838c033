package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyPlacementTest {
  /** Each key is written once under each count of {@code history}. */
  @ParameterizedTest
  @CsvSource({
    "3, 3, 3,     60000, ORDERED",
    "2, 6, 2 6,   60000, ORDERED",
    "2, 8, 2 4 8, 1000,  ORDERED",
    "2, 8, 2 4 8, 60000, ORDERED",
    "2, 12, 2 6 12, 60000, ORDERED",
    "2, 12, 4 6 12, 60000, TOO_MANY_KEYS",
    "4, 8, 2 4 8, 60000, TOO_MANY_KEYS",
    "3, 3, 2 3,   1000,  MOVED",
    "3, 3, 2,     1000,  MOVED",
    "2, 6, 2 3 6, 1000,  MOVED",
    "1, 6, 5 6,   1000,  MOVED"
  })
  void aBacklogIsJudgedByAllItsKeys(
      int formerCount, int count, String history, int keyCount, KeyPlacement.Verdict verdict) {
    int[] counts = Stream.of(history.split(" ")).mapToInt(Integer::parseInt).toArray();
    KeyPlacement keys = new KeyPlacement(formerCount, count, counts[counts.length - 1]);
    for (int step = 0; step < counts.length; step++) {
      for (int id = 0; id < keyCount; id++) {
        byte[] key = Integer.toString(id).getBytes(UTF_8);
        keys.add(key, BuiltInPartitioner.partitionForKey(key, counts[step]), step);
      }
    }
    assertThat(keys.verdict()).isEqualTo(verdict);
  }
}
