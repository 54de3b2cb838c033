package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.IntTrie;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.match.CompiledExpression;
import dev.dunlin.dataflow.match.CompiledExpressions;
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
 * The saved form of a plan's nodes. Exchange inputs and terms are told apart by identity, so a
 * reader makes each of them once.
 */
final class NodeCodec {
  /** In the place of the boolean that says whether a tap is retiring. */
  private static final byte TAP_WITH_CURSOR = 2;

  private static final byte WHOLE_JOIN_SIDE = 1;
  private static final byte ROWS = 2;
  private static final byte PARTIALS = 3;
  private static final byte JOIN_SIDE = 16;
  private static final byte PREAGGREGATED_JOIN_SIDE = 17;
  private static final byte JOIN_SIDE_WITH_CUTOFFS = 18;
  private static final byte THRESHOLD_ROWS = 32;
  private static final int PLACED_FAMILY = -1;

  private final CompiledExpressions compiledExpressions;
  private final Map<Integer, ExchangeInput> exchangeInputsByLane = new HashMap<>();
  private final Map<Integer, Edge> feedsByNumber = new HashMap<>();

  /** The feeds that are read take their terms from here. */
  NodeCodec(CompiledExpressions compiledExpressions) {
    this.compiledExpressions = compiledExpressions;
  }

  /**
   * First the operators, each with the feeds into it. Then, by their numbers, the feeds out of
   * each.
   */
  static void write(IntTrie<Node> nodes, WireWriter out) {
    out.writeList(nodes.values(), (node, to) -> writeOperator(node.operator(), to));
    for (Node node : nodes.values()) {
      out.writeInt(node.viewCount())
          .writeInts(node.edges().values().stream().map(Edge::number).toList())
          .writeList(node.taps().values(), NodeCodec::writeTap);
    }
  }

  private static void writeTap(Tap tap, WireWriter out) {
    out.writeInt(tap.edge().number()).writeLong(tap.start());
    if (tap.ownCursor() == 0) {
      out.writeBoolean(tap.retiring());
    } else {
      out.writeByte(TAP_WITH_CURSOR).writeLong(tap.ownCursor());
    }
  }

  private Tap readTap(WireReader in) {
    Edge edge = connected(in);
    long start = in.readLong();
    byte kind = in.readByte();
    return kind == TAP_WITH_CURSOR
        ? new Tap(edge, start, false, in.readLong())
        : new Tap(edge, start, kind != 0);
  }

  IntTrie<Node> read(WireReader in) {
    IntTrie<Node> nodes = new IntTrie<>();
    for (Operator operator : in.readList(this::readOperator)) {
      Node node = new Node(operator).withMoreViews(in.readInt());
      for (Edge edge : in.readList(this::connected)) {
        node = node.with(edge);
      }
      for (Tap tap : in.readList(this::readTap)) {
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

  private Edge connected(WireReader in) {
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
        .writeList(operator.exchangeInputs(), NodeCodec::writeExchangeInput)
        .writeList(operator.edges(), NodeCodec::writeFeed);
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
        in.readList(this::readExchangeInput),
        in.readList(this::readFeed),
        first < 0 ? ~first : Relation.View.FIRST_PLAN_VERSION);
  }

  private static void writeExchangeInput(ExchangeInput exchangeInput, WireWriter out) {
    out.writeInt(exchangeInput.stage())
        .writeInt(exchangeInput.firstLane())
        .writeBoolean(exchangeInput.target() instanceof Section.ByKey);
    if (exchangeInput.target() instanceof Section.ByKey(List<Integer> key)) {
      out.writeInts(key);
    }
    switch (exchangeInput) {
      case ExchangeInput.JoinSide side -> {
        boolean isPlain = side.preaggregation().isNone();
        boolean hasCutoffs = !side.preaggregation().cutoffs().isEmpty();
        out.writeByte(
                isPlain ? JOIN_SIDE : hasCutoffs ? JOIN_SIDE_WITH_CUTOFFS : PREAGGREGATED_JOIN_SIDE)
            .writeInt(side.join())
            .writeInt(side.part())
            .writeInts(side.omitted().stream().boxed().toList());
        if (!isPlain) {
          side.preaggregation().write(out);
        }
      }
      case ExchangeInput.Rows rows -> out.writeByte(rows.isForThresholds() ? THRESHOLD_ROWS : ROWS);
      case ExchangeInput.SourceRows _ ->
          throw new IllegalStateException("no operator has a shuffle's inlet");
      case ExchangeInput.Partials partials ->
          writeFamily(partials.family(), out.writeByte(PARTIALS));
    }
  }

  private ExchangeInput readExchangeInput(WireReader in) {
    int stage = in.readInt();
    int lane = in.readInt();
    Section.Target target =
        in.readBoolean() ? new Section.ByKey(in.readInts()) : new Section.EveryShard();
    byte tag = in.readByte();
    ExchangeInput exchangeInput =
        switch (tag) {
          case JOIN_SIDE, WHOLE_JOIN_SIDE, PREAGGREGATED_JOIN_SIDE, JOIN_SIDE_WITH_CUTOFFS -> {
            int join = in.readInt();
            int part = in.readInt();
            BitSet omitted = new BitSet();
            if (tag != WHOLE_JOIN_SIDE) {
              in.readInts().forEach(omitted::set);
            }
            yield new ExchangeInput.JoinSide(
                stage,
                lane,
                target,
                join,
                part,
                omitted,
                tag == JOIN_SIDE || tag == WHOLE_JOIN_SIDE
                    ? Preaggregation.NONE
                    : Preaggregation.read(in, tag == JOIN_SIDE_WITH_CUTOFFS));
          }
          case ROWS, THRESHOLD_ROWS ->
              new ExchangeInput.Rows(stage, lane, target, tag == THRESHOLD_ROWS);
          case PARTIALS -> new ExchangeInput.Partials(readFamily(in), lane, target);
          default -> throw new MalformedException("unknown kind of inlet " + tag);
        };
    return exchangeInputsByLane.computeIfAbsent(lane, _ -> exchangeInput);
  }

  private static void writeFeed(Edge edge, WireWriter out) {
    out.writeInt(edge.number())
        .writeInt(edge.source())
        .writeInt(edge.target())
        .writeInt(edge.exchangeInput().firstLane());
    for (List<CompiledExpression> some : List.of(edge.conditions(), edge.columns())) {
      out.writeList(
          some, (compiledExpression, to) -> ExprCodec.write(compiledExpression.expression(), to));
    }
  }

  private Edge readFeed(WireReader in) {
    Edge edge =
        new Edge(
            in.readInt(),
            in.readInt(),
            in.readInt(),
            requireNonNull(exchangeInputsByLane.get(in.readInt())),
            compiledExpressions.acquire(in.readList(ExprCodec::read)),
            compiledExpressions.acquire(in.readList(ExprCodec::read)));
    feedsByNumber.put(edge.number(), edge);
    return edge;
  }
}
