package dev.dunlin.log;

import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What a node has of every shard, at one place in its files. Start-up trusts the last one. So it
 * knows which earlier records it must find, and nothing else before that place matters.
 */
record Manifest(Map<Integer, Summary> shards) {
  static Manifest decode(byte[] payload) {
    WireReader in = new WireReader(payload);
    Map<Integer, Summary> shards = new TreeMap<>();
    for (int count = in.readInt(); count > 0; count--) {
      shards.put(in.readInt(), Summary.read(in));
    }
    return new Manifest(shards);
  }

  byte[] encode() {
    WireWriter out = new WireWriter().writeInt(shards.size());
    shards.forEach((shard, summary) -> summary.write(out.writeInt(shard)));
    return out.toBytes();
  }

  /** Tells the records that it names. One that was written before a split serves both halves. */
  Predicate<Header> needs() {
    Map<Integer, List<Lineage>> heirs = new HashMap<>();
    shards.forEach((shard, summary) -> {
      for (ShardId writer : new ShardId(shard).lineage()) {
        heirs.computeIfAbsent(writer.number(), _ -> new ArrayList<>()).add(summary.lineage());
      }
    });
    return header ->
        heirs.getOrDefault(header.shard(), List.of()).stream()
            .anyMatch(heir ->
                header.index() > heir.baseIndex() && heir.has(header.stamp(), header.index()));
  }
}
