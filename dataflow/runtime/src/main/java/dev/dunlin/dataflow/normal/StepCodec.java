package dev.dunlin.dataflow.normal;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.ExprCodec;
import dev.dunlin.plan.GroupWindow;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.RelCodec;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;

/** The saved form of steps and their parts. */
public final class StepCodec {
  private static final byte TABLE = 1;
  private static final byte CONSTANTS = 2;
  private static final byte FIRST_VERSION_JOIN = 3;
  private static final byte AGGREGATE = 4;
  private static final byte PARTITIONED = 5;
  private static final byte KEEP = 6;
  private static final byte THRESHOLD = 7;
  private static final byte JOIN = 16;
  private static final byte TIME_INDEX = 17;
  private static final byte TIME_TEST = 18;
  private static final byte FORGETTING_TIME_INDEX = 19;
  private static final byte GATED_TIME_TEST = 20;
  private static final byte WINDOWED_AGGREGATE = 111;
  private static final byte WINDOWED_RANK = 112;

  private StepCodec() {}

  public static void write(Step step, WireWriter out) {
    switch (step) {
      case Step.Table(Rel.Scan scan) -> RelCodec.write(scan, out.writeByte(TABLE));
      case Step.Constants(Rel.Values values) -> RelCodec.write(values, out.writeByte(CONSTANTS));
      case Step.Join join -> {
        out.writeByte(JOIN)
            .writeEnum(join.kind())
            .writeList(join.left(), StepCodec::writeArm)
            .writeList(join.right(), StepCodec::writeArm)
            .writeInts(join.leftKey())
            .writeInts(join.rightKey())
            .writeList(join.nullsMatch(), (match, to) -> to.writeBoolean(match));
        ExprCodec.write(join.condition(), out);
        out.writeEnum(join.storage());
      }
      case Step.Aggregate aggregate -> {
        out.writeByte(aggregate.windows().isEmpty() ? AGGREGATE : WINDOWED_AGGREGATE)
            .writeList(aggregate.input(), StepCodec::writeArm)
            .writeList(aggregate.measures(), StepCodec::writeMeasure);
        if (!aggregate.windows().isEmpty()) {
          out.writeList(aggregate.windows(), GroupWindow::write);
        }
      }
      case Step.Partitioned(List<FilterProject> input, Rel.Rank rank)
          when !rank.windows().isEmpty() -> {
        RelCodec.write(rank, out.writeByte(WINDOWED_RANK).writeList(input, StepCodec::writeArm));
        out.writeList(rank.windows(), GroupWindow::write);
      }
      case Step.Partitioned rows ->
          RelCodec.write(
              rows.rel(), out.writeByte(PARTITIONED).writeList(rows.input(), StepCodec::writeArm));
      case Step.TimeIndex index when index.forgets() ->
          out.writeByte(FORGETTING_TIME_INDEX)
              .writeList(index.input(), StepCodec::writeArm)
              .writeLong(index.spanMicros());
      case Step.TimeIndex index ->
          out.writeByte(TIME_INDEX).writeList(index.input(), StepCodec::writeArm);
      case Step.TimeTest test -> {
        writeArm(test.index(), out.writeByte(test.gate().isEmpty() ? TIME_TEST : GATED_TIME_TEST));
        out.writeList(test.tests(), ExprCodec::write).writeLong(test.bucketWidth());
        test.gate().ifPresent(out::writeInt);
      }
      case Step.Materialize materialize ->
          out.writeByte(KEEP)
              .writeList(materialize.input(), StepCodec::writeArm)
              .writeInt(materialize.keyCount());
      case Step.HavingPrefilter havingPrefilter ->
          out.writeByte(THRESHOLD)
              .writeList(havingPrefilter.input(), StepCodec::writeArm)
              .writeInt(havingPrefilter.keyCount())
              .writeInt(havingPrefilter.givenCount())
              .writeList(havingPrefilter.bounds(), GroupBound::write);
    }
  }

  public static Step read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case TABLE -> new Step.Table((Rel.Scan) RelCodec.read(in));
      case CONSTANTS -> new Step.Constants((Rel.Values) RelCodec.read(in));
      case JOIN, FIRST_VERSION_JOIN ->
          new Step.Join(
              in.readEnum(Rel.JoinKind.class),
              in.readList(StepCodec::readArm),
              in.readList(StepCodec::readArm),
              in.readInts(),
              in.readInts(),
              in.readList(WireReader::readBoolean),
              ExprCodec.read(in),
              tag == JOIN ? in.readEnum(Step.Join.Storage.class) : Step.Join.Storage.WHOLE_ROWS);
      case AGGREGATE, WINDOWED_AGGREGATE ->
          new Step.Aggregate(
              in.readList(StepCodec::readArm),
              in.readList(StepCodec::readMeasure),
              tag == AGGREGATE ? List.of() : in.readList(GroupWindow::read));
      case PARTITIONED ->
          new Step.Partitioned(
              in.readList(StepCodec::readArm), (Rel.Partitioned) RelCodec.read(in));
      case WINDOWED_RANK ->
          new Step.Partitioned(
              in.readList(StepCodec::readArm),
              ((Rel.Rank) RelCodec.read(in)).withWindows(in.readList(GroupWindow::read)));
      case TIME_INDEX, FORGETTING_TIME_INDEX ->
          new Step.TimeIndex(
              in.readList(StepCodec::readArm),
              tag == TIME_INDEX ? Step.TimeIndex.FOR_EVER : in.readLong());
      case TIME_TEST, GATED_TIME_TEST ->
          new Step.TimeTest(
              readArm(in),
              in.readList(ExprCodec::read),
              in.readLong(),
              tag == TIME_TEST ? OptionalInt.empty() : OptionalInt.of(in.readInt()));
      case KEEP -> new Step.Materialize(in.readList(StepCodec::readArm), in.readInt());
      case THRESHOLD ->
          new Step.HavingPrefilter(
              in.readList(StepCodec::readArm),
              in.readInt(),
              in.readInt(),
              in.readList(GroupBound::read));
      default -> throw new MalformedException("unknown kind of step " + tag);
    };
  }

  public static void writeArm(FilterProject filterProject, WireWriter out) {
    out.writeInt(filterProject.source())
        .writeList(filterProject.conditions(), ExprCodec::write)
        .writeList(filterProject.columns(), ExprCodec::write);
  }

  public static FilterProject readArm(WireReader in) {
    return new FilterProject(
        in.readInt(),
        new LinkedHashSet<>(in.readList(ExprCodec::read)),
        in.readList(ExprCodec::read));
  }

  public static void writeShape(CallShape shape, WireWriter out) {
    RelCodec.writeCall(shape.callAt(0), out);
  }

  public static CallShape readShape(WireReader in) {
    return CallShape.of(RelCodec.readCall(in));
  }

  private static void writeMeasure(Measure measure, WireWriter out) {
    writeShape(measure.shape(), out);
    out.writeList(measure.operands(), RelCodec::writeExpressions);
  }

  private static Measure readMeasure(WireReader in) {
    return new Measure(readShape(in), in.readList(RelCodec::readExpressions));
  }
}
