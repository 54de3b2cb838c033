package dev.dunlin.overlay;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The binary form of a roster. Equal rosters give equal bytes. */
public final class RosterCodec {
  private static final int FORMAT_VERSION = 7;

  /** Its shards have no witnesses, it has no levels, and its routing term is that of requests. */
  private static final int FORMAT_8_VERSION = 6;

  /** Its members are never spent, and those that are down have no last process. */
  private static final int FORMAT_7_VERSION = 5;

  /** It has no layout for a large cluster. */
  private static final int FORMAT_6_VERSION = 4;

  /** It has no descent, and no resting members. */
  private static final int FORMAT_5_VERSION = 3;

  /** It has no histories and no terms. */
  private static final int RELEASED_VERSION = 1;

  private RosterCodec() {}

  public static void write(Roster roster, WireWriter out) {
    out.writeInt(FORMAT_VERSION)
        .writeLong(roster.cluster())
        .writeLong(roster.number())
        .writeList(roster.members(), RosterCodec::writeMember)
        .writeList(roster.shards(), RosterCodec::writeShard)
        .writeInt(roster.gridWidth())
        .writeBoolean(roster.standby())
        .writeInt(roster.nextNodeNumber())
        .writeInts(roster.places().radices())
        .writeList(roster.places().nodes(), RosterCodec::writeNode)
        .writeInt(roster.shardsPerNode())
        .writeList(
            roster.histories().forks(),
            (fork, to) -> to.writeLong(fork.roster()).writeLong(fork.commonEpoch()))
        .writeLong(roster.histories().pendingSince().orElse(0))
        .writeLong(roster.histories().lastOfFormat4())
        .writeLong(roster.routing())
        .writeLong(roster.requests())
        .writeMap(
            roster.routingTerms().homes(),
            RosterCodec::writeNode,
            (index, to) -> to.writeInt(index))
        .writeMap(
            new TreeMap<>(roster.routingTerms().formerOwners()),
            RosterCodec::writeNode,
            (number, to) -> to.writeLong(number))
        .writeLong(roster.descent().since())
        .writeList(
            roster.descent().revivals(),
            (mark, to) ->
                to.writeLong(mark.roster()).writeLong(mark.token()).writeBoolean(mark.isForced()))
        .writeList(roster.resting(), RosterCodec::writeNode)
        .writeInt(roster.large().membersMin())
        .writeInt(roster.large().shardsPerNode())
        .writeInt(roster.large().nodesPerShard())
        .writeInt(roster.levels().floor())
        .writeList(roster.levels().ahead(), RosterCodec::writeNode);
  }

  public static Roster read(WireReader in) {
    int version = in.readInt();
    if ((version < FORMAT_5_VERSION || version > FORMAT_VERSION) && version != RELEASED_VERSION) {
      throw new MalformedException("a roster has the unknown format version " + version);
    }
    boolean isReleased = version == RELEASED_VERSION;
    long cluster = in.readLong();
    long number = in.readLong();
    List<Member> members = in.readList(each -> readMember(each, version));
    List<Shard> shards = in.readList(each -> readShard(each, version));
    int gridWidth = in.readInt();
    boolean standby = in.readBoolean();
    int nextNodeNumber = in.readInt();
    Places places = new Places(in.readInts(), readNodes(in));
    int shardsPerNode = in.readInt();
    return new Roster(
        cluster,
        number,
        members,
        shards,
        gridWidth,
        standby,
        nextNodeNumber,
        places,
        shardsPerNode,
        isReleased
            ? new Histories(List.of(), OptionalLong.empty(), number)
            : readHistories(in, version),
        isReleased ? Routing.of(0) : readRouting(in, version),
        version >= FORMAT_6_VERSION ? readDescent(in) : Descent.NONE,
        version >= FORMAT_6_VERSION ? readNodes(in) : List.of(),
        version >= FORMAT_7_VERSION
            ? new LargeLayout(in.readInt(), in.readInt(), in.readInt())
            : LargeLayout.grownFrom(shardsPerNode),
        version > FORMAT_8_VERSION ? new Levels(in.readInt(), readNodes(in)) : Levels.FIRST);
  }

  private static Routing readRouting(WireReader in, int version) {
    long term = in.readLong();
    return version <= FORMAT_8_VERSION
        ? Routing.of(term)
        : new Routing(
            term,
            in.readLong(),
            new TreeMap<>(in.readMap(each -> new NodeId(each.readInt()), WireReader::readInt)),
            new TreeMap<>(in.readMap(each -> new NodeId(each.readInt()), WireReader::readLong)));
  }

  private static Descent readDescent(WireReader in) {
    return new Descent(
        in.readLong(),
        in.readList(
            each -> new Descent.Revival(each.readLong(), each.readLong(), each.readBoolean())));
  }

  private static Histories readHistories(WireReader in, int version) {
    List<Histories.Fork> forks =
        in.readList(each -> new Histories.Fork(each.readLong(), each.readLong()));
    long pendingSince = in.readLong();
    return new Histories(
        forks,
        pendingSince == 0 ? OptionalLong.empty() : OptionalLong.of(pendingSince),
        version == FORMAT_5_VERSION ? 0 : in.readLong());
  }

  private static void writeMember(Member member, WireWriter out) {
    out.writeInt(member.id().number())
        .writeString(member.address())
        .writeString(member.machine())
        .writeString(member.zone())
        .writeLong(member.process())
        .writeBoolean(member.draining())
        .writeBoolean(member.stopping())
        .writeBoolean(member.slow())
        .writeBoolean(member.spent());
    if (!member.isUp()) {
      out.writeLong(member.lastProcess());
    }
  }

  private static Member readMember(WireReader in, int version) {
    NodeId id = new NodeId(in.readInt());
    String address = in.readString();
    String machine = in.readString();
    String zone = in.readString();
    long process = in.readLong();
    return new Member(
        id,
        address,
        machine,
        zone,
        process,
        in.readBoolean(),
        in.readBoolean(),
        version != RELEASED_VERSION && in.readBoolean(),
        version > FORMAT_7_VERSION && in.readBoolean(),
        version > FORMAT_7_VERSION && process == Member.DOWN ? in.readLong() : process);
  }

  private static void writeShard(Shard shard, WireWriter out) {
    out.writeInt(shard.id().number())
        .writeLong(shard.first())
        .writeLong(shard.last())
        .writeList(shard.group(), RosterCodec::writeNode)
        .writeList(shard.complete(), RosterCodec::writeNode)
        .writeList(shard.formers(), RosterCodec::writeNode)
        .writeList(shard.successor().stream().toList(), RosterCodec::writeNode)
        .writeBoolean(shard.active())
        .writeBoolean(shard.splitting())
        .writeLong(shard.term())
        .writeList(shard.witnesses().nodes(), RosterCodec::writeNode)
        .writeList(shard.witnesses().formers(), RosterCodec::writeNode)
        .writeList(shard.witnesses().veterans(), RosterCodec::writeNode)
        .writeInt(shard.witnesses().quorum())
        .writeInt(shard.witnesses().veteransNeeded())
        .writeBoolean(shard.witnesses().hasOpened());
  }

  private static void writeNode(NodeId node, WireWriter out) {
    out.writeInt(node.number());
  }

  private static Shard readShard(WireReader in, int version) {
    return new Shard(
        new ShardId(in.readInt()),
        in.readLong(),
        in.readLong(),
        readNodes(in),
        readNodes(in),
        readNodes(in),
        readNodes(in).stream().findFirst(),
        in.readBoolean(),
        in.readBoolean(),
        version == RELEASED_VERSION ? 0 : in.readLong(),
        version > FORMAT_8_VERSION ? readWitnesses(in) : Witnesses.NONE);
  }

  private static Witnesses readWitnesses(WireReader in) {
    return new Witnesses(
        readNodes(in), readNodes(in), readNodes(in), in.readInt(), in.readInt(), in.readBoolean());
  }

  private static List<NodeId> readNodes(WireReader in) {
    return in.readList(list -> new NodeId(list.readInt()));
  }
}
