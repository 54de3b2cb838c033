package dev.dunlin.bench.interfaces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;
import static java.time.temporal.ChronoUnit.MICROS;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** A kind of column, with its values in PostgreSQL's forms. It shares no code with the server. */
enum Kind {
  BIGINT("BIGINT"),
  INTEGER("INTEGER"),
  MONEY("NUMERIC(12,2)"),
  STATUS("TEXT"),
  TIMESTAMP("TIMESTAMP"),
  IDENTIFIER("UUID"),
  MEASURE("DOUBLE PRECISION"),
  FLAG("BOOLEAN"),
  DAY("DATE"),
  INSTANT("TIMESTAMPTZ"),
  PROSE("TEXT");

  private static final LocalDateTime POSTGRES_EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);
  private static final List<String> STATUSES = List.of("approved", "declined", "pending", "void");
  private static final List<String> WORDS =
      List.of("left at the", "door", "of", "O'Neill", "Zürich,", "\"fragile\"", "parcel", "東京");

  final String sqlType;

  Kind(String sqlType) {
    this.sqlType = sqlType;
  }

  Object draw(RandomGenerator random) {
    return switch (this) {
      case BIGINT -> random.nextLong(1_000_000_000_000L);
      case INTEGER -> random.nextInt(1_000_000);
      case MONEY -> BigDecimal.valueOf(random.nextInt(1, 1_000_000), 2);
      case STATUS -> STATUSES.get(random.nextInt(STATUSES.size()));
      case TIMESTAMP -> POSTGRES_EPOCH.plus(random.nextLong(1L << 50), MICROS);
      case IDENTIFIER -> new UUID(random.nextLong(), random.nextLong());
      case MEASURE -> (10 * random.nextInt(100, 1_000_000) + random.nextInt(1, 10)) / 1e4;
      case FLAG -> random.nextBoolean();
      case DAY -> LocalDate.ofEpochDay(random.nextInt(30_000));
      case INSTANT -> Instant.ofEpochSecond(random.nextInt(Integer.MAX_VALUE));
      case PROSE -> {
        StringBuilder text = new StringBuilder().append(random.nextInt(1_000_000));
        for (int left = random.nextInt(16); left > 0; left--) {
          text.append(' ').append(WORDS.get(random.nextInt(WORDS.size())));
        }
        yield text.toString();
      }
    };
  }

  /** As PostgreSQL shows a value, in UTC. */
  static String text(Object value) {
    return switch (value) {
      case Boolean flag -> flag ? "t" : "f";
      case LocalDateTime time -> ISO_LOCAL_DATE_TIME.format(time).replace('T', ' ');
      case Instant instant -> text(LocalDateTime.ofInstant(instant, ZoneOffset.UTC)) + "+00";
      default -> value.toString();
    };
  }

  static void putBinary(Object value, ByteBuffer out) {
    switch (value) {
      case Long number -> out.putLong(number);
      case Integer number -> out.putInt(number);
      case Double number -> out.putDouble(number);
      case Boolean flag -> out.put((byte) (flag ? 1 : 0));
      case BigDecimal money -> putMoney(money.unscaledValue().intValueExact(), out);
      case UUID id ->
          out.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
      case LocalDate day ->
          out.putInt((int) (day.toEpochDay() - POSTGRES_EPOCH.toLocalDate().toEpochDay()));
      case LocalDateTime time -> out.putLong(MICROS.between(POSTGRES_EPOCH, time));
      case Instant instant -> putBinary(LocalDateTime.ofInstant(instant, ZoneOffset.UTC), out);
      default -> out.put(value.toString().getBytes(UTF_8));
    }
  }

  /** An amount below 10,000 has at most one group of digits on each side of the point. */
  private static void putMoney(int cents, ByteBuffer out) {
    List<Integer> groups = new ArrayList<>(List.of(cents / 100, cents % 100 * 100));
    groups.removeIf(group -> group == 0);
    out.putShort((short) groups.size()).putShort((short) (cents < 100 ? -1 : 0));
    out.putShort((short) 0).putShort((short) 2);
    groups.forEach(group -> out.putShort(group.shortValue()));
  }
}
