package dev.dunlin.engine.gateway;

import static dev.dunlin.engine.gateway.LoneGateway.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Bytes;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read of a table whose version is late does not take an upgrade's rebuild for an outage. */
class UpgradeReadsTest {
  private final LoneGateway gateway = new LoneGateway();
  private final Reads reads =
      new Reads(gateway.gatewayContext, new ScatterGather(gateway.gatewayContext));

  @BeforeEach
  void readWhileTheClusterIsAtAnOldLevel() {
    define(new Definition.Create(TABLE, false));
    Relation table = gateway.epochCatalog().catalog().find(TABLE.name()).orElseThrow();
    Relation.View.Text text = new Relation.View.Text("", ZoneOffset.UTC, List.of(), List.of());
    define(
        new Definition.Create(
            new Relation.View(
                Relation.UNASSIGNED, "v", table.fields(), Optional.empty(), text, table.scan()),
            false));
    gateway.history.close(List.of());
    gateway.finished = gateway.history.current() - 1;
    gateway.versionWithAllSaved = 100;
    Query query = new Query(table.scan(), table.fields(), List.of(), 0, Long.MAX_VALUE);
    reads.start(query, 0, false, false, new CompletableFuture<>());
    gateway.nowMillis += 5_000;
  }

  @Test
  void itWaitsUntilAVersionHasNoOldViewLeft() {
    assertThat(waitsAtTheLastClosedVersion()).isTrue();
    close(new Command.Upgrade(Level.NEWEST));
    gateway.history.close(List.of());
    assertThat(waitsAtTheLastClosedVersion()).isTrue();
    define(new Definition.Drop(List.of("v"), Relation.Kind.MATERIALIZED_VIEW, false, false));
    assertThat(waitsAtTheLastClosedVersion()).isTrue();
    gateway.history.close(List.of());
    assertThat(waitsAtTheLastClosedVersion()).isFalse();
  }

  private boolean waitsAtTheLastClosedVersion() {
    gateway.finished = gateway.history.current() - 1;
    reads.advance();
    return reads.awaited().findAny().isPresent();
  }

  private void define(Definition definition) {
    close(new Command.Define(gateway.history.current() + 1, definition));
  }

  private void close(Command notice) {
    gateway.history.close(List.of(new Bytes(notice.encode())));
  }
}
