package dev.dunlin.segment;

import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * An immutable file of runs: all that entered one shard's stores in some epochs. Any thread may use
 * it.
 *
 * @param isMixed whether it was written before a split, and so has other shards' rows too
 */
public record Segment(ByteSource bytes, Directory directory, boolean isMixed) {
  /** A segment on no disk. */
  public static Segment inMemory(List<EncodedRun> runs) {
    return inMemory(
        runs.stream().map(run -> run.bytes().array()).toList(),
        runs.stream().map(EncodedRun::info).toList());
  }

  /** The same for all that a stream gives. */
  public static Segment inMemory(RunStream stream) {
    List<byte[]> parts = new ArrayList<>();
    while (!stream.isDone()) {
      parts.addAll(stream.advance());
    }
    return inMemory(parts, stream.runs());
  }

  private static Segment inMemory(List<byte[]> parts, List<RunInfo> runs) {
    WireWriter out = new WireWriter();
    parts.forEach(part -> out.writeRaw(part, 0, part.length));
    byte[] directory = Directory.encode(runs);
    ByteSource source = ByteSource.of(out.writeRaw(directory, 0, directory.length).toBytes());
    return new Segment(source, Directory.read(source, out.size(), directory.length), false);
  }

  /** Of its runs. */
  public long length() {
    return directory.offset(directory.size());
  }

  /** Gives the places of a store's runs in the directory. */
  void forEachRun(long store, IntConsumer place) {
    for (int at = directory.placeOf(store);
        at < directory.size() && directory.store(at) == store;
        at++) {
      place.accept(at);
    }
  }

  Segment withBytes(ByteSource others) {
    return new Segment(others, directory, isMixed);
  }
}
