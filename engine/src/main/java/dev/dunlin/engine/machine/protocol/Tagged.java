package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Rows of an answer. They stay encoded, so that the event loop passes them on without touching a
 * row.
 *
 * @param maker the shard that they are of, if its halves may each answer with all of them
 */
public record Tagged(long tag, Bytes encodedRows, Optional<ShardId> maker) {
  public static Tagged of(long tag, Batch rows) {
    return new Tagged(tag, BatchCodec.encode(rows), Optional.empty());
  }

  /**
   * All shards' answers, with nothing twice. Rows from before a split may come from both halves. Or
   * one half may have replayed that epoch, and have its own part of them.
   */
  public static List<Tagged> once(Collection<List<Tagged>> answers) {
    record Source(long tag, ShardId maker) {}
    Map<Source, Integer> firstAnswer = new HashMap<>();
    List<List<Tagged>> all = List.copyOf(answers);
    for (int answer = 0; answer < all.size(); answer++) {
      for (Tagged rows : all.get(answer)) {
        if (rows.maker.isPresent()) {
          firstAnswer.putIfAbsent(new Source(rows.tag, rows.maker.get()), answer);
        }
      }
    }
    List<Tagged> once = new ArrayList<>();
    for (int answer = 0; answer < all.size(); answer++) {
      for (Tagged rows : all.get(answer)) {
        int widest = answer;
        for (ShardId maker : rows.maker.map(ShardId::lineage).orElse(List.of())) {
          widest = firstAnswer.getOrDefault(new Source(rows.tag, maker), widest);
        }
        if (widest == answer) {
          once.add(rows);
        }
      }
    }
    return once;
  }

  public Tagged withTag(long other) {
    return new Tagged(other, encodedRows, maker);
  }

  public Tagged madeBy(ShardId shard) {
    return new Tagged(tag, encodedRows, Optional.of(shard));
  }

  public Batch rows() {
    return BatchCodec.read(new WireReader(encodedRows.array()));
  }

  public int sizeBytes() {
    return encodedRows.array().length;
  }

  /** About how much memory it takes together with its decoded rows. */
  public long heapBytes() {
    return BatchCodec.cellCount(new WireReader(encodedRows.array())) * Long.BYTES
        + 2L * sizeBytes();
  }

  void write(WireWriter out) {
    out.writeLong(tag)
        .writeBytes(encodedRows.array())
        .writeInts(maker.stream().map(ShardId::number).toList());
  }

  static Tagged read(WireReader in) {
    return new Tagged(
        in.readLong(),
        new Bytes(in.readBytes()),
        in.readInts().stream().map(ShardId::new).findFirst());
  }
}
