package dev.dunlin.node;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.dunlin.node.HeapWarmer.Range;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HeapWarmerTest {
  @Test
  void theHeapIsTheLargestWritableMappingOfNoFile() {
    List<String> maps =
        List.of(
            "40000000-48000000 rw-p 00000000 00:00 0 ",
            "500000000-540000000 rw-p 00000000 00:00 0 ",
            "540000000-800000000 ---p 00000000 00:00 0 ",
            "7f0000000000-7f1000000000 rw-p 00000000 fe:00 1234    /var/lib/large",
            "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0    [vsyscall]");

    assertThat(HeapWarmer.heapIn(maps)).contains(new Range(0x500000000L, 0x540000000L));
  }

  @Test
  void aHeapOfFullSizeIsWarmedOnlyWhereObjectsWillSoonBe() {
    Range heap = new Range(1000, 2600);

    assertThat(HeapWarmer.wanted(heap, false, 50))
        .containsExactly(new Range(2200, 2600), new Range(1000, 1150));
    assertThat(HeapWarmer.wanted(heap, false, 1550))
        .containsExactly(new Range(2200, 2600), new Range(1000, 2200));
    assertThat(HeapWarmer.wanted(heap, true, 50)).containsExactly(heap);
  }

  @Test
  void warmingChangesNoByte() {
    byte[] bytes = new byte[1 << 20];
    new Random(1).nextBytes(bytes);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment pages = arena.allocate(bytes.length, 1 << 16);
      pages.copyFrom(MemorySegment.ofArray(bytes));

      assumeTrue(Linux.populate(pages.address(), pages.byteSize()));

      assertThat(pages.toArray(JAVA_BYTE)).isEqualTo(bytes);
    }
  }
}
