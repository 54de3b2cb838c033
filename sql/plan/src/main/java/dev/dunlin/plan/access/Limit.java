package dev.dunlin.plan.access;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** What an administrator may bound for a role. A limit counts the role and its members together. */
public enum Limit {
  /** The percentage of a shard's work that their views may take under overload. */
  CPU_SHARE,
  /** Their materialized views and indexes. */
  MAX_VIEWS,
  /** Their connections to one node. */
  MAX_CONNECTIONS,
  /** The milliseconds of each statement. */
  STATEMENT_TIMEOUT;

  /** In a change, this value removes the limit. */
  public static final long NONE = -1;

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  static void write(Map<Limit, Long> limits, WireWriter out) {
    SortedMap<Limit, Long> sorted = new TreeMap<>(limits);
    EnumSets.write(sorted.keySet(), out);
    sorted.values().forEach(out::writeLong);
  }

  static Map<Limit, Long> read(WireReader in) {
    Map<Limit, Long> limits = new TreeMap<>();
    EnumSets.read(Limit.class, in).forEach(limit -> limits.put(limit, in.readLong()));
    return limits;
  }
}
