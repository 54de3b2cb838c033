package dev.dunlin.engine.machine.shard;

import static dev.dunlin.expr.value.Timestamps.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Slice;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RetentionZone;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.segment.TimeRange;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TombstonesTest {
  private static final long NOW = 1_800_000_000 * SECOND;
  private static final long RETENTION = 60 * SECOND;
  private static final Relation.Table DECLARED =
      new Relation.Table(
              new RelationId(1),
              "t",
              List.of(
                  new Field("k", Type.BIGINT, false),
                  new Field("rev", Type.BIGINT, false),
                  new Field("at", Type.TIMESTAMP, false)),
              List.of(0),
              List.of())
          .with(
              new TableOptions(
                  OptionalInt.of(1),
                  Optional.of(new TableOptions.Retention(2, RETENTION, RetentionZone.UTC)),
                  List.of(),
                  List.of()));

  private final Table table = new Table(DECLARED, Level.NEWEST, SavedTree.empty());
  private long epoch = 1;

  @Test
  void aDeleteUnderASlowClockOutlastsTheRevisionsBeforeIt() {
    long slow = NOW / 2;
    put(-1, 5, NOW, slow);
    expire(new ClusterTime(slow, NOW));
    expire(new ClusterTime(NOW, NOW));
    long last = NOW + RETENTION;
    expire(new ClusterTime(last, last));

    put(1, 4, NOW, last);
    assertThat(rowCount()).isZero();
  }

  @Test
  void aTombstoneGoesOneRetentionAfterItsDate() {
    put(-1, 5, NOW, NOW);
    expire(new ClusterTime(NOW, NOW));
    long later = NOW + RETENTION + 11 * SECOND;
    expire(new ClusterTime(later, later));

    put(1, 4, later, later);
    assertThat(rowCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTombstoneEastOfGreenwichLastsItsWholeRetention(boolean isOfExpiredRow) {
    RetentionZone tokyo = RetentionZone.of(ZoneId.of("Asia/Tokyo"), true);
    long ahead = tokyo.offsetSeconds() * SECOND;
    table.redefine(
        DECLARED.with(
            DECLARED
                .options()
                .withRetention(Optional.of(new TableOptions.Retention(2, RETENTION, tokyo)))),
        Level.V6);
    long gone = NOW + RETENTION + SECOND;
    if (isOfExpiredRow) {
      put(1, 5, NOW + ahead, NOW);
    } else {
      put(-1, 5, 0, gone);
    }
    expire(new ClusterTime(gone, gone));
    long last = gone + RETENTION;
    expire(new ClusterTime(last, last));

    put(1, 4, last + ahead, last);
    assertThat(rowCount()).isZero();
  }

  @Test
  void anExpiredRowBeatsLowerRevisionsForOneMoreRetention() {
    put(1, 2, NOW, NOW);
    long gone = NOW + RETENTION + SECOND;
    expire(new ClusterTime(gone, gone));
    long last = gone + RETENTION;
    expire(new ClusterTime(last, last));
    put(1, 1, gone, last);
    assertThat(rowCount()).isZero();

    long later = last + SECOND;
    expire(new ClusterTime(later, later));
    put(1, 1, later, later);
    assertThat(rowCount()).isOne();
  }

  @Test
  void anExpiredRowDoesNotBeatItsOwnRevision() {
    put(1, 2, NOW, NOW);
    long gone = NOW + RETENTION + SECOND;
    expire(new ClusterTime(gone, gone));
    assertThat(rowCount()).isZero();
    put(1, 2, gone, gone);
    assertThat(rowCount()).isOne();
  }

  @Test
  void aRowThatFormat4ExpiredBeatsNothingInAReplayEither() {
    put(1, 2, NOW, NOW);
    long gone = NOW + RETENTION + SECOND;
    WireWriter logged =
        new WireWriter(64)
            .writeByte(20)
            .writeLong(gone)
            .writeLong(gone)
            .writeList(
                List.of(1),
                (number, out) -> {
                  out.writeInt(number);
                  // The two slices end after every time and hash.
                  IntStream.range(0, 4).forEach(_ -> out.writeLong(Long.MAX_VALUE));
                });
    Command.Tick tick = (Command.Tick) Command.decode(logged.toBytes());
    table.expire(1, tick.slices().getFirst(), gone, tick.time(), rows -> rows);
    assertThat(rowCount()).isZero();

    put(1, 1, gone, gone);
    assertThat(rowCount()).isOne();
  }

  private void put(long weight, long revision, long atMicros, long clockMicros) {
    Mutation put =
        new Mutation.Put(
            new BatchBuilder(DECLARED.types(), 1).add(weight, 1L, revision, atMicros).build());
    Judge judge = table.judgeFor(put.rows());
    table.apply(epoch, judge, judge.effectsOf(put, clockMicros));
  }

  private void expire(ClusterTime now) {
    long horizon =
        table.definition().options().retention().orElseThrow().horizon(now.earliestMicros());
    table.enter(
        ++epoch,
        Optional.of(
            new Command.Horizon(
                DECLARED.id(), horizon, RETENTION, now, false, horizon, Command.Horizon.NO_TIME)));
    table.expire(
        epoch,
        new Slice.OnArc(DECLARED.id(), true, Arc.WHOLE),
        now.earliestMicros(),
        now,
        rows -> rows);
  }

  private long rowCount() {
    long[] count = {0};
    table.rows().scan(Arc.WHOLE, TimeRange.ALL, rows -> count[0] += rows.size());
    return count[0];
  }
}
