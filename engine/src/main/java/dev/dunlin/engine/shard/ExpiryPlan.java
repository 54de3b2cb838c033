package dev.dunlin.engine.shard;

import dev.dunlin.engine.message.Command;
import java.util.Collection;
import java.util.List;

/**
 * What a shard would like to expire next. It only advises the hub: the log says what does expire.
 *
 * @param dueAfterMicros nothing is due until the clock has passed this
 */
public record ExpiryPlan(long dueAfterMicros, List<Command.Slice> slices) {
  static final ExpiryPlan NONE = new ExpiryPlan(Long.MAX_VALUE, List.of());

  static ExpiryPlan of(Collection<Table> tables) {
    return new ExpiryPlan(
        tables.stream().mapToLong(Table::dueAfterMicros).min().orElse(Long.MAX_VALUE),
        tables.stream().flatMap(table -> table.nextSlice().stream()).toList());
  }
}
