package dev.dunlin.peers.flink;

import java.io.Serializable;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A part of one query's result: all of it, unless its first column is a whole number. */
public final class Sample implements Serializable {
  /** A row is kept if its first column leaves {@link #REMAINDER} when divided by this. */
  public static final int MODULUS = 16;

  /** One of Nexmark's five categories, so that q4 has a row in the sample. */
  public static final int REMAINDER = 11;

  /** No real merchant has this id, and it is in the sample. Its spend is the last column. */
  public static final int PROBE_MERCHANT = -1;

  private static final long serialVersionUID = 1L;

  private final Map<List<@Nullable Object>, Integer> copies = new HashMap<>();
  private final TreeMap<Long, Long> probeMillisByCents = new TreeMap<>();

  public static boolean holds(long key) {
    return key % MODULUS == REMAINDER || key == PROBE_MERCHANT;
  }

  synchronized void change(List<@Nullable Object> row, int weight) {
    copies.merge(row, weight, (held, more) -> held + more == 0 ? null : held + more);
    if (Integer.valueOf(PROBE_MERCHANT).equals(row.getFirst())
        && row.getLast() instanceof BigDecimal spend) {
      probeMillisByCents.putIfAbsent(
          spend.movePointRight(2).longValue(), System.currentTimeMillis());
    }
  }

  /** A row that was taken back more often than it was given counts too, and so fails the check. */
  public synchronized List<List<@Nullable Object>> rows() {
    return copies.entrySet().stream()
        .<List<@Nullable Object>>flatMap(
            row -> Collections.nCopies(Math.abs(row.getValue()), row.getKey()).stream())
        .toList();
  }

  /** When the probe's spend was first at least so much. */
  public synchronized Optional<Long> probeMillis(long cents) {
    return Optional.ofNullable(probeMillisByCents.ceilingEntry(cents)).map(Map.Entry::getValue);
  }
}
