package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.meter.MeterHost;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScannedRowsTest {
  private static final int BATCH_ROWS = 10_000;

  private final List<Batch> given = new ArrayList<>();
  private long nanos;

  @ParameterizedTest
  @CsvSource({"10, 100000000, 10000", "25000, 100000000, 1024", "25000, 200000, 10000"})
  void givesEachRowOnceInPiecesThatSuitTheirCostAndTheMemory(
      long rowNanos, long bytesMax, int largestPiece) {
    ScannedRows scanned =
        new ScannedRows(
            rows -> {
              given.add(rows);
              nanos += rowNanos * rows.size();
            },
            1,
            bytesMax);
    for (long first = 0; first < 4 * BATCH_ROWS; first += BATCH_ROWS) {
      long[] values = LongStream.range(first, first + BATCH_ROWS).toArray();
      scanned.add(Batch.inserts(List.of(new LongColumn(values)), BATCH_ROWS));
    }

    new MeterHost(MeterHost.current().statementMemory()) {
      @Override
      public long cpuNanos() {
        return nanos;
      }
    }.during(() -> {
      for (boolean more = true; more; ) {
        more = scanned.advance();
      }
    });

    assertThat(given.stream().mapToInt(Batch::size).max()).hasValue(largestPiece);
    assertThat(
            given.stream()
                .flatMapToLong(rows -> Arrays.stream(((LongColumn) rows.column(0)).values()))
                .sorted()
                .toArray())
        .isEqualTo(LongStream.range(0, 4 * BATCH_ROWS).toArray());
  }
}
