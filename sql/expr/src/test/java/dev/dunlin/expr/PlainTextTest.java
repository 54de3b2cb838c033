package dev.dunlin.expr;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Type;
import dev.dunlin.expr.value.PlainText;
import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PlainTextTest {
  private static final ZoneId ZONE = ZoneId.of("America/New_York");
  private static final String NOISE = "00112345699.-+: TZe";
  private static final List<String> NUMBERS =
      List.of(
          "7",
          "-32767",
          "2147483647",
          "999999999999999999",
          "-0.10",
          "12345678.91",
          "0.123456789012345");
  private static final List<String> TIMES =
      List.of(
          "2024-02-29",
          "0001-01-01 00:00:00+01",
          "9999-12-31 23:59:59.999999-15:59",
          "2026-03-08 02:30:00",
          "2026-11-01T01:30:00.25",
          "2027-01-31 23:59:59Z");

  @Test
  void whatItReadsIsWhatTheFullParserReads() {
    // An exponent keeps a number from the full parser's own shortcut.
    compare(Type.numeric(10, 2), NUMBERS, "e0");
    compare(Type.numeric(18, 0), NUMBERS, "e0");
    compare(Type.DOUBLE, NUMBERS, "e0");
    List.of(Type.SMALLINT, Type.INTEGER, Type.BIGINT).forEach(type -> compare(type, NUMBERS, ""));
    List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ).forEach(type -> compare(type, TIMES, ""));
    compare(Type.BOOLEAN, List.of("t", "f"), "");
  }

  private static void compare(Type type, List<String> samples, String suffix) {
    Random random = new Random(1);
    int compared = 0;
    for (int round = 0; round < 30_000; round++) {
      String text = mutate(samples.get(random.nextInt(samples.size())), random);
      byte[] bytes = ("1" + text).getBytes(UTF_8);
      long cell = PlainText.parse(type, bytes, 1, bytes.length, ZONE);
      if (cell != PlainText.NOT_PLAIN) {
        assertThat(TextFormat.parse(type, text + suffix, ZONE))
            .as("%s %s", type, text)
            .isEqualTo(cell);
        compared++;
      }
    }
    assertThat(compared).as(type.toString()).isGreaterThan(1000);
  }

  private static String mutate(String sample, Random random) {
    StringBuilder text = new StringBuilder(sample);
    for (int left = random.nextInt(4); left > 0; left--) {
      int at = random.nextInt(text.length() + 1);
      text.delete(at, at + random.nextInt(2));
      if (random.nextInt(4) > 0) {
        text.insert(at, NOISE.charAt(random.nextInt(NOISE.length())));
      }
    }
    return text.toString();
  }
}
