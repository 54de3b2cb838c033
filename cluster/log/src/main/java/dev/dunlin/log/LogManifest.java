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
record LogManifest(Map<Integer, Summary> shards) {
  static LogManifest decode(byte[] payload) {
    WireReader in = new WireReader(payload);
    Map<Integer, Summary> shards = new TreeMap<>();
    for (int count = in.readInt(); count > 0; count--) {
      shards.put(in.readInt(), Summary.read(in));
    }
    return new LogManifest(shards);
  }

  byte[] encode() {
    WireWriter out = new WireWriter().writeInt(shards.size());
    shards.forEach((shard, summary) -> summary.write(out.writeInt(shard)));
    return out.toBytes();
  }

  /** Tells the records that it names. One that was written before a split serves both halves. */
  Predicate<Header> needs() {
    Map<Integer, List<Lineage>> standbys = new HashMap<>();
    shards.forEach((shard, summary) -> {
      for (ShardId writer : new ShardId(shard).lineage()) {
        standbys.computeIfAbsent(writer.number(), _ -> new ArrayList<>()).add(summary.lineage());
      }
    });
    return header ->
        standbys.getOrDefault(header.shard(), List.of()).stream()
            .anyMatch(standby ->
                header.index() > standby.baseIndex()
                    && standby.has(header.stamp(), header.index()));
  }
}
