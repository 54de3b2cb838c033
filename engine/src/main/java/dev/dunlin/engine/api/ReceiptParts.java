package dev.dunlin.engine.api;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * What a named commit leaves for its repeats. A shard keeps each table's part with that table, so
 * that a {@code DROP} frees its disk.
 *
 * @param rows the encoded rows that the writes of each table have returned
 */
public record ReceiptParts(Bytes description, Map<RelationId, Bytes> rows) {
  /** No description starts so, since it starts with the length of a fingerprint. */
  private static final byte HAS_ROWS = 126;

  /** With no rows, it is just the description. */
  public Bytes encode() {
    if (rows.isEmpty()) {
      return description;
    }
    WireWriter out = new WireWriter().writeByte(HAS_ROWS).writeBytes(description.array());
    new TreeMap<>(rows)
        .forEach((table, part) -> out.writeInt(table.number()).writeBytes(part.array()));
    return new Bytes(out.toBytes());
  }

  public static ReceiptParts decode(Bytes encoded) {
    WireReader in = new WireReader(encoded.array());
    if (in.remaining() == 0 || in.readByte() != HAS_ROWS) {
      return new ReceiptParts(encoded, Map.of());
    }
    Bytes description = new Bytes(in.readBytes());
    Map<RelationId, Bytes> rows = new TreeMap<>();
    while (in.remaining() > 0) {
      rows.put(new RelationId(in.readInt()), new Bytes(in.readBytes()));
    }
    return new ReceiptParts(description, rows);
  }

  /** With each table's part replaced, or left out. */
  public ReceiptParts mapRows(BiFunction<RelationId, Bytes, Optional<Bytes>> replace) {
    Map<RelationId, Bytes> replaced = new TreeMap<>();
    rows.forEach(
        (table, part) -> replace.apply(table, part).ifPresent(next -> replaced.put(table, next)));
    return new ReceiptParts(description, replaced);
  }
}
