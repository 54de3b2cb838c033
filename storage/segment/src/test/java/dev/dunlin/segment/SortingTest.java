package dev.dunlin.segment;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Type;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rows of a text key, a number and a sum, which share positions and still must not all fold. */
class SortingTest {
  private final BatchBuilder rows =
      new BatchBuilder(List.of(Type.TEXT, Type.BIGINT, Type.BIGINT), 0);

  @Test
  void likeRowsAddUpAndThoseThatCancelGo() {
    rows.add(1, "a", 7L, 5L).add(1, "b", 7L, 2L).add(2, "a", 7L, 1L).add(-1, "b", 7L, -2L);

    assertThat(sorted()).containsExactly("3 x a 7 6");
  }

  @Test
  void textsWithOneHashStayApart() {
    rows.add(1, "Aa", 7L, 1L).add(1, "BB", 7L, 2L).add(1, "Aa", 7L, 4L);

    assertThat(sorted()).containsExactlyInAnyOrder("2 x Aa 7 5", "1 x BB 7 2");
  }

  @Test
  void aNullStaysApartFromZero() {
    rows.add(1, "a", 0L, 1L).add(1, "a", null, 2L).add(1, "a", null, 4L);

    assertThat(sorted()).containsExactlyInAnyOrder("1 x a 0 1", "2 x a null 6");
  }

  @Test
  void sumsThatWouldOverflowStayApart() {
    long half = 1L << 62;
    rows.add(1, "a", 7L, half).add(1, "a", 7L, half);

    assertThat(sorted()).containsExactly("1 x a 7 " + half, "1 x a 7 " + half);
  }

  private List<String> sorted() {
    Gathering all = new Gathering(Layout.keyed(List.of(0)).withSums(1), TimeRange.ALL);
    all.add(rows.build());
    Batch left = requireNonNull(all.toBatch(0, Positions.END));
    return IntStream.range(0, left.size())
        .mapToObj(row ->
            "%d x %s %s %s"
                .formatted(
                    left.weights()[row],
                    left.column(0).cell(row),
                    left.column(1).cell(row),
                    left.column(2).cell(row)))
        .toList();
  }
}
