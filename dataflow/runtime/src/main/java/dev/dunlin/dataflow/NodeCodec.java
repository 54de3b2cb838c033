package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.match.Term;
import dev.dunlin.dataflow.match.Terms;
import dev.dunlin.dataflow.normal.StepCodec;
import dev.dunlin.expr.ExprCodec;
import dev.dunlin.plan.Relation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The saved form of a plan's nodes. Inlets and terms are told apart by identity, so a reader makes
 * each of them once.
 */
final class NodeCodec {
  private static final byte WHOLE_JOIN_SIDE = 1;
  private static final byte ROWS = 2;
  private static final byte PARTIALS = 3;
  private static final byte JOIN_SIDE = 16;
  private static final byte THRESHOLD_ROWS = 32;
  private static final int PLACED_FAMILY = -1;

  private final Terms terms;
  private final Map<Integer, Inlet> inletsByLane = new HashMap<>();
  private final Map<Integer, Feed> feedsByNumber = new HashMap<>();

  /** The feeds that are read take their terms from here. */
  NodeCodec(Terms terms) {
    this.terms = terms;
  }

  /**
   * First the operators, each with the feeds into it. Then, by their numbers, the feeds out of
   * each.
   */
  static void write(IntTrie<Node> nodes, WireWriter out) {
    out.writeList(nodes.values(), (node, to) -> writeOperator(node.operator(), to));
    for (Node node : nodes.values()) {
      out.writeInt(node.viewCount())
          .writeInts(node.feeds().values().stream().map(Feed::number).toList())
          .writeList(
              node.taps().values(),
              (tap, to) ->
                  to.writeInt(tap.feed().number())
                      .writeLong(tap.start())
                      .writeBoolean(tap.retiring()));
    }
  }

  IntTrie<Node> read(WireReader in) {
    IntTrie<Node> nodes = new IntTrie<>();
    for (Operator operator : in.readList(this::readOperator)) {
      Node node = new Node(operator).withMoreViews(in.readInt());
      for (Feed feed : in.readList(this::connected)) {
        node = node.with(feed);
      }
      for (Tap tap :
          in.readList(from -> new Tap(connected(from), from.readLong(), from.readBoolean()))) {
        node = node.with(tap);
      }
      nodes = nodes.with(operator.number(), node);
    }
    return nodes;
  }

  static void writeFamily(Family family, WireWriter out) {
    // Format 4 has only scattered families. A negative number tells the others from those.
    if (!family.isScattered()) {
      out.writeInt(PLACED_FAMILY).writeInts(family.placedBy());
    }
    out.writeInt(family.stage())
        .writeEnum(family.kind())
        .writeList(family.keyTypes(), Type::write)
        .writeList(family.otherTypes(), Type::write)
        .writeList(family.calls(), StepCodec::writeShape);
  }

  static Family readFamily(WireReader in) {
    int first = in.readInt();
    List<Integer> placedBy = first == PLACED_FAMILY ? in.readInts() : GroupPlacement.SCATTERED;
    return new Family(
        first == PLACED_FAMILY ? in.readInt() : first,
        in.readEnum(Family.Kind.class),
        in.readList(Type::read),
        in.readList(Type::read),
        in.readList(StepCodec::readShape),
        placedBy);
  }

  private Feed connected(WireReader in) {
    return requireNonNull(feedsByNumber.remove(in.readInt()));
  }

  private static void writeOperator(Operator operator, WireWriter out) {
    // Format 4 has no plan version. A negative number tells the two apart.
    StepCodec.write(
        operator.step(), out.writeInt(~operator.planVersion()).writeInt(operator.number()));
    Lineage lineage = operator.lineage();
    out.writeList(lineage.tables(), RelationId::write)
        .writeList(lineage.keys(), (key, to) -> to.writeInts(key.stream().sorted().toList()))
        .writeInts(lineage.arcColumns())
        .writeBoolean(lineage.multiplies())
        .writeBoolean(lineage.amplified())
        .writeInt(operator.stage())
        .writeList(operator.inlets(), NodeCodec::writeInlet)
        .writeList(operator.feeds(), NodeCodec::writeFeed);
  }

  private Operator readOperator(WireReader in) {
    int first = in.readInt();
    return new Operator(
        first < 0 ? in.readInt() : first,
        StepCodec.read(in),
        new Lineage(
            new TreeSet<>(in.readList(RelationId::read)),
            in.readList(from -> Set.copyOf(from.readInts())),
            in.readInts(),
            in.readBoolean(),
            in.readBoolean()),
        in.readInt(),
        in.readList(this::readInlet),
        in.readList(this::readFeed),
        first < 0 ? ~first : Relation.View.FIRST_PLAN_VERSION);
  }

  private static void writeInlet(Inlet inlet, WireWriter out) {
    out.writeInt(inlet.stage())
        .writeInt(inlet.firstLane())
        .writeBoolean(inlet.target() instanceof Section.ByKey);
    if (inlet.target() instanceof Section.ByKey(List<Integer> key)) {
      out.writeInts(key);
    }
    switch (inlet) {
      case Inlet.JoinSide side ->
          out.writeByte(JOIN_SIDE)
              .writeInt(side.join())
              .writeInt(side.part())
              .writeInts(side.omitted().stream().boxed().toList());
      case Inlet.Rows rows -> out.writeByte(rows.isForThresholds() ? THRESHOLD_ROWS : ROWS);
      case Inlet.SourceRows _ ->
          throw new IllegalStateException("no operator has a shuffle's inlet");
      case Inlet.Partials partials -> writeFamily(partials.family(), out.writeByte(PARTIALS));
    }
  }

  private Inlet readInlet(WireReader in) {
    int stage = in.readInt();
    int lane = in.readInt();
    Section.Target target =
        in.readBoolean() ? new Section.ByKey(in.readInts()) : new Section.EveryShard();
    byte tag = in.readByte();
    Inlet inlet =
        switch (tag) {
          case JOIN_SIDE, WHOLE_JOIN_SIDE -> {
            int join = in.readInt();
            int part = in.readInt();
            BitSet omitted = new BitSet();
            if (tag == JOIN_SIDE) {
              in.readInts().forEach(omitted::set);
            }
            yield new Inlet.JoinSide(stage, lane, target, join, part, omitted);
          }
          case ROWS, THRESHOLD_ROWS -> new Inlet.Rows(stage, lane, target, tag == THRESHOLD_ROWS);
          case PARTIALS -> new Inlet.Partials(readFamily(in), lane, target);
          default -> throw new MalformedException("unknown kind of inlet " + tag);
        };
    return inletsByLane.computeIfAbsent(lane, _ -> inlet);
  }

  private static void writeFeed(Feed feed, WireWriter out) {
    out.writeInt(feed.number())
        .writeInt(feed.source())
        .writeInt(feed.target())
        .writeInt(feed.inlet().firstLane());
    for (List<Term> some : List.of(feed.conditions(), feed.columns())) {
      out.writeList(some, (term, to) -> ExprCodec.write(term.expression(), to));
    }
  }

  private Feed readFeed(WireReader in) {
    Feed feed =
        new Feed(
            in.readInt(),
            in.readInt(),
            in.readInt(),
            requireNonNull(inletsByLane.get(in.readInt())),
            terms.acquire(in.readList(ExprCodec::read)),
            terms.acquire(in.readList(ExprCodec::read)));
    feedsByNumber.put(feed.number(), feed);
    return feed;
  }
}
