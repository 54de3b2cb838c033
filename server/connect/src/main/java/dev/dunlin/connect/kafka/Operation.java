package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.rows.json.JsonRow;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/**
 * What a plain JSON record says of itself. Posted rows and Dunlin's sinks say it in {@code _op}.
 * Debezium's transform {@code ExtractNewRecordState} says it in {@code __deleted} or {@code __op}.
 */
enum Operation {
  STORE,
  DELETE,
  /** Debezium's delete, whose value may have {@linkplain ReplicaIdentity fillers}. */
  FLATTENED_DELETE,
  /** The row of a sink's view has become an error, and has no value. */
  ERROR,
  /** A sink begins a snapshot of the partition. */
  RESET;

  private static final String OP = "_op";

  boolean deletes() {
    return this == DELETE || this == FLATTENED_DELETE;
  }

  /** Throws if a marker has an unknown value. A name that a column has or had is no marker. */
  static Operation ofValue(JsonRow value, Set<String> formerNames) {
    UnaryOperator<String> marker = name -> formerNames.contains(name) ? "" : value.metadata(name);
    if (isDeleted(marker.apply("__deleted")) || parse("__op", marker.apply("__op")) == DELETE) {
      return FLATTENED_DELETE;
    }
    return parse(OP, marker.apply(OP));
  }

  /** For a record with no value. It is {@link #STORE} unless a sink's header says otherwise. */
  static Operation ofHeader(ConsumerRecord<byte[], byte[]> record) {
    Header header = record.headers().lastHeader(OP);
    return header == null || header.value() == null
        ? STORE
        : parse(OP, new String(header.value(), UTF_8));
  }

  private static boolean isDeleted(String flag) {
    return switch (flag.toLowerCase(Locale.ROOT)) {
      case "true", "1" -> true;
      case "", "false", "0" -> false;
      default ->
          throw new SqlException(SqlState.INVALID_PARAMETER, "__deleted must be true or false");
    };
  }

  private static Operation parse(String marker, String word) {
    return switch (word.toLowerCase(Locale.ROOT)) {
      case "", "upsert", "insert", "replace", "update", "create", "c", "r", "u" -> STORE;
      case "delete", "expire", "clear", "d" -> DELETE;
      case "error" -> ERROR;
      case "reset" -> RESET;
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER, marker + " must be upsert, insert, update or delete");
    };
  }
}
