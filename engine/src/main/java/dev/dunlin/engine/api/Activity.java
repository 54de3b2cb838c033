package dev.dunlin.engine.api;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Type;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * What one SQL session is doing.
 *
 * @param query its running statement, or else its last one
 */
public record Activity(
    long processId,
    long userId,
    long startMicros,
    long queryStartMicros,
    String user,
    String database,
    String application,
    String state,
    String query) {
  private static final List<Type> TYPES =
      List.of(
          Type.BIGINT,
          Type.BIGINT,
          Type.BIGINT,
          Type.BIGINT,
          Type.TEXT,
          Type.TEXT,
          Type.TEXT,
          Type.TEXT,
          Type.TEXT);

  public static Batch toRows(List<Activity> all) {
    BatchBuilder rows = new BatchBuilder(TYPES, all.size());
    for (Activity one : all) {
      rows.add(
          1,
          one.processId,
          one.userId,
          one.startMicros,
          one.queryStartMicros,
          one.user,
          one.database,
          one.application,
          one.state,
          one.query);
    }
    return rows.build();
  }

  public static List<Activity> ofRows(Batch rows) {
    return IntStream.range(0, rows.size())
        .mapToObj(row ->
            rows.columns().stream()
                .map(column -> Objects.requireNonNull(column.cell(row)))
                .toList())
        .map(cells ->
            new Activity(
                (Long) cells.get(0),
                (Long) cells.get(1),
                (Long) cells.get(2),
                (Long) cells.get(3),
                (String) cells.get(4),
                (String) cells.get(5),
                (String) cells.get(6),
                (String) cells.get(7),
                (String) cells.get(8)))
        .toList();
  }
}
