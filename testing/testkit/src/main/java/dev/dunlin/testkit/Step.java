package dev.dunlin.testkit;

import java.util.List;

/**
 * One statement of a history, in the notation of {@link Dialect}.
 *
 * @param probes PostgreSQL queries that give the SQLSTATEs, or NULLs, of the statement's fallible
 *     expressions over all rows that they could be computed for. SQL allows no other errors
 */
public record Step(String sql, List<String> probes) {
  public Step(String sql) {
    this(sql, List.of());
  }
}
