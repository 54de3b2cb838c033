package dev.dunlin.tree;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireWriter;
import dev.dunlin.overlay.Ring;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sections sorted among several ways on: the next places of a hop, or the shards of a root. */
final class Split {
  private final int wayCount;
  private final List<Section> forAll = new ArrayList<>();

  /** Stays empty until a section goes only one way, because most exchange messages are empty. */
  private final List<List<Section>> byWay = new ArrayList<>();

  private byte @Nullable [] forAllEncoded;

  Split(int wayCount) {
    this.wayCount = wayCount;
  }

  void addToAll(Section section) {
    forAll.add(section);
  }

  void add(int way, Section section) {
    while (byWay.size() < wayCount) {
      byWay.add(new ArrayList<>());
    }
    byWay.get(way).add(section);
  }

  /** Sends each row the way of its key's shard, given by that shard's index in the ring. */
  void addByKey(Section section, Section.ByKey key, Ring ring, int[] wayOfShard) {
    if (wayCount == 1) {
      add(0, section);
      return;
    }
    Batch rows = section.rows();
    long[] hashes = Hashing.hash(rows.columns(key.columns()), rows.size());
    int[] ways = new int[hashes.length];
    for (int row = 0; row < ways.length; row++) {
      ways[row] = wayOfShard[ring.indexOf(hashes[row])];
    }
    Buckets buckets = new Buckets(ways, wayCount);
    for (int way = 0; way < wayCount; way++) {
      if (buckets.size(way) > 0) {
        add(way, section.withRows(buckets.take(rows, way)));
      }
    }
  }

  List<Section> sections(int way) {
    if (forAll.isEmpty()) {
      return only(way);
    }
    List<Section> sections = new ArrayList<>(forAll);
    sections.addAll(only(way));
    return sections;
  }

  /** Writes {@link #sections}, for {@link SectionCodec#readAll}. Shared ones are encoded once. */
  void write(int way, WireWriter out) {
    List<Section> own = only(way);
    out.writeInt(forAll.size() + own.size());
    if (!forAll.isEmpty()) {
      if (forAllEncoded == null) {
        WireWriter shared = new WireWriter();
        forAll.forEach(section -> SectionCodec.write(section, shared));
        forAllEncoded = shared.toBytes();
      }
      out.writeRaw(forAllEncoded, 0, forAllEncoded.length);
    }
    for (Section section : own) {
      SectionCodec.write(section, out);
    }
  }

  private List<Section> only(int way) {
    return byWay.isEmpty() ? List.of() : byWay.get(way);
  }
}
