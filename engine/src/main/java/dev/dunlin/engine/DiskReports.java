package dev.dunlin.engine;

import dev.dunlin.checkpoint.Room;
import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.WireReader;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.engine.replica.resident.ResourcePressure;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Hosts;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Only owners speak in barriers, but a node that owns no shard still stores those that it follows.
 * So it tells one of their owners how full its disk is, and that owner speaks for both. If that
 * disk is full, the owner answers whether others have room. A guest that stores nothing tells its
 * host only whether it has room.
 */
final class DiskReports {
  private static final long REPEAT_MILLIS = 500;

  /** Reports are repeated, so one this old is of a node that no longer needs to send any. */
  private static final long KEPT_MILLIS = 2_000;

  private record Report(long shortages, long atMillis) {}

  private final ResourcePressure resourcePressure;
  private final Environment environment;
  private final Loop clock;
  private final Map<NodeId, Report> reports = new TreeMap<>();
  private Report lastSent = new Report(0, Long.MIN_VALUE / 2);

  DiskReports(ResourcePressure resourcePressure, Environment environment) {
    this.resourcePressure = resourcePressure;
    this.environment = environment;
    clock = environment.eventLoop();
  }

  void sendIfFollower(Seat seat) {
    List<Shard> kept = seat.ring.keptBy(seat.self);
    if (seat.isActive
        && (!kept.isEmpty() || seat.roster.isServing(seat.self))
        && seat.ring.ownedBy(seat.self).isEmpty()) {
      resourcePressure.review();
      long all = resourcePressure.shortages();
      long shortages = Shortage.ofSpareIn(all) | (kept.isEmpty() ? 0 : Shortage.ofDisksIn(all));
      if (shortages == lastSent.shortages()
          && clock.nowMillis() - lastSent.atMillis() < REPEAT_MILLIS) {
        return;
      }
      lastSent = new Report(shortages, clock.nowMillis());
      seat.send(
          kept.isEmpty() ? Hosts.of(seat.roster).hostOf(seat.self) : kept.getFirst().owner(),
          seat.seal(Envelope.DISK_ROOM, out -> out.writeBoolean(false).writeLong(shortages)));
    }
  }

  /**
   * For a node that is out for its disk. If one more failure would bring it back, it has to store
   * all that is then unsaved, so the owners keep that within its room. With next to no room, that
   * would slow them for nothing.
   */
  void sendIfNextInLine(Roster roster, String address) {
    if (clock.nowMillis() - lastSent.atMillis() < REPEAT_MILLIS) {
      return;
    }
    Room room = environment.disks().room();
    long bits = Shortage.ofDiskRoom(room.spareBytes());
    lastSent = new Report(bits, clock.nowMillis());
    List<String> up = roster.members().stream().filter(Member::isUp).map(Member::address).toList();
    if (room.hasMarginToSpare()
        && !up.contains(address)
        && up.size() <= Math.max(Founding.GROUP_SIZE, roster.voters().size() / 2 + 1)) {
      byte[] report =
          Envelope.DISK_ROOM.seal(roster.number(), out -> out.writeBoolean(false).writeLong(bits));
      up.forEach(peer -> environment.network().send(peer, report));
    }
  }

  void receive(Seat seat, NodeId from, WireReader in) {
    boolean isAnswer = in.readBoolean();
    if (isAnswer) {
      resourcePressure.setMostHaveSpareDisk(in.readBoolean());
      return;
    }
    long shortages = in.readLong();
    reports.put(from, new Report(shortages, clock.nowMillis()));
    if (Shortage.DISK.isIn(shortages)) {
      boolean haveRoom = resourcePressure.haveMostSpareDisk();
      seat.send(
          from,
          seat.seal(Envelope.DISK_ROOM, out -> out.writeBoolean(true).writeBoolean(haveRoom)));
    }
  }

  /** For each node that reports here, the bits of what it is short of. */
  List<Long> shortages(Seat seat) {
    // An owner speaks for itself, and its last report may be from before it was given room.
    reports.keySet().removeIf(node -> !seat.ring.ownedBy(node).isEmpty());
    reports.values().removeIf(report -> clock.nowMillis() - report.atMillis() > KEPT_MILLIS);
    return reportsOf(seat, true).boxed().toList();
  }

  /** The least room of the nodes that are out, and next in line. */
  long absentRoomBytes(Seat seat) {
    return Shortage.diskRoomIn(reportsOf(seat, false).reduce(0, (one, other) -> one | other));
  }

  private LongStream reportsOf(Seat seat, boolean areUp) {
    return reports.entrySet().stream()
        .filter(
            entry -> seat.roster.member(entry.getKey()).filter(Member::isUp).isPresent() == areUp)
        .mapToLong(entry -> entry.getValue().shortages());
  }
}
