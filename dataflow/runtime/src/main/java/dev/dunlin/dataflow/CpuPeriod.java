package dev.dunlin.dataflow;

import java.util.Map;

/**
 * What one shard's operators have been charged in a short time.
 *
 * @param occupiedNanos how much of the elapsed time the shard has spent in them, with or without a
 *     core
 * @param nanos by an operator's number, or by {@link OperatorUse#tailOf} a view
 */
public record CpuPeriod(long elapsedNanos, long occupiedNanos, Map<Integer, Long> nanos) {
  public long totalNanos() {
    return nanos.values().stream().mapToLong(Long::longValue).sum();
  }
}
