package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;

/** Turns a new source's option {@code start} into an offset for each partition. */
final class SourceStart {
  private SourceStart() {}

  static Map<Integer, Long> offsets(Connector source, Topic topic, int count) {
    String start = source.option(Option.START).orElse("earliest");
    return switch (start.toLowerCase(Locale.ROOT)) {
      case "earliest" -> topic.starts(count);
      case "latest" -> topic.readableEnds(count);
      default -> at(millisOf(start), topic, count);
    };
  }

  private static Map<Integer, Long> at(long millis, Topic topic, int count) {
    // The ends come first, or a record that arrives between the two questions would be skipped.
    Map<Integer, Long> starts = topic.ends(count);
    topic
        .offsets(
            List.copyOf(starts.keySet()),
            OffsetSpec.forTimestamp(millis),
            IsolationLevel.READ_UNCOMMITTED)
        .forEach((partition, offset) -> {
          if (offset >= 0) {
            starts.put(partition, offset);
          }
        });
    return starts;
  }

  private static long millisOf(String time) {
    long micros;
    try {
      micros = (Long) TextFormat.parse(Type.TIMESTAMPTZ, time, ZoneOffset.UTC);
    } catch (SqlException _) {
      throw Option.START.invalid("It is earliest, latest, or a time such as 2027-01-08 10:00+01.");
    }
    if (micros > Progress.nowMicros()) {
      throw Option.START.invalid("That time has not come yet. With no offset, it is in UTC.");
    }
    // Kafka gives negative times meanings of their own.
    return Math.max(0, Math.ceilDiv(micros, 1000));
  }
}
