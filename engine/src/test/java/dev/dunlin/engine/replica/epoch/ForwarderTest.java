package dev.dunlin.engine.replica.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Forwarded;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.protocol.RoutedRows;
import dev.dunlin.expr.Expr;
import dev.dunlin.log.Entry;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The way of logged writes from a log to the pieces that a shard judges. */
class ForwarderTest {
  private static final int ROWS = 40;
  private static final Relation.Table TABLE =
      new Relation.Table(
          new RelationId(1),
          "t",
          List.of(new Field("id", Type.BIGINT, false)),
          List.of(0),
          List.of(new Expr.Literal(Type.BIGINT, null)));

  private final Roster roster =
      Founding.roster(
          IntStream.rangeClosed(1, 3)
              .mapToObj(n -> new Member(new NodeId(n), "node" + n, "machine" + n, "zone"))
              .toList(),
          1,
          32,
          false);
  private final Ring ring = new Ring(roster);
  private final Shard parent = roster.shards().getFirst();
  private final Ring splitRing =
      new Ring(
          new Roster(
              0,
              2,
              roster.members(),
              Lists.concat(parent.halves(), roster.shards().subList(1, roster.shards().size())),
              32,
              false,
              4));

  @Test
  void onlyOneHalfOfAShardForwardsItsRecord() {
    assertThat(parent.halves().stream().map(half -> forward(1, half, splitRing).isEmpty()))
        .containsExactly(false, true);
  }

  @Test
  void bothHalvesReplayTheirParentsPiecesInItsOrder() {
    List<String> first = judged(parent, ring, forward(1, parent, ring), forward(2, parent, ring));
    assertThat(first).hasSize(2);
    Shard sender = parent.halves().getFirst();
    for (Shard half : parent.halves()) {
      assertThat(
              judged(half, splitRing, forward(2, sender, splitRing), forward(1, sender, splitRing)))
          .isEqualTo(first);
    }
    Shard other = roster.shards().getLast();
    assertThat(judged(other, splitRing, forward(1, sender, splitRing), List.of()))
        .isEqualTo(judged(other, ring, forward(1, parent, ring), List.of()));
  }

  @Test
  void aDeclineSendsBackOnlyPiecesThatAreTooNarrow() {
    Forwarded rows = deliver(parent, ring, forward(1, parent, ring));
    List<RoutedOutcome> declined = new ArrayList<>();
    assertThat(
            rows.pieces(new Command.Decline(false, Map.of(TABLE.id(), 1024L)), declined::add)
                .tables())
        .hasSize(1);
    assertThat(declined).isEmpty();
    assertThat(
            rows.pieces(new Command.Decline(false, Map.of(TABLE.id(), 2048L)), declined::add)
                .tables())
        .isEmpty();
    assertThat(declined)
        .extracting(RoutedOutcome::outcome)
        .containsExactly(new Outcome.Postponed());
  }

  /** What a shard sends for one write of a gateway, which was logged before the split. */
  private List<Section> forward(int gateway, Shard sender, Ring present) {
    Batch rows = Batch.inserts(List.of(new LongColumn(LongStream.range(0, ROWS).toArray())), ROWS);
    Section section =
        RoutedRows.toSection(
            new NodeId(gateway),
            TABLE,
            List.of(new RoutedRows.Put(7, new WriteId("w", gateway), rows)));
    Command record =
        new Command.Forward(
            parent.first(),
            roster.shards().stream().map(Shard::id).toList(),
            ClusterTime.UNKNOWN,
            List.of(RoutedRows.of(section)),
            List.of(TABLE.primaryKey()));
    Forwarder forwarder = new Forwarder();
    assertThat(forwarder.take(new Entry.Input(5, record.encode()), sender, present)).isEmpty();
    return forwarder.take(new Entry.Close(5), sender, present).orElseThrow();
  }

  private static List<String> judged(
      Shard shard, Ring ring, List<Section> one, List<Section> other) {
    Command.RoutedWrites writes =
        deliver(shard, ring, Lists.concat(one, other)).pieces(Command.Decline.NONE, _ -> {});
    RoutedRows rows = writes.tables().getFirst();
    long[] keys = ((LongColumn) rows.puts().column(0)).values();
    int[] starts = rows.pieceStarts();
    return IntStream.range(0, starts.length - 1)
        .mapToObj(piece ->
            "%s %s %s"
                .formatted(
                    writes.shard(),
                    rows.idAt(starts[piece]),
                    Arrays.toString(Arrays.copyOfRange(keys, starts[piece], starts[piece + 1]))))
        .toList();
  }

  /** Stands in for the trees, which join the rows of a lane in the order of their arrival. */
  private static Forwarded deliver(Shard shard, Ring ring, List<Section> sent) {
    Map<List<Object>, Section> lanes = new LinkedHashMap<>();
    for (Section section : sent) {
      Batch rows = section.rows();
      if (section.target() instanceof Section.ByKey key) {
        rows = Hashing.within(rows, rows.columns(key.columns()), ring.shard(shard.id())::holds);
      }
      if (!rows.isEmpty()) {
        lanes.merge(
            List.of(section.lane(), section.target()),
            section.withRows(rows),
            (earlier, later) ->
                earlier.withRows(Batch.concat(List.of(earlier.rows(), later.rows()))));
      }
    }
    return new Forwarded(shard.id(), List.copyOf(lanes.values()));
  }
}
