package dev.dunlin.checkpoint;

import dev.dunlin.core.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What start-up finds in one file. It reads only headers, and the last deltas of a pack, which a
 * crash may have torn.
 *
 * @param isClean whether it holds nothing but those deltas
 */
record FileScan(List<Delta> deltas, boolean isClean) {
  static FileScan of(Host host, ShardFiles.Name name) {
    return switch (name.kind()) {
      case PACK -> ofPack(host, name);
      case DELTA -> ofDelta(host, name);
      case SPILL -> new FileScan(List.of(), true);
    };
  }

  private static FileScan ofDelta(Host host, ShardFiles.Name name) {
    String file = name.file();
    long length = host.disk.size(file) - Header.BYTES;
    List<Delta> found =
        length < 0
            ? List.of()
            : header(host, name.shard(), file, length).stream()
                .filter(header -> header.label().length() == length)
                .map(header -> new Delta(header.label(), file, 0))
                .toList();
    return new FileScan(found, !found.isEmpty());
  }

  private static FileScan ofPack(Host host, ShardFiles.Name name) {
    String file = name.file();
    long size = host.disk.size(file);
    List<Delta> found = new ArrayList<>();
    long settled = 0;
    long at = 0;
    while (at + Header.BYTES <= size) {
      Header header = header(host, name.shard(), file, at).orElse(null);
      if (header == null || header.label().length() > size - at - Header.BYTES) {
        break;
      }
      found.add(new Delta(header.label(), file, at + Header.BYTES));
      settled = header.settled();
      at += Header.BYTES + header.label().length();
    }
    long trusted = settled;
    boolean anyTorn = found.removeIf(delta -> delta.offset() > trusted && !isIntact(host, delta));
    return new FileScan(found, at == size && !anyTorn);
  }

  private static boolean isIntact(Host host, Delta delta) {
    Label label = delta.label();
    return host.read(delta.file(), delta.offset(), Math.toIntExact(label.length()))
        .filter(bytes -> Label.checksumOf(bytes) == label.checksum())
        .isPresent();
  }

  private static Optional<Header> header(Host host, ShardId shard, String file, long offset) {
    Optional<Header> header =
        host.read(file, offset, Header.BYTES).flatMap(bytes -> Header.decode(bytes, file));
    header.ifPresent(found -> {
      host.belongTo(found.cluster());
      if (!found.shard().equals(shard)) {
        throw new IllegalStateException(
            "the checkpoint file %s belongs to shard %d".formatted(file, found.shard().number()));
      }
    });
    return header;
  }
}
