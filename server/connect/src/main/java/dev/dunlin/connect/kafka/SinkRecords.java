package dev.dunlin.connect.kafka;

import static dev.dunlin.connect.kafka.SinkEncoding.OP;
import static dev.dunlin.connect.kafka.SinkEncoding.QUERY_VERSION;
import static dev.dunlin.connect.kafka.SinkEncoding.VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.connect.sink.SinkKeys;
import dev.dunlin.connect.sink.SinkLayout;
import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Marks;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.utils.Utils;

/** The records that a sink writes. */
final class SinkRecords {
  private static final String SINK = "_sink";
  private static final String RESET = "reset";

  private static final int SLICE_ROWS = 1024;

  /** Only a header has it: a tombstone has no value, and consumers may refuse unknown fields. */
  private static final String CAUSE = "_cause";

  private final Connector sink;
  private final String topic;
  private final SinkEncoding encoding;
  private final List<Integer> key;
  final int partitionCount;
  final StandingErrors errors;

  private record Made(ProducerRecord<byte[], byte[]> record, boolean standsAlone) {}

  SinkRecords(
      Connector sink,
      Relation relation,
      SinkEncoding encoding,
      int partitionCount,
      StandingErrors errors) {
    this.encoding = encoding;
    this.errors = errors;
    this.sink = sink;
    this.partitionCount = partitionCount;
    topic = sink.topic();
    key = SinkKeys.of(sink, relation);
  }

  /** A key that the sink names may have several rows, so no record under it stands for them all. */
  static boolean areEvents(Connector sink) {
    return sink.option(Option.KEY).isPresent();
  }

  /** A name for all that decides the form of a relation's records. */
  static String layout(Connector sink, Relation relation, SinkEncoding encoding) {
    return SinkLayout.name(sink, relation) + encoding.layout();
  }

  /** As a bookmark of formats 6 and 7 has it, so that an upgrade writes no snapshot. */
  static String layoutOfFormat7(Connector sink, Relation relation, SinkEncoding encoding) {
    List<String> columns =
        relation.fields().stream().map(field -> field.name() + "\0" + field.type().kind()).toList();
    return Long.toHexString(
        digest(
            (columns
                    + "\0"
                    + (areEvents(sink) ? "events " : "")
                    + (areEvents(sink) ? SinkKeys.of(sink, relation) : relation.key().orElseThrow())
                    + encoding.layout())
                .getBytes(UTF_8)));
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
    return isOf(record, sink)
        && record.key() != null
        && !header(OP, RESET).equals(record.headers().lastHeader(OP));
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
    Map<String, List<Header>> headersByOp = new HashMap<>();
    Batch rows = changes.rows();
    boolean areEvents = areEvents(sink);
    try (SinkEncoding.Encoder encoder = encoding.newEncoder()) {
      for (int row = from; row < Math.min(rows.size(), from + SLICE_ROWS); row++) {
        ChangeOp op = changes.ops().get(row);
        // The changes that a node gives at one time have one cause.
        ChangeCause cause = changes.causes().get(row);
        String word = op.name().toLowerCase(Locale.ROOT);
        boolean standsAlone =
            !areEvents && (op == ChangeOp.CLEAR || (op == ChangeOp.ERROR && hasNullKey(rows, row)));
        byte[] keyBytes = standsAlone ? encoder.errorKey(rows, row) : encoder.key(rows, row);
        byte[] value = op.removes() && !areEvents ? null : encoder.value(changes, row, word);
        int partition = partitionHash(keyBytes) % partitionCount;
        records.add(
            new Made(
                new ProducerRecord<>(
                    topic,
                    partition,
                    keyBytes,
                    value,
                    headersByOp.computeIfAbsent(
                        word, _ -> headers(word, cause, changes.version(), changes))),
                standsAlone));
      }
    }
    return records;
  }

  ProducerRecord<byte[], byte[]> tombstone(
      int partition, byte[] keyBytes, long version, Changes at) {
    return new ProducerRecord<>(
        topic, partition, keyBytes, null, headers("delete", ChangeCause.SNAPSHOT, version, at));
  }

  /** Says that all the partition's rows follow, and that no other key is left. */
  ProducerRecord<byte[], byte[]> reset(int partition, Changes at) {
    return new ProducerRecord<>(
        topic,
        partition,
        encoding.resetKey(),
        null,
        headers(RESET, ChangeCause.SNAPSHOT, at.version(), at));
  }

  private boolean hasNullKey(Batch rows, int row) {
    return key.stream().anyMatch(c -> rows.column(c).mark(row) != Marks.VALUE);
  }

  private List<Header> headers(String op, ChangeCause cause, long version, Changes at) {
    return List.of(
        header(VERSION, version),
        header(QUERY_VERSION, at.queryVersion()),
        header(OP, op),
        header(SINK, sink.name()),
        header(CAUSE, cause.text()));
  }

  private static Header header(String name, Object value) {
    return new RecordHeader(name, value.toString().getBytes(UTF_8));
  }
}
