package dev.dunlin.rows.room;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.disk.MemoryScratch;
import dev.dunlin.core.meter.MemoryAccount;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.core.meter.StatementMemory;
import dev.dunlin.core.meter.StatementMeter;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.MemoryUse;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class MemoryAccountsTest {
  private static final long MB = 1 << 20;

  private final Memory memory = new Memory(240 * MB, () -> false);
  private final ClientMemory sessions =
      new ClientMemory(memory, MemoryUse.SESSIONS, new MemoryScratch(() -> true));
  private final MeterHost host =
      new MeterHost(new StatementMemory(memory.of(MemoryUse.QUERIES))) {};

  @Test
  void sessionsAndQueriesThatEachFitTheirShareDoNotFitTogether() {
    try (ClientMemory.Share copy = sessions.open("this COPY");
        StatementMeter first = newQuery()) {
      copy.take(75 * MB);
      first.charge(35 * MB);
      try (StatementMeter second = newQuery();
          ClientMemory.Share other = sessions.open("this result")) {
        assertThatThrownBy(() -> second.charge(20 * MB))
            .hasFieldOrPropertyWithValue("state", SqlState.OUT_OF_MEMORY);
        other.take(MB / 2);
        assertThatThrownBy(() -> other.take(2 * MB))
            .hasFieldOrPropertyWithValue("state", SqlState.OUT_OF_MEMORY);
      }
    }
    try (StatementMeter later = newQuery();
        ClientMemory.Share copy = sessions.open("this COPY")) {
      copy.take(75 * MB);
      later.charge(35 * MB);
    }
  }

  @Test
  void requestsAndCachesGetOnlyWhatTheOtherUsesLeave() {
    long fixedBytes = 60 * MB;
    MemoryAccount firm = memory.of(MemoryUse.RECENT);
    for (long firmBytes = 0; firmBytes <= 100 * MB; firmBytes += 10 * MB) {
      firm.set(firmBytes);
      try (ClientMemory.Share copy = sessions.open("this COPY");
          StatementMeter query = newQuery()) {
        long requestBytes = fill(copy::grow) + fill(query::charge);
        assertThat(
                fixedBytes
                    + memory.exchangeMessagesBytesMax()
                    + firmBytes
                    + requestBytes
                    + memory.cacheBytes())
            // The query's first MB passes in any case.
            .isBetween(memory.heapBytes() - 2 * MB, memory.heapBytes() + MB);
      }
    }
    firm.set(0);
    assertThat(memory.cacheBytes()).isEqualTo(memory.cacheBytesMax());
  }

  @Test
  void smallQueriesPassAFullMemoryButACrowdOfThemDoesNot() {
    newQuery().charge(30 * MB);
    newQuery().charge(30 * MB);
    long smallBytes = 0;
    for (int query = 0; query < 240; query++) {
      StatementMeter small = newQuery();
      try {
        small.charge(MB);
        smallBytes += MB;
      } catch (SqlException refusal) {
        assertThat(refusal.state()).isEqualTo(SqlState.OUT_OF_MEMORY);
        small.close();
      }
    }

    assertThat(smallBytes).isEqualTo(15 * MB);
    assertThatNoException().isThrownBy(() -> newQuery().charge(1_000));
  }

  /** Takes memory until it is refused, and says how much it got. */
  private static long fill(LongConsumer take) {
    long bytes = 0;
    try {
      for (; ; bytes += MB) {
        take.accept(MB);
      }
    } catch (SqlException _) {
      return bytes;
    }
  }

  private StatementMeter newQuery() {
    StatementMeter[] made = new StatementMeter[1];
    host.during(() -> made[0] = new StatementMeter(() -> false, new AtomicLong()));
    return made[0];
  }
}
