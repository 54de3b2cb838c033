package dev.dunlin.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.serve.json.JsonCells;
import dev.dunlin.serve.json.JsonRow;
import java.io.ByteArrayOutputStream;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.utils.Utils;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;

/** The records that a sink writes. */
final class SinkRecords {
  private static final String SINK = "_sink";

  private static final int SLICE_ROWS = 1024;

  private static final String VERSION = "_version";
  private static final String QUERY_VERSION = "_query_version";
  private static final String OP = "_op";

  /** Only a header has it: a tombstone has no value, and consumers may refuse unknown fields. */
  private static final String CAUSE = "_cause";

  /** Every row's key is an object, so this is none's. */
  private static final byte[] RESET_KEY = "\"reset\"".getBytes(UTF_8);

  private final Connector sink;
  private final String topic;
  private final List<Field> fields;
  private final List<Integer> key;
  private final List<Integer> all;
  final int partitionCount;
  final StandingErrors errors;

  private record Made(ProducerRecord<byte[], byte[]> record, boolean standsAlone) {}

  SinkRecords(Connector sink, Relation relation, int partitionCount, StandingErrors errors) {
    this.errors = errors;
    this.sink = sink;
    this.partitionCount = partitionCount;
    topic = sink.topic();
    fields = relation.fields();
    key = relation.key().orElseThrow();
    all = IntStream.range(0, fields.size()).boxed().toList();
  }

  /** A name for all that decides the form of a relation's records. */
  static String layout(Relation relation) {
    List<String> columns =
        relation.fields().stream().map(field -> field.name() + "\0" + field.type().kind()).toList();
    return Long.toHexString(
        digest((columns + "\0" + relation.key().orElseThrow()).getBytes(UTF_8)));
  }

  static long digest(byte[] bytes) {
    return UUID.nameUUIDFromBytes(bytes).getLeastSignificantBits();
  }

  static int partitionHash(byte[] keyBytes) {
    return Utils.toPositive(Utils.murmur2(keyBytes));
  }

  /** Empty unless the sink has written the record. */
  static OptionalLong versionOf(ConsumerRecord<byte[], byte[]> record, Connector sink) {
    Header version = record.headers().lastHeader(VERSION);
    return isOf(record, sink) && version != null
        ? OptionalLong.of(Long.parseLong(new String(version.value(), UTF_8)))
        : OptionalLong.empty();
  }

  static boolean isOfRow(ConsumerRecord<byte[], byte[]> record, Connector sink) {
    return isOf(record, sink) && record.key() != null && !Arrays.equals(record.key(), RESET_KEY);
  }

  private static boolean isOf(ConsumerRecord<byte[], byte[]> record, Connector sink) {
    return header(SINK, sink.name()).equals(record.headers().lastHeader(SINK));
  }

  /**
   * Gives them in order. Encoding costs as much as sending, so later slices are encoded meanwhile.
   */
  void of(Changes changes, Consumer<ProducerRecord<byte[], byte[]>> out) {
    Consumer<Made> route =
        made -> {
          if (made.standsAlone) {
            errors.add(made.record);
          } else {
            out.accept(made.record);
          }
        };
    Queue<Future<List<Made>>> later = new ArrayDeque<>();
    for (int from = SLICE_ROWS; from < changes.rows().size(); from += SLICE_ROWS) {
      int first = from;
      later.add(
          CompletableFuture.supplyAsync(() -> slice(changes, first), Thread::startVirtualThread));
    }
    slice(changes, 0).forEach(route);
    while (!later.isEmpty()) {
      Outcomes.of(later.remove()).forEach(route);
    }
    if (changes.complete()) {
      errors.endVersion(out);
    }
  }

  private List<Made> slice(Changes changes, int from) {
    List<Made> records = new ArrayList<>();
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    Map<String, List<Header>> headersByOp = new HashMap<>();
    Batch rows = changes.rows();
    try (JsonGenerator json = JsonRow.JSON.createGenerator(ObjectWriteContext.empty(), buffer)) {
      for (int row = from; row < Math.min(rows.size(), from + SLICE_ROWS); row++) {
        ChangeOp op = changes.ops().get(row);
        // The changes that a node gives at one time have one cause.
        ChangeCause cause = changes.causes().get(row);
        String word = op.name().toLowerCase(Locale.ROOT);
        json.writeStartObject();
        boolean standsAlone =
            op == ChangeOp.CLEAR || (op == ChangeOp.ERROR && hasNullKey(rows, row));
        if (standsAlone) {
          // Such an error replaces no row, so it must not have the key of one.
          json.writeObjectPropertyStart("_error");
          writeCells(rows, row, all, json);
          json.writeEndObject();
        } else {
          writeCells(rows, row, key, json);
          nameJsonNulls(rows, row, json);
        }
        byte[] keyBytes = end(json, buffer);
        byte[] value = null;
        if (!op.removes()) {
          json.writeStartObject()
              .writeNumberProperty(VERSION, changes.version())
              .writeNumberProperty(QUERY_VERSION, changes.queryVersion())
              .writeStringProperty(OP, word);
          writeCells(rows, row, all, json);
          value = end(json, buffer);
        }
        int partition = partitionHash(keyBytes) % partitionCount;
        records.add(
            new Made(
                new ProducerRecord<>(
                    topic,
                    partition,
                    keyBytes,
                    value,
                    headersByOp.computeIfAbsent(word, _ -> headers(word, cause, changes))),
                standsAlone));
      }
    }
    return records;
  }

  ProducerRecord<byte[], byte[]> tombstone(int partition, byte[] keyBytes, Changes at) {
    return new ProducerRecord<>(
        topic, partition, keyBytes, null, headers("delete", ChangeCause.SNAPSHOT, at));
  }

  /** Says that all the partition's rows follow, and that no other key is left. */
  ProducerRecord<byte[], byte[]> reset(int partition, Changes at) {
    return new ProducerRecord<>(
        topic, partition, RESET_KEY, null, headers("reset", ChangeCause.SNAPSHOT, at));
  }

  /** JSON's null and SQL's NULL are written alike, and are two keys. */
  private void nameJsonNulls(Batch rows, int row, JsonGenerator json) {
    for (int c : key) {
      if (fields.get(c).type().kind() == Type.Kind.JSONB
          && "null".equals(rows.column(c).cell(row))) {
        json.writeBooleanProperty("_json_null:" + fields.get(c).name(), true);
      }
    }
  }

  private boolean hasNullKey(Batch rows, int row) {
    return key.stream().anyMatch(c -> rows.column(c).mark(row) != Marks.VALUE);
  }

  private void writeCells(Batch rows, int row, List<Integer> columns, JsonGenerator json) {
    for (int c : columns) {
      JsonCells.write(
          fields.get(c).type(),
          rows.column(c).cell(row),
          ZoneOffset.UTC,
          json.writeName(fields.get(c).name()));
    }
  }

  private static byte[] end(JsonGenerator json, ByteArrayOutputStream buffer) {
    json.writeEndObject().flush();
    byte[] bytes = buffer.toByteArray();
    buffer.reset();
    return bytes;
  }

  private List<Header> headers(String op, ChangeCause cause, Changes at) {
    return List.of(
        header(VERSION, at.version()),
        header(QUERY_VERSION, at.queryVersion()),
        header(OP, op),
        header(SINK, sink.name()),
        header(CAUSE, cause.text()));
  }

  private static Header header(String name, Object value) {
    return new RecordHeader(name, value.toString().getBytes(UTF_8));
  }
}
