package dev.dunlin.engine.replica.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.CatalogStateMachine;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ClockTicksTest implements CatalogStateMachine.Listener {
  private static final long NOW = 20_000 * Timestamps.DAY;

  private final CatalogHistory history = new CatalogHistory(this, 0);
  private final ClockTicks ticks = new ClockTicks(history, true);

  @Test
  void onlyADefinitionStartsTheTimeAnew() {
    // As after a restore, a view that waits for its backfill has had no time yet.
    close(new Command.Upgrade(Level.NEWEST));
    close(timedView("v"));
    RelationId view = history.epochCatalog().catalog().find("v").orElseThrow().id();
    close(new Command.Build(new BuildOrder.SuspendView(view, BuildOrder.Cause.RECOVERY)));
    byte[] order = new Command.Build(new BuildOrder.Rebuild(List.of(view))).encode();
    assertThat(ticks.holds(new ShardId(0), order)).isTrue();

    assertThat(timeAfterClocksShow(NOW)).isEqualTo(NOW);
    long slow = NOW - 3 * Timestamps.DAY;
    assertThat(timeAfterClocksShow(slow)).isEqualTo(NOW);
    assertThat(ticks.release()).hasSize(1);
    assertThat(ticks.holds(new ShardId(0), timedView("w").encode())).isTrue();
    assertThat(timeAfterClocksShow(slow)).isEqualTo(slow);
  }

  private long timeAfterClocksShow(long micros) {
    ticks.setTime(new ClusterTime(micros, micros), micros);
    for (int epoch = 0; epoch < 16; epoch++) {
      history.close(ticks.takeNotice().stream().map(Bytes::new).toList());
    }
    return history.epochCatalog().clock().micros();
  }

  private void close(Command notice) {
    history.close(List.of(new Bytes(notice.encode())));
  }

  private static Command timedView(String name) {
    Expr isPast =
        new Expr.Call(
            Ops.LESS,
            List.of(Ops.identity(List.of(Type.TIMESTAMPTZ)).getFirst(), new Expr.VersionTime()),
            Type.BOOLEAN);
    Rel query =
        new Rel.Timed(new Rel.Values(List.of(Type.TIMESTAMPTZ), List.of()), List.of(isPast), 1);
    Relation.View view =
        new Relation.View(
            Relation.UNASSIGNED,
            name,
            List.of(new Field("at", Type.TIMESTAMPTZ, true), new Field("past", Type.BOOLEAN, true)),
            Optional.empty(),
            new Relation.View.Text("", ZoneOffset.UTC, List.of(), List.of()),
            query);
    return new Command.Define(name.hashCode(), new Definition.Create(view, false));
  }

  @Override
  public void defined(long ticket, long version, boolean changed) {}

  @Override
  public void rejected(long ticket, SqlException error) {
    throw error;
  }

  @Override
  public void applied(List<Command.ControlRecord> controlRecords, long version) {}
}
