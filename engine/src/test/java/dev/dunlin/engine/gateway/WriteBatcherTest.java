package dev.dunlin.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.membership.Tenure;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway on a grid of several hops, which has just had a write. */
class WriteBatcherTest {
  private static final long EPOCH = 7;

  private final LoneGateway gateway = new LoneGateway();
  private final WriteBatcher batcher = gateway.writes.batcher();
  private final Catalog catalog = new OneTable(LoneGateway.TABLE);

  private record OneTable(Relation table) implements Catalog {
    @Override
    public Level level() {
      return Level.NEWEST;
    }

    @Override
    public Optional<Relation> find(String name) {
      return Optional.of(table);
    }

    @Override
    public Optional<Relation> find(RelationId id) {
      return Optional.of(table);
    }

    @Override
    public List<Relation> relations() {
      return List.of(table);
    }
  }

  @BeforeEach
  void endTheLull() {
    List<Member> members =
        IntStream.rangeClosed(1, 4)
            .mapToObj(n -> new Member(new NodeId(n), "node" + n, "machine" + n, "zone"))
            .toList();
    gateway.gatewayContext.setPlace(
        new GatewayContext.Place(new NodeId(1), new Ring(Founding.roster(members, 1, 2, false))));
    CompletableFuture<Database.Saved> first = put();
    Message.Offer offer = (Message.Offer) gateway.sent.remove();
    gateway.writes.written(new Message.Written(offer.ticket(), RoutedOutcome.usual(1)));
    assertThat(first).isCompleted();
  }

  @Test
  void noWritePassesOneThatWasGivenUpOnTheRoute() {
    CompletableFuture<Database.Saved> stuck = put();
    assertThat(batcher.take(EPOCH, catalog)).hasSize(1);
    gateway.nowMillis += 61_000;
    gateway.writes.tick();
    assertThat(((SqlException) stuck.exceptionNow()).state()).isEqualTo(SqlState.OUTCOME_UNKNOWN);

    var _ =
        gateway.start(
            new Mutation.Insert(LoneGateway.keys(1), false), false, Caller.staying(Tenure.FIRST));
    assertThat(gateway.sent).isEmpty();
    batcher.answered(EPOCH, EPOCH, List.of());
    gateway.writes.finished(EPOCH);
    assertThat(gateway.sent).hasSize(1);
  }

  @Test
  void noWriteOnTheRoutePassesAPieceThatWasGivenUp() {
    gateway.nowMillis += 2_000;
    CompletableFuture<Database.Saved> stuck = put();
    Message.Offer stray = (Message.Offer) gateway.sent.remove();
    gateway.nowMillis += 61_000;
    gateway.writes.tick();
    assertThat(stuck).isCompletedExceptionally();
    for (int count = 0; count < 2; count++) {
      var _ = put();
    }
    assertThat(batcher.waitingCount()).isZero();

    gateway.writes.written(new Message.Written(stray.ticket(), RoutedOutcome.usual(EPOCH)));
    for (int count = 0; count < 2; count++) {
      var _ = put();
    }
    assertThat(batcher.waitingCount()).isOne();
  }

  @Test
  void aWriteIsSentAgainInANewTermAndOnlyThatRoundAnswersIt() {
    CompletableFuture<Database.Saved> answer = put();
    assertThat(batcher.take(EPOCH, catalog)).hasSize(1);
    batcher.forgetRounds();
    gateway.changeRoster();
    assertThat(batcher.take(EPOCH + 2, catalog)).hasSize(1);

    batcher.answered(EPOCH, EPOCH, List.of());
    assertThat(answer).isNotDone();
    batcher.answered(EPOCH + 2, EPOCH + 2, List.of());
    assertThat(answer.resultNow().version()).isEqualTo(EPOCH + 2);
  }

  private CompletableFuture<Database.Saved> put() {
    return gateway.start(
        new Mutation.Put(LoneGateway.keys(1)), false, Caller.staying(Tenure.FIRST));
  }
}
