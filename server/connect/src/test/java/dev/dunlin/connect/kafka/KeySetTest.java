package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.disk.MemoryScratch;
import dev.dunlin.engine.api.Spool;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class KeySetTest {
  private static final long BYTES_MAX = 300_000;

  private long heldBytes;
  private long peakBytes;

  @Test
  void itEqualsAPlainSetInAFractionOfTheMemory() {
    Random random = new Random(1);
    Set<String> expected = new TreeSet<>();
    try (KeySet keys = new KeySet(() -> new Spool(new MemoryScratch(() -> false)), this::hold)) {
      for (int round = 0; round < 2; round++) {
        for (int change = 0; change < 150_000; change++) {
          int partition = random.nextInt(2);
          String key = Integer.toString(random.nextInt(100_000));
          boolean isPresent = random.nextInt(4) > 0;
          keys.set(partition, key.getBytes(UTF_8), isPresent);
          var _ = isPresent ? expected.add(partition + key) : expected.remove(partition + key);
        }
        List<String> found = new ArrayList<>();
        keys.forEach((partition, key) -> found.add(partition + new String(key, UTF_8)));
        assertThat(found.stream().sorted().toList()).isEqualTo(List.copyOf(expected));
      }
    }
    assertThat(peakBytes).isLessThan(BYTES_MAX + 1_000);
    assertThat(heldBytes).isZero();
  }

  private boolean hold(long bytes) {
    heldBytes += bytes;
    peakBytes = Math.max(peakBytes, heldBytes);
    return heldBytes <= BYTES_MAX;
  }
}
