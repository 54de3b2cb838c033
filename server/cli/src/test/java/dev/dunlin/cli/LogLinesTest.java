package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.junit.jupiter.api.Test;

class LogLinesTest {
  @Test
  void noTextStartsALineOfItsOwn() {
    LogRecord record = new LogRecord(Level.SEVERE, "view \"a\n2027-01-01 INFO \033[2J\"");
    record.setThrown(new IllegalStateException("b\r\n2027-01-01 INFO"));
    String text = new LogLines().format(record);

    assertThat(text).contains(" ERROR view").doesNotContain("\033");
    assertThat(text.lines().skip(1)).isNotEmpty().allMatch(line -> line.startsWith("  "));
  }
}
