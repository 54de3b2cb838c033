package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.OperatorUse;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The answer to {@link Question.Uses}, as rows. */
public final class Uses {
  private static final List<Type> TYPES = Collections.nCopies(7, Type.BIGINT);

  private Uses() {}

  public static Batch ofShard(List<OperatorUse> uses) {
    BatchBuilder rows = new BatchBuilder(TYPES, uses.size());
    uses.forEach(use ->
        rows.add(
            1,
            (long) use.operator(),
            use.rowCount(),
            use.bytes(),
            use.diskBytes(),
            use.cpuNanos(),
            use.recentCpuNanosPerSecond(),
            use.lagEpochs()));
    return rows.build();
  }

  public static Map<Integer, OperatorUse> ofCluster(List<Tagged> answers) {
    Map<Integer, OperatorUse> uses = new TreeMap<>();
    for (Tagged answer : answers) {
      long[][] cells =
          answer.rows().columns().stream()
              .map(column -> ((LongColumn) column).values())
              .toArray(long[][]::new);
      for (int row = 0; row < cells[0].length; row++) {
        OperatorUse use =
            new OperatorUse(
                (int) cells[0][row],
                cells[1][row],
                cells[2][row],
                cells[3][row],
                cells[4][row],
                cells[5][row],
                cells[6][row]);
        uses.merge(use.operator(), use, OperatorUse::plus);
      }
    }
    return uses;
  }
}
