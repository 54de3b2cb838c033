package dev.dunlin.connect.kafka;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the rows of some keys from a source's table. */
final class KeyLookup implements StoredRows.Lookup {
  private static final int EVENTS_MAX = 256;

  private final SettledReads reads;
  private final Relation.Table table;
  private final ReadPace pace = new ReadPace(EVENTS_MAX);

  KeyLookup(SettledReads reads) {
    this.reads = reads;
    table = reads.table();
  }

  @Override
  public StoredRows.Found find(IntFunction<Collection<List<@Nullable Object>>> keysOfEvents) {
    List<List<@Nullable Object>> keys = new ArrayList<>();
    Batch rows =
        pace.read(count -> {
          keys.clear();
          keys.addAll(keysOfEvents.apply(count));
          // No row has a NULL in its key, and a trial would refuse one.
          return read(
              keys.stream().filter(key -> key.stream().allMatch(Objects::nonNull)).toList());
        });
    return new StoredRows.Found(keys, rows);
  }

  @Override
  public boolean hasRowWith(Map<Integer, Object> cells) {
    Expr all =
        Ops.and(cells.entrySet().stream().map(at -> hasCell(at.getKey(), at.getValue())).toList());
    return !reads
        .scan(new Query(new Rel.Filter(table.scan(), all), table.fields(), List.of(), 0, 1))
        .isEmpty();
  }

  static Expr anyOf(List<Expr> choices) {
    return choices.size() == 1 ? choices.getFirst() : new Expr.Call(Ops.OR, choices, Type.BOOLEAN);
  }

  private Batch read(List<List<@Nullable Object>> keys) {
    if (keys.isEmpty()) {
      return Batch.empty(table.types());
    }
    Expr any = anyOf(keys.stream().map(this::hasKey).toList());
    return reads.lookUp(
        new Query(new Rel.Filter(table.scan(), any), table.fields(), List.of(), 0, Long.MAX_VALUE),
        rowsOf(keys));
  }

  /** Their other cells are NULL. */
  private Batch rowsOf(List<List<@Nullable Object>> keys) {
    BatchBuilder rows = new BatchBuilder(table.types(), keys.size());
    for (List<@Nullable Object> key : keys) {
      @Nullable Object[] cells = new Object[table.fields().size()];
      for (int k = 0; k < key.size(); k++) {
        cells[table.primaryKey().get(k)] = key.get(k);
      }
      rows.add(1, cells);
    }
    return rows.build();
  }

  private Expr hasKey(List<@Nullable Object> key) {
    return Ops.and(
        IntStream.range(0, key.size())
            .mapToObj(k -> hasCell(table.primaryKey().get(k), key.get(k)))
            .toList());
  }

  private Expr hasCell(int column, @Nullable Object cell) {
    Type type = table.types().get(column);
    return new Expr.Call(
        Ops.EQUAL,
        List.of(new Expr.Input(column, type), new Expr.Literal(type, cell)),
        Type.BOOLEAN);
  }
}
