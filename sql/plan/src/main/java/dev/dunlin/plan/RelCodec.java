package dev.dunlin.plan;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprCodec;
import java.util.List;

/** The binary form of plans. Definitions are logged in it, so tags never change their meaning. */
public final class RelCodec {
  private static final byte SCAN = 1;
  private static final byte VALUES = 2;
  private static final byte FILTER = 3;
  private static final byte PROJECT = 4;
  private static final byte JOIN = 5;
  private static final byte AGGREGATE = 6;
  private static final byte RANK = 7;
  private static final byte UNION = 8;
  private static final byte WINDOW = 9;
  private static final byte REPEAT = 10;
  private static final byte TIMED = 11;
  private static final byte AS_OF = 12;
  private static final byte WRITTEN_AGGREGATE = 111;

  private RelCodec() {}

  public static void write(Rel rel, WireWriter out) {
    out.writeList(Rels.inputs(rel), RelCodec::write);
    switch (rel) {
      case Rel.Scan scan ->
          out.writeByte(SCAN)
              .writeInt(scan.relation().number())
              .writeList(scan.types(), Type::write);
      case Rel.Values values ->
          out.writeByte(VALUES)
              .writeList(values.types(), Type::write)
              .writeList(values.rows(), RelCodec::writeExpressions);
      case Rel.Filter filter -> ExprCodec.write(filter.condition(), out.writeByte(FILTER));
      case Rel.Project project -> writeExpressions(project.columns(), out.writeByte(PROJECT));
      case Rel.Join join -> {
        out.writeByte(JOIN).writeEnum(join.kind()).writeList(join.keys(), RelCodec::writeJoinKey);
        ExprCodec.write(join.condition(), out);
      }
      case Rel.AsOf join -> {
        ExprCodec.write(
            join.leftTime(), out.writeByte(AS_OF).writeList(join.keys(), RelCodec::writeJoinKey));
        out.writeList(join.order(), RelCodec::writeSortKey)
            .writeBoolean(join.isStrict())
            .writeInt(join.count());
      }
      case Rel.Aggregate aggregate -> {
        writeExpressions(
            aggregate.keys(),
            out.writeByte(aggregate.writtenKeys().isEmpty() ? AGGREGATE : WRITTEN_AGGREGATE));
        out.writeList(aggregate.calls(), RelCodec::writeCall);
        if (!aggregate.writtenKeys().isEmpty()) {
          out.writeInts(aggregate.writtenKeys());
        }
      }
      case Rel.Rank rank -> {
        writeExpressions(rank.partition(), out.writeByte(RANK).writeEnum(rank.kind()));
        out.writeList(rank.order(), RelCodec::writeSortKey).writeLong(rank.placeMax());
      }
      case Rel.Window window -> {
        writeExpressions(window.partition(), out.writeByte(WINDOW));
        out.writeList(window.order(), RelCodec::writeSortKey)
            .writeList(window.calls(), WindowCodec::write);
      }
      case Rel.Repeat repeat -> ExprCodec.write(repeat.count(), out.writeByte(REPEAT));
      case Rel.Timed timed ->
          writeExpressions(timed.tests(), out.writeByte(TIMED).writeLong(timed.bucketWidth()));
      case Rel.Union _ -> out.writeByte(UNION);
    }
  }

  public static Rel read(WireReader in) {
    List<Rel> inputs = in.readList(RelCodec::read);
    byte tag = in.readByte();
    return switch (tag) {
      case SCAN -> new Rel.Scan(new RelationId(in.readInt()), in.readList(Type::read));
      case VALUES ->
          new Rel.Values(in.readList(Type::read), in.readList(RelCodec::readExpressions));
      case FILTER -> new Rel.Filter(inputs.getFirst(), ExprCodec.read(in));
      case PROJECT -> new Rel.Project(inputs.getFirst(), readExpressions(in));
      case JOIN ->
          new Rel.Join(
              in.readEnum(Rel.JoinKind.class),
              inputs.getFirst(),
              inputs.getLast(),
              in.readList(RelCodec::readJoinKey),
              ExprCodec.read(in));
      case AS_OF ->
          new Rel.AsOf(
              inputs.getFirst(),
              inputs.getLast(),
              in.readList(RelCodec::readJoinKey),
              ExprCodec.read(in),
              in.readList(RelCodec::readSortKey),
              in.readBoolean(),
              in.readInt());
      case AGGREGATE ->
          new Rel.Aggregate(
              inputs.getFirst(), readExpressions(in), in.readList(RelCodec::readCall));
      case WRITTEN_AGGREGATE ->
          new Rel.Aggregate(
              inputs.getFirst(),
              readExpressions(in),
              in.readList(RelCodec::readCall),
              in.readInts(),
              List.of());
      case RANK ->
          new Rel.Rank(
              inputs.getFirst(),
              in.readEnum(Rel.RankKind.class),
              readExpressions(in),
              in.readList(RelCodec::readSortKey),
              in.readLong());
      case WINDOW ->
          new Rel.Window(
              inputs.getFirst(),
              readExpressions(in),
              in.readList(RelCodec::readSortKey),
              in.readList(WindowCodec::read));
      case REPEAT -> new Rel.Repeat(inputs.getFirst(), ExprCodec.read(in));
      case TIMED -> {
        long bucketWidth = in.readLong();
        yield new Rel.Timed(inputs.getFirst(), readExpressions(in), bucketWidth);
      }
      case UNION -> new Rel.Union(inputs);
      default -> throw new MalformedException("unknown step of a plan " + tag);
    };
  }

  public static void writeExpressions(List<Expr> expressions, WireWriter out) {
    out.writeList(expressions, ExprCodec::write);
  }

  public static List<Expr> readExpressions(WireReader in) {
    return in.readList(ExprCodec::read);
  }

  private static void writeJoinKey(Rel.JoinKey key, WireWriter out) {
    ExprCodec.write(key.left(), out);
    ExprCodec.write(key.right(), out);
    out.writeBoolean(key.nullsMatch());
  }

  private static Rel.JoinKey readJoinKey(WireReader in) {
    return new Rel.JoinKey(ExprCodec.read(in), ExprCodec.read(in), in.readBoolean());
  }

  public static void writeCall(AggregateCall call, WireWriter out) {
    ExprCodec.write(call.argument(), out.writeEnum(call.kind()));
    ExprCodec.write(call.filter(), out.writeBoolean(call.distinct()));
    call.type().write(out);
    Reading reading = call.reading();
    out.writeBoolean(reading != null);
    if (reading != null) {
      reading.write(out);
    }
  }

  public static AggregateCall readCall(WireReader in) {
    return new AggregateCall(
        in.readEnum(AggregateCall.Kind.class),
        ExprCodec.read(in),
        in.readBoolean(),
        ExprCodec.read(in),
        Type.read(in),
        in.readBoolean() ? Reading.read(in) : null);
  }

  static void writeSortKey(SortKey key, WireWriter out) {
    ExprCodec.write(key.value(), out);
    out.writeBoolean(key.descending()).writeBoolean(key.nullsFirst());
  }

  static SortKey readSortKey(WireReader in) {
    return new SortKey(ExprCodec.read(in), in.readBoolean(), in.readBoolean());
  }
}
