package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.connect.registry.FramedReader;
import dev.dunlin.connect.registry.RegistryException;
import dev.dunlin.connect.registry.SchemaRegistry;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Turns binary keys and values into JSON for another format, so that they follow all its rules. If
 * a record's schema cannot be had, the source stalls: the fault is more likely the registry's.
 */
final class BinaryRecords implements Decoder.Format {
  /** Newer serializers can name the schema there, and then write the value with no header. */
  private static final Set<String> SCHEMA_HEADERS =
      Set.of(
          "__key_schema_id",
          "__value_schema_id",
          "apicurio.key.globalId",
          "apicurio.key.contentId",
          "apicurio.value.globalId",
          "apicurio.value.contentId");

  private static final int UUID_BYTES = 16;

  private final Connector source;
  private final Decoder.Format inner;
  private final @Nullable FramedReader framed;
  private final String keyFormat;
  private final boolean usesKeys;

  /** The last record, as far as it could be translated. */
  private @Nullable ConsumerRecord<byte[], byte[]> last;

  private BinaryRecords(Connector source, Decoder.Format inner) {
    this.source = source;
    this.inner = inner;
    framed =
        source
            .option(Option.SCHEMA_REGISTRY)
            .map(_ -> new FramedReader(new SchemaRegistry(source)))
            .orElse(null);
    keyFormat = source.option(Option.KEY_FORMAT).orElse("default");
    usesKeys = source.format().equals("upsert");
  }

  static Decoder.Format around(Decoder.Format inner, Connector source) {
    return source
            .option(Option.SCHEMA_REGISTRY)
            .or(() -> source.option(Option.KEY_FORMAT))
            .isPresent()
        ? new BinaryRecords(source, inner)
        : inner;
  }

  @Override
  public Decoder.Effect decode(ConsumerRecord<byte[], byte[]> record) {
    for (Header header : record.headers()) {
      if (SCHEMA_HEADERS.contains(header.key())) {
        return stallAt(
            record, SqlException.notSupported("a schema's id in the header " + header.key()));
      }
    }
    try {
      return inner.decode(translate(record));
    } catch (RegistryException failure) {
      return failure.isLasting
          ? stallAt(record, failure.forClient())
          : Decoder.Effect.stalling(failure.forClient());
    }
  }

  @Override
  public void restart(int partition, boolean followsRecords) {
    inner.restart(partition, followsRecords);
  }

  @Override
  public void recall(ConsumerRecord<byte[], byte[]> record) {
    try {
      inner.recall(translate(record));
    } catch (SqlException _) {
      // It is among the rejects.
    } catch (RegistryException failure) {
      // A schema that has been deleted since must not hold up the records that follow.
      if (!failure.isLasting) {
        throw failure.forClient();
      }
    }
  }

  @Override
  public List<Supplier<@Nullable Object[]>> targetsOf(ConsumerRecord<byte[], byte[]> record) {
    if (last == null) {
      return List.of();
    }
    byte[] key = last.key();
    try {
      key = record.key() == null ? null : key(record.key());
    } catch (SqlException | RegistryException _) {
      // The value may still tell.
    }
    return inner.targetsOf(with(record, key, last.value()));
  }

  @Override
  public void forgetLast() {
    last = null;
    inner.forgetLast();
  }

  private Decoder.Effect stallAt(ConsumerRecord<byte[], byte[]> record, SqlException cause) {
    return Decoder.Effect.stalling(
        cause.withDetail(
            "Check the options schema_registry and key_format. To go on without the record, use "
                + Offsets.skipStatement(source, record.partition(), record.offset() + 1)));
  }

  private ConsumerRecord<byte[], byte[]> translate(ConsumerRecord<byte[], byte[]> record)
      throws RegistryException {
    byte[] key = null;
    byte[] value = null;
    SqlException bad = null;
    // If one part is bad, the other may still say which row the record was for.
    try {
      key =
          record.key() != null && (usesKeys || isOfSink(record)) ? key(record.key()) : record.key();
    } catch (SqlException error) {
      bad = error;
    }
    try {
      value = record.value() == null ? null : unframed(record.value());
    } catch (SqlException error) {
      bad = error;
    }
    last = with(record, key, value);
    if (bad != null) {
      throw bad;
    }
    return last;
  }

  private static ConsumerRecord<byte[], byte[]> with(
      ConsumerRecord<byte[], byte[]> record, byte @Nullable [] key, byte @Nullable [] value) {
    return new ConsumerRecord<>(
        record.topic(),
        record.partition(),
        record.offset(),
        record.timestamp(),
        record.timestampType(),
        record.serializedKeySize(),
        record.serializedValueSize(),
        key,
        value,
        record.headers(),
        record.leaderEpoch());
  }

  /** A sink's tombstones delete under any format. */
  private static boolean isOfSink(ConsumerRecord<byte[], byte[]> record) {
    return record.headers().lastHeader(SinkEncoding.OP) != null;
  }

  private byte[] unframed(byte[] bytes) throws RegistryException {
    return framed != null && FramedReader.isFramed(bytes) ? framed.json(bytes) : bytes;
  }

  private byte[] key(byte[] bytes) throws RegistryException {
    return switch (keyFormat) {
      case "integer" -> {
        checkLength(bytes, List.of(Short.BYTES, Integer.BYTES, Long.BYTES));
        yield new BigInteger(bytes).toString().getBytes(UTF_8);
      }
      case "uuid" -> {
        checkLength(bytes, List.of(UUID_BYTES));
        ByteBuffer halves = ByteBuffer.wrap(bytes);
        yield new UUID(halves.getLong(), halves.getLong()).toString().getBytes(UTF_8);
      }
      case "bytes" -> ("\\x" + HexFormat.of().formatHex(bytes)).getBytes(UTF_8);
      default -> {
        byte[] json = unframed(bytes);
        // As bare text, it would be the key 'null'.
        if (FramedReader.isFramed(bytes) && Arrays.equals(json, "null".getBytes(UTF_8))) {
          throw new SqlException(SqlState.NOT_NULL_VIOLATION, "the record's key is null");
        }
        yield json;
      }
    };
  }

  private void checkLength(byte[] key, List<Integer> lengths) {
    if (!lengths.contains(key.length)) {
      throw new SqlException(
          SqlState.INVALID_TEXT,
          "a key of %d bytes does not have the key_format %s".formatted(key.length, keyFormat));
    }
  }
}
