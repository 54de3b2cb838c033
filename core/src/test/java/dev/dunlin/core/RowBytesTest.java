package dev.dunlin.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowBytesTest {
  private static final int LENGTH = 7_500;

  @ParameterizedTest
  @CsvSource({"x, 1", "ж, 2", "語, 2"})
  void aTextWeighsWhatItTakes(String letter, int heapBytesPerChar) {
    Batch row =
        new BatchBuilder(List.of(Type.TEXT), 1).add(1, "12 " + letter.repeat(LENGTH)).build();
    long encoded = BatchCodec.encode(row).array().length;

    assertThat(RowBytes.onHeap(row) / LENGTH).isEqualTo(heapBytesPerChar);
    assertThat(RowBytes.heldOrEncoded(row) / LENGTH).isEqualTo(encoded / LENGTH);
  }

  @Test
  void ownObjectsCountWhereverTheyAre() {
    Object[] everyOther = new Object[3200];
    Arrays.setAll(everyOther, row -> row % 2 == 0 ? "constant" : "x".repeat(1000));
    assertThat(RowBytes.ownObjects(new ObjectColumn(everyOther, null), 1000))
        .isBetween(1_600_000L, 2_000_000L);

    Object[] first = new Object[3200];
    Arrays.setAll(first, row -> row == 0 ? "x".repeat(1000) : "constant");
    assertThat(RowBytes.ownObjects(new ObjectColumn(first, null), 1000)).isLessThan(2000);
  }
}
