package dev.dunlin.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.Marks;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.serve.json.JsonCells;
import dev.dunlin.serve.json.JsonRow;
import java.io.ByteArrayOutputStream;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.utils.Utils;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;

/** The records that a sink writes. */
final class SinkRecords {
  static final String SINK = "_sink";

  private static final int SLICE_ROWS = 1024;

  private static final String VERSION = "_version";
  private static final String QUERY_VERSION = "_query_version";
  private static final String OP = "_op";

  /** Every row's key is an object, so this is none's. */
  private static final byte[] RESET_KEY = "\"reset\"".getBytes(UTF_8);

  private final Connector sink;
  private final String topic;
  private final List<Field> fields;
  private final List<Integer> key;
  private final List<Integer> all;
  private final int partitionCount;

  SinkRecords(Connector sink, Relation relation, int partitionCount) {
    this.sink = sink;
    this.partitionCount = partitionCount;
    topic = sink.topic();
    fields = relation.fields();
    key = relation.key().orElseThrow();
    all = IntStream.range(0, fields.size()).boxed().toList();
  }

  /**
   * Gives them in order. Encoding costs as much as sending, so later slices are encoded meanwhile.
   */
  void of(Changes changes, Consumer<ProducerRecord<byte[], byte[]>> out) {
    Queue<Future<List<ProducerRecord<byte[], byte[]>>>> later = new ArrayDeque<>();
    for (int from = SLICE_ROWS; from < changes.rows().size(); from += SLICE_ROWS) {
      int first = from;
      later.add(
          CompletableFuture.supplyAsync(() -> slice(changes, first), Thread::startVirtualThread));
    }
    slice(changes, 0).forEach(out);
    while (!later.isEmpty()) {
      Outcomes.of(later.remove()).forEach(out);
    }
  }

  private List<ProducerRecord<byte[], byte[]>> slice(Changes changes, int from) {
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    Map<String, List<Header>> headersByOp = new HashMap<>();
    Batch rows = changes.rows();
    try (JsonGenerator json = JsonRow.JSON.createGenerator(ObjectWriteContext.empty(), buffer)) {
      for (int row = from; row < Math.min(rows.size(), from + SLICE_ROWS); row++) {
        ChangeOp op = changes.ops().get(row);
        String word = op.name().toLowerCase(Locale.ROOT);
        json.writeStartObject();
        if (op == ChangeOp.CLEAR || (op == ChangeOp.ERROR && hasNullKey(rows, row))) {
          // Such an error replaces no row, so it must not have the key of one.
          json.writeObjectPropertyStart("_error");
          writeCells(rows, row, all, json);
          json.writeEndObject();
        } else {
          writeCells(rows, row, key, json);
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
        int partition = Utils.toPositive(Utils.murmur2(keyBytes)) % partitionCount;
        records.add(
            new ProducerRecord<>(
                topic,
                partition,
                keyBytes,
                value,
                headersByOp.computeIfAbsent(word, _ -> headers(word, changes))));
      }
    }
    return records;
  }

  ProducerRecord<byte[], byte[]> tombstone(int partition, byte[] keyBytes, Changes at) {
    return new ProducerRecord<>(topic, partition, keyBytes, null, headers("delete", at));
  }

  /** Says that all the partition's rows follow, and that no other key is left. */
  ProducerRecord<byte[], byte[]> reset(int partition, Changes at) {
    return new ProducerRecord<>(topic, partition, RESET_KEY, null, headers("reset", at));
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

  private List<Header> headers(String op, Changes at) {
    return List.of(
        header(VERSION, at.version()),
        header(QUERY_VERSION, at.queryVersion()),
        header(OP, op),
        header(SINK, sink.name()));
  }

  private static Header header(String name, Object value) {
    return new RecordHeader(name, value.toString().getBytes(UTF_8));
  }
}
