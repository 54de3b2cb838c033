package dev.dunlin.membership;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.RosterCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The newest roster and this node's pledge, on disk. A file starts with both, and later pledges are
 * appended. A new roster starts a new file, and the old ones go once that is synced.
 *
 * <p>A torn end cannot be told from a damaged one. Either leaves what an old copy of the disk would
 * hold, and {@link Quorum} never takes a restarted node's word that it has not voted.
 */
final class RosterFile {
  private static final int FORMAT_VERSION = 1;

  private static final int FRAME_BYTES = 2 * Integer.BYTES;
  private static final int PLEDGES_MAX = 64;

  /**
   * @param member who this disk was when a roster last named its process. Empty for a blank disk
   */
  record Contents(
      Roster roster, boolean isInterim, Optional<NodeId> member, AcceptorState acceptorState) {
    Contents with(AcceptorState next) {
      return new Contents(roster, isInterim, member, next);
    }
  }

  private final Disk disk;
  private final String prefix;
  private long generation;
  private int pledgeCount;
  private @Nullable Contents contents;

  RosterFile(Disk disk, Consumer<String> log) {
    this(disk, "roster-", log);
  }

  /** Keeps another roster than the node's own. */
  RosterFile(Disk disk, String prefix, Consumer<String> log) {
    this.disk = disk;
    this.prefix = prefix;
    this.generation =
        files().isEmpty() ? 0 : Long.parseLong(files().getLast().substring(prefix.length()));
    for (String file : files().reversed()) {
      contents = read(file, log);
      if (contents != null) {
        break;
      }
    }
  }

  Optional<Contents> contents() {
    return Optional.ofNullable(contents);
  }

  /** Comes before any pledge, so nothing is ever appended to a torn end. */
  void replace(Contents next) {
    contents = next;
    pledgeCount = 0;
    String file = name(++generation);
    WireWriter out = new WireWriter().writeInt(FORMAT_VERSION);
    RosterCodec.write(next.roster(), out);
    out.writeBoolean(next.isInterim())
        .writeInts(next.member().stream().map(NodeId::number).toList());
    next.acceptorState().write(out);
    append(out);
    disk.sync(() -> files().stream().filter(old -> old.compareTo(file) < 0).forEach(disk::delete));
  }

  void clear() {
    contents = null;
    files().forEach(disk::delete);
  }

  AcceptorState acceptorState() {
    return requireNonNull(contents).acceptorState();
  }

  /** Runs {@code durable} once the pledge, new or not, would survive a power cut. */
  void save(AcceptorState acceptorState, Runnable durable) {
    Contents before = requireNonNull(contents);
    if (!acceptorState.equals(before.acceptorState())) {
      contents = before.with(acceptorState);
      if (++pledgeCount > PLEDGES_MAX) {
        replace(contents);
      } else {
        WireWriter out = new WireWriter();
        acceptorState.write(out);
        append(out);
      }
    }
    disk.sync(durable);
  }

  private void append(WireWriter record) {
    byte[] body = record.toBytes();
    ByteBuffer frame = ByteBuffer.allocate(FRAME_BYTES + body.length);
    disk.append(
        name(generation), frame.putInt(body.length).putInt(checksum(body)).put(body).array());
  }

  private @Nullable Contents read(String file, Consumer<String> log) {
    ByteBuffer bytes = ByteBuffer.wrap(disk.read(file, 0, Math.toIntExact(disk.size(file))));
    Contents found = null;
    while (bytes.hasRemaining()) {
      int offset = bytes.position();
      WireReader in = nextRecord(bytes);
      if (in == null) {
        log.accept(
            "%s is torn or damaged at byte %d, so the other members must vouch for the rest"
                .formatted(file, offset));
        break;
      }
      found = found == null ? readFirst(file, in) : found.with(AcceptorState.read(in));
    }
    return found;
  }

  private static Contents readFirst(String file, WireReader in) {
    int version = in.readInt();
    if (version != FORMAT_VERSION) {
      throw new MalformedException(file + " has the unknown format version " + version);
    }
    return new Contents(
        RosterCodec.read(in),
        in.readBoolean(),
        in.readInts().stream().map(NodeId::new).findFirst(),
        AcceptorState.read(in));
  }

  private static @Nullable WireReader nextRecord(ByteBuffer bytes) {
    if (bytes.remaining() < FRAME_BYTES) {
      return null;
    }
    int length = bytes.getInt();
    int expected = bytes.getInt();
    if (length <= 0 || length > bytes.remaining()) {
      return null;
    }
    byte[] body = new byte[length];
    bytes.get(body);
    return checksum(body) == expected ? new WireReader(body) : null;
  }

  private static int checksum(byte[] body) {
    CRC32C crc = new CRC32C();
    crc.update(body);
    return (int) crc.getValue();
  }

  private List<String> files() {
    return disk.list().stream().filter(file -> file.matches(prefix + "[0-9]{16}")).toList();
  }

  private String name(long generation) {
    return String.format(Locale.ROOT, "%s%016d", prefix, generation);
  }
}
