package dev.dunlin.engine.replica.shadow;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.Blanks;
import dev.dunlin.engine.machine.protocol.Forwarded;
import dev.dunlin.engine.replica.resident.Step;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The two ends of a shadow's stream. The owner has closed epoch 10 when it begins. */
class StreamTest {
  private static final Shard WHOLE = Blanks.SHARD;

  private final Mirror mirror = new Mirror(WHOLE, 1, 2, 10);
  private final FrameOrder frames = new FrameOrder();
  private final Backlog backlog = new Backlog(mirror.after);

  @Test
  void theEpochThatWasOpenIsLeftOutButNotItsBarrier() {
    Step barrier = new Step.Barrier(11, List.of(new Bytes(new byte[] {7})));
    assertThat(
            frame(
                    input(11),
                    new Step.Close(11, false, List.of(7L), List.of(), Forwarded.NONE),
                    barrier,
                    input(12))
                .steps())
        .containsExactly(barrier, input(12));
  }

  @Test
  void framesThatComeLateOrTwiceAreTakenOnceAndInOrder() {
    ReplicaMessage.Frame first = frame(input(12));
    ReplicaMessage.Frame second =
        frame(new Step.Close(12, true, List.of(7L), List.of(), Forwarded.NONE), input(13));
    add(second, 100);
    add(second, 200);
    assertThat(backlog.peekLogged()).isNull();
    assertThat(frames.gapMillis(900)).isEqualTo(800);

    add(first, 1000);
    add(first, 1000);
    assertThat(frames.gapMillis(9000)).isZero();
    List<Step> taken = new ArrayList<>();
    for (Step step = backlog.peekLogged(); step != null; step = backlog.peekLogged()) {
      taken.add(step);
      backlog.popLogged();
    }
    assertThat(taken)
        .containsExactly(
            input(12), new Step.Close(12, true, List.of(7L), List.of(), Forwarded.NONE), input(13));
    assertThat(backlog.bytes()).isZero();
  }

  @Test
  void rowsWaitUntilTheShadowHasSentItsOwnAndComeOnce() {
    backlog.deliveries.sent(1, 12);
    add(frame(new Step.Delivery(12, 0, List.of()), new Step.Delivery(12, 1, List.of())), 0);
    assertThat(requireNonNull(backlog.deliveries.take()).route()).isEqualTo(1);
    assertThat(backlog.deliveries.take()).isNull();

    add(frame(new Step.Delivery(12, 0, List.of()), new Step.Delivery(12, 1, List.of())), 0);
    backlog.deliveries.sent(0, 12);
    assertThat(requireNonNull(backlog.deliveries.take()).route()).isZero();
    assertThat(backlog.deliveries.take()).isNull();
    assertThat(backlog.bytes()).isZero();
  }

  @Test
  void theLagIsTheAgeOfTheOldestEpochThatOnlyTheOwnerHasFinished() {
    add(frame(new Step.Finish(12)), 100);
    add(frame(new Step.Finish(13)), 250);
    assertThat(List.of(11L, 12L, 13L))
        .map(finished -> backlog.lagMillis(finished, 300))
        .containsExactly(200L, 50L, 0L);
  }

  @Test
  void theOwnerLagsFromABarrierUntilItHasFinishedThatEpoch() {
    add(frame(new Step.Barrier(11, List.of())), 0);
    add(frame(new Step.Barrier(12, List.of())), 100);
    assertThat(backlog.ownerLagMillis(900)).isEqualTo(800);
    add(frame(new Step.Finish(12), new Step.Finish(13), new Step.Barrier(13, List.of())), 1000);
    assertThat(backlog.ownerLagMillis(2000)).isZero();
  }

  @Test
  void halvesShareKeyedRowsAndBothGetTheOthers() {
    Batch rows = Batch.inserts(List.of(new LongColumn(LongStream.range(0, 100).toArray())), 100);
    Step delivery =
        new Step.Delivery(
            12,
            0,
            List.of(
                new Section(0, new Section.ByKey(List.of(0)), 0, rows),
                new Section(1, new Section.EveryShard(), 0, rows)));
    int keyedCount = 0;
    for (Shard half : WHOLE.halves()) {
      Mirror toHalf = new Mirror(half, 1, 2, 10);
      toHalf.add(delivery);
      List<Section> sections =
          ((Step.Delivery) sent(toHalf.narrow(toHalf.takeFrame())).steps().getFirst()).sections();
      Batch keyed = sections.getFirst().rows();
      assertThat(LongStream.of(Hashing.hash(keyed.columns(), keyed.size()))).allMatch(half::holds);
      assertThat(sections.getLast().rows().size()).isEqualTo(100);
      keyedCount += keyed.size();
    }
    assertThat(keyedCount).isEqualTo(100);
  }

  private static Step input(long epoch) {
    return new Step.Input(epoch, new Bytes(new byte[] {(byte) epoch}));
  }

  private ReplicaMessage.Frame frame(Step... steps) {
    List.of(steps).forEach(mirror::add);
    return sent(mirror.takeFrame());
  }

  private static ReplicaMessage.Frame sent(ReplicaMessage.Frame frame) {
    return (ReplicaMessage.Frame)
        ReplicaMessage.read(new WireReader(WireWriter.encode(frame::write)));
  }

  private void add(ReplicaMessage.Frame frame, long nowMillis) {
    frames.add(frame, nowMillis, step -> backlog.add(step, nowMillis));
  }
}
