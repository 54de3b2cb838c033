package dev.dunlin.connect.registry;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads the keys and values that a registry's serializers write: a zero byte, the id of the
 * writer's schema in four bytes, and then Avro or JSON. For one thread.
 */
public final class FramedReader {
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int CACHE_ENTRY_CHARACTERS = 100;

  private final SchemaRegistry registry;
  private final Map<Integer, SchemaRegistry.WriterSchema> schemas = new HashMap<>();
  private final AvroToJson avro = new AvroToJson();
  private int cachedCharacters;

  public FramedReader(SchemaRegistry registry) {
    this.registry = registry;
  }

  /** No JSON in UTF-8 begins with a zero byte. */
  public static boolean isFramed(byte[] bytes) {
    return bytes.length >= HEADER_BYTES && bytes[0] == 0;
  }

  static byte[] header(int schemaId) {
    return ByteBuffer.allocate(HEADER_BYTES).putInt(1, schemaId).array();
  }

  /** Bytes that do not fit their schema are an error for the client. */
  public byte[] json(byte[] framed) throws RegistryException {
    return schema(ByteBuffer.wrap(framed).getInt(1))
        .avro()
        .map(schema -> avro.convert(schema, framed, HEADER_BYTES))
        .orElseGet(() -> Arrays.copyOfRange(framed, HEADER_BYTES, framed.length));
  }

  private SchemaRegistry.WriterSchema schema(int id) throws RegistryException {
    SchemaRegistry.WriterSchema schema = schemas.get(id);
    if (schema == null) {
      schema = registry.find(id);
      if (cachedCharacters > SchemaRegistry.CHARACTERS_MAX) {
        schemas.clear();
        cachedCharacters = 0;
      }
      schemas.put(id, schema);
      cachedCharacters += CACHE_ENTRY_CHARACTERS + schema.characters();
    }
    return schema;
  }
}
