package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.overlay.LevelRange;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * All that one process has to say about the next roster. A later one replaces it.
 *
 * @param sequence rises with each change request of the process
 * @param seat present if it asks to be named
 * @param stopping whether the process has been told to end
 * @param changesSlow whether the roster is wrong about its being slow
 * @param renew whether it needs a new roster, even one with no change
 * @param lost the peers to or from which a message may be lost, or itself if all may be
 * @param commonEpoch as in {@link dev.dunlin.overlay.Facts}
 * @param raiseTo the level to which an operator wants the floor raised, or 0
 */
record ChangeRequest(
    long process,
    long sequence,
    Optional<Seat> seat,
    Fitness fitness,
    boolean stopping,
    boolean changesSlow,
    boolean renew,
    List<NodeId> lost,
    List<Complaint> complaints,
    List<ShardId> complete,
    List<ShardId> warm,
    OptionalLong commonEpoch,
    List<NodeId> drain,
    List<Removal> remove,
    int raiseTo) {

  record Seat(String machine, String zone, LevelRange release) {
    void write(WireWriter out) {
      release.write(out.writeString(machine).writeString(zone));
    }

    static Seat read(WireReader in) {
      return new Seat(in.readString(), in.readString(), LevelRange.read(in));
    }
  }

  record Removal(NodeId node, boolean force) {}

  record Complaint(NodeId about, Trouble trouble) {}

  /** How bad a link is, the mildest first. */
  enum Trouble {
    /** No accusation yet. It warns that one may follow, so that failures are taken together. */
    LATE,
    /** The peer is down, if another observer agrees. */
    FAILED,
    /** One end must go, even if both are well for everyone else. */
    LASTING
  }

  boolean isEmpty() {
    return !isPressing()
        && fitness == Fitness.WELL
        && !stopping
        && !changesSlow
        && complete.isEmpty()
        && warm.isEmpty()
        && commonEpoch.isEmpty()
        && drain.isEmpty()
        && remove.isEmpty()
        && raiseTo == 0;
  }

  /** Whether the cluster may be standing still until it is heard. */
  boolean isPressing() {
    return seat.isPresent() || renew || !complaints.isEmpty();
  }

  boolean accuses(NodeId node) {
    return complaints.stream()
        .anyMatch(it -> it.about().equals(node) && it.trouble() != Trouble.LATE);
  }

  ChangeRequest seatOnly() {
    return new ChangeRequest(
        process,
        sequence,
        seat,
        Fitness.WELL,
        false,
        false,
        false,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        OptionalLong.empty(),
        List.of(),
        List.of(),
        0);
  }

  ChangeRequest numbered(long number) {
    return new ChangeRequest(
        process,
        number,
        seat,
        fitness,
        stopping,
        changesSlow,
        renew,
        lost,
        complaints,
        complete,
        warm,
        commonEpoch,
        drain,
        remove,
        raiseTo);
  }

  void write(WireWriter out) {
    out.writeLong(process)
        .writeLong(sequence)
        .writeList(seat.stream().toList(), Seat::write)
        .writeEnum(fitness)
        .writeBoolean(stopping)
        .writeBoolean(changesSlow)
        .writeBoolean(renew)
        .writeList(lost, (node, list) -> list.writeInt(node.number()))
        .writeList(
            complaints, (it, list) -> list.writeInt(it.about().number()).writeEnum(it.trouble()))
        .writeList(complete, (shard, list) -> list.writeInt(shard.number()))
        .writeList(warm, (shard, list) -> list.writeInt(shard.number()))
        .writeList(commonEpoch.stream().boxed().toList(), (epoch, list) -> list.writeLong(epoch))
        .writeList(drain, (node, list) -> list.writeInt(node.number()))
        .writeList(remove, (it, list) -> list.writeInt(it.node().number()).writeBoolean(it.force()))
        .writeInt(raiseTo);
  }

  static ChangeRequest read(WireReader in) {
    return new ChangeRequest(
        in.readLong(),
        in.readLong(),
        in.readList(Seat::read).stream().findFirst(),
        in.readEnum(Fitness.class),
        in.readBoolean(),
        in.readBoolean(),
        in.readBoolean(),
        in.readList(list -> new NodeId(list.readInt())),
        in.readList(
            list -> new Complaint(new NodeId(list.readInt()), list.readEnum(Trouble.class))),
        in.readList(list -> new ShardId(list.readInt())),
        in.readList(list -> new ShardId(list.readInt())),
        in.readList(WireReader::readLong).stream().mapToLong(Long::longValue).findFirst(),
        in.readList(list -> new NodeId(list.readInt())),
        in.readList(list -> new Removal(new NodeId(list.readInt()), list.readBoolean())),
        in.readInt());
  }
}
