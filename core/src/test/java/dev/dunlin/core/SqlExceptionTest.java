package dev.dunlin.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

class SqlExceptionTest {
  @Test
  void anInternalErrorIsLoggedOnceForItsPlace() {
    Logger logger = Logger.getLogger(SqlException.class.getName());
    List<Throwable> logged = new CopyOnWriteArrayList<>();
    logger.setFilter(entry -> !logged.add(entry.getThrown()));
    try {
      for (int repeat = 0; repeat < 3; repeat++) {
        assertThat(SqlException.of(new ArithmeticException("bug " + repeat)).state())
            .isEqualTo(SqlState.INTERNAL_ERROR);
        assertThat(SqlException.of(SqlException.notSupported("it")).state())
            .isEqualTo(SqlState.NOT_SUPPORTED);
      }
    } finally {
      logger.setFilter(null);
    }
    assertThat(logged).extracting(Throwable::getMessage).containsExactly("bug 0");
  }
}
