package dev.dunlin.sim.check;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.RoutedRows;
import dev.dunlin.plan.Definition;
import dev.dunlin.sim.world.Drive;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The written rows that one disk has had in its synced bytes, whether or not they were trimmed or
 * wiped since. It follows docs/internals/formats.md, and shares no code with the log.
 */
final class DiskAudit {
  private static final int HEADER_BYTES = 64;
  private static final Pattern SEGMENT = Pattern.compile("input-(\\d+)(?:-(\\w+))?\\.log");
  private static final int MAGIC = 0x44554E4C;
  private static final int KIND_AT = 6;
  private static final int SHARD_AT = 8;
  private static final int LENGTH_AT = 12;
  private static final int STAMP_AT = 16;
  private static final int INDEX_AT = 32;
  private static final int EPOCH_AT = 40;
  private static final int CHECKSUM_AT = 56;
  private static final int INPUT = 1;

  /** The rest of a stamp is the round of a takeover. */
  private static final long TERM_MASK = (1L << 40) - 1;

  /** Forwarded rows are judged after their shard's own records, by gateway and ticket. */
  private static final long ROUTED_PLACES = 1L << 40;

  private record Logged(WriteId id, long epoch) {}

  /**
   * Some rows of a write, their record, their turn on their shard, and the way by which they came.
   */
  record Piece(Place place, long order, Batch rows, boolean isRouted) {}

  /** A record's shard, the roster that began the term in which it was made, and its index. */
  record Place(ShardId shard, long term, long index) {}

  private final Drive disk;
  private final Map<String, Long> offsets = new HashMap<>();
  private final Set<String> filesWithWrites = new TreeSet<>();
  private final Map<Logged, List<Piece>> writes = new HashMap<>();
  private final List<String> replaced = new ArrayList<>();
  private long inputCount;

  DiskAudit(Drive disk) {
    this.disk = disk;
    disk.beforeLoss(file -> {
      readFrom(file, offsets.getOrDefault(file, 0L));
      offsets.remove(file);
      filesWithWrites.remove(file);
    });
  }

  /** The pieces of a write that are synced here, at this position. */
  List<Piece> piecesOf(WriteId id, long position) {
    return writes.getOrDefault(new Logged(id, position), List.of());
  }

  /** The view of each replace that has been synced here. */
  List<String> replaced() {
    catchUp();
    return replaced;
  }

  long inputCount() {
    catchUp();
    return inputCount;
  }

  Set<String> filesWithWrites() {
    catchUp();
    return filesWithWrites;
  }

  void catchUp() {
    for (String file : disk.list()) {
      offsets.put(file, readFrom(file, offsets.getOrDefault(file, 0L)));
    }
  }

  /** Reads whole records up to the synced size, past any damage. Returns where it stopped. */
  private long readFrom(String file, long start) {
    Matcher name = SEGMENT.matcher(file);
    if (!name.matches()) {
      return start;
    }
    long segment = Long.parseLong(name.group(1));
    long salt = name.group(2) == null ? 0 : HexFormat.fromHexDigitsToLong(name.group(2));
    long end = disk.syncedSize(file);
    long offset = start;
    while (offset + HEADER_BYTES <= end) {
      byte[] bytes = disk.read(file, offset, HEADER_BYTES);
      ByteBuffer header = ByteBuffer.wrap(bytes);
      int length = header.getInt(LENGTH_AT);
      if (header.getInt(0) != (MAGIC ^ (int) (salt >>> Integer.SIZE))
          || header.getInt(HEADER_BYTES - Integer.BYTES)
              != (headerChecksum(segment, offset, bytes) ^ (int) salt)) {
        offset++;
        continue;
      }
      if (offset + HEADER_BYTES + length > end) {
        break;
      }
      byte[] payload = disk.read(file, offset + HEADER_BYTES, length);
      CRC32C checksum = new CRC32C();
      checksum.update(payload);
      if (header.getInt(CHECKSUM_AT) == (int) checksum.getValue()
          && header.getShort(KIND_AT) == INPUT) {
        inputCount++;
        Place place =
            new Place(
                new ShardId(header.getInt(SHARD_AT)),
                header.getLong(STAMP_AT) & TERM_MASK,
                header.getLong(INDEX_AT));
        note(Command.decode(payload), file, header.getLong(EPOCH_AT), place);
      }
      offset += HEADER_BYTES + length;
    }
    return offset;
  }

  private void note(Command command, String file, long epoch, Place place) {
    if (command instanceof Command.Prepare prepare) {
      note(prepare.piece(), file, epoch, place);
    } else if (command instanceof Command.Write write) {
      note(
          file,
          new Logged(write.id(), epoch),
          new Piece(place, place.index(), write.mutation().rows(), false));
    } else if (command instanceof Command.Forward forward) {
      for (RoutedRows rows : forward.tables()) {
        for (int row = 0; row < rows.rows().size(); row++) {
          note(
              file,
              new Logged(rows.idAt(row), epoch),
              new Piece(
                  place,
                  ROUTED_PLACES * (1L + rows.gatewayAt(row).number()) + rows.ticketAt(row),
                  rows.puts().slice(row, row + 1),
                  true));
        }
      }
    } else if (command
        instanceof Command.Define(long _, long _, long _, Definition.Replace replace)) {
      replaced.add(replace.views().getFirst().name());
    }
  }

  private void note(String file, Logged logged, Piece piece) {
    filesWithWrites.add(file);
    writes.computeIfAbsent(logged, _ -> new ArrayList<>()).add(piece);
  }

  private static int headerChecksum(long segment, long offset, byte[] header) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(segment << 36 | offset).array());
    checksum.update(header, 0, HEADER_BYTES - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
