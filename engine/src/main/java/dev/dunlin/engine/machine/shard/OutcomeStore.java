package dev.dunlin.engine.machine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.Snapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** A store of encoded outcomes, by the name of their write and the start of their piece. */
final class OutcomeStore implements OutcomeRows {
  /** Epoch, producer, sequence, the piece's start, and the outcome as bytes. */
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.TEXT, Type.BIGINT, Type.BIGINT, Type.UNKNOWN);

  /**
   * A longer outcome takes several rows, since the sweep that forgets them goes by a count of rows.
   * Each starts with a tag that no outcome has, and its offset.
   */
  private static final int CHUNK_BYTES = 4096;

  private static final byte CHUNK = 127;

  record Piece(int from, Bytes bytes) {}

  private final RowSet stored;

  /** The pieces of the open epoch, which go to the tree together. */
  private final Map<WriteId, List<Piece>> open = new HashMap<>();

  private BatchBuilder changes = new BatchBuilder(TYPES, 0);

  OutcomeStore(LsmTree state, long number) {
    stored = state.open(number, DeduplicationStore.LAYOUT).withoutPastVersions();
  }

  @Override
  public Snapshot rows() {
    return stored.latest();
  }

  @Override
  public boolean hasOpenPieces() {
    return !open.isEmpty();
  }

  void add(WriteId id, int from, long epoch, Bytes bytes) {
    byte[] encoded = bytes.array();
    open.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(new Piece(from, bytes));
    for (int at = 0; at < encoded.length; at += CHUNK_BYTES) {
      byte[] cell =
          encoded.length <= CHUNK_BYTES
              ? encoded
              : new WireWriter(CHUNK_BYTES + 8)
                  .writeByte(CHUNK)
                  .writeInt(at)
                  .writeRaw(encoded, at, Math.min(CHUNK_BYTES, encoded.length - at))
                  .toBytes();
      changes.add(1, epoch, id.producer(), id.sequence(), (long) from, new Bytes(cell));
    }
  }

  @Override
  public void remove(long epoch, Batch rows) {
    stored.add(epoch, rows.negate());
  }

  @Override
  public void flush(long epoch, Sweep sweep) {
    if (hasOpenPieces()) {
      Batch rows = changes.build();
      stored.add(epoch, rows);
      sweep.written(rows);
      changes = new BatchBuilder(TYPES, rows.size());
      open.clear();
    }
  }

  /** Those of the epochs after one. */
  List<Piece> piecesOf(WriteId id, long after) {
    List<Piece> pieces = new ArrayList<>(open.getOrDefault(id, List.of()));
    Map<Integer, SortedMap<Integer, byte[]>> chunked = new TreeMap<>();
    rows()
        .get(
            keyOf(id),
            1,
            rows -> {
              for (int row = 0; row < rows.size(); row++) {
                if (longs(rows, 0)[row] > after) {
                  int from = (int) longs(rows, 3)[row];
                  Bytes cell = (Bytes) requireNonNull(rows.column(4).cell(row));
                  WireReader in = new WireReader(cell.array());
                  if (in.readByte() == CHUNK) {
                    chunked
                        .computeIfAbsent(from, _ -> new TreeMap<>())
                        .put(in.readInt(), in.readRaw(in.remaining()));
                  } else {
                    pieces.add(new Piece(from, cell));
                  }
                }
              }
            });
    chunked.forEach((from, chunks) ->
        pieces.add(
            new Piece(
                from,
                new Bytes(
                    WireWriter.encode(out ->
                        chunks.values().forEach(chunk -> out.writeRaw(chunk, 0, chunk.length)))))));
    return pieces;
  }

  /** Takes from a set the writes of which it has any piece. */
  void removeKnown(Set<WriteId> ids) {
    ids.removeIf(open::containsKey);
    List<Column> keys =
        List.of(
            new ObjectColumn(ids.stream().map(WriteId::producer).toArray(), null),
            new LongColumn(ids.stream().mapToLong(WriteId::sequence).toArray()));
    rows()
        .get(
            keys,
            ids.size(),
            rows -> {
              for (int row = 0; row < rows.size(); row++) {
                ids.remove(nameOf(rows, row));
              }
            });
  }

  static List<Column> keyOf(WriteId id) {
    return List.of(
        new ObjectColumn(new Object[] {id.producer()}, null),
        new LongColumn(new long[] {id.sequence()}));
  }

  static WriteId nameOf(Batch rows, int row) {
    return new WriteId((String) requireNonNull(rows.column(1).cell(row)), longs(rows, 2)[row]);
  }

  static long[] longs(Batch rows, int column) {
    return ((LongColumn) rows.column(column)).values();
  }
}
