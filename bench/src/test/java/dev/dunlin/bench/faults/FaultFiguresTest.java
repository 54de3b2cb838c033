package dev.dunlin.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.bench.load.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultFiguresTest {
  @Test
  void eachFigureIsTheWorstOfItsEvents() {
    List<Trace.Times> writes = new ArrayList<>();
    for (long at = 0; at < 30_000; at += 10) {
      // Nothing is saved from 5 s to 8 s, or from 20 s to 21 s.
      long saved =
          at >= 5_000 && at < 8_000 ? 8_000 : at >= 20_000 && at < 21_000 ? 21_000 : at + 5;
      writes.add(new Trace.Times(at, saved, saved + 50, 10, at == 20_500 ? 1 : 0));
    }
    List<FaultSource.Mark> marks =
        List.of(
            new FaultSource.Mark(5_000, "kill"),
            new FaultSource.Mark(10_000, "return", 1.2),
            new FaultSource.Mark(20_000, "kill"));
    assertThat(FaultFigures.of(marks, writes, Duration.ofSeconds(2)))
        .containsExactly(
            new FaultFigures("kill", 2, 3_000, 3_050, 10, 3_000, 1_000, 0),
            new FaultFigures("return", 1, 5, 0, 0, 55, 0, 1.2));
  }
}
